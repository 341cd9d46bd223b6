// Turns the catalogs of a subtree into prefetch steps.
#pragma once

#include "base/recent_map.h"
#include "catalog/tree_reader.h"
#include "worker/prefetch/subtree/read_pattern.h"

namespace zenith {

// The directories whose steps the walks of one job have taken. Thread-safe.
class WalkedDirectories {
 public:
  void Insert(std::string_view path, bool has_large_binaries);
  bool Contains(std::string_view path) const;
  // True if a walk has taken the step of `file`, which is in the directory at `path`.
  bool ContainsFile(std::string_view path, const Entry& file) const;

 private:
  mutable Mutex mutex_;
  // By a hash of the path: ReadPattern::reads_binaries_whole at the time of the walk.
  mutable RecentMap<size_t, bool> directories_ ABSL_GUARDED_BY(mutex_){1 << 17};
};

// Visits directories depth first, which is the order of their packs. Its memory follows the depth
// of the subtree, not its size. Not thread-safe.
class SubtreeWalk {
 public:
  // Skips the subtrees in `walked`, and adds to it.
  SubtreeWalk(std::string path, const Entry& directory, std::shared_ptr<const ReadPattern> pattern,
              std::shared_ptr<WalkedDirectories> walked);

  // Appends the listings and files of about `max_bytes` of content to `steps`, and subtracts their
  // size from `max_bytes`. Returns a pending error if it has passed catalogs that `reader` is
  // loading; the next call begins with those. The walk has ended once it appends nothing, without
  // an error.
  Status TakeSteps(const TreeReader& reader, int64_t& max_bytes, std::vector<PrefetchStep>& steps);

 private:
  struct Item {
    PrefetchDirectoryPtr directory;
    ListingPtr listing;
    const Shard* shard = nullptr;  // Of `listing`. If null, the item stands for all of `listing`.
    bool is_first = true;          // It holds the first name of `directory`.
  };

  void PushDirectory(std::string path, const Entry& directory);
  // Returns the size of the appended steps.
  uint64_t VisitListing(const Item& item, std::vector<PrefetchStep>& steps);

  const std::shared_ptr<const ReadPattern> pattern_;
  const std::shared_ptr<WalkedDirectories> walked_;
  std::vector<Item> stack_;
};

}  // namespace zenith
