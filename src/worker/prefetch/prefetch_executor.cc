#include "worker/prefetch/prefetch_executor.h"

#include "base/logging.h"
#include "worker/content/file_reader.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/checkpoints.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kHintSliceBytes = 256 * kMiB;
// The memory of a slice apart from its blocks: its tasks, and the ranges and watches of each step.
constexpr uint64_t kSliceOverheadBytes = 32 * kKiB;
constexpr uint64_t kStepOverheadBytes = kKiB;
constexpr size_t kMaxChargesPerBlock = 16;

size_t CountSteps(const PrefetchBatch& batch) {
  return std::max<size_t>(batch.steps.size() + batch.blocks.size(), 1);
}

Status MakeDropError() { return CancelledError("the stream's prefetches were dropped"); }

void CountReplayedBytes(WasteBudget::Cost cost) {
  static Counter& replayed_bytes = GetCounter(
      "zenith_client_replayed_bytes_total", "Content that was prefetched because traces name it.");
  replayed_bytes.Increment(static_cast<double>(cost.GetSizeBytes()));
}

}  // namespace

uint64_t GetFetchCostBytes(const BlockRef& block) {
  return kCostPerFetchedByte * block.stored_size;
}

void PrefetchExecutor::SetPreloadTarget(PreloadTarget* target) {
  const MutexLock lock(mutex_);
  preload_target_ = target;
}

PreloadTarget* PrefetchExecutor::GetPreloadTarget() const {
  const MutexLock lock(mutex_);
  return preload_target_ != nullptr && preload_target_->IsAvailable() ? preload_target_ : nullptr;
}

bool PrefetchExecutor::CanWatchAccesses() const {
  PreloadTarget* target = GetPreloadTarget();
  return target != nullptr && target->CanWatchAccesses();
}

void PrefetchExecutor::Stop() {
  is_stopped_ = true;
  thread_.WaitUntilIdle();
  SetPreloadTarget(nullptr);
}

bool PrefetchExecutor::Submit(const PrefetchStreamPtr& stream, PrefetchBatch batch) {
  return Enqueue({stream, std::move(batch)});
}

bool PrefetchExecutor::Enqueue(Batch batch) {
  if (is_stopped_) return false;
  if ((queued_step_count_ += CountSteps(batch.plan)) > kMaxQueuedSteps) {
    queued_step_count_ -= CountSteps(batch.plan);
    return false;
  }
  PostEvent([this, queued = std::make_shared<Batch>(std::move(batch))] {
    StartExtentPageLoads(queued->plan);
    queues_[queued->stream].push_back(queued);
  });
  return true;
}

void PrefetchExecutor::SubmitGuess(const PrefetchStreamPtr& stream,
                                   std::span<const BlockRef> blocks,
                                   std::function<void(const Status&)> on_done) {
  if (stream->target == PrefetchTarget::kSite) return RequestPacks(blocks, stream);
  PrefetchBatch batch{.on_done = std::move(on_done)};
  uint64_t content_bytes = 0;
  for (const BlockRef& block : blocks) {
    const BlockStore::Location location = blocks_.Locate(block);
    if ((location == BlockStore::Location::kLocal && !stream->should_decode) || IsCharged(block))
      continue;
    if (location == BlockStore::Location::kAbsent && catalogs_.MayBePurged(block.pack.hash))
      continue;
    if (location != BlockStore::Location::kInFlight) {
      if (GetFetchCostBytes(block) > stream->GetAvailableBytes() ||
          stream->budget->GetLookaheadBytes() > GetMaxLookaheadBytes(1)) {
        break;
      }
      ChargeGuess(stream, block);
    }
    batch.blocks.push_back(block);
    content_bytes += block.content_size;
  }
  if (batch.blocks.empty() && !batch.on_done) return;
  // Decode only a batch that fits kDecodedBlockMemory, since more would be evicted before its use.
  const bool should_decode =
      stream->should_decode && content_bytes <= GetShareBytes(kDecodedBlockMemory);
  Enqueue({stream, std::move(batch), /*is_guess=*/true, should_decode});
}

