// What the predictors observe and what they work with.
#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "catalog/tree_reader.h"
#include "worker/prefetch/prefetch_context.h"

namespace zenith {

// A read that touched blocks which no recent read had touched.
struct ReadEvent {
  ObjectRef root;
  TreePath path;
  EntryPtr file;
  uint64_t offset = 0;
  uint64_t end_offset = 0;  // Of the last extent that the read overlaps.
  std::vector<BlockRef> new_blocks;
  std::vector<ObjectRef> new_packs;
  bool is_unpredicted = false;  // One of `new_packs` was not prefetched.
  bool is_first_read = false;   // Of this file.
  bool is_executed = false;     // The file was opened by execve.
  bool has_traces = false;      // The job is following a trace, although that lacks this read.
  // A job is running: another file was read shortly before. Until then, nothing but the file itself
  // may be fetched.
  bool is_in_job = false;
  // The number of names in the deepest directory that holds both this file and the files read just
  // before it. Speculation stays inside that directory.
  size_t job_depth = 0;
};

struct HeuristicContext : PrefetchContext {
  // Blocks.
  StatusOr<std::string> ReadRange(const Entry& file, uint64_t offset, uint64_t size) const {
    StatusOr<std::string> bytes;
    RunSynchronously(FetchPriority::kSpeculative, [&](LoadContext& loads) {
      bytes = files.ReadRange(file, offset, size, loads);
      return bytes.status();
    }).IgnoreError();
    return bytes;
  }
  bool IsCached(const ObjectRef& object) const {
    return blocks.Locate(MakeWholeObjectBlock(object)) == BlockStore::Location::kLocal;
  }

  // Returns a function that runs `task` unless the job's heuristics have been destroyed.
  std::function<void()> BindToJob(std::function<void()> task) const {
    return [owner = owner, task = std::move(task)] {
      if (const auto locked_owner = owner.lock(); locked_owner && task) task();
    };
  }

  // For work that may wait for the network. It is dropped if the queue is full.
  void Submit(std::function<void()> task) const { pool.TrySubmit(BindToJob(std::move(task))); }

  std::weak_ptr<void> owner;  // Of the heuristics.
  const TreeReader& blocking_reader = catalogs.blocking_reader();
  const TreeReader& non_blocking_reader = catalogs.prefetching_reader();
};

}  // namespace zenith
