#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <vector>

namespace zenith {

// See journal/deduplication.md for the measurements behind the defaults.
struct ReuseOptions {
  // Bytes that may be stored again per byte of new content. This bounds the storage overhead.
  double rewrite_ratio = 0.48;
  // Bytes that may be stored again per byte of known content, so that a release with little new
  // content can still avoid the packs of which it uses less than kSparsePackUtilization.
  double sparse_pack_rewrite_ratio = 0.005;
};

// The part of a container, a block or a pack, that a piece takes up.
struct ContainerShare {
  uint64_t id = 0;  // Differs between any two containers, except for copies of one block.
  double fraction = 0;
};

// One location at which a piece is already stored.
struct StoredCopy {
  ContainerShare pack;
  ContainerShare block;
};

struct ReuseCandidate {
  uint64_t content_id = 0;  // Equal for equal content.
  uint32_t size = 0;
  // The piece is at the same path in the previous revision, stored as `copies[0]`. Only new content
  // elsewhere in the publish can make it move.
  bool is_unchanged = false;
  absl::InlinedVector<StoredCopy, 1> copies;  // Preferred first. Empty for new content.
};

// Decides which known pieces a publish references and which it stores again.
//
// A worker downloads whole blocks and a site whole packs, so a release that uses a small part of
// many old ones starts slowly. The policy sees the pieces in directory order, one window at a time,
// measures how much of each container the previous, current and next window use, and abandons the
// least used ones as far as the budget allows. Memory follows the windows held. Not thread-safe.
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
  using Utilization = absl::flat_hash_map<uint64_t, double>;

  // The pieces that would reference one copy of one content.
  struct Reference {
    StoredCopy copy;
    uint32_t size = 0;
    bool is_current = false;  // One of them is in the oldest window.
    bool is_unchanged = false;
    bool is_abandoned = false;
  };

  // Returns the utilization of each container if every piece that has a copy in it used that copy.
  Utilization GetPossibleUtilization() const;

  // Abandons the references of the current window into those containers of one `kind` that are used
  // less than `sufficient_utilization`, the least used first.
  void AbandonContainers(ContainerShare StoredCopy::*kind, double sufficient_utilization,
                         bool may_use_sparse_pack_budget, std::vector<Reference>& references);

  const ReuseOptions options_;
  std::deque<std::vector<ReuseCandidate>> windows_;
  Utilization previous_utilization_;
  double budget_bytes_ = 0;
  double sparse_pack_budget_bytes_ = 0;
};

}  // namespace zenith
