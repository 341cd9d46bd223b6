// Predicts a job's next reads from its past ones. docs/prefetch.md gives the overview.
#pragma once

#include <deque>
#include <mutex>

#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/heuristics/catalog_prefetch.h"
#include "worker/prefetch/heuristics/directory_read_ahead.h"
#include "worker/prefetch/heuristics/library_prefetch.h"
#include "worker/prefetch/heuristics/package_prefetch.h"
#include "worker/prefetch/heuristics/read_ahead.h"
#include "worker/prefetch/heuristics/read_around.h"
#include "worker/prefetch/heuristics/widening.h"
#include "worker/prefetch/trace/profile_finder.h"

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
// happens on the reader's thread, because it takes less time than waking another. Thread-safe.
class Speculator final : public AccessObserver {
 public:
  // Before destruction, stop the fetcher and wait until context.pool is idle.
  explicit Speculator(const SpeculationContext& context) : context_(context) {}

  void ObserveAccess(const Access& access) override;

 private:
  void ObserveRead(const Access& access);
  void ObserveListing(const Access& access);

  // These require mutex_.
  void ResetIfIdle();
  void HandleRead(ReadEvent event);
  void Dispatch(const ReadEvent& event);

  const SpeculationContext context_;

  std::mutex mutex_;  // Guards every member below.
  MonotonicTime last_access_time_;
  RecentSet<Hash> read_blocks_{16384};
  RecentSet<size_t> read_files_{16384};
  RecentPaths recent_files_;
  RecentPaths recent_directories_;
  std::optional<ReadEvent> lone_read_;  // The first read after an idle period, until a job shows.
  PreloadSampler sampler_{context_.preloads};
  ReadAhead read_ahead_{context_};
  SmallFilePrefetch small_file_prefetch_{context_};
  CatalogPrefetch catalog_prefetch_{context_, small_file_prefetch_};
  ReadAround read_around_{context_, sampler_};
  DirectoryReadAhead directory_read_ahead_{context_, sampler_};
  Widening widening_{context_};
  LibraryPrefetch library_prefetch_{context_};
  PackagePrefetch package_prefetch_{context_, library_prefetch_};
  ProfileFinder profile_finder_{context_};
};

}  // namespace zenith
