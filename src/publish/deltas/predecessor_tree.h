// Pairs the entries of a source with those of an earlier release, by their names. A wrong pair only
// costs a comparison, so an unreadable catalog counts as empty.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "publish/source.h"
#include "publish/start_packs/path_tracker.h"

namespace zenith {

// The counterpart of one directory of a source. It is looked up when a file first needs it, so
// unchanged directories load no catalog. Thread-safe. `reader` must outlive it.
class PredecessorDirectory {
 public:
  using Resolver = std::function<EntryPtr()>;

  PredecessorDirectory(const TreeReader& reader, Resolver resolve_entry)
      : reader_(reader), resolve_entry_(std::move(resolve_entry)) {}

  // Returns the child `name` if it has `type`, and else FindOtherVersion.
  EntryPtr FindChild(const std::string& name, EntryType type);
  // Among the other children of `type` whose names differ from `name` only in versions, returns the
  // latest that precedes it, or else the earliest. Returns null if there is none.
  EntryPtr FindOtherVersion(const std::string& name, EntryType type);

 private:
  const Entry* GetEntry();

  const TreeReader& reader_;
  const Resolver resolve_entry_;
  std::once_flag resolution_;
  EntryPtr entry_;
  std::once_flag listing_;
  // By their type and masked name, and in the order of their versions.
  absl::flat_hash_map<std::pair<EntryType, std::string>, std::vector<std::string>> versioned_names_;
};

// Not thread-safe.
class PredecessorWalker {
 public:
  // The source is published at `path` in the tree `root`. `known_predecessors` maps the paths of
  // directories, without a leading slash, to those of their counterparts.
  PredecessorWalker(const TreeReader& reader, EntryPtr root, const TreePath& path,
                    std::map<std::string, std::string> known_predecessors);

  // Takes each item of the source in order. For a file, returns a function that looks up its
  // counterpart or null, on any thread. `reader` must outlive the result.
  PredecessorDirectory::Resolver MatchItem(const SourceItem& item);

 private:
  const TreeReader& reader_;
  const EntryPtr root_;
  const TreePath path_;
  const std::map<std::string, std::string> known_predecessors_;
  PathTracker tracker_;
  std::vector<std::shared_ptr<PredecessorDirectory>> directories_;
};

}  // namespace zenith
