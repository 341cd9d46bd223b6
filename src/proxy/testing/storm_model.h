// The parameters and results of a simulated release storm.
#pragma once

#include <cstdint>
#include <vector>

namespace zenith::simulation {

enum class Fault { kNone, kKillWorkers, kPauseWorkers, kKillProxy, kPauseProxy, kBlockPeerPorts };

enum class Design {
  kClaims,        // The product.
  kNoClaims,      // As with proxies of version 0.4.0.
  kHeldRequests,  // No claims, but the proxies hold requests for blocks that they have just sent.
};

// The defaults describe the reference site. The proxies' caches are warm.
struct StormOptions {
  int worker_count = 5000;
  int rack_size = 40;
  bool names_racks = true;  // Otherwise the tracker takes each worker for a rack of its own.
  int proxy_count = 2;
  uint64_t peer_threshold = 3;
  double arrival_window_s = 1;

  double proxy_mbit = 25'000;  // Of each proxy.
  // While a proxy sends several responses, a message or response meets a retransmission timeout
  // with this probability. It depends on the link's queue, so it must be measured.
  double proxy_loss_fraction = 0;
  double start_kb = 10;  // What each worker gets only from a proxy: the manifest and the traces.
  double worker_mbit = 10'000;
  double rack_oversubscription = 3;
  double round_trip_ms = 0.3;
  double event_delay_ms = 0.5;  // From an event to a worker's reaction to it.

  double job_mb = 1150;       // Compressed.
  double job_mb_per_s = 400;  // How fast a job consumes blocks that it has.
  double lookahead_mb = 24;
  int mean_run_blocks = 8;
  int variant_count = 4;        // Drawn by Zipf's law. Two variants share 80% of their packs.
  double miss_fraction = 0.05;  // Of packs, whose first block no trace predicts.

  Fault fault = Fault::kNone;  // Affects every fifth worker, or the first proxy.
  double fault_time_s = 1;
  Design design = Design::kClaims;
  uint32_t seed = 1;
};

struct StormResult {
  // Of the workers without a fault, in ascending order. Infinite for a job that has not ended.
  std::vector<double> start_times_s;
  double proxy_bytes = 0;     // Of blocks.
  double message_bytes = 0;   // All else that the proxies have sent.
  double distinct_bytes = 0;  // That any worker has needed.
  double needed_bytes = 0;    // The sum over the workers.
  double peer_bytes = 0;
  double far_peer_bytes = 0;  // Those that left a rack.
  uint64_t claim_count = 0;
  uint64_t inventory_count = 0;
  uint64_t peer_request_count = 0;
  uint64_t incomplete_response_count = 0;
  size_t max_worker_request_count = 0;  // Concurrent ones, each of which needs a connection.
  size_t max_proxy_request_count = 0;   // Likewise, at all proxies together.
};

// Runs the production PeerScheduler of each worker and PeerTracker of each proxy on a simulated
// clock. The result depends only on `options`.
StormResult SimulateStorm(const StormOptions& options);

}  // namespace zenith::simulation
