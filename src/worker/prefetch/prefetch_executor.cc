#include "worker/prefetch/prefetch_executor.h"

#include "worker/content/file_reader.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kHintSliceBytes = 256 * kMiB;
// Bounds the number of slices that need few bytes or none.
constexpr uint64_t kSliceOverheadBytes = 256 * kKiB;
constexpr size_t kMaxChargesPerBlock = 16;

uint64_t GetFetchCostBytes(const BlockRef& block) {
  return kCostPerFetchedByte * block.stored_size;
}

size_t CountSteps(const PrefetchBatch& batch) {
  return std::max<size_t>(batch.steps.size() + batch.objects.size(), 1);
}

}  // namespace

void PrefetchExecutor::SetPreloadTarget(PreloadTarget* target) {
  const MutexLock lock(mutex_);
  preload_target_ = target;
}

PreloadTarget* PrefetchExecutor::GetPreloadTarget() const {
  const MutexLock lock(mutex_);
  return preload_target_ != nullptr && preload_target_->IsAvailable() ? preload_target_ : nullptr;
}

void PrefetchExecutor::Stop() {
  is_stopped_ = true;
  thread_.WaitUntilIdle();
  SetPreloadTarget(nullptr);
}

bool PrefetchExecutor::Submit(const PrefetchStreamPtr& stream, PrefetchBatch batch) {
  if (is_stopped_) return false;
  if ((queued_step_count_ += CountSteps(batch)) > kMaxQueuedSteps) {
    queued_step_count_ -= CountSteps(batch);
    return false;
  }
  PostEvent([this, queued = std::make_shared<Batch>(Batch{stream, std::move(batch)})] {
    StartExtentPageLoads(queued->plan);
    queues_[queued->stream].push_back(queued);
  });
  return true;
}

uint64_t PrefetchExecutor::ConfirmRead(const Entry& file, uint64_t offset, uint64_t length) {
  static Counter& confirmed_bytes =
      GetCounter("zenith_client_replayed_used_bytes_total",
                 "An estimate, from samples, of the replayed content that jobs then read.");
  const auto extents = catalogs_.memory_reader().GetExtents(file, offset, length);
  if (!extents.ok()) return 0;
  uint64_t missed_bytes = 0;
  bool is_confirmed = false;
  for (const BlockRef& block : ListBlocks(*extents)) {
    if (blocks_.Locate(block) == BlockStore::Location::kAbsent)
      missed_bytes += GetFetchCostBytes(block);
    const MutexLock lock(mutex_);
    const std::vector<Charge>* charges = charges_.Find(block.hash);
    if (charges == nullptr) continue;
    for (const auto& [key, cost_bytes, position, fetch_cost_bytes] : *charges) {
      if (const PrefetchStreamPtr stream = key.lock()) {
        stream->budget->Confirm(cost_bytes, position);
        stream->fetch_budget->Confirm(fetch_cost_bytes, 0);
      }
      confirmed_bytes.Increment(static_cast<double>(cost_bytes));
    }
    charges_.Erase(block.hash);
    is_confirmed = true;
  }
  if (is_confirmed) Resume();
  return missed_bytes;
}

void PrefetchExecutor::Resume() {
  if (queued_step_count_ == 0 || is_resuming_.exchange(true)) return;
  PostEvent([this] { is_resuming_ = false; });
}

void PrefetchExecutor::PostEvent(std::function<void()> event) {
  thread_.Submit([this, event = std::move(event)] {
    if (is_stopped_) return;
    event();
    StartSlices();
  });
}

// Loads all extent pages of `plan` in parallel, to avoid one round trip per slice.
void PrefetchExecutor::StartExtentPageLoads(const PrefetchBatch& plan) {
  for (const PrefetchStep& step : plan.steps) {
    if (step.kind != PrefetchStep::Kind::kRange || step.entry->extent_pages.empty()) continue;
    catalogs_.prefetching_reader().GetExtents(*step.entry, step.offset, 1).IgnoreError();
  }
}

