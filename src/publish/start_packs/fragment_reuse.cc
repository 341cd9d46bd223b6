#include "publish/start_packs/fragment_reuse.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "publish/start_packs/trace_groups.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

enum class ContainerKind : uint8_t { kBlock, kPack };

double GetStoredBytes(const Extent& extent) {
  return static_cast<double>(extent.length) * extent.block->stored_size /
         extent.block->content_size;
}

// A block or a pack. Sizes are stored bytes.
struct Container {
  void AddExtent(ContainerKind kind, const Extent& extent, Fragment& fragment) {
    size = kind == ContainerKind::kBlock ? extent.block->stored_size : extent.block->pack.size;
    traces |= fragment.traces;
    read_bytes += GetStoredBytes(extent) * std::popcount(fragment.traces);
    content_bytes += static_cast<double>(extent.length);
    if (!fragment.matches.empty()) {
      matched_bytes += static_cast<double>(extent.length);
      // Several matches may have the same bytes.
      read_bytes = std::min(read_bytes, static_cast<double>(GetFetchedBytes()));
    }
    if (fragments.empty() || fragments.back() != &fragment) fragments.push_back(&fragment);
  }
  // For a pack whose blocks would be copied: counts all of each block as read.
  void CountWholeBlocks(uint64_t pack_hash_prefix) {
    absl::flat_hash_map<uint32_t, TraceMask> block_traces;
    read_bytes = 0;
    for (const Fragment* fragment : fragments) {
      fragment->VisitKeptExtents([&](const Extent& extent) {
        const BlockRef& block = *extent.block;
        if (block.pack.hash.GetPrefix() != pack_hash_prefix) return;
        TraceMask& readers = block_traces[block.pack_offset];
        read_bytes += 1.0 * block.stored_size * std::popcount(fragment->traces & ~readers);
        readers |= fragment->traces;
      });
    }
  }
  uint64_t GetFetchedBytes() const { return size * std::popcount(traces); }
  double GetUtilization() const { return read_bytes / static_cast<double>(GetFetchedBytes()); }

  uint64_t size = 0;
  TraceMask traces = 0;
  double read_bytes = 0;  // By all traces together.
  double content_bytes = 0;
  double matched_bytes = 0;  // The part of `content_bytes` that is in deltas.
  std::vector<Fragment*> fragments;
};

using Containers = absl::flat_hash_map<uint64_t, Container>;

uint64_t GetContainerId(ContainerKind kind, const BlockRef& block) {
  return block.pack.hash.GetPrefix() + (kind == ContainerKind::kBlock ? 1 + block.pack_offset : 0);
}

// Gives each fragment its published copy, or else the one whose block and pack are used most.
void ChooseCopies(std::span<Fragment* const> fragments) {
  Containers containers;
  for (Fragment* fragment : fragments) {
    for (const Extent& copy : fragment->copies) {
      for (const ContainerKind kind : {ContainerKind::kBlock, ContainerKind::kPack}) {
        containers[GetContainerId(kind, *copy.block)].AddExtent(kind, copy, *fragment);
      }
    }
  }
  const auto get_score = [&](const Extent& copy) {
    double score = 1;
    for (const ContainerKind kind : {ContainerKind::kBlock, ContainerKind::kPack}) {
      score *= std::min(containers.at(GetContainerId(kind, *copy.block)).GetUtilization(),
                        kSufficientUtilization);
    }
    return score;
  };
  for (Fragment* fragment : fragments) {
    if (fragment->copies.empty()) continue;
    fragment->extent = fragment->has_published_copy
                           ? fragment->copies.front()
                           : *std::ranges::max_element(fragment->copies, {}, get_score);
  }
}

// Returns the bytes that the traces fetch from `groups` for each byte that they read.
double GetFetchRatio(std::span<const TraceGroup> groups) {
  double fetched_bytes = 0;
  double read_bytes = 0;
  for (const TraceGroup& group : groups) {
    fetched_bytes += static_cast<double>(group.size) * std::popcount(group.traces);
    for (const Fragment* fragment : group.fragments) {
      read_bytes += static_cast<double>(fragment->size) * std::popcount(fragment->traces);
    }
  }
  return fetched_bytes / read_bytes;
}

