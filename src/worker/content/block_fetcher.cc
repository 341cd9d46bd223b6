#include "worker/content/block_fetcher.h"

#include <utility>

#include "base/first_error.h"

namespace zenith {
namespace {

// A reader waits for the whole run that holds its block.
constexpr uint64_t kMaxRunBytes = kMiB;
// The failure of a fetch that began this long before a read may be out of date for that read.
constexpr std::chrono::seconds kMaxFailureAge{1};

StoredBlock SliceBlock(const BlockRef& block, const FetchedBytes& fetched) {
  return {.buffer = fetched.bytes,
          .bytes = std::string_view(*fetched.bytes)
                       .substr(block.pack_offset - fetched.offset, block.stored_size),
          .is_verified = !fetched.is_whole_object};
}

StoredBlock WrapBlock(std::string bytes) {
  auto buffer = std::make_shared<const std::string>(std::move(bytes));
  return {.buffer = buffer, .bytes = *buffer};
}

std::vector<BlockRange> ListRanges(std::span<const BlockRef> run) {
  std::vector<BlockRange> ranges;
  ranges.reserve(run.size());
  for (const BlockRef& block : run) {
    ranges.push_back({block.pack_offset, block.stored_size, block.hash});
  }
  return ranges;
}

uint64_t SumStoredBytes(std::span<const BlockRef> blocks) {
  uint64_t byte_count = 0;
  for (const BlockRef& block : blocks) byte_count += block.stored_size;
  return byte_count;
}

// Calls `on_done` with the first error when its last reference is dropped.
class CompletionGroup {
 public:
  explicit CompletionGroup(std::function<void(const Status&)> on_done)
      : on_done_(std::move(on_done)) {}
  CompletionGroup(const CompletionGroup&) = delete;
  CompletionGroup& operator=(const CompletionGroup&) = delete;
  ~CompletionGroup() { on_done_(first_error_.GetStatus()); }

  void Record(const Status& status) { first_error_.Update(status); }

