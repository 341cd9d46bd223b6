// The peers from which a worker may fetch, and what each of them has.
#pragma once

#include <atomic>
#include <memory>

#include "base/lru_cache.h"
#include "base/text.h"
#include "fetch/loop_timer.h"
#include "fetch/peer_policy.h"

namespace zenith {

// A peer is responsive once it has sent its inventory, so one that is unreachable or paused delays
// no fetch. Peers that deliver nothing are replaced, and finally dropped. For use on the thread of
// `http`, which must be stopped before this object is destroyed.
class PeerSet {
 public:
  // `on_update` runs after each inventory that arrives.
  PeerSet(HttpClient& http, std::function<void()> on_update)
      : http_(http), on_update_(std::move(on_update)) {}

  // Does nothing if the set is full of useful peers, or if `address` has failed recently.
  void AddPeer(const std::string& address);
  // Drops `peer`, and refuses its address for a while.
  void RecordFailure(Peer& peer, const Status& error);
  // Updates `peer` from the result of any request. Returns true if the response has status 200.
  bool RecordResponse(Peer& peer, const StatusOr<HttpClientResponse>& response);
  // Requests the inventories that are due. `is_urgent` means that a fetch has found no holder.
  void RefreshInventories(bool is_urgent);

  const std::vector<PeerPointer>& peers() const { return peers_; }
  // False unless a peer has answered since the set was last empty. Thread-safe.
  bool IsUsable() const { return is_usable_; }

 private:
  void RefreshInventory(const PeerPointer& peer);
  void RemovePeer(Peer& peer);
  void RemoveUnusedPeers();

  HttpClient& http_;
  const std::function<void()> on_update_;
  std::vector<PeerPointer> peers_;
  std::atomic<bool> is_usable_ = false;
  LruCache<std::string, MonotonicTime> failure_times_{4096};
  LoopTimer expiry_timer_{http_, [this] { RemoveUnusedPeers(); }};
};

}  // namespace zenith