// The containers of one kind that hold the fragments' current extents.
class KeptContainers {
 public:
  KeptContainers(ContainerKind kind, std::span<Fragment* const> fragments)
      : kind_(kind),
        fragments_(fragments),
        groups_(kind == ContainerKind::kBlock ? GroupForBlocks(fragments, DeltaSize::kContent)
                                              : GroupForPacks(fragments, DeltaSize::kContent)),
        new_layout_ratio_(GetFetchRatio(groups_)) {}

  // From now on, a pack that is left is only added to `copied_packs`, and the extents in it stay.
  void RecordLeftContainers(absl::flat_hash_set<uint64_t>& copied_packs) {
    copied_packs_ = &copied_packs;
  }

  // Collects the containers again. Returns the fetched bytes relative to a new layout.
  double UpdateContainers() {
    containers_.clear();
    for (Fragment* fragment : fragments_) {
      fragment->VisitKeptExtents([&](const Extent& extent) {
        const uint64_t id = GetContainerId(kind_, *extent.block);
        if (copied_packs_ != nullptr && copied_packs_->contains(id)) return;
        containers_[id].AddExtent(kind_, extent, *fragment);
      });
    }
    uint64_t fetched_bytes = 0;
    uint64_t read_bytes = 1;
    for (auto& [id, container] : containers_) {
      if (copied_packs_ != nullptr) container.CountWholeBlocks(id);
      fetched_bytes += container.GetFetchedBytes();
      read_bytes += static_cast<uint64_t>(container.read_bytes);
    }
    return static_cast<double>(fetched_bytes) / static_cast<double>(read_bytes) / new_layout_ratio_;
  }

  // Leaves the least used containers with matches, until the matches add at most `max_fraction` to
  // the bytes that the traces would fetch from a new layout. With `counts_copies`, the kept copies
  // count like matches.
  void LimitMatchOverhead(double max_fraction, bool counts_copies) {
    UpdateContainers();
    const auto get_overhead_bytes = [&](const Container& container) {
      const double unread_bytes = static_cast<double>(container.GetFetchedBytes()) -
                                  container.read_bytes * new_layout_ratio_;
      return unread_bytes * (counts_copies ? 1 : container.matched_bytes / container.content_bytes);
    };
    double excess_bytes = 0;
    double stored_bytes = 0;
    double content_bytes = 0;
    std::vector<std::pair<double, uint64_t>> ranking;
    for (const auto& [id, container] : containers_) {
      stored_bytes += container.read_bytes / std::popcount(container.traces);
      content_bytes += container.content_bytes;
      if (container.matched_bytes == 0 && !counts_copies) continue;
      excess_bytes += get_overhead_bytes(container);
      ranking.emplace_back(container.GetUtilization(), id);
    }
    if (ranking.empty()) return;
    // New content is assumed to compress like the kept content.
    for (const TraceGroup& group : groups_) {
      excess_bytes -= max_fraction * static_cast<double>(group.size) * stored_bytes /
                      content_bytes * std::popcount(group.traces);
    }
    std::ranges::sort(ranking);
    for (const auto& [utilization, id] : ranking) {
      if (excess_bytes <= 0) break;
      excess_bytes -= get_overhead_bytes(containers_.at(id));
      LeaveContainer(id);
    }
  }

  // Resets the extents in containers below `min_utilization`, the least used first.
  void LeaveContainers(double min_utilization, RewriteBudget& budget) {
    const double ratio = UpdateContainers();
    if (ratio <= kToleratedRatio) return;
    std::vector<std::pair<double, uint64_t>> ranking;
    for (const auto& [id, container] : containers_) {
      const double utilization = container.GetUtilization();
      // LimitMatchOverhead has judged a container that mostly serves deltas.
      if (2 * container.matched_bytes > container.content_bytes) continue;
      if (utilization < min_utilization) ranking.emplace_back(utilization, id);
    }
    std::ranges::sort(ranking);
    for (const auto& [utilization, id] : ranking) {
      const Container& container = containers_.at(id);
      const bool uses_reserve = ratio > kSparseRatio && utilization < kSparseUtilization &&
                                container.content_bytes > budget.general_bytes;
      double& budget_bytes = uses_reserve ? budget.reserve_bytes : budget.general_bytes;
      if (container.content_bytes > budget_bytes) continue;
      budget_bytes -= container.content_bytes;
      LeaveContainer(id);
    }
  }

