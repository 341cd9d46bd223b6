// A worker of a simulated storm: the production scheduler, with models of its client and server.
#pragma once

#include <cmath>

#include "fetch/announcement_log.h"
#include "fetch/peer_scheduler.h"
#include "proxy/testing/simulated_job.h"
#include "proxy/testing/simulated_site.h"

namespace zenith::simulation {

class SimulatedWorker final : private PeerNetwork {
 public:
  SimulatedWorker(SimulatedSite& site, int index, MonotonicTime arrival_time, uint32_t seed);

  // Kills or pauses it, as the site's fault says.
  void Fail();

  bool has_failed() const { return has_failed_; }
  double start_time_s() const { return start_time_s_; }
  int rack() const { return index_ / site_.options().rack_size; }
  Link& downlink() { return downlink_; }

 private:
  using InventoryCallback = std::function<void(InventoryUpdate)>;
  struct InventoryWaiter {
    uint64_t from_index = 0;
    InventoryCallback callback;
    MonotonicTime end_time;
  };

  void RequestBlocks(const ScheduledFetchPointer& fetch,
                     const BlockRequestPointer& request) override;
  void RequestInventory(const PeerPointer& peer, bool is_long_poll) override;
  void WithdrawRequest(const ScheduledFetchPointer& fetch,
                       const BlockRequestPointer& request) override;
  void SendClaim(Claim claim) override;
  void FailFetch(const ScheduledFetchPointer&) override {}  // One proxy always remains.
  bool AreProxiesMissing(MonotonicTime) const override { return false; }

  void ScheduleAdvance(MonotonicTime time);
  void ReactToEvent() { ScheduleAdvance(site_.now() + event_delay_); }
  void Advance();
  void Announce();
  RackId GetRackId() const { return site_.options().names_racks ? rack() : index_; }
  void ChangeRequestCount(int change);
  // Returns the time after which a request to `peer` fails, or nullopt if it is answered.
  std::optional<Duration> GetFailureDelay(const SimulatedWorker& peer) const;
  void RequestFromProxy(const ScheduledFetchPointer& fetch, const BlockRequestPointer& request);
  void ReceiveFromProxy(SimulatedProxy& proxy, const ScheduledFetchPointer& fetch,
                        const BlockRequestPointer& request, size_t block_index);
  void EndRequest(const ScheduledFetchPointer& fetch, const BlockRequestPointer& request,
                  bool is_delivered, std::span<const BlockRange> blocks);

  // The server.
  std::vector<BlockRange> TakeUploads(ObjectKey pack, const BlockRequest& request);
  void ServeInventory(uint64_t from_index, bool is_long_poll, InventoryCallback callback);
  void AnswerInventoryWaiters();

  SimulatedSite& site_;
  const int index_;
  const MonotonicTime arrival_time_;
  const Duration event_delay_;
  SimulatedJob job_;
  PeerScheduler scheduler_;
  AnnouncementLog announcements_;
  InventoryLog inventory_;
  std::vector<InventoryWaiter> inventory_waiters_;
  bool is_waiter_timer_set_ = false;
  std::vector<uint8_t> upload_allowances_;  // By GetBlockIndex.
  Link uplink_;
  Link downlink_;
  MonotonicTime advance_time_ = MonotonicTime::max();
  double start_time_s_ = INFINITY;
  int request_count_ = 0;
  bool has_failed_ = false;
  bool knows_proxy_failure_ = false;
  bool knows_tracker_failure_ = false;
  bool has_tracker_answered_ = false;
};

}  // namespace zenith::simulation
