#include "worker/prefetch/heuristics/small_file_prefetch.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr SpeculationBudget::Limits kBudget{
    .initial_bytes = 4 * kMiB, .waste_ratio = 0.12, .max_bytes = 64 * kMiB};
constexpr uint64_t kMaxSmallFileBytes = 64 * kKiB;
constexpr size_t kMaxCandidateCount = 1024;
constexpr uint64_t kMinBatchBytes = 5 * kMiB;

}  // namespace

SmallFilePrefetch::SmallFilePrefetch(const HeuristicContext& context)
    : context_(context), budget_(kBudget) {}

void SmallFilePrefetch::AddCandidates(const Listing& listing) {
  const std::lock_guard lock(mutex_);
  Hash previous_pack;
  for (const Entry& file : listing.entries()) {
    if (candidates_.size() == kMaxCandidateCount) return;
    if (file.size > kMaxSmallFileBytes || file.extents.empty() || !file.extents.front().block)
      continue;
    const BlockRef& block = *file.extents.front().block;
    if (std::exchange(previous_pack, block.pack.hash) == block.pack.hash) continue;
    ++candidates_.try_emplace(block.pack.hash, Candidate{block}).first->second.directory_count;
  }
}

void SmallFilePrefetch::HandleRead(const ReadEvent& event) {
  if (event.new_packs.empty() || !context_.prefetcher.IsSiteCold()) return;
  const std::lock_guard lock(mutex_);
  for (const ObjectRef& pack : event.new_packs) {
    budget_.RecordUse(pack.size, prefetched_packs_.Contains(pack.hash));
  }
  if (!event.is_in_job || budget_.available_bytes() < kMinBatchBytes) return;

  absl::erase_if(candidates_, [this](const auto& item) {
    return prefetched_packs_.Contains(item.first) || context_.prefetcher.IsPackKnown(item.first) ||
           context_.blocks.Locate(item.second.block) != BlockStore::Location::kAbsent;
  });
  std::vector<const Candidate*> ranking;
  for (const auto& [hash, candidate] : candidates_) ranking.push_back(&candidate);
  std::ranges::sort(ranking, std::greater(), [](const Candidate* candidate) {
    return candidate->directory_count / static_cast<double>(candidate->block.pack.size);
  });
  std::vector<ObjectRef> packs;
  for (const Candidate* candidate : ranking) {
    const ObjectRef& pack = candidate->block.pack;
    if (!budget_.TrySpend(pack.size)) break;
    prefetched_packs_.Insert(pack.hash);
    packs.push_back(pack);
  }
  context_.prefetcher.HintInBackground(packs);
}

}  // namespace zenith
