// The clock, links and proxies of a simulated storm.
#pragma once

#include <deque>
#include <functional>
#include <queue>

#include "fetch/fetcher.h"
#include "proxy/peer_tracker.h"
#include "proxy/testing/storm_model.h"

namespace zenith::simulation {

class SimulatedWorker;

Duration ToDuration(double seconds);

// One direction of a link, which sends in the order of the reservations.
struct Link {
  // Returns when the last of `size` bytes has passed.
  MonotonicTime Reserve(uint64_t size, MonotonicTime now);

  double mbit = 0;
  MonotonicTime idle_time;
};

struct SimulatedProxy {
  SimulatedProxy(const StormOptions& options, uint32_t seed)
      : tracker(options.peer_threshold, seed), link{options.proxy_mbit} {}

  PeerTracker tracker;
  Link link;
  MonotonicTime tracker_idle_time;
  int response_count = 0;  // In progress. They share the link block by block.
  bool has_failed = false;
};

// Messages take half a round trip. They also occupy a proxy's link, and CPU time at a tracker.
class SimulatedSite {
 public:
  explicit SimulatedSite(const StormOptions& options);
  ~SimulatedSite();

  StormResult Run();

  void Schedule(MonotonicTime time, std::function<void()> task);
  // Runs `task` when a message that is sent now has arrived.
  void SendMessage(std::function<void()> task) { Schedule(now_ + latency_, std::move(task)); }
  // Likewise, once the tracker of `proxy` has had the time to handle it.
  void SendToTracker(SimulatedProxy& proxy, std::function<void()> task);
  // Runs `task` when a message of `size` bytes from `proxy` has arrived.
  void SendFromProxy(SimulatedProxy& proxy, uint64_t size, std::function<void()> task);
  // Returns the time that retransmission timeouts add to a message that `proxy` sends now.
  Duration DrawLossDelay(const SimulatedProxy& proxy);
  // Returns when `size` bytes from `source` arrive at `worker`. `source_rack` is -1 for a proxy.
  MonotonicTime SendBlocks(Link& source, int source_rack, SimulatedWorker& worker, uint64_t size);
  // For Design::kHeldRequests. Returns false, and records that they are sent, unless most of
  // `blocks` were sent lately.
  bool ShouldHoldRequest(ObjectKey pack, std::span<const BlockRange> blocks, Duration held_time);
  void RecordNeed(ObjectKey pack, std::span<const BlockRange> blocks);
  void ChangeProxyRequestCount(int change);
  void RecordJobEnd() { --running_count_; }

  const StormOptions& options() const { return options_; }
  MonotonicTime now() const { return now_; }
  SimulatedWorker& GetWorker(const std::string& address) { return *workers_[std::stoi(address)]; }
  SimulatedProxy& GetProxy(int index) { return proxies_[index]; }
  StormResult& result() { return result_; }

 private:
  struct Event {
    MonotonicTime time;
    uint64_t sequence_number = 0;
    mutable std::function<void()> task;

    bool operator<(const Event& other) const {
      return std::pair(time, sequence_number) > std::pair(other.time, other.sequence_number);
    }
  };

  void ApplyFault();

  const StormOptions options_;
  const Duration latency_;
  std::mt19937 random_{options_.seed};
  MonotonicTime now_{std::chrono::hours(1)};
  std::priority_queue<Event> events_;
  uint64_t event_count_ = 0;
  std::deque<SimulatedProxy> proxies_;
  std::vector<Link> uplinks_;    // By rack.
  std::vector<Link> downlinks_;  // By rack.
  std::vector<std::unique_ptr<SimulatedWorker>> workers_;
  std::vector<bool> is_block_needed_;
  std::vector<MonotonicTime> block_send_times_;
  int running_count_ = 0;
  int proxy_request_count_ = 0;
  StormResult result_;
};

}  // namespace zenith::simulation
