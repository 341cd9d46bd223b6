#include "fetch/peer_scheduler.h"

#include <algorithm>

namespace zenith {
namespace {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

BlockRequestPointer FindProxyRequest(const ScheduledFetch& fetch) {
  const auto found = std::ranges::find(fetch.requests, nullptr, &BlockRequest::peer);
  return found == fetch.requests.end() ? nullptr : *found;
}

bool IsRequestedFromProxies(const ScheduledFetch& fetch) {
  return FindProxyRequest(fetch) != nullptr;
}

int64_t CountMissingBytes(const ScheduledFetch& fetch) {
  return static_cast<int64_t>(GetCoveredRange(fetch.missing_blocks).size);
}

}  // namespace

bool PeerScheduler::Pass::IsInClaimWindow(const ScheduledFetch& fetch) const {
  return claim_window_bytes > 0 || (claimed_objects.size() < kMinClaimedObjects &&
                                    std::ranges::count(claimed_objects, fetch.object) == 0);
}

void PeerScheduler::Pass::AddToClaimWindow(const ScheduledFetch& fetch) {
  claim_window_bytes -= CountMissingBytes(fetch);
  if (claimed_objects.size() < kMinClaimedObjects &&
      std::ranges::count(claimed_objects, fetch.object) == 0)
    claimed_objects.push_back(fetch.object);
}

void PeerScheduler::AddFetch(const ScheduledFetchPointer& fetch, MonotonicTime now) {
  fetch->missing_blocks = fetch->blocks;
  fetch->start_time = now;
  fetches_.push_back(fetch);
}

std::optional<MonotonicTime> PeerScheduler::Advance(MonotonicTime now) {
  std::erase_if(fetches_, [](const ScheduledFetchPointer& fetch) { return fetch->is_finished; });
  peer_set_.RemoveUnusedPeers(now);
  Pass pass = BeginPass(now);
  std::vector<ScheduledFetchPointer> fetching_fetches;
  for (const ScheduledFetchPointer& fetch : fetches_) {
    HandleStall(*fetch, now);
    if (fetch->failure_time && (now >= *fetch->failure_time || !MayPeerDeliver(*fetch))) {
      network_.FailFetch(fetch);
      continue;
    }
    if (fetch->requests.empty() || IsLate(*fetch, now)) AssignFetch(fetch, pass);
    if (WithdrawExcessRequest(fetch, pass)) continue;
    fetching_fetches.push_back(fetch);
    pass.AddToClaimWindow(*fetch);
  }
  is_overdue_ = std::ranges::any_of(pass.waiting_fetches, [&](const ScheduledFetchPointer& fetch) {
    return ClaimPolicy::IsOverdue(*fetch, now);
  });
  if (std::optional<Claim> claim = claims_.Update(pass.waiting_fetches, fetching_fetches,
                                                  network_.AreProxiesMissing(now), now))
    network_.SendClaim(*std::move(claim));
  RefreshInventories(pass);
  const bool has_peers = !peer_set_.peers().empty();
  if (!fetches_.empty()) return now + (has_peers ? kMinDemandHedgeDelay : kDirectClaimInterval);
  return has_peers ? std::optional(now + kPeerReplacementTime) : std::nullopt;
}

PeerScheduler::Pass PeerScheduler::BeginPass(MonotonicTime now) {
  const bool are_proxies_missing = network_.AreProxiesMissing(now);
  // Queueing for the proxies' window is useful only if a peer may get the blocks meanwhile.
  const bool are_peers_useful =
      peer_delivery_time_ && now - *peer_delivery_time_ < kDeliveryLifetime;
  uint64_t claim_window_bytes = are_proxies_missing ? kWanClaimWindowBytes : claims_.window_bytes();
  if (claim_window_bytes == kMaxGrantWindowBytes)
    claim_window_bytes = std::max(claim_window_bytes, policy_.proxy_load().GetWindowBytes());
  const bool needs_grants = claims_.NeedsGrants(peer_set_, now);
  return {
      .now = now,
      .needs_grants = needs_grants,
      .has_proxy_window = are_peers_useful || (claims_.HasDuplicates(now) && !are_proxies_missing),
      .withdraws_requests =
          needs_grants && claims_.HasDuplicates(now) && claim_window_bytes < kMaxGrantWindowBytes,
      .has_near_peer = peer_set_.HasNearPeer(),
      .claim_window_bytes = static_cast<int64_t>(claim_window_bytes)};
}

bool PeerScheduler::IsLate(const ScheduledFetch& fetch, MonotonicTime now) const {
  const BlockRequest& latest = *fetch.requests.back();
  return !latest.is_transferred && now - latest.ticket.start_time >=
                                       policy_.GetHedgeDelay(latest.ticket.size, fetch.is_demand);
}

// A fetch that no other source completes returns to the peers that have refused it.
void PeerScheduler::HandleStall(ScheduledFetch& fetch, MonotonicTime now) {
  const BlockRequestPointer request = FindProxyRequest(fetch);
  const bool are_proxies_stalled =
      fetch.failure_time || (request && now - request->ticket.start_time >= kRequiredDelay);
  if (are_proxies_stalled) peer_set_.RestoreUnusedPeers(now);
  if (!fetch.refusal_time || (now - *fetch.refusal_time < kRequiredDelay && !fetch.failure_time))
    return;
  if (are_proxies_stalled) proxy_stall_end_time_ = now + kDeliveryLifetime;
  fetch.is_required = true;
  fetch.refusal_time.reset();
  std::erase_if(fetch.asked_peers, [&](const PeerPointer& peer) {
    return std::ranges::count(fetch.requests, peer, &BlockRequest::peer) == 0;
  });
  fetch.lacks_holder = false;
}

bool PeerScheduler::IsBelowRequestLimit(const ScheduledFetch& fetch, size_t claimed_count,
                                        MonotonicTime now) {
  // A reader must not wait out the WAN misses or the timeouts of other requests.
  if (fetch.is_demand && now - fetch.start_time >= kMinClaimWaitTimeout) return true;
  return policy_.proxy_load().request_count() + claimed_count <
         (fetch.is_demand ? 2 : 1) * claims_.GetRequestLimit();
}

bool PeerScheduler::MayPeerDeliver(const ScheduledFetch& fetch) const {
  return !fetch.requests.empty() || IsListedByPeer(fetch) ||
         !std::ranges::all_of(peer_set_.peers(), &Peer::has_answered);
}

bool PeerScheduler::IsListedByPeer(const ScheduledFetch& fetch) const {
  return std::ranges::any_of(peer_set_.peers(), [&](const PeerPointer& peer) {
    return peer->inventory.CountHeldBytes(fetch.object, fetch.missing_blocks) > 0;
  });
}

void PeerScheduler::AssignFetch(const ScheduledFetchPointer& fetch, Pass& pass) {
  const bool is_hedge = !fetch->requests.empty();
  const bool is_urgent = is_hedge || fetch->is_demand || fetch->failure_time ||
                         pass.now - fetch->start_time > kMaxPeerQueueTime;
  if (!is_urgent && fetch->granted_blocks.empty() && !policy_.peer_load().HasRoom()) return;
  const bool has_peer_connection = policy_.peer_load().request_count() < kMaxPeerRequests;
  if (!has_peer_connection && !is_hedge && !fetch->is_demand) return;
  if (is_hedge && !std::exchange(fetch->requests.back()->is_late, true)) {
    if (const PeerPointer& peer = fetch->requests.back()->peer; peer && peer->is_responsive)
      peer->Suspend();
  }
  // Peers may fail together, so the proxies are the third source at the latest.
  const bool may_ask_peer =
      has_peer_connection && fetch->requests.size() < (pass.needs_grants || fetch->failure_time ||
                                                               IsRequestedFromProxies(*fetch)
                                                           ? kMaxRequestsPerFetch
                                                           : 2);
  const PeerPolicy::Choice choice =
      may_ask_peer ? ChooseSource(*fetch, is_urgent, pass) : PeerPolicy::Choice();
  pass.lacks_holder |= !choice.has_holder || (choice.peer == nullptr && pass.has_near_peer);
  if (choice.peer != nullptr && (is_hedge || choice.source == PeerPolicy::Source::kPeer))
    return RequestFromPeer(fetch, choice.peer, pass.now);
  if (choice.source == PeerPolicy::Source::kQueue || IsRequestedFromProxies(*fetch) ||
      fetch->failure_time)
    return;
  if (pass.needs_grants && !IsExemptFromGrants(*fetch, pass.now))
    return RequestWithGrant(fetch, pass);
  if (!IsBelowRequestLimit(*fetch, 0, pass.now)) return;
  if (is_urgent || !pass.has_proxy_window || policy_.proxy_load().HasRoom())
    RequestFromProxies(fetch, fetch->missing_blocks, pass);
}

PeerPolicy::Choice PeerScheduler::ChooseSource(ScheduledFetch& fetch, bool is_urgent,
                                               const Pass& pass) {
  if (fetch.lacks_holder) return {};
  const PeerPolicy::Choice choice = policy_.ChooseSource(
      peer_set_.peers(),
      {.object = fetch.object,
       .blocks = fetch.missing_blocks,
       .is_urgent = is_urgent,
       .allows_far_peers = !pass.has_near_peer || (fetch.far_time && pass.now >= *fetch.far_time),
       .allows_proxies = !pass.needs_grants && !fetch.failure_time,
       .excluded_peers = fetch.asked_peers});
  fetch.lacks_holder = !choice.has_holder;
  if (choice.has_holder && !fetch.far_time)
    fetch.far_time = pass.now + kMaxFarDelay * static_cast<int>(random_() % 1000) / 1000;
  return choice;
}

// The first workers of a storm request their whole lookahead, before the proxies are known to be
// saturated. All others would wait for those blocks, which arrive late and in no order.
bool PeerScheduler::WithdrawExcessRequest(const ScheduledFetchPointer& fetch, const Pass& pass) {
  const BlockRequestPointer request = FindProxyRequest(*fetch);
  if (request == nullptr || request->is_withdrawn) return true;
  if (!pass.withdraws_requests || !request->lacks_grant || fetch->is_demand ||
      pass.IsInClaimWindow(*fetch))
    return false;
  request->is_withdrawn = true;
  network_.WithdrawRequest(fetch, request);
  return true;
}

// A peer may be unable to send what it lists, such as the key list, which is in no cache. A reader
// waits for further holders only if the proxies are saturated.
bool PeerScheduler::IsExemptFromGrants(const ScheduledFetch& fetch, MonotonicTime now) const {
  return fetch.is_demand &&
         (claims_.IsIdle(now) || (fetch.refusal_time && !claims_.AreProxiesSaturated(now)));
}

// Only the oldest fetches are claimed. All workers then compete for the same few blocks, which
// keeps the proxies' queue short. A demand fetch is claimed wherever it is.
bool PeerScheduler::MayClaim(ScheduledFetch& fetch, const Pass& pass) {
  if (!fetch.is_demand && !pass.IsInClaimWindow(fetch)) return false;
  // Each shared block is granted once, which already bounds the site's requests.
  if (!claims_.HasDuplicates(pass.now) && !fetch.wait_time &&
      !IsBelowRequestLimit(fetch, pass.waiting_fetches.size(), pass.now))
    return false;
  // A holder that is late or has refused gets some time, rather than saturated proxies a duplicate.
  if (!claims_.AreProxiesSaturated(pass.now) || !IsListedByPeer(fetch)) return true;
  if (!fetch.listing_time) fetch.listing_time = pass.now;
  return pass.now - *fetch.listing_time >= kMaxPeerQueueTime;
}

void PeerScheduler::RequestWithGrant(const ScheduledFetchPointer& fetch, Pass& pass) {
  if (fetch->granted_blocks.empty() && !MayClaim(*fetch, pass)) return;
  const bool is_fetching = !fetch->is_demand && policy_.proxy_load().request_count() > 0;
  const std::vector<BlockRange> blocks = claims_.TakeGrantedBlocks(*fetch, is_fetching, pass.now);
  if (!blocks.empty()) {
    // A request is one range, which must not span another worker's blocks. Later runs follow it.
    const auto has_gap = [](const BlockRange& block, const BlockRange& next) {
      return block.offset + block.size != next.offset;
    };
    auto run_end = std::ranges::adjacent_find(blocks, has_gap);
    if (run_end != blocks.end()) ++run_end;
    RequestFromProxies(fetch, {blocks.begin(), run_end}, pass);
    fetch->granted_blocks.assign(run_end, blocks.end());
    return;
  }
  pass.AddToClaimWindow(*fetch);
  pass.waiting_fetches.push_back(fetch);
}

void PeerScheduler::RequestFromPeer(const ScheduledFetchPointer& fetch, const PeerPointer& peer,
                                    MonotonicTime now) {
  const auto request = std::make_shared<BlockRequest>(BlockRequest{peer});
  request->is_required = fetch->is_required || now < proxy_stall_end_time_;
  uint64_t size = 0;
  for (const BlockRange& block : fetch->missing_blocks) {
    if (peer->inventory.CountHeldBytes(fetch->object, {&block, 1}) == 0) continue;
    request->blocks.push_back(block);
    size += block.size;
  }
  fetch->requests.push_back(request);
  fetch->asked_peers.push_back(peer);
  request->peer_ticket = peer->load.BeginRequest(size, now);
  request->ticket = policy_.peer_load().BeginRequest(size, now);
  network_.RequestBlocks(fetch, request);
}

void PeerScheduler::RequestFromProxies(const ScheduledFetchPointer& fetch,
                                       std::span<const BlockRange> blocks, const Pass& pass) {
  const auto request = std::make_shared<BlockRequest>(
      BlockRequest{.blocks = fetch->blocks, .lacks_grant = !pass.needs_grants});
  std::erase_if(request->blocks, [&](const BlockRange& block) {
    return block.offset < blocks.front().offset || block.offset > blocks.back().offset;
  });
  request->ticket = policy_.proxy_load().BeginRequest(GetCoveredRange(blocks).size, pass.now);
  fetch->requests.push_back(request);
  fetch->granted_blocks.clear();
  fetch->wait_time.reset();
  network_.RequestBlocks(fetch, request);
}

void PeerScheduler::EndTransfer(BlockRequest& request, bool is_delivered, MonotonicTime now) {
  request.is_transferred = true;
  request.is_delivered = is_delivered;
  if (request.peer != nullptr) {
    request.peer->load.EndRequest(request.peer_ticket, is_delivered, now);
    return policy_.peer_load().EndRequest(request.ticket, is_delivered, now);
  }
  policy_.proxy_load().EndRequest(request.ticket, is_delivered, now);
  if (is_delivered)
    claims_.RecordProxyResponse(request.ticket.size, now - request.ticket.start_time);
}

void PeerScheduler::EndRequest(ScheduledFetch& fetch, const BlockRequestPointer& request,
                               std::span<const BlockRange> blocks, MonotonicTime now) {
  std::erase(fetch.requests, request);
  std::erase_if(fetch.missing_blocks, [&](const BlockRange& block) {
    return std::ranges::binary_search(blocks, block.offset, {}, &BlockRange::offset);
  });
  if (const PeerPointer& peer = request->peer; peer != nullptr) {
    const bool is_complete = blocks.size() == request->blocks.size();
    if (!is_complete && request->is_delivered && !fetch.refusal_time) fetch.refusal_time = now;
    if (is_complete || !request->is_delivered) {
      std::erase(fetch.asked_peers, peer);
      fetch.lacks_holder = false;
    }
    if (is_complete) peer->suspension_count = 0;
    // It has evicted the blocks, or other workers get their blocks from it sooner.
    if (!is_complete && !fetch.is_finished && peer->is_responsive) peer->Suspend();
    if (!blocks.empty()) {
      peer_delivery_time_ = peer->use_time = now;
      claims_.RecordPeerDelivery();
      if (fetch.failure_time) fetch.failure_time = now + kLastPeerTimeout;
    }
  } else if (blocks.empty() && !request->is_withdrawn) {
    fetch.failure_time = now + kLastPeerTimeout;
  }
  fetch.is_finished |= fetch.missing_blocks.empty();
}

void PeerScheduler::AddPeers(std::span<const Introduction> peers, MonotonicTime now) {
  claims_.RecordIntroductions(peers.size());
  for (const Introduction& peer : peers) peer_set_.AddPeer(peer, is_overdue_, now);
}

void PeerScheduler::HandleAssignment(const Assignment* assignment, MonotonicTime now) {
  claims_.HandleAssignment(assignment, now);
  if (assignment != nullptr) AddPeers(assignment->peers, now);
}

void PeerScheduler::RefreshInventories(const Pass& pass) {
  for (const PeerPointer& peer : peer_set_.peers()) {
    if (peer->is_refreshing || (peer->has_answered && fetches_.empty()) ||
        pass.now < peer->GetRefreshTime(pass.lacks_holder)) {
      continue;
    }
    peer->is_refreshing = true;
    // Only other requests measure a peer that was once slower than the proxies again.
    const bool is_long_poll =
        peer->is_responsive && pass.now - peer->measurement_time < kRefreshInterval;
    network_.RequestInventory(peer, is_long_poll);
  }
}

void PeerScheduler::HandleInventory(Peer& peer, const InventoryResponse* response,
                                    MonotonicTime now) {
  peer.is_refreshing = false;
  peer.refresh_time = now;
  if (response == nullptr) return peer.Suspend();
  const std::vector<InventoryEntry>& entries = response->update.entries;
  for (const ScheduledFetchPointer& fetch : fetches_) {
    if (!fetch->lacks_holder) continue;
    fetch->lacks_holder = peer.is_responsive &&
                          std::ranges::count(entries, fetch->object, &InventoryEntry::object) == 0;
  }
  peer_set_.RecordAnswer();
  peer.inventory.AddEntries(entries);
  peer.inventory_index = response->update.end_index;
  peer.has_answered = peer.is_responsive = true;
  peer.is_downloading = response->is_downloading;
  peer.supports_long_polls = response->supports_long_polls;
  if (!response->response_time) return;
  peer.measurement_time = now;
  peer.load.RecordResponseTime(entries.size() * sizeof(InventoryEntry), *response->response_time);
}

}  // namespace zenith
