// The peers from which a worker may fetch, and what each of them has.
#pragma once

#include <atomic>
#include <memory>

#include "base/lru_cache.h"
#include "base/text.h"
#include "fetch/loop_timer.h"
#include "fetch/peer_inventory.h"

namespace zenith {

// The requests in progress at a source, and how fast it has answered earlier ones.
struct SourceLoad {
  // The fixed cost of a request, as the bytes that a LAN moves in that time.
  static constexpr uint64_t kRequestOverheadBytes = 256 * kKiB;

  void BeginRequest(uint64_t size) {
    ++request_count;
    requested_bytes += size;
  }
  void EndRequest(uint64_t size, Duration elapsed) {
    --request_count;
    requested_bytes -= size;
    RecordResponseTime(size, elapsed);
  }
  void RecordResponseTime(uint64_t size, Duration elapsed) {
    const double sample = ToSeconds(elapsed) / static_cast<double>(size + kRequestOverheadBytes);
    seconds_per_byte += (sample - seconds_per_byte) / (seconds_per_byte == 0 ? 1 : 8);
  }

  size_t request_count = 0;
  uint64_t requested_bytes = 0;
  double seconds_per_byte = 0;  // A moving average. Zero until it is measured.
};

struct Peer {
  std::string address;
  PeerInventory inventory;
  SourceLoad load;
  bool is_responsive = false;  // Only then is it asked for blocks.
  bool is_downloading = false;
  MonotonicTime use_time;  // Of its introduction or its latest delivery.

  // These belong to PeerSet.
  uint64_t inventory_index = 0;
  std::shared_ptr<HttpCall> refresh_call;
  MonotonicTime refresh_time;
};

// A peer is responsive once it has sent its inventory, so one that is unreachable or paused delays
// no fetch. Peers that deliver nothing are replaced, and finally dropped. For use on the thread of
// `http`, which must be stopped before this object is destroyed.
class PeerSet {
 public:
  using PeerPointer = std::shared_ptr<Peer>;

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
