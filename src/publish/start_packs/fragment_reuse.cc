#include "publish/start_packs/fragment_reuse.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "publish/start_packs/trace_groups.h"

namespace zenith {
namespace {

constexpr double kSparseUtilization = 0.5;
constexpr double kSufficientUtilization = 0.85;
// The bytes that traces may fetch from the existing containers, relative to a new layout.
constexpr double kToleratedRatio = 1.1;
// Above this ratio, as for a release without start packs, RewriteBudget::sparse_bytes applies.
constexpr double kSparseLayoutRatio = 1.5;

enum class ContainerKind : uint8_t { kBlock, kPack };

// A block or a pack. Sizes are stored bytes.
struct Container {
  void AddFragment(ContainerKind kind, const BlockRef& block, Fragment& fragment) {
    size = kind == ContainerKind::kBlock ? block.stored_size : block.pack.size;
    traces |= fragment.traces;
    read_bytes += static_cast<double>(fragment.size) * block.stored_size / block.content_size *
                  std::popcount(fragment.traces);
    content_bytes += fragment.size;
    fragments.push_back(&fragment);
  }
  double GetFetchedBytes() const { return static_cast<double>(size) * std::popcount(traces); }
  double GetUtilization() const { return read_bytes / GetFetchedBytes(); }

  uint64_t size = 0;
  TraceMask traces = 0;
  double read_bytes = 0;  // By all traces together.
  uint64_t content_bytes = 0;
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
        containers[GetContainerId(kind, *copy.block)].AddFragment(kind, *copy.block, *fragment);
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

void LeaveContainers(ContainerKind kind, double sufficient_utilization,
                     std::span<Fragment* const> fragments, RewriteBudget& budget) {
  Containers containers;
  for (Fragment* fragment : fragments) {
    if (!fragment->extent) continue;
    const BlockRef& block = *fragment->extent->block;
    containers[GetContainerId(kind, block)].AddFragment(kind, block, *fragment);
  }
  double fetched_bytes = 0;
  double read_bytes = 0;
  std::vector<std::pair<double, uint64_t>> ranking;
  for (const auto& [id, container] : containers) {
    fetched_bytes += container.GetFetchedBytes();
    read_bytes += container.read_bytes;
    ranking.emplace_back(container.GetUtilization(), id);
  }
  const double new_ratio = GetFetchRatio(kind == ContainerKind::kBlock ? GroupForBlocks(fragments)
                                                                       : GroupForPacks(fragments));
  if (fetched_bytes <= kToleratedRatio * new_ratio * read_bytes) return;
  const bool is_layout_sparse = fetched_bytes > kSparseLayoutRatio * new_ratio * read_bytes;
  std::ranges::sort(ranking);
  for (const auto& [utilization, id] : ranking) {
    if (utilization >= sufficient_utilization) break;
    const Container& container = containers.at(id);
    const bool uses_sparse_budget = is_layout_sparse && utilization < kSparseUtilization &&
                                    container.content_bytes > budget.general_bytes;
    double& budget_bytes = uses_sparse_budget ? budget.sparse_bytes : budget.general_bytes;
    if (container.content_bytes > budget_bytes) continue;
    budget_bytes -= container.content_bytes;
    for (Fragment* fragment : container.fragments) fragment->extent.reset();
  }
}

}  // namespace

void SelectKeptCopies(std::span<Fragment* const> fragments, RewriteBudget budget) {
  if (fragments.empty()) return;
  ChooseCopies(fragments);
  // The least used containers are the cheapest to leave.
  for (const double utilization :
       {kSparseUtilization / 2, kSparseUtilization, kSufficientUtilization}) {
    LeaveContainers(ContainerKind::kBlock, utilization, fragments, budget);
    LeaveContainers(ContainerKind::kPack, utilization, fragments, budget);
  }
}

}  // namespace zenith
