#include "worker/content/block_store.h"

#include <algorithm>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/buffer_pool.h"
#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

// A reader waits for the whole response that holds its block.
constexpr uint64_t kMaxRequestBytes = kMiB;
// The failure of a transfer that began this long before a read may be out of date for that read.
constexpr std::chrono::seconds kMaxFailureAge{1};
constexpr std::chrono::milliseconds kDiskCheckInterval{500};
constexpr std::chrono::seconds kMaxDiskLatency{1};
constexpr int kDiskThreadsPerPool = 4;
constexpr size_t kMaxQueuedDiskReads = 16384;

// The memory window then needs no heap beside the pool, and the preload process no further copy.
SharedBytes CopyToResponseBuffer(std::string_view bytes) {
  const std::shared_ptr<char[]> buffer = AllocateResponseBuffer(bytes.size());
  return {buffer, {buffer.get(), bytes.copy(buffer.get(), bytes.size())}};
}

StatusOr<SharedBytes> ExtractBlock(const BlockRef& block, const SharedBytes& pack) {
  const SharedBytes bytes =
      pack.GetSlice(std::min<size_t>(block.pack_offset, pack.view.size()), block.stored_size);
  if (block.hash == block.pack.hash && bytes.view.size() == pack.view.size()) return bytes;
  ZENITH_RETURN_IF_ERROR(VerifyBlock(block, bytes.view));
  // A copy, because whoever holds the block does not account for the memory of its pack.
  return CopyToResponseBuffer(bytes.view);
}

// `outcome` has the hash of `block`, but a malformed catalog may give that another size.
StatusOr<SharedBytes> CheckSize(const BlockRef& block, StatusOr<SharedBytes> outcome) {
  if (!outcome.ok() || outcome->view.size() == block.stored_size) return outcome;
  return VerifyBlock(block, outcome->view);
}

// The key in the memory window of a block that was read from a whole pack on the disk.
Hash MakeKeyInPack(const BlockRef& block) {
  Hash key = block.hash;
  std::ranges::transform(key.bytes, block.pack.hash.bytes, key.bytes.begin(), std::bit_xor());
  return key;
}

std::optional<std::string> ReadBlockFromPack(DiskCache& disk, const BlockRef& block) {
  auto bytes = disk.ReadRange(block.pack.hash, block.pack_offset, block.stored_size);
  if (!bytes || VerifyBlock(block, *bytes).ok()) return bytes;
  disk.Get(block.pack.hash);  // Drops the corrupt pack.
  return std::nullopt;
}

}  // namespace

bool CanShareRequest(std::span<const BlockRef> run, const BlockRef& block) {
  const uint64_t end_offset = run.back().pack_offset + run.back().stored_size;
  return block.pack == run.back().pack && block.pack_offset == end_offset &&
         end_offset - run.front().pack_offset < kMaxRequestBytes;
}

BlockStore::BlockStore(Fetcher& fetcher, DiskCache& disk, CacheWriter& writer, ErrorLog& errors,
                       Duration disk_timeout)
    : fetcher_(fetcher),
      disk_(disk),
      writer_(writer),
      errors_(errors),
      disk_timeout_(disk_timeout),
      demand_disk_pool_("disk-read", kDiskThreadsPerPool, kMaxQueuedDiskReads),
      prefetch_disk_pool_("disk-prefetch", kDiskThreadsPerPool, kMaxQueuedDiskReads) {}

bool BlockStore::IsOnDisk(const BlockRef& block) const {
  return disk_.Contains(block.hash) || disk_.Contains(block.pack.hash);
}

const SharedBytes* BlockStore::FindInWindow(const BlockRef& block) const {
  const SharedBytes* bytes = window_.Find(block.hash);
  return bytes != nullptr ? bytes : window_.Find(MakeKeyInPack(block));
}

BlockStore::Location BlockStore::Locate(const BlockRef& block) const {
  const MutexLock lock(mutex_);
  if (FindInWindow(block) || window_.Find(block.pack.hash) || IsOnDisk(block)) {
    return Location::kLocal;
  }
  return transfers_by_block_.contains(block.hash) ? Location::kInFlight : Location::kAbsent;
}

