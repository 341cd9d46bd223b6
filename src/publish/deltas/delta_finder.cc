#include "publish/deltas/delta_finder.h"

#include <algorithm>
#include <set>

#include "base/bounded_json.h"
#include "base/logging.h"
#include "publish/block_downloader.h"
#include "publish/deltas/match_finder.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// The targets of one file, and the parts of its predecessor that they may match.
struct Comparison {
  uint64_t ScaleOffset(uint64_t offset) const {
    return static_cast<uint64_t>(static_cast<double>(offset) *
                                 static_cast<double>(targets.front().base->size) /
                                 static_cast<double>(targets.front().file_size));
  }

  std::span<const DeltaTarget> targets;
  Matches base_extents;
  // The offset of each of those in their concatenation, and then its size.
  std::vector<uint64_t> positions = {0};
  uint64_t buffer_offset = 0;  // Of that concatenation.
};

// Appends the part of `source` from `begin_offset` to `end_offset`, moved to `file_offset`.
void AppendMatch(const FileExtent& source, uint64_t begin_offset, uint64_t end_offset,
                 uint64_t file_offset, Matches& matches) {
  const auto block_offset =
      static_cast<uint32_t>(source.extent.block_offset + begin_offset - source.file_offset);
  if (!matches.empty()) {
    auto& [last_offset, last] = matches.back();
    if (last.block == source.extent.block && last_offset + last.length == file_offset &&
        last.block_offset + last.length == block_offset) {
      last.length += end_offset - begin_offset;
      return;
    }
  }
  matches.push_back({file_offset, {source.extent.block, block_offset, end_offset - begin_offset}});
}

Comparison PlanComparison(const TreeReader& reader, std::span<const DeltaTarget> targets) {
  Comparison comparison{targets};
  const Entry& base = *targets.front().base;
  const uint64_t size = targets.front().file_size;
  const uint64_t size_change = std::max(size, base.size) - std::min(size, base.size);
  const uint64_t margin = std::min(kMinMatchMarginBytes + size_change, kMaxMatchMarginBytes);
  uint64_t end_offset = 0;
  for (const DeltaTarget& target : targets) {
    const uint64_t scaled_offset = comparison.ScaleOffset(target.offset);
    const uint64_t offset = std::max(end_offset, scaled_offset - std::min(scaled_offset, margin));
    end_offset =
        std::max(offset, std::min(scaled_offset + target.content.size() + margin, base.size));
    std::ranges::copy(ListStoredExtents(reader, base, offset, end_offset - offset),
                      back_inserter(comparison.base_extents));
  }
  return comparison;
}

// Returns the concatenated bases of `comparisons`, and sets their positions.
StatusOr<std::string> DownloadBases(OriginClient& origin, std::span<Comparison> comparisons) {
  std::vector<FileExtent> extents;
  uint64_t size = 0;
  for (Comparison& comparison : comparisons) {
    comparison.buffer_offset = size;
    for (const auto& [file_offset, extent] : comparison.base_extents) {
      extents.push_back({size, extent});
      size += extent.length;
      comparison.positions.push_back(size - comparison.buffer_offset);
    }
  }
  std::string buffer(size, '\0');
  ZENITH_RETURN_IF_ERROR(DownloadExtents(origin, extents, kBaseDownloadThreadCount,
                                         [&](uint64_t offset, std::string_view bytes) {
                                           std::ranges::copy(bytes, &buffer[offset]);
                                           return OkStatus();
                                         }));
  return buffer;
}

void KeepLongestMatches(size_t max_count, std::vector<Match>& matches) {
  if (matches.size() <= max_count) return;
  std::ranges::stable_sort(matches, std::greater(), &Match::length);
  matches.resize(max_count);
  std::ranges::sort(matches, {}, &Match::offset);
}

// Returns the position in the concatenated base that corresponds to `offset` in the file.
uint64_t GetExpectedPosition(const Comparison& comparison, uint64_t offset) {
  const Matches& extents = comparison.base_extents;
  const uint64_t base_offset = comparison.ScaleOffset(offset);
  const size_t count =
      std::ranges::upper_bound(extents, base_offset, {}, &FileExtent::file_offset) -
      extents.begin();
  if (count == 0) return 0;
  return comparison.positions[count - 1] + base_offset - extents[count - 1].file_offset;
}

// `targets` are some of those of `comparison`.
void RunComparison(const Comparison& comparison, std::span<const DeltaTarget> targets,
                   std::string_view buffer) {
  const std::vector<uint64_t>& positions = comparison.positions;
  MatchFinder finder(buffer.substr(comparison.buffer_offset, positions.back()));
  for (const DeltaTarget& target : targets) {
    auto matches =
        finder.FindMatches(target.content, GetExpectedPosition(comparison, target.offset));
    KeepLongestMatches(kMinMatchCount + target.content.size() / kBytesPerMatch, matches);
    target.matches->clear();
    for (auto [offset, position, length] : matches) {
      size_t index = std::ranges::upper_bound(positions, position) - positions.begin() - 1;
      for (; length > 0; ++index) {
        const FileExtent& source = comparison.base_extents[index];
        const uint64_t base_offset = source.file_offset + position - positions[index];
        const uint64_t size = std::min(length, positions[index + 1] - position);
        AppendMatch(source, base_offset, base_offset + size, target.offset + offset,
                    *target.matches);
        offset += size;
        position += size;
        length -= size;
      }
    }
    PreserveScanWindows(target.content, target.offset, *target.matches);
  }
}