void PrefetchExecutor::RequestPacks(std::span<const BlockRef> blocks,
                                    const PrefetchStreamPtr& guess_stream, bool hints_ranges,
                                    bool are_catalogs) {
  PartListBuilder hint_builder;
  PrefetchBatch fetches;
  for (const BlockRef& block : blocks) {
    const BlockRef pack = MakeWholeObjectBlock(block.pack);
    if (blocks_.Locate(block) != BlockStore::Location::kAbsent) continue;
    const bool is_hinted = HasZenithProxy(block.pack);
    if (!is_hinted && guess_stream == nullptr && !are_catalogs) continue;
    if (guess_stream != nullptr) {
      if (site_.WasRead(pack.hash) || catalogs_.MayBePurged(pack.hash)) continue;
      if (GetFetchCostBytes(pack) > guess_stream->GetAvailableBytes()) break;
    }
    if (is_hinted && guess_stream == nullptr &&
        (hints_ranges || site_.HasRangeRequest(pack.hash))) {
      site_.RecordRangeRequest(pack.hash);
      hint_builder.AddBlock(block);
      continue;
    }
    if (!site_.RecordRequest(pack.hash)) continue;
    if (guess_stream != nullptr) ChargeGuess(guess_stream, pack);
    if (is_hinted) {
      hint_builder.AddBlock(pack);
    } else {
      fetches.blocks.push_back(pack);
    }
  }
  const std::vector<ObjectPart> hints = hint_builder.BuildParts();
  if (!hints.empty()) LogDebug("hinting {} packs", hints.size());
  fetcher_.SendHints(hints, guess_stream ? guess_stream->hint_priority : HintPriority::kNormal);
  if (!fetches.blocks.empty()) Enqueue({pack_stream_, std::move(fetches), /*is_guess=*/true});
}

BlockStore::Location PrefetchExecutor::LocateBlock(const BlockRef& block) const {
  // In this order, because a block leaves `deferred_blocks_` after its load has started.
  MutexLock lock(mutex_);
  const bool is_deferred = deferred_blocks_.contains(block.hash.GetPrefix());
  lock.unlock();
  const BlockStore::Location location = blocks_.Locate(block);
  return is_deferred && location == BlockStore::Location::kAbsent ? BlockStore::Location::kInFlight
                                                                  : location;
}

bool PrefetchExecutor::HasZenithProxy(const ObjectRef& pack) const {
  return fetcher_.sources().IsZenithProxy(fetcher_.sources().RankProxies(pack.hash).front());
}

BlockRef PrefetchExecutor::FindFetchUnit(const BlockRef& block) const {
  if (HasZenithProxy(block.pack) || LocateBlock(block) != BlockStore::Location::kAbsent)
    return block;
  const MutexLock lock(mutex_);
  return fetched_packs_.Contains(block.pack.hash) ? BlockRef() : MakeWholeObjectBlock(block.pack);
}

absl::flat_hash_map<uint64_t, uint64_t> PrefetchExecutor::BeginFetches(
    std::span<const BlockRef> blocks) {
  absl::flat_hash_map<uint64_t, uint64_t> costs_by_key;
  for (const BlockRef& block : blocks) {
    const BlockRef unit = FindFetchUnit(block);
    if (unit.stored_size > 0) costs_by_key.emplace(unit.hash.GetPrefix(), GetFetchCostBytes(unit));
    if (const MutexLock lock(mutex_); unit.stored_size > block.stored_size)
      fetched_packs_.Insert(unit.hash);
  }
  return costs_by_key;
}

void PrefetchExecutor::ChargeGuess(const PrefetchStreamPtr& stream, const BlockRef& block) {
  const WasteBudget::Cost cost{GetFetchCostBytes(block)};
  AddCharge({stream, cost, /*is_guess=*/true, stream->budget->Spend(cost)}, block.hash.GetPrefix());
}

