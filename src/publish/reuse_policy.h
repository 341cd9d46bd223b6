#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"

namespace zenith {

// See journal/deduplication.md for the measurements behind the defaults.
struct ReuseOptions {
  // A pack of which the publish uses at least this fraction is always reused.
  double sufficient_utilization = 0.5;
  // Bytes that may be stored again per byte of new content. This bounds the storage overhead.
  double rewrite_ratio = 0.35;
  // Bytes that may be stored again per byte of known content, so that a release with little new
  // content can still avoid packs of which it uses less than `stray_utilization`.
  double stray_rewrite_ratio = 0.01;
  double stray_utilization = 0.125;
};

// One place in which a piece is already stored.
struct StoredCopy {
  uint64_t pack_id = 0;      // Any value that identifies the pack.
  double pack_fraction = 0;  // The share of the pack's size that the piece accounts for.
};

struct ReuseCandidate {
  uint64_t content_id = 0;  // Equal for equal content.
  uint32_t size = 0;
  // The piece is at the same path in the previous revision, stored as `copies[0]`. Only new content
  // elsewhere in the publish can make it move.
  bool is_unchanged = false;
  absl::InlinedVector<StoredCopy, 2> copies;  // Preferred first. Empty for new content.
};

// Decides which known pieces a publish references and which it stores again.
//
// A site downloads whole packs, so a release that uses a small part of many old packs starts
// slowly. The policy sees the pieces in directory order, one window at a time, measures how much of
// each old pack the previous, current and next window use, and abandons the least used packs first,
// as far as the budget of ReuseOptions allows. Memory is proportional to the windows held. Not
// thread-safe.
class ReusePolicy {
 public:
  // The decision to store a piece rather than reference one of its copies.
  static constexpr int kStore = -1;

  explicit ReusePolicy(const ReuseOptions& options) : options_(options) {}

  void AddWindow(std::vector<ReuseCandidate> window);

  // Removes the oldest window and returns, for each of its pieces, an index into `copies` or
  // kStore. Add the following window first, if there is one. Requires that a window is held.
  std::vector<int> DecideWindow();

 private:
  using Window = std::vector<ReuseCandidate>;
  using PackUtilization = absl::flat_hash_map<uint64_t, double>;

  // Returns the utilization of each pack if every piece that has a copy in it used that copy.
  PackUtilization GetPossibleUtilization() const;

  // Deducts `size` from the budget if a pack with this utilization is worth abandoning.
  bool TrySpendBudget(double utilization, double size, bool has_unchanged_piece);

  const ReuseOptions options_;
  std::deque<Window> windows_;
  PackUtilization previous_utilization_;
  double budget_bytes_ = 0;
  double stray_budget_bytes_ = 0;
};

}  // namespace zenith
