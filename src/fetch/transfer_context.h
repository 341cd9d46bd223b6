// What the transfers of one Fetcher share. Internal to the fetch library.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <random>

#include "fetch/fetch_counters.h"
#include "fetch/fetcher_options.h"
#include "fetch/hint_sender.h"
#include "fetch/link_scheduler.h"
#include "fetch/proxy_monitor.h"

namespace zenith {

class Transfer;

inline constexpr std::chrono::milliseconds kProgressCheckInterval{100};

// Comparing a slow route with others wastes bytes if they share its bottleneck, so comparisons that
// find nothing better become rare. Not thread-safe.
class ComparisonBudget {
 public:
  // Records time that a reader has waited for a slow route. Returns true if a comparison is due.
  bool RecordWait(Duration duration, MonotonicTime now) {
    if (now < next_time_ || (wait_time_ += duration) < kMinWaitTime) return false;
    if (now - next_time_ > kMaxInterval) *this = {};
    wait_time_ = {};
    next_time_ = now + interval_;
    interval_ = std::min(5 * interval_, kMaxInterval);
    return true;
  }

  void RecordFasterRoute() { *this = {}; }

 private:
  static constexpr Duration kMinWaitTime = std::chrono::milliseconds(800);
  static constexpr Duration kMaxInterval = std::chrono::minutes(5);

  Duration wait_time_{0};
  Duration interval_ = std::chrono::seconds(5);
  MonotonicTime next_time_;
};

// The plain members belong to the network thread.
struct TransferContext {
  static constexpr uint64_t kInitialWindowBytes = 256 * kKiB;

  // Calls Transfer::CheckProgress for each of `transfers`, periodically while there are any.
  void CheckTransfers();

  const FetcherOptions& options;
  HttpClient& http;
  SourceSelector& selector;
  ResponseVerifier& verifier;
  FetchCounters& counters;
  HintSender& hint_sender;
  ProxyMonitor proxy_monitor{http, selector, verifier};
  LinkScheduler scheduler{http, kInitialWindowBytes, options.max_concurrent_fetches};
  ComparisonBudget comparison_budget;
  MonotonicTime upstream_progress_time;  // When a proxy last reported progress.
  std::mt19937_64 random{std::random_device()()};
  // Tells proxies whose request it is, and selects the proxy for a hot object.
  const uint64_t worker_id = random();
  absl::flat_hash_set<std::shared_ptr<Transfer>> transfers;  // Started and not finished.
  LoopTimer check_timer{http, [this] { CheckTransfers(); }};
};

}  // namespace zenith