void PrefetchExecutor::AddCharge(Charge charge, uint64_t key) {
  const MutexLock lock(mutex_);
  charges_.Insert(key);
  std::vector<Charge>& charges = *charges_.Find(key);
  std::erase_if(charges, [](const Charge& other) { return other.stream.expired(); });
  if (charges.size() < kMaxChargesPerBlock) charges.push_back(std::move(charge));
}

bool PrefetchExecutor::IsCharged(const BlockRef& block) {
  const MutexLock lock(mutex_);
  const std::vector<Charge>* charges = charges_.Find(block.hash.GetPrefix());
  return charges != nullptr && std::ranges::any_of(*charges, [](const Charge& charge) {
           const PrefetchStreamPtr stream = charge.stream.lock();
           return stream != nullptr && stream->target != PrefetchTarget::kSite;
         });
}

uint64_t PrefetchExecutor::ConfirmRead(const Entry& file, uint64_t offset, uint64_t length) {
  const auto extents = catalogs_.memory_reader().GetExtents(file, offset, length);
  if (!extents.ok()) return 0;
  std::vector<BlockRef> absent_blocks;
  std::vector<uint64_t> keys;
  for (const BlockRef& block : ListBlocks(*extents)) {
    if (LocateBlock(block) == BlockStore::Location::kAbsent) absent_blocks.push_back(block);
    keys.insert(keys.end(), {block.hash.GetPrefix(), block.pack.hash.GetPrefix()});
  }
  ConfirmCharges(keys);
  prober_.RequestProbe();
  uint64_t missed_bytes = 0;
  for (const auto& [key, fetch_bytes] : BeginFetches(absent_blocks)) missed_bytes += fetch_bytes;
  return missed_bytes;
}

bool PrefetchExecutor::HasCharge(uint64_t key) const {
  const MutexLock lock(mutex_);
  return charges_.Contains(key);
}

void PrefetchExecutor::ConfirmCharges(std::span<const uint64_t> keys) {
  static Counter& confirmed_bytes =
      GetCounter("zenith_client_replayed_used_bytes_total",
                 "An estimate, from samples, of the replayed content that jobs then read.");
  bool should_resume = false;
  for (const uint64_t key : keys) {
    const MutexLock lock(mutex_);
    const std::vector<Charge>* charges = charges_.Find(key);
    if (charges == nullptr) continue;
    for (const auto& [stream_key, cost, is_guess, position, estimated_used_bytes] : *charges) {
      const uint64_t max_advance_bytes =
          is_guess ? WasteBudget::Limits::kUnlimitedBytes
                   : kMaxAdvancePerConfirmedByte * std::max(cost.fetch_bytes, estimated_used_bytes);
      if (const PrefetchStreamPtr stream = stream_key.lock())
        stream->budget->Confirm(cost, position, max_advance_bytes);
      confirmed_bytes.Increment(static_cast<double>(estimated_used_bytes));
      should_resume |= !is_guess;
    }
    charges_.Erase(key);
  }
  if (should_resume && may_wait_for_budget_) Resume();
}

void PrefetchExecutor::Resume() {
  if (queued_step_count_ == 0 || is_resuming_.exchange(true)) return;
  PostEvent([this] { is_resuming_ = false; });
}

