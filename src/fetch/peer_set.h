// The peers from which a worker may fetch.
#pragma once

#include <deque>
#include <optional>

#include "base/recent_map.h"
#include "fetch/peer_policy.h"

namespace zenith {

// A peer is responsive once it has sent its inventory, so one that is unreachable or paused gets no
// request for blocks. Peers that deliver nothing are replaced, and finally dropped. Near peers
// replace others, but a few of those stay, to connect the racks. No I/O; not thread-safe.
class PeerSet {
 public:
  // Does nothing if the set is full of useful peers, or if that address has failed recently.
  // `is_overdue` means that the present peers have long failed to get a block.
  void AddPeer(const Introduction& introduction, bool is_overdue, MonotonicTime now);
  // Drops `peer`, and refuses its address for a while.
  void RecordFailure(const Peer& peer, MonotonicTime now);
  void RemoveUnusedPeers(MonotonicTime now);
  // Adds the latest of those again. For use while the proxies stall, and so introduce nobody.
  void RestoreUnusedPeers(MonotonicTime now);

  void RecordAnswer() { unanswered_time_.reset(); }
  // True if a peer has answered since the set was last empty, or the first were added within
  // `timeout`.
  bool IsUsable(Duration timeout, MonotonicTime now) const {
    return !peers_.empty() && (!unanswered_time_ || now - *unanswered_time_ < timeout);
  }
  bool HasNearPeer() const;

  const std::vector<PeerPointer>& peers() const { return peers_; }

 private:
  // Returns null if every peer is to stay.
  PeerPointer FindReplaceablePeer(bool is_for_near_peer, bool is_overdue, MonotonicTime now) const;

  std::vector<PeerPointer> peers_;
  std::deque<Introduction> unused_peers_;  // At most kMaxPeers, the latest first.
  std::optional<MonotonicTime> unanswered_time_;
  RecentMap<std::string, MonotonicTime> failure_times_{2048};
};

}  // namespace zenith
