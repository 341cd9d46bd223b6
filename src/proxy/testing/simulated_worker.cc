#include "proxy/testing/simulated_worker.h"

#include "http/fetch_protocol.h"

namespace zenith::simulation {
namespace {

constexpr Duration kHoldInterval = std::chrono::milliseconds(300);
// With the HTTP, TCP and IP headers. An assignment also has a byte for each block.
constexpr uint64_t kTrackerResponseBytes = 400;

}  // namespace

SimulatedWorker::SimulatedWorker(SimulatedSite& site, int index, MonotonicTime arrival_time,
                                 uint32_t seed)
    : site_(site),
      index_(index),
      arrival_time_(arrival_time),
      event_delay_(ToDuration(site.options().event_delay_ms / 1000)),
      job_(site.options(), seed),
      scheduler_(this, seed),
      upload_allowances_(CountPacks(site.options()) * kBlocksPerPack),
      uplink_{site.options().worker_mbit},
      downlink_(uplink_) {
  site.Schedule(arrival_time, [this] {
    site_.SendFromProxy(site_.GetProxy(index_ % site_.options().proxy_count),
                        static_cast<uint64_t>(site_.options().start_kb * 1000),
                        [this] { Advance(); });
  });
}

void SimulatedWorker::Fail() {
  has_failed_ = true;
  if (std::isinf(start_time_s_)) site_.RecordJobEnd();
}

void SimulatedWorker::ScheduleAdvance(MonotonicTime time) {
  if (time >= advance_time_) return;
  advance_time_ = time;
  site_.Schedule(time, [this] {
    if (advance_time_ == site_.now()) Advance();
  });
}

void SimulatedWorker::Advance() {
  advance_time_ = MonotonicTime::max();
  if (has_failed_) return;
  const MonotonicTime now = site_.now();
  std::vector<ScheduledFetchPointer> new_fetches;
  if (const auto time = job_.Advance(now, new_fetches))
    ScheduleAdvance(std::max(*time, now + event_delay_));
  for (const ScheduledFetchPointer& fetch : new_fetches) {
    site_.RecordNeed(fetch->object, fetch->blocks);
    if (announcements_.BeginFetch(fetch->object, now)) site_.Schedule(now, [this] { Announce(); });
    scheduler_.AddFetch(fetch, now);
  }
  if (const auto time = scheduler_.Advance(now)) ScheduleAdvance(*time);
  if (job_.is_finished() && std::isinf(start_time_s_)) {
    start_time_s_ = ToSeconds(now - arrival_time_);
    site_.RecordJobEnd();
  }
}

void SimulatedWorker::Announce() {
  const std::optional<Announcement> announcement = announcements_.TakeAnnouncement(site_.now());
  if (!announcement || has_failed_) return;
  for (int index = 0; index < std::min(site_.options().proxy_count, 2); ++index) {
    SimulatedProxy& proxy = site_.GetProxy(index);
    if (proxy.has_failed) {
      site_.Schedule(site_.now() + kStallTime + announcements_.interval() - kAnnouncementInterval,
                     [this] { knows_proxy_failure_ = true; });
      continue;
    }
    site_.SendToTracker(proxy, [this, &proxy, announcement] {
      site_.SendFromProxy(proxy, kTrackerResponseBytes,
                          [this, peers = proxy.tracker.Announce(std::to_string(index_), GetRackId(),
                                                                *announcement, site_.now())] {
                            scheduler_.AddPeers(peers, site_.now());
                            ReactToEvent();
                          });
    });
  }
  site_.Schedule(site_.now() + announcements_.interval(), [this] { Announce(); });
}

void SimulatedWorker::SendClaim(Claim claim) {
  const auto deliver = [this](const Assignment* assignment) {
    site_.ChangeProxyRequestCount(-1);
    (assignment == nullptr ? knows_tracker_failure_ : has_tracker_answered_) = true;
    if (assignment != nullptr) announcements_.RecordAssignment(*assignment);
    scheduler_.HandleAssignment(assignment, site_.now());
    ReactToEvent();
  };
  site_.ChangeProxyRequestCount(1);
  const int index = knows_proxy_failure_ || knows_tracker_failure_ ? 1 : 0;
  if (site_.options().design != Design::kClaims || index == site_.options().proxy_count)
    return site_.SendMessage([deliver, assignment = Assignment()] { deliver(&assignment); });
  SimulatedProxy& proxy = site_.GetProxy(index);
  if (proxy.has_failed && site_.options().fault == Fault::kPauseProxy)
    return site_.Schedule(
        site_.now() + (has_tracker_answered_ ? fetch_tuning::kClaimTimeout +
                                                   announcements_.interval() - kAnnouncementInterval
                                             : fetch_tuning::kFirstClaimTimeout),
        [=] { deliver(nullptr); });
  if (proxy.has_failed) return site_.SendMessage([=] { deliver(nullptr); });
  ++site_.result().claim_count;
  site_.SendToTracker(proxy, [this, &proxy, deliver, claim = std::move(claim)] {
    site_.SendFromProxy(proxy, kTrackerResponseBytes + claim.blocks.size(),
                        [deliver, assignment = proxy.tracker.AssignBlocks(
                                      std::to_string(index_), GetRackId(), claim, site_.now())] {
                          deliver(&assignment);
                        });
  });
}

void SimulatedWorker::ChangeRequestCount(int change) {
  request_count_ += change;
  size_t& max_count = site_.result().max_worker_request_count;
  if (!has_failed_) max_count = std::max<size_t>(max_count, request_count_);
}

std::optional<Duration> SimulatedWorker::GetFailureDelay(const SimulatedWorker& peer) const {
  const Fault fault = site_.options().fault;
  if (!peer.has_failed_ && fault != Fault::kBlockPeerPorts) return std::nullopt;
  return fault == Fault::kKillWorkers ? event_delay_ : fetch_tuning::kProbeTimeout;
}

void SimulatedWorker::RequestInventory(const PeerPointer& peer, bool is_long_poll) {
  ++site_.result().inventory_count;
  ChangeRequestCount(1);
  SimulatedWorker& source = site_.GetWorker(peer->address);
  if (const std::optional<Duration> delay = GetFailureDelay(source)) {
    return site_.Schedule(site_.now() + *delay, [this, peer] {
      ChangeRequestCount(-1);
      scheduler_.RecordFailure(*peer, site_.now());
    });
  }
  const auto on_update = [=, this, start_time = site_.now()](InventoryUpdate update) {
    site_.SendMessage([=, this, update = std::move(update)]() mutable {
      PeerScheduler::InventoryResponse response{std::move(update), true, true};
      if (!is_long_poll) response.response_time = site_.now() - start_time;
      ChangeRequestCount(-1);
      scheduler_.HandleInventory(*peer, &response, site_.now());
      ReactToEvent();
    });
  };
  site_.SendMessage(
      [=, &source] { source.ServeInventory(peer->inventory_index, is_long_poll, on_update); });
}

void SimulatedWorker::RequestBlocks(const ScheduledFetchPointer& fetch,
                                    const BlockRequestPointer& request) {
  ChangeRequestCount(1);
  if (request->peer == nullptr) {
    site_.ChangeProxyRequestCount(1);
    return site_.SendMessage([=, this] { RequestFromProxy(fetch, request); });
  }
  ++site_.result().peer_request_count;
  SimulatedWorker& source = site_.GetWorker(request->peer->address);
  if (const std::optional<Duration> delay = GetFailureDelay(source)) {
    return site_.Schedule(site_.now() + *delay, [=, this] {
      if (!request->is_transferred) scheduler_.RecordFailure(*request->peer, site_.now());
      EndRequest(fetch, request, /*is_delivered=*/false, {});
    });
  }
  site_.SendMessage([=, this, &source] {
    const std::vector<BlockRange> blocks = source.TakeUploads(fetch->object, *request);
    site_.result().incomplete_response_count += blocks.size() < request->blocks.size() ? 1 : 0;
    const auto deliver = [=, this] { EndRequest(fetch, request, /*is_delivered=*/true, blocks); };
    if (blocks.empty()) return site_.SendMessage(deliver);
    uint64_t size = 0;
    for (const BlockRange& block : blocks) size += block.size;
    site_.Schedule(site_.SendBlocks(source.uplink_, source.rack(), *this, size), deliver);
  });
}

void SimulatedWorker::RequestFromProxy(const ScheduledFetchPointer& fetch,
                                       const BlockRequestPointer& request) {
  if (request->is_transferred) return;
  const StormOptions& options = site_.options();
  const auto retry = [=, this] { RequestFromProxy(fetch, request); };
  int index = static_cast<int>(MixBits(fetch->object) % options.proxy_count);
  if (index == 0 && knows_proxy_failure_) index = options.proxy_count - 1;
  SimulatedProxy& proxy = site_.GetProxy(index);
  if (proxy.has_failed) {
    const Duration delay = options.fault == Fault::kPauseProxy ? kStallTime : event_delay_;
    return site_.Schedule(site_.now() + delay, [=, this] {
      knows_proxy_failure_ = true;
      retry();
    });
  }
  if (options.design == Design::kHeldRequests &&
      site_.ShouldHoldRequest(fetch->object, request->blocks,
                              site_.now() - request->ticket.start_time)) {
    return site_.Schedule(site_.now() + kHoldInterval, retry);
  }
  ++proxy.response_count;
  ReceiveFromProxy(proxy, fetch, request, 0);
}

void SimulatedWorker::ReceiveFromProxy(SimulatedProxy& proxy, const ScheduledFetchPointer& fetch,
                                       const BlockRequestPointer& request, size_t block_index) {
  if (request->is_transferred || proxy.has_failed) {
    --proxy.response_count;
    return RequestFromProxy(fetch, request);
  }
  const MonotonicTime time =
      site_.SendBlocks(proxy.link, -1, *this, request->blocks[block_index].size);
  if (block_index + 1 < request->blocks.size()) {
    return site_.Schedule(proxy.link.idle_time, [=, this, &proxy] {
      ReceiveFromProxy(proxy, fetch, request, block_index + 1);
    });
  }
  // TCP repairs the loss of any earlier packet without a timeout.
  site_.Schedule(time + site_.DrawLossDelay(proxy),
                 [=, this] { EndRequest(fetch, request, /*is_delivered=*/true, request->blocks); });
  site_.Schedule(time, [&proxy] { --proxy.response_count; });
}

void SimulatedWorker::WithdrawRequest(const ScheduledFetchPointer& fetch,
                                      const BlockRequestPointer& request) {
  site_.SendMessage([=, this] { EndRequest(fetch, request, /*is_delivered=*/false, {}); });
}

void SimulatedWorker::EndRequest(const ScheduledFetchPointer& fetch,
                                 const BlockRequestPointer& request, bool is_delivered,
                                 std::span<const BlockRange> blocks) {
  if (request->is_transferred) return;  // It was cancelled.
  const MonotonicTime now = site_.now();
  ChangeRequestCount(-1);
  if (request->peer == nullptr) site_.ChangeProxyRequestCount(-1);
  scheduler_.EndTransfer(*request, is_delivered, now);
  scheduler_.EndRequest(*fetch, request, blocks, now);
  ReactToEvent();
  if (blocks.empty() || has_failed_) return;
  for (const BlockRange& block : blocks)
    upload_allowances_[GetBlockIndex(fetch->object, block)] = fetch_tuning::kMaxUploadsPerBlock;
  inventory_.RecordDownload(fetch->object, blocks, now);
  AnswerInventoryWaiters();
  if (!fetch->is_finished) return;
  announcements_.EndFetch(now);
  for (const BlockRequestPointer& other : std::vector(fetch->requests))
    EndRequest(fetch, other, /*is_delivered=*/false, {});
}

std::vector<BlockRange> SimulatedWorker::TakeUploads(ObjectKey pack, const BlockRequest& request) {
  std::vector<BlockRange> uploads;
  for (const BlockRange& block : request.blocks) {
    uint8_t& allowance = upload_allowances_[GetBlockIndex(pack, block)];
    if (allowance == 0 && !request.is_required) continue;
    if (allowance > 0) --allowance;
    uploads.push_back(block);
  }
  return uploads;
}

void SimulatedWorker::ServeInventory(uint64_t from_index, bool is_long_poll,
                                     InventoryCallback callback) {
  const MonotonicTime now = site_.now();
  if (!is_long_poll || from_index != inventory_.end_index())
    return callback(inventory_.GetUpdate(from_index, now));
  inventory_waiters_.push_back({from_index, std::move(callback), now + kMaxInventoryWaitTime});
  if (inventory_waiters_.size() == 1) AnswerInventoryWaiters();
}

void SimulatedWorker::AnswerInventoryWaiters() {
  const MonotonicTime now = site_.now();
  std::erase_if(inventory_waiters_, [&](const InventoryWaiter& waiter) {
    if (waiter.from_index == inventory_.end_index() && waiter.end_time > now) return false;
    waiter.callback(inventory_.GetUpdate(waiter.from_index, now));
    return true;
  });
  if (inventory_waiters_.empty() || std::exchange(is_waiter_timer_set_, true)) return;
  site_.Schedule(inventory_waiters_.front().end_time, [this] {
    is_waiter_timer_set_ = false;
    AnswerInventoryWaiters();
  });
}

}  // namespace zenith::simulation
