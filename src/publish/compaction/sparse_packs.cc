#include "publish/compaction/sparse_packs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/logging.h"
#include "catalog/tree_diff.h"
#include "publish/block_downloader.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

constexpr size_t kSampledBlockCount = 64;

// Calls `visit` for each stored extent below `top`, except below `skipped_path`.
Status VisitExtents(const TreeReader& reader, const Entry& top, const TreePath* skipped_path,
                    absl::FunctionRef<Status(const Extent&)> visit) {
  const auto visit_entry = [&](const TreePath& path, const Entry* /*old_entry*/,
                               const Entry* entry) -> StatusOr<bool> {
    if (!entry->is_file()) return skipped_path == nullptr || path != *skipped_path;
    ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(*entry, 0, entry->size));
    for (const auto& [file_offset, extent] : extents) {
      if (extent.block) ZENITH_RETURN_IF_ERROR(visit(extent));
    }
    return false;
  };
  return DiffTrees(reader, nullptr, &top, visit_entry, CatalogLoading::kParallel);
}

// Returns all packs of `scope`, or kResourceExhausted.
StatusOr<std::vector<SparsePack>> MeasurePacks(const TreeReader& reader,
                                               const CompactionScope& scope) {
  std::vector<SparsePack> packs;
  absl::flat_hash_map<ObjectRef, size_t> pack_indexes;
  size_t block_count = 0;
  const auto add_extent = [&](const Extent& extent) {
    const BlockRef block = extent.block.value_or(BlockRef());
    const auto [found, is_new] = pack_indexes.try_emplace(block.pack, packs.size());
    if (is_new) packs.push_back({block.pack});
    BlockRanges& ranges = packs[found->second].used_ranges;
    block_count += ranges.contains(block) ? 0 : 1;
    AddRange(extent, ranges);
    if (block_count <= kMaxCompactedBlockCount) return OkStatus();
    return ResourceExhaustedError(
        "it has over {} blocks; repack each of its subdirectories with --compact",
        kMaxCompactedBlockCount);
  };
  ZENITH_RETURN_IF_ERROR(VisitExtents(reader, scope.top, nullptr, add_extent));
  for (const Extent& extent : scope.kept_extents) ZENITH_RETURN_IF_ERROR(add_extent(extent));
  for (SparsePack& pack : packs) {
    for (const auto& [block, ranges] : pack.used_ranges) {
      pack.used_bytes += GetUsedFraction(block, ranges) * block.stored_size;
    }
  }
  return packs;
}

// Returns the packs of the base revision's files outside `path`, or kResourceExhausted.
StatusOr<absl::flat_hash_set<ObjectRef>> ListOtherPacks(const DraftStore& draft,
                                                        const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, draft.LookUpBase({}));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, draft.LookUpBase(path));
  const uint64_t entry_count =
      GetSubtreeCounts(*root).entry_count - GetSubtreeCounts(*top).entry_count;
  if (entry_count > kMaxOtherEntryCount) {
    return ResourceExhaustedError(
        "its packs are sparse, but the {} entries elsewhere, which may use them, exceed the limit "
        "of {}; if they share little with it, add --compact",
        entry_count, kMaxOtherEntryCount);
  }
  absl::flat_hash_set<ObjectRef> packs;
  ZENITH_RETURN_IF_ERROR(VisitExtents(draft.reader(), *root, &path, [&](const Extent& extent) {
    packs.insert(extent.block.value_or(BlockRef()).pack);
    return OkStatus();
  }));
  return packs;
}

// Returns the stored bytes of `packs` beyond `ratio` times their used bytes.
double GetExcessBytes(const std::vector<SparsePack>& packs, double ratio) {
  double excess_bytes = 0;
  for (const SparsePack& pack : packs) {
    excess_bytes += static_cast<double>(pack.pack.size) - ratio * pack.used_bytes;
  }
  return excess_bytes;
}

