// Decides which downloads use a link. Workers and proxies share it; see docs/failures.md.
#pragma once

#include <array>
#include <vector>

#include "base/text.h"
#include "fetch/fair_queue.h"
#include "fetch/fetch_call.h"
#include "fetch/link_estimator.h"
#include "fetch/loop_timer.h"

namespace zenith {

// Small transfers, such as catalogs, never queue behind large ones.
inline constexpr uint64_t kMaxSmallTransferBytes = 128 * kKiB;

// A download, as its scheduler sees it. These methods must not call the scheduler.
class LinkTransfer {
 public:
  virtual ~LinkTransfer() = default;

  // May delay Start, and with it the transfers that are queued behind this one.
  virtual MonotonicTime GetEarliestStartTime() const { return {}; }
  virtual void Start() = 0;
  virtual void SetSuspended(bool is_suspended) = 0;
  // Suspends the transfer and returns true if it only waits for a server that makes no progress.
  virtual bool SuspendIfStalled() { return false; }
  // Returns the request that has come furthest, or null if none is in flight.
  virtual HttpCall* GetLeadingCall() const = 0;

  FetchPriority priority() const { return priority_; }

 private:
  friend class LinkScheduler;
  enum class State { kRemoved, kQueued, kDisplaced, kActive };

  State state_ = State::kRemoved;
  FetchPriority priority_ = FetchPriority::kDemand;
  uint64_t expected_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  bool is_large_ = false;
  bool has_started_ = false;
  bool has_first_byte_ = false;
  bool was_promoted_in_flight_ = false;
  bool is_using_link_ = false;  // As opposed to waiting for its server.
  MonotonicTime progress_time_;
  MonotonicTime use_time_;  // Since when it has been using the link.
  FairQueue<LinkTransfer*>::Position queue_position_;
};

// Starts transfers by priority, and within a priority fairly among flows, while their outstanding
// bytes fit a window that follows the link's rate. On a slow link, demand suspends speculation.
// At `max_active_transfers`, demand displaces a stalled transfer, or else waits.
// For use on the HTTP client's thread only.
class LinkScheduler {
 public:
  LinkScheduler(HttpClient& http, uint64_t initial_window_bytes, size_t max_active_transfers);

  // Demand may start inside this call. `transfer` must be removed before it is destroyed.
  void Add(LinkTransfer& transfer, FetchPriority priority, uint64_t flow_id,
           uint64_t expected_bytes);
  // Never lowers the priority. Returns true if it was raised.
  bool Promote(LinkTransfer& transfer, FetchPriority priority, uint64_t flow_id);
  // Idempotent.
  void Remove(LinkTransfer& transfer);

  // For how long congestion may explain that one connection receives nothing while others do.
  Duration GetMaxConnectionPause() const;

  const LinkEstimator& estimator() const { return estimator_; }
  size_t queued_count() const { return queued_count_; }
  size_t active_count() const { return active_transfers_.size(); }

 private:
  static constexpr size_t kPriorityCount = 3;

  struct Load {
    size_t transfer_count = 0;
    uint64_t outstanding_bytes = 0;
  };

  // The transfers of one size class.
  struct SizeClass {
    std::array<FairQueue<LinkTransfer*>, kPriorityCount> queues;
    FairQueue<LinkTransfer*> displaced_demand;  // Resumes in free slots, and displaces nothing.
    Load demand_load;
    Load total_load;
  };

  FairQueue<LinkTransfer*>& GetQueue(const LinkTransfer& transfer);
  void Update();
  void MeasureTransfers(MonotonicTime now);
  void MeasureTransfer(LinkTransfer& transfer, MonotonicTime now);
  void SuspendExcessTransfers(MonotonicTime now);
  void StartQueuedTransfers(FairQueue<LinkTransfer*>& queue, MonotonicTime now);
  bool DisplaceStalledTransfer();
  void RequeueTransfer(LinkTransfer& transfer, LinkTransfer::State state);
  void ControlCongestion(MonotonicTime now);
  bool FitsWindow(const LinkTransfer& transfer, uint64_t window_count) const;
  void AddLoad(const LinkTransfer& transfer, MonotonicTime now);
  bool IsSpeculationBlocked(MonotonicTime now) const;

  const size_t max_active_transfers_;
  LinkEstimator estimator_;
  LoopTimer update_timer_;
  LoopTimer deferred_update_;                    // Merges the changes of one turn of the loop.
  std::array<SizeClass, 2> size_classes_;        // Small, then large.
  std::vector<LinkTransfer*> active_transfers_;  // The oldest first.
  size_t queued_count_ = 0;

  // Since the last update.
  MonotonicTime update_time_;
  LinkSample period_;
  bool is_link_used_ = false;
  bool is_response_in_progress_ = false;

  MonotonicTime demand_time_;      // When unpredicted demand last needed the whole link.
  MonotonicTime preemption_time_;  // When demand last suspended speculation.
  MonotonicTime control_time_;     // Of the last ControlCongestion.
};

}  // namespace zenith
