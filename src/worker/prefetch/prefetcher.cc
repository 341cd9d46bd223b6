#include "worker/prefetch/prefetcher.h"

#include <algorithm>

#include "base/logging.h"
#include "worker/prefetch/slice_builder.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kColdPeriod{10};

}  // namespace

void Prefetcher::StartLoads(const std::vector<BlockRef>& blocks, LoadContext& loads) {
  for (const BlockRef& block : blocks) {
    if (blocks_.Locate(block) == BlockStore::Location::kAbsent) {
      prefetched_bytes_.Add(block.stored_size);
    }
  }
  blocks_.Load(blocks, loads);
}

void Prefetcher::LoadBlocks(std::vector<BlockRef> blocks, bool should_decode,
                            SpeculationQueue::Done done) {
  const auto loads = LoadContext::Create(FetchPriority::kSpeculative);
  StartLoads(blocks, *loads);
  loads->SetContinuation([=, this, blocks = std::move(blocks), done = std::move(done)] {
    std::vector<StoredBlock> stored_blocks;
    for (const BlockRef& block : blocks) {
      const LoadContext::Outcome outcome = *loads->FindOutcome(block);
      if (!outcome.ok()) return done(outcome.status());
      stored_blocks.push_back({block, *outcome});
    }
    if (should_decode) cache_.StartDecoding(stored_blocks);
    done(OkStatus());
  });
}

void Prefetcher::PrefetchBlocks(std::vector<BlockRef> blocks, bool should_decode) {
  SortForMerging(blocks);
  std::vector<BlockRef> run;
  const auto enqueue_run = [&] {
    block_queue_.Enqueue(
        [this, run = std::exchange(run, {}), should_decode](SpeculationQueue::Done done) {
          LoadBlocks(run, should_decode, std::move(done));
        });
  };
  for (const BlockRef& block : blocks) {
    if (!should_decode && blocks_.Locate(block) == BlockStore::Location::kLocal) continue;
    if (!run.empty() && !CanShareRequest(run, block)) enqueue_run();
    run.push_back(block);
  }
  if (!run.empty()) enqueue_run();
}

void Prefetcher::PrefetchMetadata(const ObjectRef& object, std::function<void()> on_cached) {
  metadata_queue_.Enqueue([=, this](SpeculationQueue::Done done) {
    LoadBlocks({MakeWholeObjectBlock(object)}, /*should_decode=*/false,
               [on_cached, done = std::move(done)](const Status& status) {
                 if (status.ok() && on_cached) on_cached();
                 done(status);
               });
  });
}

void Prefetcher::PrefetchPacks(std::span<const ObjectRef> packs) {
  const SourceSelector& sources = fetcher_.sources();
  for (const ObjectRef& pack : packs) {
    if (sources.IsZenithProxy(sources.RankProxies(pack.hash).front())) continue;
    if (const MutexLock lock(mutex_); !prefetched_packs_.Insert(pack.hash)) continue;
    pack_queue_.Enqueue([this, pack](SpeculationQueue::Done done) {
      const BlockRef block = MakeWholeObjectBlock(pack);
      if (blocks_.Locate(block) == BlockStore::Location::kLocal) return done(OkStatus());
      LoadBlocks({block}, /*should_decode=*/false, std::move(done));
    });
  }
  std::vector<ObjectRef> hints;
  for (const ObjectRef& pack : packs) {
    const MutexLock lock(mutex_);
    if (prefetched_packs_.Insert(pack.hash)) hints.push_back(pack);
  }
  if (!hints.empty()) LogDebug("hinting {} packs", hints.size());
  fetcher_.SendHints(hints, HintPriority::kNormal);
}

bool Prefetcher::WasPackRead(const Hash& pack) const {
  const MutexLock lock(mutex_);
  return read_packs_.Contains(pack);
}

bool Prefetcher::IsPackKnown(const Hash& pack) const {
  const MutexLock lock(mutex_);
  return read_packs_.Contains(pack) || prefetched_packs_.Contains(pack);
}

bool Prefetcher::IsSiteCold() const {
  const MutexLock lock(mutex_);
  const MonotonicTime last_time = std::max(fetcher_.GetLastMissTime(), last_avoided_miss_time_);
  return last_time != MonotonicTime() && GetMonotonicTime() - last_time < kColdPeriod;
}

Prefetcher::PackUse Prefetcher::RecordPackUse(const Hash& pack) {
  const bool is_site_cold = IsSiteCold();
  const MutexLock lock(mutex_);
  if (!read_packs_.Insert(pack)) return PackUse::kRepeated;
  if (!prefetched_packs_.Contains(pack)) return PackUse::kFirstUnpredicted;
  if (is_site_cold) last_avoided_miss_time_ = GetMonotonicTime();
  return PackUse::kFirstAfterPrefetch;
}

void Prefetcher::Reset() {
  const MutexLock lock(mutex_);
  prefetched_packs_.Clear();
  read_packs_.Clear();
}

}  // namespace zenith