// Corrects `used_bytes` by compressing the used ranges of a sample of the partly used blocks.
void SampleUsedBytes(OriginClient& origin, std::vector<SparsePack>& packs) {
  struct PartialBlock {
    SparsePack* pack;
    const BlockRanges::mapped_type* ranges;
    double estimated_bytes;
    std::optional<double> measured_bytes;
  };
  std::map<BlockRef, PartialBlock> blocks;
  double partial_bytes = 0;
  for (SparsePack& pack : packs) {
    for (const auto& [block, ranges] : pack.used_ranges) {
      const double fraction = GetUsedFraction(block, ranges);
      if (fraction == 1 || !block.IsCompressed()) continue;
      blocks[block] = {&pack, &ranges, fraction * block.stored_size};
      partial_bytes += fraction * block.stored_size;
    }
  }
  if (GetExcessBytes(packs, kCompactionRatio) + kCompactionRatio * partial_bytes <= 0) return;
  std::set<BlockRef> sample;
  const size_t stride = blocks.size() / kSampledBlockCount + 1;
  for (size_t index = 0; const auto& [block, partial] : blocks) {
    if (index++ % stride == 0) sample.insert(block);
  }
  // The origin may lack a pack that this publish has written. The first estimate then stays.
  DownloadBlocks(origin, sample, kDownloadThreadCount,
                 [&](const BlockRef& block, std::string_view stored) -> Status {
                   PartialBlock& partial = blocks.at(block);
                   ZENITH_ASSIGN_OR_RETURN(const double fraction,
                                           MeasureUsedFraction(block, stored, *partial.ranges));
                   partial.measured_bytes = fraction * block.stored_size;
                   return OkStatus();
                 })
      .IgnoreError();
  double estimated_bytes = 0;
  double measured_bytes = 0;
  for (const auto& [block, partial] : blocks) {
    estimated_bytes += partial.measured_bytes ? partial.estimated_bytes : 0;
    measured_bytes += partial.measured_bytes.value_or(0);
  }
  if (estimated_bytes == 0) return;
  for (const auto& [block, partial] : blocks) {
    const double scaled_bytes = std::min<double>(
        partial.estimated_bytes * measured_bytes / estimated_bytes, block.stored_size);
    partial.pack->used_bytes +=
        partial.measured_bytes.value_or(scaled_bytes) - partial.estimated_bytes;
  }
}

// Keeps the least used of `packs`, as many as kCompactedRatio requires.
void KeepLeastUsedPacks(std::vector<SparsePack>& packs) {
  const auto get_utilization = [](const SparsePack& pack) {
    return pack.used_bytes / static_cast<double>(pack.pack.size);
  };
  std::vector<std::pair<double, double>> ranking;
  ranking.reserve(packs.size());
  for (const SparsePack& pack : packs) {
    ranking.emplace_back(get_utilization(pack), static_cast<double>(pack.pack.size));
  }
  std::ranges::sort(ranking);
  double excess_bytes = GetExcessBytes(packs, kCompactedRatio);
  double max_utilization = 0;
  for (const auto& [utilization, size] : ranking) {
    if (excess_bytes <= 0 || utilization >= kCompactUtilization) break;
    excess_bytes -= (1 - utilization) * size;
    max_utilization = utilization;
  }
  std::erase_if(packs,
                [&](const SparsePack& pack) { return get_utilization(pack) > max_utilization; });
}

StatusOr<std::vector<SparsePack>> FindSparsePacks(const DraftStore& draft,
                                                  const CompactionScope& scope) {
  ZENITH_ASSIGN_OR_RETURN(std::vector<SparsePack> packs, MeasurePacks(draft.reader(), scope));
  SampleUsedBytes(draft.origin(), packs);
  if (!scope.ignores_other_paths && GetExcessBytes(packs, kCompactionRatio) > 0) {
    ZENITH_ASSIGN_OR_RETURN(const auto other_packs, ListOtherPacks(draft, scope.path));
    std::erase_if(packs, [&](const SparsePack& pack) { return other_packs.contains(pack.pack); });
  }
  if (GetExcessBytes(packs, kCompactionRatio) <= 0) packs.clear();
  KeepLeastUsedPacks(packs);
  // The origin may lack a pack that this publish has written. The others are now leased.
  std::vector<ObjectRef> objects(packs.size());
  std::ranges::transform(packs, objects.begin(), &SparsePack::pack);
  ZENITH_ASSIGN_OR_RETURN(const auto missing, draft.origin().FindMissingObjects(objects));
  const absl::flat_hash_set<ObjectRef> missing_packs(missing.begin(), missing.end());
  std::erase_if(packs, [&](const SparsePack& pack) { return missing_packs.contains(pack.pack); });
  return packs;
}

}  // namespace

double GetUsedFraction(const BlockRef& block, const BlockRanges::mapped_type& ranges) {
  double used_bytes = 0;
  for (const auto& [begin, end] : ranges) used_bytes += end - begin;
  return used_bytes / block.content_size;
}

StatusOr<double> MeasureUsedFraction(const BlockRef& block, std::string_view stored,
                                     const BlockRanges::mapped_type& ranges) {
  ZENITH_ASSIGN_OR_RETURN(const std::string content, DecodeBlock(block, stored));
  std::string used;
  for (const auto& [begin, end] : ranges) used.append(content, begin, end - begin);
  // The level of `stored` is unknown, so both parts are compressed alike.
  const auto get_size = [](std::string_view bytes) {
    return static_cast<double>(EncodeBlock(bytes, /*zstd_level=*/1).size());
  };
  return std::min(1.0, get_size(used) / get_size(content));
}

StatusOr<std::vector<SparsePack>> SelectSparsePacks(const DraftStore& draft,
                                                    const CompactionScope& scope) {
  auto packs = FindSparsePacks(draft, scope);
  if (!absl::IsResourceExhausted(packs.status())) return packs;
  LogWarning("not compacting {}: {}", Quote(FormatTreePath(scope.path)), packs.status());
  return std::vector<SparsePack>();
}

}  // namespace zenith