void PrefetchExecutor::StartSlices() {
  auto queue = queues_.upper_bound(last_stream_);
  for (size_t idle_count = 0; idle_count < queues_.size();) {
    if (queue == queues_.end()) queue = queues_.begin();
    if (queue->second.empty()) {
      queue = queues_.erase(queue);
      continue;
    }
    idle_count = AdvanceQueue(queue->second) ? 0 : idle_count + 1;
    if (idle_count == 0) last_stream_ = queue->first;
    ++queue;
  }
}

uint64_t PrefetchExecutor::ChooseSliceBytes(const PrefetchStream& stream) const {
  if (stream.target == PrefetchTarget::kSite) return kHintSliceBytes;
  const uint64_t max_window_bytes = GetShareBytes(kPrefetchWindowMemory);
  if (window_bytes_ >= max_window_bytes + (stream.is_urgent ? max_window_bytes / 2 : 0)) return 0;
  const uint64_t max_lookahead_bytes =
      std::min(blocks_.IsLinkSlow() ? kSlowLinkLookaheadBytes : UINT64_MAX,
               max_lookahead_bytes_ / queues_.size());
  const uint64_t available_bytes = stream.GetAvailableBytes();
  if (available_bytes == 0 || stream.budget->GetLookaheadBytes() > max_lookahead_bytes) return 0;
  return std::clamp(std::min({max_lookahead_bytes / 4, max_window_bytes / 3, available_bytes}),
                    kMinSliceBytes, kMaxSliceBytes);
}

bool PrefetchExecutor::AdvanceQueue(std::deque<BatchPtr>& queue) {
  const BatchPtr batch = queue.front();
  const PrefetchStreamPtr stream = batch->stream.lock();
  if (stream == nullptr) {
    DropBatches(batch->stream);
    return true;
  }
  const uint64_t slice_bytes = batch->is_waiting ? 0 : ChooseSliceBytes(*stream);
  if (slice_bytes == 0) return false;
  PreloadTarget* target =
      stream->target == PrefetchTarget::kPageCache ? GetPreloadTarget() : nullptr;
  Slice slice = TakeSlice(batch->plan, batch->position, slice_bytes,
                          catalogs_.MakeReader(*batch->loads), target);
  const Status status = slice.status;
  if (stream->target == PrefetchTarget::kSite) {
    RequestPacks(slice.blocks);
  } else if (!slice.is_empty()) {
    ChargeSlice(stream, slice, target != nullptr);
    LoadSlice(batch, std::move(slice), target, stream->is_urgent);
  }
  if (IsPending(status)) {
    batch->is_waiting = true;
    batch->loads->SetContinuation(
        [this, batch] { PostEvent([batch] { batch->is_waiting = false; }); });
  } else if (!status.ok()) {
    batch->status.Update(status);
    DropBatches(batch->stream);
  } else if (batch->position.IsAtEnd(batch->plan)) {
    queue.pop_front();
    if (batch->plan.on_started) std::exchange(batch->plan.on_started, nullptr)();
    ReleaseBatch(*batch);
  } else {
    batch->loads = LoadContext::Create(FetchPriority::kSpeculative);
  }
  return true;
}

void PrefetchExecutor::RequestPacks(std::span<const BlockRef> blocks) {
  std::vector<ObjectRef> packs;
  absl::flat_hash_set<Hash> hashes;
  for (const BlockRef& block : blocks) {
    if (hashes.contains(block.pack.hash) ||
        blocks_.Locate(block) != BlockStore::Location::kAbsent) {
      continue;
    }
    hashes.insert(block.pack.hash);
    packs.push_back(block.pack);
  }
  prefetcher_.PrefetchPacks(packs);
}