  // Resets the extents in the smallest containers, if the traces need too many. A new one holds
  // `full_bytes`.
  void MergeSmallContainers(uint64_t full_bytes, RewriteBudget& budget) {
    UpdateContainers();
    double request_count = 0;
    std::vector<std::pair<double, uint64_t>> ranking;
    for (const auto& [id, container] : containers_) {
      request_count += std::popcount(container.traces);
      ranking.emplace_back(container.content_bytes, id);
    }
    double new_request_count = 0;
    for (const TraceGroup& group : groups_) {
      double stored_bytes = 1;
      for (const Fragment* fragment : group.fragments) {
        fragment->VisitKeptExtents(
            [&](const Extent& extent) { stored_bytes += GetStoredBytes(extent); });
      }
      new_request_count += std::ceil(stored_bytes / full_bytes) * std::popcount(group.traces);
    }
    if (request_count <= kMaxRequestRatio * new_request_count) return;
    std::ranges::sort(ranking);
    for (const auto& [content_bytes, id] : ranking) {
      if (request_count <= kMergedRequestRatio * new_request_count ||
          content_bytes > budget.reserve_bytes) {
        break;
      }
      const Container& container = containers_.at(id);
      request_count -= std::popcount(container.traces);
      budget.reserve_bytes -= content_bytes;
      LeaveContainer(id);
    }
  }

 private:
  void LeaveContainer(uint64_t id) {
    if (copied_packs_ != nullptr) {
      copied_packs_->insert(id);
      return;
    }
    for (Fragment* fragment : containers_.at(id).fragments) {
      fragment->extent.reset();
      std::erase_if(fragment->matches, [&](const FileExtent& match) {
        return GetContainerId(kind_, *match.extent.block) == id;
      });
    }
  }

  const ContainerKind kind_;
  const std::span<Fragment* const> fragments_;
  const std::vector<TraceGroup> groups_;  // Of a new layout.
  const double new_layout_ratio_;
  Containers containers_;
  absl::flat_hash_set<uint64_t>* copied_packs_ = nullptr;
};

}  // namespace

std::set<BlockRef> SelectKeptCopies(std::span<Fragment* const> fragments, uint64_t pack_bytes,
                                    RewriteBudget budget, bool may_copy_blocks) {
  if (fragments.empty()) return {};
  ChooseCopies(fragments);
  absl::flat_hash_set<uint64_t> copied_packs;
  KeptContainers blocks(ContainerKind::kBlock, fragments);
  KeptContainers packs(ContainerKind::kPack, fragments);
  const bool copies_blocks = may_copy_blocks && packs.UpdateContainers() > kMinBlockCopyRatio;
  if (copies_blocks) packs.RecordLeftContainers(copied_packs);
  blocks.LimitMatchOverhead(copies_blocks ? kMaxCopiedBlockOverhead : kMaxMatchBlockOverhead,
                            /*counts_copies=*/copies_blocks);
  packs.LimitMatchOverhead(kMaxMatchPackOverhead, /*counts_copies=*/false);
  // The least used containers are the cheapest to leave.
  for (const double utilization :
       {kSparseUtilization / 2, kSparseUtilization, kSufficientUtilization}) {
    blocks.LeaveContainers(utilization, budget);
    packs.LeaveContainers(utilization, budget);
  }
  packs.MergeSmallContainers(pack_bytes, budget);
  std::set<BlockRef> copied_blocks;
  for (const Fragment* fragment : fragments) {
    fragment->VisitKeptExtents([&](const Extent& extent) {
      if (copied_packs.contains(GetContainerId(ContainerKind::kPack, *extent.block))) {
        copied_blocks.insert(*extent.block);
      }
    });
  }
  return copied_blocks;
}

}  // namespace zenith
