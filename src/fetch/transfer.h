// One download, with its retries, failover and hedged requests. Internal to the fetch library.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <random>
#include <string>

#include "base/thread_pool.h"
#include "fetch/fetch_counters.h"
#include "fetch/fetcher_options.h"
#include "fetch/proxy_monitor.h"
#include "fetch/route_planner.h"
#include "http/client.h"

namespace zenith {

// What the transfers of one Fetcher share. The plain members belong to the network thread.
struct TransferContext {
  const FetcherOptions& options;
  HttpClient& http;
  SourceSelector& selector;
  ThreadPool& verification_pool;
  FetchCounters& counters;
  ProxyMonitor proxy_monitor{http, selector};
  std::minstd_rand random{std::random_device()()};
  // Which of the proxies this worker uses for a hot object.
  const size_t spread_index = random();
  // A transfer has timed out and nothing has succeeded since, so further ones time out sooner.
  bool is_in_outage = false;
};

struct TransferRequest {
  std::string url_path;
  Hash key;  // Selects the proxy.
  uint64_t max_bytes = 0;
  std::optional<ByteRange> range;  // Sent to Zenith proxies only.
  Duration timeout{0};
  bool bypass_cache = false;
  // Checks a body, which is either `range` or the whole object. Must be thread-safe.
  std::function<Status(std::string_view body, bool is_range)> verify;

  // For manifests: the only replica to ask, once per proxy, with no verification.
  std::optional<int> only_replica;
  bool allow_stale = false;
  std::optional<std::chrono::seconds> max_age;
  size_t proxy_rotation = 0;  // Starts with this healthy proxy, modulo their number.
  Duration server_wait{0};    // How long the server may hold the request.
};

struct TransferResult {
  HttpClientResponse response;
  Route route;
  bool is_range = false;
};

// Runs on the network thread, and keeps itself alive until it has called `callback`. If the HTTP
// client stops first, it is destroyed without calling it.
class Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  using Callback = std::function<void(StatusOr<TransferResult>)>;

  Transfer(TransferContext& context, TransferRequest request, Callback callback);

  void Start();

 private:
  struct Attempt {
    Route route;
    std::string description;  // The URL and the proxy, for error messages.
    bool is_range = false;
    bool may_spread = false;
    bool bypasses_cache = false;
    bool is_hedged = false;          // A later attempt was started because this one was silent.
    bool is_replica_silent = false;  // It was hedged although its proxy, if any, is alive.
    bool is_verifying = false;
    std::shared_ptr<HttpCall> call;
    uint64_t received_bytes = 0;
    MonotonicTime progress_time;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  std::vector<int> RankProxies() const;
  size_t GetRoundSize() const;
  bool StartNextAttempt();
  void StartAttempt(Route route);
  void HandleResponse(AttemptIterator attempt, StatusOr<HttpClientResponse> response);
  void HandleErrorResponse(AttemptIterator attempt, const HttpClientResponse& response);
  void HandleVerification(AttemptIterator attempt, const Status& verification,
                          HttpClientResponse response);
  void HandleInvalidBody(AttemptIterator attempt, const Status& error);
  void RecordProxyFailure(const Attempt& attempt, const Status& error);
  void RecordReplicaFailure(const Attempt& attempt, const Status& error);
  void EndAttempt(AttemptIterator attempt, const Status& error);
  void Continue();
  void ScheduleProgressCheck(std::chrono::milliseconds delay);
  void CheckProgress();
  void HedgeIfSilent(Attempt& attempt, MonotonicTime now);
  void FailOnTimeout();
  void Finish(StatusOr<TransferResult> result);

  TransferContext& context_;
  TransferRequest request_;
  Callback callback_;  // Empty once finished.
  RoutePlanner planner_;
  std::list<Attempt> attempts_;  // In flight.
  MonotonicTime deadline_;
  size_t round_count_ = 0;          // Completed passes over the routes.
  size_t round_attempt_count_ = 0;  // Routes tried in the current pass.
  bool round_had_transient_error_ = false;
  Status error_;  // The latest error other than kNotFound, if there was one.
};

}  // namespace zenith