void PrefetchExecutor::PostEvent(std::function<void()> event) {
  thread_.Submit([this, event = std::move(event), activity = PrefetchActivity()] {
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
  // Set before any budget is read, so that a concurrent confirmation is not lost.
  may_wait_for_budget_ = true;
  has_exhausted_budget_ = false;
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
  may_wait_for_budget_ = has_exhausted_budget_;
  FetchDeferredSlices();
}

uint64_t PrefetchExecutor::GetMaxLookaheadBytes(size_t stream_count) const {
  static Counter& throttle_count =
      GetCounter("zenith_client_prefetch_throttles_total",
                 "Times that a slow link lowered the limit on the lookahead of a prefetch.");
  const uint64_t max_bytes = max_lookahead_bytes_ / stream_count;
  if (!fetcher_.IsLinkSlow()) return max_bytes;
  throttle_count.Increment();
  return std::min(kSlowLinkLookaheadBytes, max_bytes);
}

uint64_t PrefetchExecutor::ChooseSliceBytes(const PrefetchStream& stream, bool is_guess) {
  if (stream.target == PrefetchTarget::kSite) return kHintSliceBytes;
  const uint64_t reserve_bytes = window_bytes_ / 2;
  const bool is_deferrable = !stream.is_urgent && !is_guess;
  // Lookups are up to `window_bytes_` ahead of the window.
  const uint64_t max_running_bytes = 2 * window_bytes_;
  if (is_deferrable
          ? running_bytes_ >= max_running_bytes
          : running_bytes_ >= max_running_bytes + reserve_bytes ||
                used_window_bytes_ >= window_bytes_ + (stream.is_urgent ? reserve_bytes : 0))
    return 0;
  if (is_guess) return kMaxUrgentSliceBytes;
  const uint64_t max_lookahead_bytes = GetMaxLookaheadBytes(queues_.size());
  const uint64_t available_bytes = stream.GetAvailableBytes();
  // An urgent stream may have twice the lookahead: a job that diverges from its predictions
  // consumes none of `lookahead_bytes`, and still needs the urgent ones.
  const uint64_t lookahead_bytes = stream.budget->GetLookaheadBytes() / (stream.is_urgent ? 2 : 1);
  if (available_bytes == 0 || lookahead_bytes > max_lookahead_bytes) {
    has_exhausted_budget_ = true;
    return 0;
  }
  // A slice may overdraw `available_bytes`. Otherwise each confirmation would allow only a small
  // slice, and each slice costs a checkpoint.
  const uint64_t affordable_bytes =
      std::max(available_bytes, stream.limits.initial_bytes / kInitialBytesPerOverdraft);
  return std::clamp(std::min({max_lookahead_bytes / 4, window_bytes_ / 3, affordable_bytes}),
                    kMinSliceBytes, stream.is_urgent ? kMaxUrgentSliceBytes : kMaxSliceBytes);
}

bool PrefetchExecutor::AdvanceQueue(std::deque<BatchPtr>& queue) {
  const BatchPtr batch = queue.front();
  const PrefetchStreamPtr stream = batch->stream.lock();
  if (stream == nullptr) {
    DropBatches(batch->stream);
    return true;
  }
  const uint64_t slice_bytes = batch->is_waiting ? 0 : ChooseSliceBytes(*stream, batch->is_guess);
  if (slice_bytes == 0) return false;
  PreloadTarget* target = stream->target == PrefetchTarget::kPageCache && !HasExcessLockedMemory()
                              ? GetPreloadTarget()
                              : nullptr;
  const bool is_watched =
      target != nullptr && batch->plan.on_hidden_accesses && target->CanWatchAccesses();
  if (batch->plan.is_untraced && !is_watched) target = nullptr;
  uint64_t max_stored_bytes = target != nullptr ? kMaxSliceStoredBytes : slice_bytes;
  if (stream->is_urgent && !batch->is_guess) {
    max_stored_bytes = stream->GetAvailableBytes() / kCostPerFetchedByte + kMaxUrgentOverdraftBytes;
  }
  Slice slice =
      TakeSlice(batch->plan, batch->position, slice_bytes, std::min(slice_bytes, max_stored_bytes),
                catalogs_.MakeReader(*batch->loads), target,
                [this](const BlockRef& block) { return FindFetchUnit(block); });
  if (!is_watched) slice.watch_items.clear();
  const Status status = slice.status;
  if (stream->target == PrefetchTarget::kSite) {
    RequestPacks(slice.blocks, nullptr, stream->hints_ranges,
                 /*are_catalogs=*/batch->plan.steps.empty());
  } else if (!slice.is_empty()) {
    if (!batch->is_guess) ChargeSlice(stream, slice, target != nullptr, batch->plan.is_unordered);
    StartSlice(batch, std::move(slice), target, stream->is_urgent);
  }
  if (IsPending(status)) {
    batch->is_waiting = true;
    batch->loads->SetContinuation([this, batch, activity = PrefetchActivity()] {
      PostEvent([batch] { batch->is_waiting = false; });
    });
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

void PrefetchExecutor::ChargeSlice(const PrefetchStreamPtr& stream, Slice& slice, bool is_stored,
                                   bool is_unordered) {
  std::vector<BlockRef> absent_blocks;
  std::vector<BlockRef> other_blocks;
  std::erase_if(slice.blocks, [&](const BlockRef& block) {
    const BlockStore::Location location = LocateBlock(block);
    (location == BlockStore::Location::kAbsent ? absent_blocks : other_blocks).push_back(block);
    return !is_stored && location == BlockStore::Location::kLocal;
  });
  if (stream->limits.initial_bytes == WasteBudget::Limits::kUnlimitedBytes) return;
  const auto fetch_costs_by_key = BeginFetches(absent_blocks);
  WasteBudget::Cost cost;
  for (const auto& [key, fetch_bytes] : fetch_costs_by_key) cost.fetch_bytes += fetch_bytes;
  absl::flat_hash_set<uint64_t> proven_keys;
  if (is_stored) {
    cost.content_bytes = slice.CountClaimedBytes() + kStepCostBytes * slice.steps.size();
    const uint64_t absent_bytes = CountStoredBytes(absent_blocks);
    quotas_.Insert(stream.get());
    ProofQuota& quota = *quotas_.Find(stream.get());
    proven_keys = ProveBlocks(slice, absent_blocks,
                              1 + quota.BeginSlice(*stream, is_unordered, absent_bytes), cache_);
    uint64_t proven_bytes = 0;
    for (const BlockRef& block : absent_blocks)
      proven_bytes += proven_keys.contains(block.hash.GetPrefix()) ? block.stored_size : 0;
    quota.EndSlice(proven_bytes);
    // A warm cache holds the blocks that jobs use and lacks the others. So the content of a mostly
    // cached slice has a proof of its own.
    if (absent_bytes <= CountStoredBytes(other_blocks))
      proven_keys = ProveBlocks(slice, other_blocks, 1, cache_);
  }
  const uint64_t position = stream->budget->Spend(cost);
  for (const auto& [key, fetch_bytes] : fetch_costs_by_key)
    AddCharge({stream, {fetch_bytes}, false, position, is_stored ? 0 : fetch_bytes}, key);
  if (!is_stored || !proven_keys.empty()) CountReplayedBytes(cost);
  for (const uint64_t key : proven_keys) {
    AddCharge({.stream = stream,
               .cost = {.content_bytes = cost.GetExcessContentBytes() / proven_keys.size()},
               .position = position,
               .estimated_used_bytes = cost.GetSizeBytes() / proven_keys.size()},
              key);
  }
}

void PrefetchExecutor::StartSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target,
                                  bool is_urgent) {
  SortForMerging(slice.blocks);
  const SlicePtr running(
      new RunningSlice{batch, std::move(slice), target, {batch->plan.tree, is_urgent}});
  running->block_bytes = CountStoredBytes(running->slice.blocks);
  running->total_bytes =
      running->block_bytes + kSliceOverheadBytes + kStepOverheadBytes * running->slice.steps.size();
  running_bytes_ += running->total_bytes;
  ++batch->reference_count;
  if (target != nullptr) {
    const auto on_accesses = [this, on_hidden_accesses = batch->plan.on_hidden_accesses](
                                 const PrefetchDirectory& directory,
                                 std::span<const HiddenAccess> accesses,
                                 std::span<const uint64_t> proven_blocks) {
      if (is_stopped_) return;
      ConfirmCharges(proven_blocks);
      if (!accesses.empty()) on_hidden_accesses(directory, accesses);
    };
    const auto end_lookups = [this, running] {
      if (--running->pending_stage_count == 0) PostEvent([this, running] { StoreSlice(running); });
    };
    ++running->pending_stage_count;
    target->LookUpSteps(
        running->request, running->slice.steps,
        {std::move(running->slice.watch_items), batch->plan.is_untraced, on_accesses}, end_lookups);
  }
  if (is_urgent || batch->is_guess || running->slice.blocks.empty()) return FetchSlice(running);
  deferred_slices_.push_back(running);
  {
    const MutexLock lock(mutex_);
    for (const BlockRef& block : running->slice.blocks)
      deferred_blocks_.insert(block.hash.GetPrefix());
  }
  if (deferred_slices_.size() == 1) FetchDeferredSlices();
}

void PrefetchExecutor::FetchDeferredSlices() {
  while (!deferred_slices_.empty() && used_window_bytes_ < window_bytes_) {
    const SlicePtr running = std::move(deferred_slices_.front());
    deferred_slices_.pop_front();
    running->is_dropped |= running->batch->stream.expired();
    FetchSlice(running);
    const MutexLock lock(mutex_);
    for (const BlockRef& block : running->slice.blocks)
      deferred_blocks_.erase(block.hash.GetPrefix());
  }
}

void PrefetchExecutor::FetchSlice(const SlicePtr& running) {
  used_window_bytes_ += running->block_bytes;
  const auto loads = LoadContext::Create(FetchPriority::kSpeculative);
  const auto end_fetch = [this, running, loads] {
    EndFetch(*running, *loads);
    if (--running->pending_stage_count == 0) StoreSlice(running);
  };
  if (!running->is_dropped) {
    for (const BlockRef& block : running->slice.blocks) {
      if (blocks_.Locate(block) == BlockStore::Location::kAbsent)
        prefetched_bytes_.Add(block.stored_size);
    }
    blocks_.Load(running->slice.blocks, *loads);
  }
  loads->SetContinuation([this, end_fetch] { PostEvent(end_fetch); });
}

void PrefetchExecutor::EndFetch(RunningSlice& running, const LoadContext& loads) {
  Batch& batch = *running.batch;
  if (running.is_dropped) return batch.status.Update(MakeDropError());
  std::vector<StoredBlock> blocks_to_decode;
  for (const BlockRef& block : running.slice.blocks) {
    LoadContext::Outcome outcome = *loads.FindOutcome(block);
    batch.status.Update(outcome.status());
    if (!outcome.ok()) continue;
    if (batch.should_decode) blocks_to_decode.push_back({block, *outcome});
    running.loaded_blocks.emplace(block.hash, *std::move(outcome));
  }
  cache_.StartDecoding(blocks_to_decode);
  if (running.loaded_blocks.size() < running.slice.blocks.size()) DropBatches(batch.stream);
}

void PrefetchExecutor::StoreSlice(const SlicePtr& running) {
  const Batch& batch = *running->batch;
  Slice& slice = running->slice;
  if (slice.ranges.empty()) return EndSlice(*running);
  // A probe opens its files, and an open of an untraced file counts as the job's read.
  auto targets = ListProbeTargets(batch.plan.is_untraced ? std::span<PageRange>() : slice.ranges);
  const auto end_stores = [this, running, targets = std::move(targets)] {
    // A read that overtook the stores has decompressed its block, and no read consumes the rest.
    for (const BlockRef& block : running->slice.blocks) cache_.Erase(block);
    prober_.AddTargets(running->batch->stream.lock(), running->batch->plan, targets);
    EndSlice(*running);
  };
  running->target->StorePages(running->request, std::move(slice.ranges),
                              std::move(running->loaded_blocks),
                              [this, end_stores] { PostEvent(end_stores); });
}

void PrefetchExecutor::EndSlice(const RunningSlice& running) {
  used_window_bytes_ -= running.block_bytes;
  running_bytes_ -= running.total_bytes;
  ReleaseBatch(*running.batch);
}

void PrefetchExecutor::DropBatches(const StreamKey& stream) {
  for (const SlicePtr& running : deferred_slices_) {
    const StreamKey& other = running->batch->stream;
    running->is_dropped |= !stream.owner_before(other) && !other.owner_before(stream);
  }
  const auto queue = queues_.find(stream);
  if (queue == queues_.end()) return;
  for (const BatchPtr& batch : std::exchange(queue->second, {})) {
    batch->status.Update(MakeDropError());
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
