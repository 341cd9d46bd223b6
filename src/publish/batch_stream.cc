#include "publish/batch_stream.h"

#include <algorithm>

#include "base/text.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// The extents of one file are held in memory, at about 1 MiB per GiB.
constexpr uint64_t kMaxSourceFileBytes = 1024 * kGiB;

uint64_t GetMemoryBytes(const Batch& batch) {
  return batch.content_bytes + batch.items.size() * kItemOverheadBytes;
}

}  // namespace

BatchStream::BatchStream(Source& source, BaseTreeWalker& base_walker,
                         PredecessorWalker* predecessor_walker, const BatchReader& reader,
                         int thread_count)
    : source_(source),
      base_walker_(base_walker),
      predecessor_walker_(predecessor_walker),
      reader_(reader),
      max_queued_bytes_(std::min(thread_count * kSegmentBytes, kMaxReadAheadBytes)),
      read_pool_("read", thread_count, kMaxUnreadBatchCount),
      scan_thread_([this] {
        Status status = ScanSource();
        const MutexLock lock(mutex_);
        scan_result_ = std::move(status);
        state_changed_.notify_all();
      }) {}

BatchStream::~BatchStream() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
}

StatusOr<std::shared_ptr<Batch>> BatchStream::ReadNextBatch() {
  MutexLock lock(mutex_);
  state_changed_.wait(lock, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return !queue_.empty() || scan_result_.has_value();
  });
  if (scan_result_) ZENITH_RETURN_IF_ERROR(*scan_result_);
  if (queue_.empty()) return nullptr;
  QueuedBatch next = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= GetMemoryBytes(*next.batch);
  state_changed_.notify_all();
  lock.unlock();
  ZENITH_RETURN_IF_ERROR(next.result.get());
  return std::move(next.batch);
}

Status BatchStream::ScanSource() {
  Batch batch;
  int directory_count = 0;
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> source_item, source_.ReadNextItem());
    if (!source_item) return SubmitBatch(std::move(batch));
    ZENITH_ASSIGN_OR_RETURN(std::optional<Entry> base, base_walker_.MatchItem(*source_item));
    BatchItem item{.source = *std::move(source_item)};
    if (base) item.base = std::make_shared<Entry>(*std::move(base));
    if (predecessor_walker_ != nullptr) {
      item.find_predecessor = predecessor_walker_->MatchItem(item.source);
    }
    if (item.source.content != nullptr) item.length = item.source.entry.size;
    if (batch.content_bytes + item.length > kReadBatchBytes ||
        batch.items.size() == kMaxBatchItemCount || directory_count == kMaxBatchDirectoryCount) {
      ZENITH_RETURN_IF_ERROR(SubmitBatch(std::exchange(batch, {})));
      directory_count = 0;
    }
    if (item.length > kSegmentBytes) {
      ZENITH_RETURN_IF_ERROR(SubmitSegments(item));
      continue;
    }
    if (item.source.ends_directory) ++directory_count;
    batch.content_bytes += item.length;
    batch.items.push_back(std::move(item));
  }
}

Status BatchStream::SubmitSegments(const BatchItem& file) {
  if (file.length > kMaxSourceFileBytes) {
    return InvalidArgumentError("{} has {} bytes; the limit for one file is {}",
                                Quote(file.source.content->GetPath()), file.length,
                                FormatByteSize(kMaxSourceFileBytes));
  }
  const auto hasher = std::make_shared<Hasher>();
  std::shared_future<void> previous_done;
  for (uint64_t offset = 0; offset < file.length; offset += kSegmentBytes) {
    Batch batch;
    BatchItem& segment = batch.items.emplace_back(file);
    segment.offset = offset;
    segment.length = std::min(kSegmentBytes, file.length - offset);
    batch.content_bytes = segment.length;
    batch.hash_chain = HashChainLink{.hasher = hasher, .previous_done = previous_done};
    previous_done = batch.hash_chain->done.get_future();
    ZENITH_RETURN_IF_ERROR(SubmitBatch(std::move(batch)));
  }
  return OkStatus();
}

Status BatchStream::SubmitBatch(Batch batch) {
  if (batch.items.empty()) return OkStatus();
  auto shared_batch = std::make_shared<Batch>(std::move(batch));
  auto result = std::make_shared<std::promise<Status>>();
  {
    MutexLock lock(mutex_);
    state_changed_.wait(lock, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return is_stopping_ || queued_bytes_ < max_queued_bytes_;
    });
    if (is_stopping_) return CancelledError("the publish has stopped");
    queued_bytes_ += GetMemoryBytes(*shared_batch);
    queue_.push_back({shared_batch, result->get_future()});
    state_changed_.notify_all();
  }
  read_pool_.Submit(
      [this, shared_batch, result] { result->set_value(reader_.ReadBatch(*shared_batch)); });
  return OkStatus();
}

}  // namespace zenith
