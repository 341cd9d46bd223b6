#include "proxy/peer_tracker.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "http/url.h"
#include "proxy/metrics.h"
#include "proxy/tuning.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

RackId GetRackId(const HttpRequest& request) {
  return ComputeRackId(request.headers.Get(kRackHeader).value_or(""), request.client_address);
}

}  // namespace

PeerTracker::PeerTracker(uint64_t load_threshold, uint32_t seed)
    : load_threshold_(load_threshold),
      random_(seed),
      admission_(load_threshold > 1 ? load_threshold - 1 : load_threshold) {}

HttpResponse PeerTracker::HandleAnnouncement(const HttpRequest& request) {
  const StatusOr<Announcement> announcement = DecodeAnnouncement(request.body);
  if (!announcement.ok()) return MakeErrorResponse(announcement.status());
  const std::vector<Introduction> peers =
      Announce(HostPort{request.client_address, announcement->port}.ToString(), GetRackId(request),
               *announcement, GetMonotonicTime());
  ProxyMetrics::Get().peer_announcements.Increment();
  ProxyMetrics::Get().peer_introductions.Increment(static_cast<double>(peers.size()));
  const auto append_address = [](std::string* text, const Introduction& peer) {
    *text += peer.address;
  };
  HttpResponse response = MakeTextResponse(200, absl::StrJoin(peers, "\n", append_address));
  response.headers.Add(kNearPeersHeader,
                       std::to_string(std::ranges::count(peers, true, &Introduction::is_near)));
  return response;
}

HttpResponse PeerTracker::HandleClaim(const HttpRequest& request) {
  const StatusOr<Claim> claim = DecodeClaim(request.body);
  if (!claim.ok()) return MakeErrorResponse(claim.status());
  const Assignment assignment =
      AssignBlocks(HostPort{request.client_address, claim->port}.ToString(), GetRackId(request),
                   *claim, GetMonotonicTime());
  ProxyMetrics& metrics = ProxyMetrics::Get();
  metrics.peer_claims.Increment();
  metrics.denied_blocks.Increment(
      static_cast<double>(std::ranges::count(assignment.grants, false)));
  metrics.peer_introductions.Increment(static_cast<double>(assignment.peers.size()));
  return {200, {}, HttpBody::FromString(EncodeAssignment(assignment))};
}

std::vector<Introduction> PeerTracker::Announce(const std::string& address, RackId rack,
                                                const Announcement& announcement,
                                                MonotonicTime now) {
  const MutexLock lock(mutex_);
  const WorkerId id = directory_.RegisterWorker(address, rack, now);
  for (const ObjectKey object : announcement.objects) directory_.AddHolder(object, id, now);
  std::vector<Introduction> peers;
  if (!UpdateLoad(announcement.wait_time, now)) return peers;
  directory_.DrawPeers(announcement.objects, id, /*is_near=*/true, kNearPeersPerResponse, now,
                       peers);
  directory_.DrawPeers(announcement.objects, id, /*is_near=*/false, kMaxPeersPerResponse, now,
                       peers);
  std::ranges::stable_sort(peers, std::greater(), &Introduction::is_near);
  return peers;
}

Assignment PeerTracker::AssignBlocks(const std::string& address, RackId rack, const Claim& claim,
                                     MonotonicTime now) {
  const MutexLock lock(mutex_);
  const WorkerId id = directory_.RegisterWorker(address, rack, now);
  directory_.AddHolder(claim.object, id, now);
  UpdateLoad(Duration(0), now);
  Assignment assignment;
  assignment.is_direct = admission_.AdmitWorker(id, claim.response_time, load_, now);
  window_.RecordClaim(claim.response_time, now);
  assignment.worker_count = admission_.active_count();
  assignment.window_bytes = window_.window_bytes();
  const uint64_t claims_per_second =
      kMaxClaimsPerSecond * assignment.window_bytes / kMaxGrantWindowBytes;
  assignment.max_claim_delay =
      std::min(std::chrono::milliseconds(1000 * assignment.worker_count / claims_per_second),
               kMaxClaimDelay);
  const Duration delay = window_.response_time() + assignment.max_claim_delay;
  for (const ClaimedBlock& block : claim.blocks) {
    const BlockLeases::Decision decision = leases_.ClaimBlock(block, id, delay, now, random_);
    const bool is_granted =
        assignment.is_direct || decision.is_granted || block.state == BlockState::kFetching;
    assignment.grants.push_back(is_granted);
    assignment.has_duplicates |= decision.other_claimant.has_value();
    if (decision.other_claimant && !assignment.is_direct && assignment.peers.empty())
      directory_.AddPeer(*decision.other_claimant, id, now, assignment.peers);
  }
  if (assignment.is_direct) return assignment;
  const std::span objects(&claim.object, 1);
  directory_.DrawPeers(objects, id, /*is_near=*/true, kNearPeersPerResponse, now, assignment.peers);
  directory_.DrawPeers(objects, id, /*is_near=*/false, assignment.peers.size() + 1, now,
                       assignment.peers);
  return assignment;
}

bool PeerTracker::UpdateLoad(Duration wait_time, MonotonicTime now) {
  now = std::max(now, load_time_);
  load_ *= std::exp(-ToSeconds(now - std::exchange(load_time_, now)) / kLoadAverageSeconds);
  load_ += ToSeconds(wait_time) / kLoadAverageSeconds;
  if (load_ >= static_cast<double>(load_threshold_))
    introduction_end_time_ = now + kMinIntroductionTime;
  return now < introduction_end_time_;
}

}  // namespace zenith
