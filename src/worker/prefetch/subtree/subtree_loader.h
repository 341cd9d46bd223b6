// Preloads the subtrees that a job reads densely, from their catalogs (journal/bulk-subtrees.md).
#pragma once

#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/prefetch_context.h"
#include "worker/prefetch/subtree/subtree_walk.h"

namespace zenith {

// It counts the files that a job has read below each directory, and has three rules:
// - If the job has read most of several children of a directory, the next child that it enters
//   is loaded whole.
// - That directory's other catalogs are fetched, and its packs are hinted, in
//   proportion to what the job has used of those children.
// - Once the job has read half of a subtree without a trace, or an eighth of such a directory, the
//   rest follows as the budget grows.
// Not thread-safe; never blocks.
class SubtreeLoader {
 public:
  struct Options {
    MountedTree tree;
    std::shared_ptr<WasteBudget> job_budget;  // It pays for every block, within kNearbyLimits.
    std::shared_ptr<ReadPattern> pattern;     // The loader updates it.
    HiddenAccessCallback on_hidden_accesses;  // Should call ObserveHiddenAccesses.
  };

  SubtreeLoader(const PrefetchContext& context, Options options);

  // Returns true if a load covers the file of `read`, so that guesses for it would be redundant.
  bool ObserveRead(const Access& read, bool is_traced);
  // `is_own` is false for the accesses of a replay.
  void ObserveHiddenAccesses(const PrefetchDirectory& directory,
                             std::span<const HiddenAccess> accesses, bool is_own);

 private:
  struct Load;
  // The counts cover the whole subtree.
  struct Directory {
    bool IsDense() const;
    bool HasDenseChildren() const;

    std::string path;
    SubtreeCounts counts;
    uint64_t read_count = 0;  // Of files.
    uint64_t untraced_read_count = 0;
    uint64_t used_bytes = 0;  // Of the preloaded files that no trace had in order.
    uint32_t entered_child_count = 0;
    uint32_t dense_child_count = 0;
    bool is_loaded_on_entry = false;
    bool is_rest_loaded = false;
    std::shared_ptr<Load> distant_load;  // Of `hint_stream_`.
  };
  using Ancestors = std::vector<std::shared_ptr<Directory>>;  // The root first.

  // Returns false if the file was counted before: both a request and a watch may report its read.
  bool MarkCounted(std::string_view directory_path, std::string_view name);
  EntryPtr FindDirectory(std::string_view path) const;
  // Returns the directory at `path` and its ancestors, as far as their catalogs are in memory
  // and their parents are not tiny.
  Ancestors CountReads(std::string_view path, uint64_t read_count, bool is_traced);
  void ObserveBinaryRead(const Access& read);
  bool TryLoadEnteredSubtree(const Ancestors& ancestors);
  void LoadRestOfSubtree(const Ancestors& ancestors);
  void ExtendDistantLoad(const Ancestors& ancestors, uint64_t used_bytes);
  // Returns null if `directory` is no longer in memory.
  std::shared_ptr<Load> StartLoad(const Directory& directory, const PrefetchStreamPtr& stream,
                                  int64_t max_bytes = INT64_MAX / 2);
  static void ContinueLoad(const std::shared_ptr<Load>& load);

  const PrefetchContext& context_;
  const Options options_;
  const PrefetchStreamPtr entry_stream_;
  const PrefetchStreamPtr rest_stream_;
  const PrefetchStreamPtr hint_stream_ = MakeStream({PrefetchTarget::kSite});
  const std::shared_ptr<WalkedDirectories> walked_ = std::make_shared<WalkedDirectories>();
  RecentMap<size_t, std::shared_ptr<Directory>> directories_{1024};  // By a hash of the path.
  RecentSet<size_t> counted_files_{4096};                            // Likewise.
  uint64_t binary_count_ = 0;
  uint64_t binary_bytes_ = 0;
  uint64_t read_binary_bytes_ = 0;
};

}  // namespace zenith
