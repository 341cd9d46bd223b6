#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <memory>
#include <thread>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "publish/base_tree_walker.h"
#include "publish/batch_reader.h"
#include "publish/deltas/predecessor_tree.h"

namespace zenith {

// Scans a source on one thread, reads its batches on many, and returns them in order. It reads at
// most 128 MiB ahead of the consumer. The arguments must outlive it.
class BatchStream {
 public:
  // If `predecessor_walker` is null, no piece gets matches.
  BatchStream(Source& source, BaseTreeWalker& base_walker, PredecessorWalker* predecessor_walker,
              const BatchReader& reader, int thread_count);
  // Stops scanning, and waits for the reads in progress.
  ~BatchStream();

  // Returns null after the last batch. Call it from one thread, and not again after an error.
  StatusOr<std::shared_ptr<Batch>> ReadNextBatch();

 private:
  struct QueuedBatch {
    std::shared_ptr<Batch> batch;
    std::future<Status> result;
  };

  Status ScanSource();
  Status SubmitSegments(const BatchItem& file);
  // Blocks while the read-ahead limit is reached. Returns kCancelled once the stream is destroyed.
  Status SubmitBatch(Batch batch);

  Source& source_;
  BaseTreeWalker& base_walker_;
  PredecessorWalker* const predecessor_walker_;
  const BatchReader& reader_;
  const uint64_t max_queued_bytes_;

  Mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<QueuedBatch> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Status> scan_result_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;

  ThreadPool read_pool_;
  std::jthread scan_thread_;
};

}  // namespace zenith
