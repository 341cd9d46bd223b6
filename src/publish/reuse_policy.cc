#include "publish/reuse_policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_set.h"

namespace zenith {
namespace {

// What the current window would reference in one pack.
struct PackUse {
  uint64_t pack_id = 0;
  double utilization = 0;  // By the previous, current and next window.
  double current_utilization = 0;
  double current_bytes = 0;
  bool has_unchanged_piece = false;
};

// Returns the index of the copy in the most used pack, or kStore if there is no copy.
int ChooseCopy(const ReuseCandidate& piece,
               const absl::flat_hash_map<uint64_t, double>& utilization) {
  if (piece.copies.empty()) return ReusePolicy::kStore;
  if (piece.is_unchanged) return 0;
  const auto* best = std::ranges::max_element(
      piece.copies, {}, [&](const StoredCopy& copy) { return utilization.at(copy.pack_id); });
  return static_cast<int>(best - piece.copies.begin());
}

}  // namespace

void ReusePolicy::AddWindow(std::vector<ReuseCandidate> window) {
  for (const ReuseCandidate& piece : window) {
    if (piece.copies.empty()) {
      budget_bytes_ += options_.rewrite_ratio * piece.size;
    } else if (!piece.is_unchanged) {
      stray_budget_bytes_ += options_.stray_rewrite_ratio * piece.size;
    }
  }
  windows_.push_back(std::move(window));
}

ReusePolicy::PackUtilization ReusePolicy::GetPossibleUtilization() const {
  PackUtilization utilization = previous_utilization_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> counted;
  for (const Window& window : windows_) {
    for (const ReuseCandidate& piece : window) {
      for (const StoredCopy& copy : piece.copies) {
        if (counted.emplace(copy.pack_id, piece.content_id).second) {
          utilization[copy.pack_id] += copy.pack_fraction;
        }
      }
    }
  }
  return utilization;
}

bool ReusePolicy::TrySpendBudget(double utilization, double size, bool has_unchanged_piece) {
  if (utilization >= options_.sufficient_utilization) return false;
  const bool is_stray = utilization < options_.stray_utilization && !has_unchanged_piece;
  double& budget_bytes =
      is_stray && size <= stray_budget_bytes_ ? stray_budget_bytes_ : budget_bytes_;
  if (size > budget_bytes) return false;
  budget_bytes -= size;
  return true;
}

std::vector<int> ReusePolicy::DecideWindow() {
  const PackUtilization possible_utilization = GetPossibleUtilization();
  const Window& current = windows_.front();
  std::vector<int> decisions;
  absl::flat_hash_map<uint64_t, PackUse> uses;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> counted;
  for (const Window& window : windows_) {
    for (const ReuseCandidate& piece : window) {
      const int choice = ChooseCopy(piece, possible_utilization);
      if (&window == &current) decisions.push_back(choice);
      if (choice == kStore) continue;
      const StoredCopy& copy = piece.copies[choice];
      if (!counted.emplace(copy.pack_id, piece.content_id).second) continue;
      PackUse& use = uses[copy.pack_id];
      use.utilization += copy.pack_fraction;
      if (&window != &current) continue;
      use.current_utilization += copy.pack_fraction;
      use.current_bytes += piece.size;
      use.has_unchanged_piece |= piece.is_unchanged;
    }
  }

  std::vector<PackUse> ranked_uses;
  for (auto& [pack_id, use] : uses) {
    use.pack_id = pack_id;
    use.utilization += previous_utilization_[pack_id];
    if (use.current_bytes > 0) ranked_uses.push_back(use);
  }
  std::ranges::sort(ranked_uses, {},
                    [](const PackUse& use) { return std::tie(use.utilization, use.pack_id); });
  previous_utilization_.clear();
  for (const PackUse& use : ranked_uses) {
    if (!TrySpendBudget(use.utilization, use.current_bytes, use.has_unchanged_piece)) {
      previous_utilization_[use.pack_id] = use.current_utilization;
    }
  }

  for (size_t index = 0; index < current.size(); ++index) {
    int& decision = decisions[index];
    if (decision != kStore &&
        !previous_utilization_.contains(current[index].copies[decision].pack_id)) {
      decision = kStore;
    }
  }
  windows_.pop_front();
  return decisions;
}

}  // namespace zenith
