// The decisions of peer exchange, without I/O or a clock. journal/peer-sets.md has the reasons.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "fetch/peer_inventory.h"
#include "fetch/tuning.h"

namespace zenith {

// The requests in progress at a source, and how fast it has answered earlier ones.
class SourceLoad {
 public:
  // What EndRequest needs to know of a request.
  struct Ticket {
    uint64_t size = 0;
    MonotonicTime start_time;
    uint64_t initial_delivered_bytes = 0;
  };

  explicit SourceLoad(fetch_tuning::WindowLimits limits) : limits_(limits) {}

  Ticket BeginRequest(uint64_t size, MonotonicTime now);
  // A request that is not `is_delivered` has failed, or was refused or cancelled.
  void EndRequest(const Ticket& ticket, bool is_delivered, MonotonicTime now);
  void RecordResponseTime(uint64_t size, Duration elapsed);

  // Returns the bytes that may be in flight: what the source delivers in two round trips and
  // kTargetQueueTime. So the window grows until responses take that long.
  uint64_t GetWindowBytes() const;
  bool HasRoom() const;
  Duration EstimateResponseTime(uint64_t size) const;

  size_t request_count() const { return request_count_; }
  // A moving average of the response times, each divided by its size and kRequestOverheadBytes.
  // Zero until it is measured.
  double seconds_per_byte() const { return seconds_per_byte_; }
  // The shortest response time. Zero until it is measured.
  Duration round_trip_time() const { return round_trip_time_; }

 private:
  void UpdateResponseTime(uint64_t size, Duration elapsed);

  fetch_tuning::WindowLimits limits_;
  size_t request_count_ = 0;
  uint64_t requested_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  double bytes_per_second_ = 0;  // Of all concurrent requests together.
  double seconds_per_byte_ = 0;
  Duration round_trip_time_{0};
};

struct Peer {
  // Returns when its inventory is to be requested. `is_urgent`: a fetch has found no holder.
  MonotonicTime GetRefreshTime(bool is_urgent) const;
  // Call when it is late, refuses, or lacks a block that it has listed.
  void Suspend();

  std::string address;
  bool is_near = false;
  PeerInventory inventory;
  SourceLoad load{fetch_tuning::kSinglePeerWindow};
  bool has_answered = false;
  bool is_responsive = false;  // Only then is it asked for blocks.
  bool is_downloading = false;
  bool supports_long_polls = false;
  int suspension_count = 0;        // Since its latest delivery of blocks.
  MonotonicTime use_time;          // Of its introduction or its latest delivery.
  MonotonicTime refresh_time;      // Of the end of the latest request for its inventory.
  MonotonicTime measurement_time;  // Of the end of the latest one that was no long poll.
  uint64_t inventory_index = 0;
  bool is_refreshing = false;
};

using PeerPointer = std::shared_ptr<Peer>;

// A fetch goes to the fastest near peer that has its blocks, else to the fastest other, and to the
// proxies if there is none or they are much faster. So the proxies are kept for the blocks that no
// peer has.
class PeerPolicy {
 public:
  struct Query {
    ObjectKey object = 0;
    std::span<const BlockRange> blocks;
    bool is_urgent = false;  // Ignores the windows, and so never gets kQueue.
    bool allows_far_peers = true;
    bool allows_proxies = true;  // For blocks that a peer has.
    std::span<const PeerPointer> excluded_peers;
  };
  enum class Source { kPeer, kProxies, kQueue };
  struct Choice {
    Source source = Source::kProxies;
    PeerPointer peer;         // The best one that has room in its window, if any.
    bool has_holder = false;  // A responsive peer has at least one of the blocks.
  };

  Choice ChooseSource(std::span<const PeerPointer> peers, const Query& query) const;
  // Returns the time after which a request of `size` bytes is repeated at another source.
  Duration GetHedgeDelay(uint64_t size, bool is_demand) const;

  SourceLoad& proxy_load() { return proxy_load_; }
  SourceLoad& peer_load() { return peer_load_; }

 private:
  bool AreProxiesFaster(const SourceLoad& peer_load) const;

  SourceLoad proxy_load_{fetch_tuning::kProxyWindow};
  SourceLoad peer_load_{fetch_tuning::kAllPeersWindow};  // Of all peers together.
};

}  // namespace zenith