void PrefetchExecutor::ChargeSlice(const PrefetchStreamPtr& stream, Slice& slice, bool is_stored) {
  static Counter& requested_bytes = GetCounter(
      "zenith_client_replayed_bytes_total", "Content that was prefetched because traces name it.");
  const auto charge = [&](uint64_t cost_bytes, uint64_t fetch_cost_bytes,
                          const std::optional<BlockRef>& checkpoint) {
    stream->fetch_budget->Spend(fetch_cost_bytes);
    const uint64_t position = stream->budget->Spend(cost_bytes);
    if (!checkpoint) return;
    requested_bytes.Increment(static_cast<double>(cost_bytes));
    const MutexLock lock(mutex_);
    charges_.Insert(checkpoint->hash);
    std::vector<Charge>& charges = *charges_.Find(checkpoint->hash);
    if (charges.size() < kMaxChargesPerBlock)
      charges.push_back({stream, cost_bytes, position, fetch_cost_bytes});
  };
  const bool is_limited = stream->limits.initial_bytes != WasteBudget::Limits::kUnlimitedBytes;
  uint64_t fetched_bytes = 0;
  std::erase_if(slice.blocks, [&](const BlockRef& block) {
    const BlockStore::Location location = blocks_.Locate(block);
    if (location == BlockStore::Location::kAbsent) {
      fetched_bytes += GetFetchCostBytes(block);
      // The job's read of every such block is visible.
      if (!is_stored && is_limited)
        charge(GetFetchCostBytes(block), GetFetchCostBytes(block), block);
    }
    return !is_stored && location == BlockStore::Location::kLocal;
  });
  if (!is_stored || !is_limited) return;
  const uint64_t cost_bytes =
      std::max(fetched_bytes, slice.CountClaimedBytes()) + kStepCostBytes * slice.steps.size();
  slice.TakeCheckpoint(random_());
  charge(cost_bytes, fetched_bytes, slice.checkpoint);
}

void PrefetchExecutor::LoadSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target,
                                 bool is_urgent) {
  SortForMerging(slice.blocks);
  uint64_t byte_count = kSliceOverheadBytes;
  for (const BlockRef& block : slice.blocks) byte_count += block.stored_size;
  window_bytes_ += byte_count;
  ++batch->reference_count;

  const auto loads = LoadContext::Create(FetchPriority::kSpeculative);
  const PreloadRequest request{batch->plan.tree, is_urgent};
  if (target != nullptr) target->LookUpSteps(request, slice.steps, loads->BeginWait());
  prefetcher_.StartLoads(slice.blocks, *loads);
  const auto end_slice = [this, batch, byte_count] {
    window_bytes_ -= byte_count;
    ReleaseBatch(*batch);
  };
  const auto store_slice = [=, this, slice = std::make_shared<Slice>(std::move(slice))] {
    BlockBytesMap loaded_blocks;
    for (const BlockRef& block : slice->blocks) {
      LoadContext::Outcome outcome = *loads->FindOutcome(block);
      batch->status.Update(outcome.status());
      if (!outcome.ok()) continue;
      if (block == slice->checkpoint) prefetcher_.StartDecoding({{{block, *outcome}}});
      loaded_blocks.emplace(block.hash, *std::move(outcome));
    }
    if (loaded_blocks.size() < slice->blocks.size()) DropBatches(batch->stream);
    if (slice->ranges.empty()) return end_slice();
    target->StorePages(request, std::move(slice->ranges), std::move(loaded_blocks),
                       [this, end_slice] { PostEvent(end_slice); });
  };
  loads->SetContinuation([this, store_slice] { PostEvent(store_slice); });
}

void PrefetchExecutor::DropBatches(const StreamKey& stream) {
  const auto queue = queues_.find(stream);
  if (queue == queues_.end()) return;
  for (const BatchPtr& batch : std::exchange(queue->second, {})) {
    batch->status.Update(CancelledError("the stream's prefetches were dropped"));
    batch->plan.on_started = nullptr;
    ReleaseBatch(*batch);
  }
}

void PrefetchExecutor::ReleaseBatch(Batch& batch) {
  if (--batch.reference_count > 0) return;
  queued_step_count_ -= CountSteps(batch.plan);
  if (batch.plan.on_done) std::exchange(batch.plan.on_done, nullptr)(batch.status);
}

}  // namespace zenith
