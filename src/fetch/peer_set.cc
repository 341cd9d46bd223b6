#include "fetch/peer_set.h"

#include <algorithm>

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

void PeerSet::AddPeer(const Introduction& introduction, bool is_overdue, MonotonicTime now) {
  const MonotonicTime* failure_time = failure_times_.Find(introduction.address);
  if ((failure_time != nullptr && now - *failure_time < kPeerFailureLifetime) ||
      std::ranges::count(peers_, introduction.address, &Peer::address) > 0) {
    return;
  }
  if (peers_.size() == kMaxPeers &&
      std::erase(peers_, FindReplaceablePeer(introduction.is_near, is_overdue, now)) == 0) {
    return;
  }
  if (peers_.empty()) unanswered_time_ = now;
  peers_.push_back(std::make_shared<Peer>(
      Peer{.address = introduction.address, .is_near = introduction.is_near, .use_time = now}));
}

PeerPointer PeerSet::FindReplaceablePeer(bool is_for_near_peer, bool is_overdue,
                                         MonotonicTime now) const {
  const bool has_spare_far_peer =
      std::ranges::count(peers_, false, &Peer::is_near) > ssize_t{kMinFarPeers};
  const auto is_replaceable = [&](const Peer& peer) {
    if (is_for_near_peer && !peer.is_near) return has_spare_far_peer;
    if (is_overdue && peer.has_answered) return now - peer.use_time >= kOverdueReplacementTime;
    return (is_for_near_peer || !peer.is_near || !has_spare_far_peer) &&
           now - peer.use_time >= kPeerReplacementTime;
  };
  PeerPointer least_useful;
  for (const PeerPointer& peer : peers_) {
    if (is_replaceable(*peer) && (!least_useful || peer->use_time < least_useful->use_time))
      least_useful = peer;
  }
  return least_useful;
}

void PeerSet::RecordFailure(const Peer& peer, MonotonicTime now) {
  failure_times_.InsertOrAssign(peer.address, now);
  std::erase_if(peers_, [&](const PeerPointer& other) { return other.get() == &peer; });
}

void PeerSet::RemoveUnusedPeers(MonotonicTime now) {
  std::erase_if(peers_, [&](const PeerPointer& peer) {
    if (now - peer->use_time < kPeerExpiryTime) return false;
    std::erase_if(unused_peers_, [&](const auto& other) { return other.address == peer->address; });
    if (peer->has_answered) unused_peers_.push_front({peer->address, peer->is_near});
    if (unused_peers_.size() > kMaxPeers) unused_peers_.pop_back();
    return true;
  });
}

void PeerSet::RestoreUnusedPeers(MonotonicTime now) {
  for (; !unused_peers_.empty() && peers_.size() < kMaxPeers; unused_peers_.pop_front())
    AddPeer(unused_peers_.front(), /*is_overdue=*/false, now);
}

bool PeerSet::HasNearPeer() const {
  return std::ranges::any_of(
      peers_, [](const PeerPointer& peer) { return peer->is_near && peer->is_responsive; });
}

}  // namespace zenith