 private:
  const std::function<void(const Status&)> on_done_;
  FirstError first_error_;
};

}  // namespace

std::vector<std::span<const BlockRef>> SplitIntoRuns(std::span<const BlockRef> blocks) {
  std::vector<std::span<const BlockRef>> runs;
  size_t first = 0;
  for (size_t next = 1; next <= blocks.size(); ++next) {
    const BlockRef& last = blocks[next - 1];
    const uint64_t end_offset = last.pack_offset + last.stored_size;
    if (next < blocks.size() && blocks[next].pack == last.pack &&
        blocks[next].pack_offset == end_offset &&
        end_offset - blocks[first].pack_offset < kMaxRunBytes) {
      continue;
    }
    runs.push_back(blocks.subspan(first, next - first));
    first = next;
  }
  return runs;
}

bool BlockFetcher::IsOnDisk(const BlockRef& block) const {
  return objects_.disk().Contains(block.hash) || objects_.Contains(block.pack.hash);
}

BlockFetcher::Location BlockFetcher::Locate(const BlockRef& block) const {
  const std::lock_guard lock(mutex_);
  if (const auto found = pending_.find(block.hash); found != pending_.end()) {
    return found->second->has_arrived ? Location::kLocal : Location::kInFlight;
  }
  return IsOnDisk(block) ? Location::kLocal : Location::kAbsent;
}

std::vector<BlockRef> BlockFetcher::RegisterAbsent(std::span<const BlockRef> blocks) {
  std::vector<BlockRef> absent_blocks;
  const std::lock_guard lock(mutex_);
  for (const BlockRef& block : blocks) {
    if (pending_.contains(block.hash) || IsOnDisk(block)) continue;
    pending_.emplace(block.hash, std::make_shared<PendingBlock>());
    absent_blocks.push_back(block);
  }
  return absent_blocks;
}

void BlockFetcher::FetchForReader(std::span<const BlockRef> blocks) {
  const std::vector<BlockRef> absent_blocks = RegisterAbsent(blocks);
  if (absent_blocks.empty()) return;
  const std::vector<std::span<const BlockRef>> runs = SplitIntoRuns(absent_blocks);
  for (const auto run : std::span(runs).subspan(1)) FetchRun(run, FetchPriority::kDemand, {});
  const std::span<const BlockRef> run = runs.front();
  if (const auto fetched = fetcher_.TryGetBlocksInline(run.front().pack, ListRanges(run))) {
    FinishRun({run.begin(), run.end()}, *fetched);
  } else {
    FetchRun(run, FetchPriority::kDemand, {});
  }
}

uint64_t BlockFetcher::StartFetch(std::span<const BlockRef> blocks, FetchPriority priority,
                                  std::function<void(const Status&)> on_done) {
  const std::vector<BlockRef> absent_blocks = RegisterAbsent(blocks);
  std::function<void(const Status&)> on_run_done;
  if (on_done) {
    on_run_done = [group = std::make_shared<CompletionGroup>(std::move(on_done))](
                      const Status& status) { group->Record(status); };
  }
  for (const auto run : SplitIntoRuns(absent_blocks)) FetchRun(run, priority, on_run_done);
  return SumStoredBytes(absent_blocks);
}

void BlockFetcher::FetchRun(std::span<const BlockRef> run, FetchPriority priority,
                            std::function<void(const Status&)> on_done) {
  fetcher_.FetchBlocks(run.front().pack, ListRanges(run), priority,
                       [this, run = std::vector(run.begin(), run.end()),
                        on_done = std::move(on_done)](const StatusOr<FetchedBytes>& fetched) {
                         FinishRun(run, fetched);
                         if (on_done) on_done(fetched.status());
                       });
}

void BlockFetcher::FinishRun(std::vector<BlockRef> run, const StatusOr<FetchedBytes>& fetched) {
  const bool is_range = fetched.ok() && !fetched->is_whole_object;
  if (fetched.ok() && !is_range) objects_.Insert(run.front().pack.hash, fetched->bytes);
  std::vector<PendingBlockPtr> finished;
  {
    const std::lock_guard lock(mutex_);
    for (const BlockRef& block : run) {
      finished.push_back(pending_.at(block.hash));
      finished.back()->has_arrived = true;
      if (!is_range) pending_.erase(block.hash);
    }
  }
  for (size_t index = 0; index < run.size(); ++index) {
    finished[index]->promise.set_value(fetched.ok()
                                           ? StatusOr<StoredBlock>(SliceBlock(run[index], *fetched))
                                           : ConvertFetchError(fetched.status()));
  }
  if (fetched.ok()) on_arrival_();
  if (!is_range) return;
  const auto write = [this, run, range = *fetched] {
    for (const BlockRef& block : run) {
      if (!objects_.WriteToDisk(block.hash, SliceBlock(block, range).bytes)) break;
    }
    Unregister(run);
  };
  if (!objects_.SubmitWrite(fetched->bytes->size(), write)) Unregister(run);
}

void BlockFetcher::Unregister(std::span<const BlockRef> run) {
  const std::lock_guard lock(mutex_);
  for (const BlockRef& block : run) pending_.erase(block.hash);
}

std::optional<StoredBlock> BlockFetcher::LoadLocal(const BlockRef& block) {
  std::unique_lock lock(mutex_);
  if (const auto found = pending_.find(block.hash); found != pending_.end()) {
    if (!found->second->has_arrived) return std::nullopt;
    const auto result = found->second->result;
    lock.unlock();
    return *result.get();
  }
  lock.unlock();
  if (auto bytes = objects_.disk().Get(block.hash)) return WrapBlock(*std::move(bytes));
  auto bytes = objects_.ReadRange(block.pack.hash, block.pack_offset, block.stored_size);
  if (!bytes) return std::nullopt;
  if (VerifyBlock(block, *bytes).ok()) return WrapBlock(*std::move(bytes));
  objects_.disk().Get(block.pack.hash);  // Drops the damaged pack.
  return std::nullopt;
}

StatusOr<StoredBlock> BlockFetcher::WaitForFetch(const BlockRef& block) {
  const MonotonicTime start_time = GetMonotonicTime();
  // Runs at most twice: a second fetch starts after `start_time`.
  while (true) {
    std::unique_lock lock(mutex_);
    if (!pending_.contains(block.hash) && IsOnDisk(block)) {
      lock.unlock();
      if (auto stored = LoadLocal(block)) return *std::move(stored);
      lock.lock();
    }
    const auto [found, is_new] = pending_.try_emplace(block.hash);
    if (is_new) found->second = std::make_shared<PendingBlock>();
    const MonotonicTime fetch_start_time = found->second->start_time;
    const auto result = found->second->result;
    lock.unlock();
    if (is_new) FetchRun({&block, 1}, FetchPriority::kDemand, {});
    if (result.get().ok() || start_time - fetch_start_time < kMaxFailureAge) return result.get();
  }
}

}  // namespace zenith
