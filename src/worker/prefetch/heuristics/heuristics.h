// Predicts a job's next reads from its past ones. docs/prefetch.md gives the overview.
#pragma once

#include <deque>

#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/heuristics/catalog_prefetch.h"
#include "worker/prefetch/heuristics/directory_read_ahead.h"
#include "worker/prefetch/heuristics/library_prefetch.h"
#include "worker/prefetch/heuristics/neighbour_prefetch.h"
#include "worker/prefetch/heuristics/package_prefetch.h"
#include "worker/prefetch/heuristics/read_ahead.h"
#include "worker/prefetch/heuristics/read_around.h"

namespace zenith {

// The last few paths of one kind of access. Not thread-safe.
class RecentPaths {
 public:
  static constexpr size_t kCapacity = 4;

  void Add(const TreePath& path);
  void Clear() { paths_.clear(); }
  size_t size() const { return paths_.size(); }
  // Returns how many leading names `path` shares with all of them.
  size_t GetCommonDepth(const TreePath& path) const;

 private:
  std::deque<TreePath> paths_;
};

// Filters reads down to those that touch new blocks, and shows these to the predictors. That
// happens on the reader's thread, because it takes less time than waking another. Not thread-safe.
class Heuristics {
 public:
  explicit Heuristics(HeuristicContext context) : context_(std::move(context)) {}

  // `has_traces` is ReadEvent::has_traces.
  void ObserveAccess(const Access& access, bool has_traces);

 private:
  void ObserveRead(const Access& access, bool has_traces);
  void ObserveListing(const Access& access);
  void HandleRead(ReadEvent event);
  void Dispatch(const ReadEvent& event);

  const HeuristicContext context_;
  RecentSet<Hash> read_blocks_{16384};
  RecentSet<size_t> read_files_{16384};
  RecentPaths recent_files_;
  RecentPaths recent_directories_;
  std::optional<ReadEvent> lone_read_;  // The first read, until a job shows.
  ReadAhead read_ahead_{context_};
  CatalogPrefetch catalog_prefetch_{context_};
  ReadAround read_around_{context_};
  DirectoryReadAhead directory_read_ahead_{context_};
  NeighbourPrefetch neighbour_prefetch_{context_};
  LibraryPrefetch library_prefetch_{context_};
  PackagePrefetch package_prefetch_{context_, library_prefetch_};
};

}  // namespace zenith