// Returns true also if there are too few targets for a sample to save time.
bool IsSampleSimilar(std::span<const Comparison> comparisons, std::string_view buffer) {
  std::vector<std::pair<const Comparison*, const DeltaTarget*>> targets;
  for (const Comparison& comparison : comparisons) {
    for (const DeltaTarget& target : comparison.targets) targets.emplace_back(&comparison, &target);
  }
  if (targets.size() < kMinSampledTargetCount) return true;
  for (size_t index = 0; index < kSampleTargetCount; ++index) {
    const auto [comparison, target] =
        targets[(2 * index + 1) * targets.size() / (2 * kSampleTargetCount)];
    RunComparison(*comparison, {target, 1}, buffer);
    if (IsMostlyMatched(*target->matches, target->content.size())) return true;
  }
  return false;
}

// Plans the first of `targets`, as many as one buffer holds, and removes those.
std::vector<Comparison> PlanComparisons(const TreeReader& reader,
                                        std::span<const DeltaTarget>& targets) {
  std::vector<Comparison> comparisons;
  for (uint64_t base_bytes = 0; !targets.empty() && base_bytes < kMaxBaseBufferBytes;) {
    size_t count = 1;
    while (count < targets.size() && targets[count].base == targets.front().base &&
           targets[count].file_size == targets.front().file_size &&
           targets[count].offset > targets[count - 1].offset) {
      ++count;
    }
    comparisons.push_back(PlanComparison(reader, targets.first(count)));
    base_bytes += CountMatchedBytes(comparisons.back().base_extents);
    targets = targets.subspan(count);
  }
  return comparisons;
}

}  // namespace

Matches ListStoredExtents(const TreeReader& reader, const Entry& file, uint64_t offset,
                          uint64_t size) {
  Matches matches;
  if (size == 0) return matches;
  for (const FileExtent& next :
       reader.GetExtents(file, offset, size).value_or(std::vector<FileExtent>())) {
    if (!next.extent.block) continue;
    const uint64_t begin_offset = std::max(offset, next.file_offset);
    AppendMatch(next, begin_offset, std::min(offset + size, next.file_offset + next.extent.length),
                begin_offset, matches);
  }
  return matches;
}

bool DeltaFinder::IsEnabled() {
  // The purge of version 0.4.0 would miss a secret that an expired delta has left in a block.
  std::call_once(origin_check_, [this] {
    if (!is_enabled_) return;
    const auto status = ParseBoundedJson(origin_.GetServerStatus().value_or(""));
    is_enabled_ = status.ok() && status->contains("can_purge_deltas");
  });
  return is_enabled_;
}

Status DeltaFinder::CompareTargets(std::span<const DeltaTarget> targets, Sampling sampling) {
  while (!targets.empty()) {
    std::vector<Comparison> comparisons = PlanComparisons(reader_, targets);
    std::vector<Matches*> bases(comparisons.size());
    std::ranges::transform(comparisons, bases.begin(),
                           [](Comparison& comparison) { return &comparison.base_extents; });
    ZENITH_RETURN_IF_ERROR(RemoveLostExtents(bases));
    ZENITH_ASSIGN_OR_RETURN(const std::string buffer, DownloadBases(origin_, comparisons));
    if (sampling == Sampling::kSampleFirst && !IsSampleSimilar(comparisons, buffer)) continue;
    for (const Comparison& next : comparisons) RunComparison(next, next.targets, buffer);
  }
  return OkStatus();
}

Status DeltaFinder::FindMatches(std::span<const DeltaTarget> targets, Sampling sampling) {
  const Status status = CompareTargets(targets, sampling);
  if (status.ok() || absl::IsCancelled(status) || absl::IsUnavailable(status)) return status;
  if (!has_warned_.exchange(true)) {
    LogWarning("storing changed files whole, because their predecessors cannot be read: {}",
               status);
  }
  return OkStatus();
}

Status DeltaFinder::RemoveLostExtents(std::span<Matches* const> lists) {
  std::set<ObjectRef> packs;
  for (const Matches* list : lists) {
    for (const FileExtent& next : *list) packs.insert(next.extent.block->pack);
  }
  MutexLock lock(mutex_);
  std::erase_if(packs, [this](const ObjectRef& pack) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return leased_packs_.Contains(pack);
  });
  if (packs.empty()) return OkStatus();
  lock.unlock();
  ZENITH_ASSIGN_OR_RETURN(const auto lost_packs,
                          origin_.FindMissingObjects(std::vector(packs.begin(), packs.end())));
  for (const ObjectRef& pack : lost_packs) packs.erase(pack);
  for (Matches* list : lists) {
    std::erase_if(*list, [&](const FileExtent& next) {
      return std::ranges::binary_search(lost_packs, next.extent.block->pack);
    });
  }
  lock.lock();
  for (const ObjectRef& pack : packs) leased_packs_.InsertOrAssign(pack, true);
  return OkStatus();
}

void DeltaFinder::AddLeasedCopies(std::span<const Extent> copies) {
  const MutexLock lock(mutex_);
  for (const Extent& copy : copies) leased_packs_.InsertOrAssign(copy.block->pack, true);
}

}  // namespace zenith
