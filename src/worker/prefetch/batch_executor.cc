#include "worker/prefetch/batch_executor.h"

#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

// In bytes of content.
constexpr uint64_t kSliceBytes = 3 * kMiB;
constexpr uint64_t kHintSliceBytes = 256 * kMiB;
// Bounds the number of slices that need few bytes or none.
constexpr uint64_t kSliceOverheadBytes = 256 * kKiB;

size_t CountSteps(const PrefetchBatch& batch) {
  return std::max<size_t>(batch.steps.size() + batch.objects.size(), 1);
}

}  // namespace

void BatchExecutor::SetPreloadTarget(PreloadTarget* target) {
  const MutexLock lock(target_mutex_);
  target_ = target;
}

PreloadTarget* BatchExecutor::GetTarget() const {
  const MutexLock lock(target_mutex_);
  return target_ != nullptr && target_->IsAvailable() ? target_ : nullptr;
}

void BatchExecutor::Stop() {
  is_stopped_ = true;
  thread_.WaitUntilIdle();
  SetPreloadTarget(nullptr);
}

bool BatchExecutor::Submit(JobId job, PrefetchBatch batch) {
  if (is_stopped_) return false;
  if ((queued_step_count_ += CountSteps(batch)) > kMaxQueuedSteps) {
    queued_step_count_ -= CountSteps(batch);
    return false;
  }
  PostEvent([this, queued = std::make_shared<Batch>(Batch{job, std::move(batch)})] {
    StartExtentPageLoads(queued->plan);
    queues_[{queued->job, queued->plan.depth}].push_back(queued);
  });
  return true;
}

void BatchExecutor::Cancel(JobId job) {
  PostEvent([this, job] { CancelBatches(job); });
}

void BatchExecutor::PostEvent(std::function<void()> event) {
  thread_.Submit([this, event = std::move(event)] {
    if (is_stopped_) return;
    event();
    StartSlices();
  });
}

// Otherwise each would take a round trip of its own when its slice is due.
void BatchExecutor::StartExtentPageLoads(const PrefetchBatch& plan) {
  for (const PrefetchStep& step : plan.steps) {
    if (step.kind != PrefetchStep::Kind::kRange || step.entry->extent_pages.empty()) continue;
    catalogs_.prefetching_reader().GetExtents(*step.entry, step.offset, 1).IgnoreError();
  }
}

void BatchExecutor::StartSlices() {
  auto queue = queues_.upper_bound(last_queue_key_);
  for (size_t idle_count = 0; idle_count < queues_.size();) {
    if (queue == queues_.end()) queue = queues_.begin();
    if (queue->second.empty()) {
      queue = queues_.erase(queue);
      continue;
    }
    idle_count = AdvanceQueue(queue->second) ? 0 : idle_count + 1;
    if (idle_count == 0) last_queue_key_ = queue->first;
    ++queue;
  }
}

bool BatchExecutor::AdvanceQueue(std::deque<BatchPtr>& queue) {
  const BatchPtr batch = queue.front();
  const PrefetchDepth depth = batch->plan.depth;
  const bool reaches_worker = depth >= PrefetchDepth::kWorker;
  if (batch->is_waiting ||
      (reaches_worker && window_bytes_ >= GetShareBytes(kPrefetchWindowMemory)))
    return false;
  PreloadTarget* target = depth == PrefetchDepth::kPageCache ? GetTarget() : nullptr;
  Slice slice =
      TakeSlice(batch->plan, batch->position, reaches_worker ? kSliceBytes : kHintSliceBytes,
                catalogs_.MakeReader(*batch->loads), target);
  const Status status = slice.status;
  if (!reaches_worker) {
    RequestPacks(depth, slice.blocks);
  } else if (!slice.is_empty()) {
    LoadSlice(batch, std::move(slice), target);
  }
  if (IsPending(status)) {
    batch->is_waiting = true;
    batch->loads->SetContinuation(
        [this, batch] { PostEvent([batch] { batch->is_waiting = false; }); });
  } else if (!status.ok()) {
    batch->status.Update(status);
    CancelBatches(batch->job);
  } else if (batch->position.IsAtEnd(batch->plan)) {
    queue.pop_front();
    ReleaseBatch(*batch);
  } else {
    batch->loads = LoadContext::Create(FetchPriority::kSpeculative);
  }
  return true;
}

void BatchExecutor::RequestPacks(PrefetchDepth depth, std::span<const BlockRef> blocks) {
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
  if (depth == PrefetchDepth::kProxyWhenIdle) prefetcher_.HintInBackground(packs);
  if (depth == PrefetchDepth::kProxy) prefetcher_.HintPacks(packs);
  if (depth == PrefetchDepth::kSite) prefetcher_.PrefetchPacks(packs);
}

void BatchExecutor::LoadSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target) {
  if (target == nullptr) {
    std::erase_if(slice.blocks, [this](const BlockRef& block) {
      return blocks_.Locate(block) == BlockStore::Location::kLocal;
    });
  }
  SortForMerging(slice.blocks);
  uint64_t byte_count = kSliceOverheadBytes;
  for (const BlockRef& block : slice.blocks) byte_count += block.stored_size;
  window_bytes_ += byte_count;
  ++batch->reference_count;

  const auto loads = LoadContext::Create(FetchPriority::kSpeculative);
  if (target != nullptr) target->LookUpSteps(batch->plan.tree, slice.steps, loads->BeginWait());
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
      if (outcome.ok()) loaded_blocks.emplace(block.hash, *std::move(outcome));
    }
    if (loaded_blocks.size() < slice->blocks.size()) CancelBatches(batch->job);
    std::vector<StoredBlock> checkpoint_blocks;
    for (const BlockRef& block : slice->checkpoint_blocks) {
      checkpoint_blocks.push_back(
          {block, loads->FindOutcome(block).value_or(SharedBytes()).value_or(SharedBytes())});
    }
    prefetcher_.StartDecoding(checkpoint_blocks);
    if (slice->ranges.empty()) return end_slice();
    target->StorePages(batch->plan.tree, std::move(slice->ranges), std::move(loaded_blocks),
                       [this, end_slice] { PostEvent(end_slice); });
  };
  loads->SetContinuation([this, store_slice] { PostEvent(store_slice); });
}

void BatchExecutor::CancelBatches(JobId job) {
  for (auto queue = queues_.lower_bound({job, {}});
       queue != queues_.end() && queue->first.first == job; ++queue) {
    for (const BatchPtr& batch : std::exchange(queue->second, {})) {
      batch->status.Update(CancelledError("the job's prefetches were cancelled"));
      ReleaseBatch(*batch);
    }
  }
}

void BatchExecutor::ReleaseBatch(Batch& batch) {
  if (--batch.reference_count > 0) return;
  queued_step_count_ -= CountSteps(batch.plan);
  if (batch.plan.on_done) std::exchange(batch.plan.on_done, nullptr)(batch.status);
}

}  // namespace zenith