std::optional<SharedBytes> BlockStore::FindInMemory(const BlockRef& block) const {
  MutexLock lock(mutex_);
  const SharedBytes* exact = FindInWindow(block);
  const SharedBytes* found = exact != nullptr ? exact : window_.Find(block.pack.hash);
  if (found == nullptr) return std::nullopt;
  const SharedBytes bytes = *found;
  lock.unlock();
  const auto outcome = CheckSize(block, exact != nullptr ? bytes : ExtractBlock(block, bytes));
  return outcome.ok() ? std::optional(*outcome) : std::nullopt;
}

void BlockStore::Load(std::vector<BlockRef> blocks, LoadContext& loads) {
  for (size_t index = 0; index < blocks.size(); ++index) loads.BeginLoad();
  Load(blocks, loads.priority(),
       [blocks, loads = loads.shared_from_this()](size_t index, const auto& outcome) {
         loads->EndLoad(blocks[index], outcome);
       });
}

void BlockStore::Load(std::span<const BlockRef> blocks, FetchPriority priority, Callback callback) {
  const auto shared_callback = std::make_shared<const Callback>(std::move(callback));
  const MonotonicTime now = GetMonotonicTime();
  std::vector<std::pair<size_t, SharedBytes>> resident_blocks;
  std::vector<std::pair<size_t, SharedBytes>> resident_packs;
  std::vector<TransferPtr> new_transfers;
  std::vector<std::shared_ptr<FetchCall>> promoted_calls;
  MutexLock lock(mutex_);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const BlockRef& block = blocks[index];
    if (const SharedBytes* bytes = FindInWindow(block)) {
      resident_blocks.emplace_back(index, *bytes);
    } else if (const SharedBytes* pack = window_.Find(block.pack.hash)) {
      resident_packs.emplace_back(index, *pack);
    } else {
      Transfer& transfer = FindOrAddTransfer(block, priority, new_transfers);
      if (*shared_callback)
        transfer.waiters.push_back({block, index, priority, now, shared_callback});
      if (priority != FetchPriority::kDemand || transfer.priority == priority) continue;
      transfer.priority = priority;
      if (transfer.call != nullptr) promoted_calls.push_back(transfer.call);
    }
  }
  lock.unlock();
  for (const auto& call : promoted_calls) call->Promote(priority);
  for (const TransferPtr& transfer : new_transfers) StartTransfer(transfer);
  if (!*shared_callback) return;
  for (const auto& [index, bytes] : resident_blocks) {
    (*shared_callback)(index, CheckSize(blocks[index], bytes));
  }
  for (const auto& [index, pack] : resident_packs) {
    (*shared_callback)(index, CheckSize(blocks[index], ExtractBlock(blocks[index], pack)));
  }
}

BlockStore::Transfer& BlockStore::FindOrAddTransfer(const BlockRef& block, FetchPriority priority,
                                                    std::vector<TransferPtr>& new_transfers) {
  TransferPtr& transfer = transfers_by_block_[block.hash];
  if (transfer != nullptr) return *transfer;
  const bool is_on_disk = IsOnDisk(block);
  // On a slow link, each speculative block gets its own request, so that a later read of one block
  // does not wait for the others.
  const bool needs_own_request = priority != FetchPriority::kDemand && fetcher_.IsLinkSlow();
  if (is_on_disk || needs_own_request || new_transfers.empty() ||
      new_transfers.back()->is_reading_disk ||
      !CanShareRequest(new_transfers.back()->blocks, block)) {
    new_transfers.push_back(std::make_shared<Transfer>(Transfer{
        .start_time = GetMonotonicTime(), .priority = priority, .is_reading_disk = is_on_disk}));
  }
  transfer = new_transfers.back();
  transfer->blocks.push_back(block);
  return *transfer;
}

void BlockStore::StartTransfer(const TransferPtr& transfer) {
  MutexLock lock(mutex_);
  const bool is_demand = transfer->priority == FetchPriority::kDemand;
  ThreadPool& pool = is_demand ? demand_disk_pool_ : prefetch_disk_pool_;
  const bool reads_disk = transfer->is_reading_disk && !is_stopped_ &&
                          pool.TrySubmit([this, transfer] { ReadFromDisk(transfer); });
  transfer->is_reading_disk = reads_disk;
  if (reads_disk) disk_reads_.insert(transfer);
  const bool should_schedule_check = reads_disk && !std::exchange(is_disk_check_scheduled_, true);
  const bool should_fetch = !reads_disk || is_disk_unresponsive_;
  lock.unlock();
  if (reads_disk && is_demand) writer_.RecordDemandRead(transfer->blocks.front().stored_size);
  if (should_schedule_check) fetcher_.Schedule(kDiskCheckInterval, [this] { CheckDiskReads(); });
  if (should_fetch) StartFetch(transfer);
}

