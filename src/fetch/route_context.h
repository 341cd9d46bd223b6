#pragma once

#include <map>
#include <random>
#include <set>

#include "fetch/fetch_counters.h"
#include "fetch/fetcher_options.h"
#include "fetch/transfer_request.h"

namespace zenith {

// What the worker's own link does, for all transfers together.
struct LinkState {
  bool is_idle = true;  // No transfer is running.
  MonotonicTime receive_time;
  double bytes_per_second = 0;
  Duration max_connection_pause{0};  // As LinkScheduler::GetMaxConnectionPause.
};

// The state that the routing decisions of one Fetcher's transfers share. Not thread-safe.
class RouteContext {
 public:
  // The references must outlive this object.
  RouteContext(const FetcherOptions& options, SourceSelector& selector, FetchCounters& counters,
               std::function<MonotonicTime()> get_time, std::function<LinkState()> get_link_state,
               uint64_t seed = std::random_device()())
      : options_(options),
        selector_(selector),
        counters_(counters),
        get_time_(std::move(get_time)),
        get_link_state_(std::move(get_link_state)),
        random_(seed) {}

  const FetcherOptions& options() const { return options_; }
  SourceSelector& selector() const { return selector_; }
  FetchCounters& counters() const { return counters_; }
  // Tells proxies whose request it is, and selects the proxy for a hot object.
  uint64_t worker_id() const { return worker_id_; }
  MonotonicTime GetTime() const { return get_time_(); }
  LinkState GetLinkState() const { return get_link_state_(); }
  uint64_t GenerateRandomNumber() { return random_(); }

  // The probe of `proxy` must deliver the object on which that proxy last failed, if any.
  void SetFailedRequest(int proxy, const TransferRequest& request) {
    failed_requests_[proxy] = request;
  }
  const TransferRequest* FindFailedRequest(int proxy) const {
    const auto found = failed_requests_.find(proxy);
    return found != failed_requests_.end() ? &found->second : nullptr;
  }
  void ClearFailedRequest(int proxy) { failed_requests_.erase(proxy); }

  // Call when a response of `proxy` has kLockProbeHeader.
  void EnableLockProbes(int proxy) { lock_probe_proxies_.insert(proxy); }
  bool AcceptsLockProbes(int proxy) const { return lock_probe_proxies_.contains(proxy); }

  // Call when a proxy reports progress of its upstream, or a source delivers after a delay.
  void RecordUpstreamProgress(MonotonicTime time) { upstream_progress_time_ = time; }
  MonotonicTime upstream_progress_time() const { return upstream_progress_time_; }
  // Call for each report of a proxy, also without progress.
  void RecordProxyReport(MonotonicTime time) { proxy_report_time_ = time; }
  MonotonicTime proxy_report_time() const { return proxy_report_time_; }
  // A queued transfer advances with those ahead of it. If there are none, it waits for no source.
  MonotonicTime GetQueueProgressTime(MonotonicTime now) const {
    const LinkState link = GetLinkState();
    return link.is_idle ? now : std::max(link.receive_time, upstream_progress_time_);
  }

  // An outage lasts from a timeout until kOutageLifetime after the last one, or until EndOutage.
  void RecordTimeout(MonotonicTime now) {
    if (now >= outage_end_time_) outage_start_time_ = now;
    outage_end_time_ = now + fetch_tuning::kOutageLifetime;
  }
  void EndOutage() { outage_end_time_ = {}; }
  bool IsInOutage(MonotonicTime time) const {
    return time >= outage_start_time_ && time < outage_end_time_;
  }

  // Records that a reader has waited kCheckInterval for a slow route. Returns true if a comparison
  // of routes is due.
  bool RecordSlowWait(MonotonicTime now);
  void ResetComparisonBudget() { budget_ = {}; }

 private:
  struct ComparisonBudget {
    Duration wait_time{0};  // Of readers for slow routes, since the last comparison.
    Duration interval = fetch_tuning::kFirstComparisonInterval;
    MonotonicTime next_time;
  };

  const FetcherOptions& options_;
  SourceSelector& selector_;
  FetchCounters& counters_;
  const std::function<MonotonicTime()> get_time_;
  const std::function<LinkState()> get_link_state_;
  std::mt19937_64 random_;
  const uint64_t worker_id_ = random_();
  std::map<int, TransferRequest> failed_requests_;  // By proxy.
  std::set<int> lock_probe_proxies_;
  MonotonicTime upstream_progress_time_;
  MonotonicTime proxy_report_time_;
  MonotonicTime outage_start_time_;
  MonotonicTime outage_end_time_;
  ComparisonBudget budget_;
};

}  // namespace zenith
