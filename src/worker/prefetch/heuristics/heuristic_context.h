// What the predictors observe and what they work with.
#pragma once

#include <vector>

#include "catalog/tree_reader.h"
#include "worker/prefetch/prefetch_context.h"

namespace zenith {

// A read that touched blocks which no recent read had touched.
struct ReadEvent {
  ObjectRef root;
  TreePath path;
  EntryPtr file;
  uint64_t offset = 0;
  uint64_t end_offset = 0;       // Of the last extent that the read overlaps.
  uint64_t file_read_bytes = 0;  // Of all events of this file, with this one.
  std::vector<BlockRef> new_blocks;
  std::vector<ObjectRef> new_packs;
  bool is_unpredicted = false;  // One of `new_packs` was not requested before.
  bool is_first_read = false;   // Of this file.
  bool is_sequential =
      false;                 // The job has read nearly all of the file up to here, and no further.
  bool is_executed = false;  // The file was opened by execve.
  // A job is running: another file was read shortly before. Until then, nothing but the file itself
  // may be fetched.
  bool is_in_job = false;
  // The number of names in the deepest directory that holds both this file and the files read just
  // before it. Predictions stay inside that directory.
  size_t job_depth = 0;
};

// What one job's predictors may do. Thread-safe.
class HeuristicContext {
 public:
  // `owner` keeps the predictors alive.
  HeuristicContext(const PrefetchContext& context, std::weak_ptr<void> owner)
      : context_(context), owner_(std::move(owner)) {}

  SiteModel& site() const { return context_.executor().site(); }
  const CatalogStore& catalogs() const { return context_.catalogs(); }

  // Blocks. Returns an empty string after an error.
  std::string ReadRange(const Entry& file, uint64_t offset, uint64_t size) const {
    StatusOr<std::string> bytes;
    RunSynchronously(FetchPriority::kSpeculative, [&](LoadContext& loads) {
      bytes = context_.files().ReadRange(file, offset, size, loads);
      return bytes.status();
    }).IgnoreError();
    return bytes.value_or("");
  }

  // For work that may block. `task` is dropped if the queue is full or the job has ended.
  void RunOnPool(std::function<void()> task) const {
    context_.TrySubmitTask([owner = owner_, task = std::move(task)] {
      if (const auto locked_owner = owner.lock()) task();
    });
  }

  // Calls PrefetchExecutor::SubmitGuess, and then RunOnPool for `next_task` unless a fetch fails.
  void SubmitGuess(const PrefetchStreamPtr& stream, std::span<const BlockRef> blocks,
                   std::function<void()> next_task = nullptr) const {
    if (!next_task) return context_.executor().SubmitGuess(stream, blocks);
    context_.executor().SubmitGuess(stream, blocks,
                                    [context = *this, next_task](const Status& status) {
                                      if (status.ok()) context.RunOnPool(next_task);
                                    });
  }

 private:
  const PrefetchContext& context_;
  const std::weak_ptr<void> owner_;
};

}  // namespace zenith