void BlockStore::ReadFromDisk(const TransferPtr& transfer) {
  if (const MutexLock lock(mutex_); transfer->is_finished) return;
  std::optional<std::string> bytes = disk_.Get(transfer->blocks.front().hash);
  const bool has_own_entry = bytes.has_value();
  if (!has_own_entry) bytes = ReadBlockFromPack(disk_, transfer->blocks.front());
  {
    const MutexLock lock(mutex_);
    transfer->is_read_from_pack = bytes && !has_own_entry;
    if (!bytes) transfer->is_reading_disk = false;
    if (GetMonotonicTime() - transfer->start_time < kMaxDiskLatency) is_disk_unresponsive_ = false;
  }
  if (!bytes) return StartFetch(transfer);
  FinishTransfer(transfer, CopyToResponseBuffer(*bytes), /*is_whole_pack=*/false);
}

void BlockStore::CheckDiskReads() {
  std::vector<TransferPtr> overdue_reads;
  const MonotonicTime now = GetMonotonicTime();
  MutexLock lock(mutex_);
  for (const TransferPtr& transfer : disk_reads_) {
    if (now - transfer->start_time >= kMaxDiskLatency) overdue_reads.push_back(transfer);
  }
  const bool should_warn = !overdue_reads.empty() && !std::exchange(is_disk_unresponsive_, true);
  const bool should_repeat = is_disk_check_scheduled_ = !disk_reads_.empty();
  lock.unlock();
  if (should_warn) errors_.AddWarning("the cache disk is unresponsive; fetching cached data again");
  for (const TransferPtr& transfer : overdue_reads) StartFetch(transfer);
  if (should_repeat) fetcher_.Schedule(kDiskCheckInterval, [this] { CheckDiskReads(); });
}

void BlockStore::StartFetch(const TransferPtr& transfer) {
  MutexLock lock(mutex_);
  if (transfer->is_finished || std::exchange(transfer->is_fetching, true)) return;
  const FetchPriority priority = transfer->priority;
  lock.unlock();
  const ObjectRef& pack = transfer->blocks.front().pack;
  const auto on_done = [this, transfer](const StatusOr<FetchedBytes>& fetched) {
    HandleFetchResult(transfer, fetched);
  };
  std::vector<BlockRange> ranges;
  for (const BlockRef& block : transfer->blocks) {
    ranges.push_back({block.pack_offset, block.stored_size, block.hash});
  }
  const std::shared_ptr<FetchCall> call =
      ranges.front().hash == pack.hash
          ? fetcher_.FetchObject(pack, priority, on_done)
          : fetcher_.FetchBlocks(pack, std::move(ranges), priority, on_done);
  lock.lock();
  if (transfer->is_finished) return;
  transfer->call = call;
  const FetchPriority current_priority = transfer->priority;
  lock.unlock();
  if (current_priority != priority) call->Promote(current_priority);
}

void BlockStore::HandleFetchResult(const TransferPtr& transfer,
                                   const StatusOr<FetchedBytes>& fetched) {
  // A reader may get the blocks before they are queued for the disk.
  ++running_handler_count_;
  const absl::Cleanup end_handler = [this] { --running_handler_count_; };
  if (discards_fetches_) return;
  if (!fetched.ok()) {
    MutexLock lock(mutex_);
    transfer->is_fetching = false;
    // A slow disk may still deliver. CheckDiskReads repeats the fetch meanwhile.
    if (transfer->is_reading_disk && !absl::IsCancelled(fetched.status()) &&
        GetMonotonicTime() - transfer->start_time < disk_timeout_) {
      return;
    }
    lock.unlock();
    return FinishTransfer(transfer, fetched.status(), /*is_whole_pack=*/false);
  }
  const SharedBytes& bytes = fetched->bytes;
  if (const ObjectRef& object = transfer->blocks.front().pack; fetched->is_whole_object) {
    // Several transfers may have received the same pack.
    const MutexLock lock(mutex_);
    const bool is_pack = transfer->blocks.front().hash != object.hash;
    if (window_.Find(object.hash) == nullptr) writer_.QueueObject(object, bytes, is_pack);
  }
  FinishTransfer(transfer, bytes, fetched->is_whole_object);
  if (!fetched->is_whole_object) writer_.QueueBlocks(transfer->blocks, bytes);
}

