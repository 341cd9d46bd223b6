#include "publish/reuse_policy.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "publish/tuning.h"

namespace zenith {
namespace {

// A pack id, a block id and a content id.
using CopyKey = std::tuple<uint64_t, uint64_t, uint64_t>;

// Returns the index of the copy whose pack and block are used most.
int ChooseCopy(const ReuseCandidate& piece,
               const absl::flat_hash_map<uint64_t, double>& utilization) {
  if (piece.is_unchanged || piece.copies.size() == 1) return 0;
  const auto* best = std::ranges::max_element(piece.copies, {}, [&](const StoredCopy& copy) {
    return utilization.at(copy.pack.id) * utilization.at(copy.block.id);
  });
  return static_cast<int>(best - piece.copies.begin());
}

}  // namespace

void ReusePolicy::AddWindow(std::vector<ReuseCandidate> window) {
  for (const ReuseCandidate& piece : window) {
    if (piece.copies.empty()) {
      budget_bytes_ += options_.rewrite_ratio * piece.size;
    } else if (!piece.is_unchanged) {
      sparse_pack_budget_bytes_ += options_.sparse_pack_rewrite_ratio * piece.size;
    }
  }
  windows_.push_back(std::move(window));
}

ReusePolicy::Utilization ReusePolicy::GetPossibleUtilization() const {
  Utilization utilization = previous_utilization_;
  absl::flat_hash_set<CopyKey> counted;
  for (const auto& window : windows_) {
    for (const ReuseCandidate& piece : window) {
      for (const StoredCopy& copy : piece.copies) {
        if (!counted.emplace(copy.pack.id, copy.block.id, piece.content_id).second) continue;
        utilization[copy.pack.id] += copy.pack.fraction;
        utilization[copy.block.id] += copy.block.fraction;
      }
    }
  }
  return utilization;
}

void ReusePolicy::AbandonContainers(ContainerShare StoredCopy::*kind, double sufficient_utilization,
                                    bool may_use_sparse_pack_budget,
                                    std::vector<Reference>& references) {
  struct Container {
    double utilization = 0;
    double current_bytes = 0;
    bool has_unchanged_piece = false;
    bool is_abandoned = false;
  };
  absl::flat_hash_map<uint64_t, Container> containers;
  for (const Reference& reference : references) {
    if (reference.is_abandoned) continue;
    Container& container = containers[(reference.copy.*kind).id];
    container.utilization += (reference.copy.*kind).fraction;
    if (reference.is_current) container.current_bytes += reference.size;
    container.has_unchanged_piece |= reference.is_unchanged;
  }
  std::vector<std::pair<double, uint64_t>> ranking;
  for (const auto& [id, container] : containers) {
    const double utilization = container.utilization + previous_utilization_[id];
    if (utilization < sufficient_utilization) ranking.emplace_back(utilization, id);
  }
  std::ranges::sort(ranking);
  for (const auto& [utilization, id] : ranking) {
    Container& container = containers[id];
    const bool uses_sparse_pack_budget = may_use_sparse_pack_budget &&
                                         !container.has_unchanged_piece &&
                                         container.current_bytes <= sparse_pack_budget_bytes_;
    double& budget_bytes = uses_sparse_pack_budget ? sparse_pack_budget_bytes_ : budget_bytes_;
    container.is_abandoned = container.current_bytes <= budget_bytes;
    if (container.is_abandoned) budget_bytes -= container.current_bytes;
  }
  for (Reference& reference : references) {
    reference.is_abandoned |=
        reference.is_current && containers[(reference.copy.*kind).id].is_abandoned;
  }
}

std::vector<int> ReusePolicy::DecideWindow() {
  const Utilization possible_utilization = GetPossibleUtilization();
  std::vector<Reference> references;
  absl::flat_hash_map<CopyKey, size_t> reference_indexes;
  std::vector<int> decisions(windows_.front().size(), kStore);
  std::vector<std::pair<size_t, size_t>> piece_references;  // Of the current window, as indexes.
  for (const auto& window : windows_) {
    const bool is_current = &window == &windows_.front();
    for (size_t index = 0; index < window.size(); ++index) {
      const ReuseCandidate& piece = window[index];
      if (piece.copies.empty()) continue;
      const int choice = ChooseCopy(piece, possible_utilization);
      const StoredCopy& copy = piece.copies[choice];
      const auto [found, is_new] = reference_indexes.try_emplace(
          {copy.pack.id, copy.block.id, piece.content_id}, references.size());
      if (is_new) references.push_back({copy, piece.size, is_current});
      references[found->second].is_unchanged |= piece.is_unchanged;
      if (!is_current) continue;
      decisions[index] = choice;
      piece_references.emplace_back(index, found->second);
    }
  }
  windows_.pop_front();

  // Spend the rewrite budget first on sparse packs, which cost the fewest bytes to abandon, then on
  // blocks, whose unused bytes every worker downloads, and then on the other packs.
  AbandonContainers(&StoredCopy::pack, publish_tuning::kSparsePackUtilization, true, references);
  AbandonContainers(&StoredCopy::block, publish_tuning::kSufficientBlockUtilization, false,
                    references);
  AbandonContainers(&StoredCopy::pack, publish_tuning::kSufficientPackUtilization, false,
                    references);

  previous_utilization_.clear();
  for (const Reference& reference : references) {
    if (!reference.is_current || reference.is_abandoned) continue;
    previous_utilization_[reference.copy.pack.id] += reference.copy.pack.fraction;
    previous_utilization_[reference.copy.block.id] += reference.copy.block.fraction;
  }
  for (const auto& [piece_index, reference_index] : piece_references) {
    if (references[reference_index].is_abandoned) decisions[piece_index] = kStore;
  }
  return decisions;
}

}  // namespace zenith
