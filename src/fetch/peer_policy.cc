#include "fetch/peer_policy.h"

#include <algorithm>
#include <tuple>

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

namespace {

void UpdateAverage(double& average, double sample) {
  average += (sample - average) / (average == 0 ? 1 : kSamplesPerAverage);
}

}  // namespace

SourceLoad::Ticket SourceLoad::BeginRequest(uint64_t size, MonotonicTime now) {
  ++request_count_;
  requested_bytes_ += size;
  return {size, now, delivered_bytes_};
}

void SourceLoad::EndRequest(const Ticket& ticket, bool is_delivered, MonotonicTime now) {
  --request_count_;
  requested_bytes_ -= ticket.size;
  const Duration elapsed = std::max(now - ticket.start_time, Duration(1));
  if (!is_delivered) {
    // `elapsed` is a lower bound of the response time, so use it only if it exceeds the estimate.
    if (elapsed > EstimateResponseTime(ticket.size)) UpdateResponseTime(ticket.size, elapsed);
    return;
  }
  delivered_bytes_ += ticket.size;
  UpdateAverage(
      bytes_per_second_,
      static_cast<double>(delivered_bytes_ - ticket.initial_delivered_bytes) / ToSeconds(elapsed));
  RecordResponseTime(ticket.size, elapsed);
}

void SourceLoad::RecordResponseTime(uint64_t size, Duration elapsed) {
  if (round_trip_time_ == Duration(0) || elapsed < round_trip_time_) round_trip_time_ = elapsed;
  UpdateResponseTime(size, elapsed);
}

void SourceLoad::UpdateResponseTime(uint64_t size, Duration elapsed) {
  UpdateAverage(seconds_per_byte_,
                ToSeconds(elapsed) / static_cast<double>(size + kRequestOverheadBytes));
}

uint64_t SourceLoad::GetWindowBytes() const {
  return static_cast<uint64_t>(
      std::clamp(bytes_per_second_ * ToSeconds(2 * round_trip_time_ + kTargetQueueTime),
                 static_cast<double>(limits_.min_bytes), static_cast<double>(limits_.max_bytes)));
}

bool SourceLoad::HasRoom() const {
  return request_count_ < limits_.max_requests && requested_bytes_ < GetWindowBytes();
}

Duration SourceLoad::EstimateResponseTime(uint64_t size) const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      seconds_per_byte_ * static_cast<double>(size + kRequestOverheadBytes)));
}

MonotonicTime Peer::GetRefreshTime(bool is_urgent) const {
  Duration interval = kRefreshInterval;
  if (!is_responsive) {
    interval = kFirstRecoveryInterval * (1 << std::max(suspension_count - 1, 0));
  } else if (is_urgent && supports_long_polls) {
    interval = kLongPollInterval;
  } else if (is_urgent && is_downloading && refresh_time - use_time < kPeerReplacementTime) {
    interval = kUrgentRefreshInterval;
  }
  return refresh_time + interval;
}

void Peer::Suspend() {
  is_responsive = false;
  suspension_count = std::min(suspension_count, kMaxRecoveryDoublings) + 1;
}

PeerPolicy::Choice PeerPolicy::ChooseSource(std::span<const PeerPointer> peers,
                                            const Query& query) const {
  Choice choice;
  std::tuple<bool, uint64_t, double> best_score;
  for (const PeerPointer& peer : peers) {
    const uint64_t held_bytes =
        peer->is_responsive ? peer->inventory.CountHeldBytes(query.object, query.blocks) : 0;
    if (held_bytes == 0 || std::ranges::count(query.excluded_peers, peer) > 0) continue;
    choice.has_holder = true;
    if (!query.is_urgent && (!peer->load.HasRoom() || (!peer->is_near && !query.allows_far_peers)))
      continue;
    const double cost =
        peer->load.seconds_per_byte() * static_cast<double>(peer->load.request_count() + 1);
    const std::tuple score(peer->is_near, held_bytes, -cost);
    if (score <= best_score) continue;
    choice.peer = peer;
    best_score = score;
  }
  if (choice.has_holder &&
      !(query.allows_proxies && AreProxiesFaster(choice.peer ? choice.peer->load : peer_load_))) {
    choice.source = choice.peer ? Source::kPeer : Source::kQueue;
  }
  return choice;
}

Duration PeerPolicy::GetHedgeDelay(uint64_t size, bool is_demand) const {
  const Duration expected_time = peer_load_.EstimateResponseTime(size);
  // Before a peer's first delivery, the LAN's latency is unknown.
  if (!is_demand || peer_load_.round_trip_time() == Duration(0)) {
    return std::clamp(kResponseTimesPerHedge * expected_time, kMinPeerHedgeDelay,
                      kMaxPeerHedgeDelay);
  }
  return std::clamp(std::max(kResponseTimesPerDemandHedge * expected_time,
                             kRoundTripsPerDemandHedge * peer_load_.round_trip_time()),
                    kMinDemandHedgeDelay, kMaxPeerHedgeDelay);
}

bool PeerPolicy::AreProxiesFaster(const SourceLoad& peer_load) const {
  // While the proxies are unmeasured, prefer them for one request, which measures them.
  if (proxy_load_.seconds_per_byte() == 0) {
    return proxy_load_.request_count() == 0 && peer_load_.seconds_per_byte() > 0;
  }
  return kSignificantSpeedRatio * proxy_load_.seconds_per_byte() < peer_load.seconds_per_byte();
}

}  // namespace zenith