void BlockStore::FinishTransfer(const TransferPtr& transfer, const StatusOr<SharedBytes>& bytes,
                                bool is_whole_pack) {
  const BlockRef& first = transfer->blocks.front();
  absl::flat_hash_map<Hash, StatusOr<SharedBytes>> outcomes;
  for (const BlockRef& block : transfer->blocks) {
    const uint64_t offset = block.pack_offset - first.pack_offset;
    outcomes.emplace(block.hash, !bytes.ok()     ? bytes
                                 : is_whole_pack ? ExtractBlock(block, *bytes)
                                                 : bytes->GetSlice(offset, block.stored_size));
  }
  // The window covers the backlog of the writer, so that a block is always in memory or on disk.
  const uint64_t min_window_bytes = GetShareBytes(kFetchedBlockMemory);
  const uint64_t window_bytes =
      std::max(min_window_bytes, writer_.GetQueuedBytes() + min_window_bytes / 2);
  MutexLock lock(mutex_);
  if (std::exchange(transfer->is_finished, true)) return;
  if (is_whole_pack) window_.Insert(first.pack.hash, *bytes, window_bytes);
  for (const auto& [hash, outcome] : outcomes) {
    transfers_by_block_.erase(hash);
    if (outcome.ok() && !is_whole_pack)
      window_.Insert(transfer->is_read_from_pack ? MakeKeyInPack(first) : hash, *outcome,
                     window_bytes);
  }
  const bool is_stored_in_pack =
      transfer->is_read_from_pack || (is_whole_pack && first.hash != first.pack.hash);
  disk_reads_.erase(transfer);
  const std::shared_ptr<FetchCall> call = std::move(transfer->call);
  const std::vector<Waiter> waiters = std::move(transfer->waiters);
  lock.unlock();
  for (const Waiter& waiter : waiters) {
    const StatusOr<SharedBytes>& outcome = outcomes.at(waiter.block.hash);
    // A waiter retries after a failure if it names another pack, which garbage collection may have
    // kept, or if it joined more than kMaxFailureAge after the transfer began.
    const bool may_succeed_alone = waiter.block.pack != first.pack ||
                                   waiter.start_time - transfer->start_time > kMaxFailureAge;
    const bool needs_other_pack = is_stored_in_pack && waiter.block.pack != first.pack;
    if (outcome.ok() ? !needs_other_pack : !may_succeed_alone) {
      (*waiter.callback)(waiter.index, CheckSize(waiter.block, outcome));
      continue;
    }
    Load({&waiter.block, 1}, waiter.priority,
         [waiter](size_t, const auto& result) { (*waiter.callback)(waiter.index, result); });
  }
}

StatusOr<bool> BlockStore::TryStoreBlocks(std::span<const BlockRef> blocks, LoadContext& loads) {
  std::vector<StoredBlock> unstored_blocks;
  std::vector<BlockRef> missing_blocks;
  for (const BlockRef& block : blocks) {
    // In this order, because an entry leaves the queue after it has reached the disk.
    if (writer_.RequireIfQueued(block.hash) || writer_.RequireIfQueued(block.pack.hash) ||
        IsOnDisk(block))
      continue;
    std::optional<StatusOr<SharedBytes>> outcome = loads.FindOutcome(block);
    if (!outcome) outcome = FindInMemory(block);
    if (!outcome) {
      missing_blocks.push_back(block);
      continue;
    }
    ZENITH_ASSIGN_OR_RETURN(SharedBytes bytes, *std::move(outcome));
    unstored_blocks.push_back({block, std::move(bytes)});
  }
  if (missing_blocks.empty())
    return unstored_blocks.empty() || writer_.TryQueueRequiredBlocks(unstored_blocks);
  Load(std::move(missing_blocks), loads);
  return MakePendingError();
}

void BlockStore::FinishWrites(Duration timeout) {
  discards_fetches_ = true;
  PollUntil([this] { return running_handler_count_ == 0 && writer_.GetQueuedBytes() == 0; },
            timeout, std::chrono::milliseconds(1));
}

void BlockStore::Stop() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  demand_disk_pool_.WaitUntilIdle();
  prefetch_disk_pool_.WaitUntilIdle();
}

}  // namespace zenith
