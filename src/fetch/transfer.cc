#include "fetch/transfer.h"

#include <algorithm>
#include <utility>

#include "http/protocol.h"

namespace zenith {
namespace {

using std::chrono::ceil;
using std::chrono::milliseconds;

constexpr milliseconds kFirstProgressCheck{300};
constexpr milliseconds kProgressCheckInterval{100};
constexpr milliseconds kMaxSilenceAfterDeadline{3000};
constexpr milliseconds kConnectTimeout{5000};
constexpr milliseconds kOutageTimeout{3000};
constexpr milliseconds kFirstRetryDelay{100};
constexpr size_t kMaxRetryDoublings = 4;
constexpr size_t kMaxRoundSize = 12;
constexpr size_t kMaxConcurrentAttempts = 6;
// Hashing this much takes about as long as handing it to another thread and back.
constexpr size_t kMaxInlineVerificationBytes = 192 << 10;

}  // namespace

Transfer::Transfer(TransferContext& context, TransferRequest request, Callback callback)
    : context_(context), request_(std::move(request)), callback_(std::move(callback)) {}

void Transfer::Start() {
  Duration timeout = request_.timeout;
  if (context_.is_in_outage) timeout = std::min<Duration>(timeout, kOutageTimeout);
  deadline_ = GetMonotonicTime() + request_.server_wait + timeout;
  StartNextAttempt();
  context_.proxy_monitor.ProbeFailedProxies();
  ScheduleProgressCheck(kFirstProgressCheck + ceil<milliseconds>(request_.server_wait));
}

std::vector<int> Transfer::RankProxies() const {
  std::vector<int> proxies = context_.selector.RankProxies(request_.key);
  const bool is_hot = context_.selector.IsHotObject(request_.key);
  if (!is_hot && request_.proxy_rotation == 0) return proxies;
  const size_t healthy_count = std::ranges::count_if(proxies, [&](int proxy) {
    return proxy != kDirect && context_.selector.IsProxyHealthy(proxy);
  });
  if (healthy_count < 2) return proxies;
  const size_t first = (is_hot ? context_.spread_index : request_.proxy_rotation) % healthy_count;
  std::swap(proxies[0], proxies[first]);
  return proxies;
}

size_t Transfer::GetRoundSize() const {
  const size_t replica_count = request_.only_replica ? 1 : context_.selector.replica_count();
  return std::min(context_.selector.RankProxies(request_.key).size() * replica_count,
                  std::max(kMaxRoundSize, replica_count));
}

bool Transfer::StartNextAttempt() {
  std::vector<Route> busy_routes;
  for (const Attempt& attempt : attempts_) busy_routes.push_back(attempt.route);
  const std::vector<int> replicas = request_.only_replica ? std::vector{*request_.only_replica}
                                                          : context_.selector.RankReplicas();
  const std::optional<Route> route = planner_.TakeNextRoute(RankProxies(), replicas, busy_routes);
  if (!route) return false;
  ++round_attempt_count_;
  StartAttempt(*route);
  return true;
}

void Transfer::StartAttempt(Route route) {
  const SourceSelector& selector = context_.selector;
  const FetcherOptions& options = context_.options;
  const bool is_zenith_proxy = selector.IsZenithProxy(route.proxy);
  const auto attempt = attempts_.emplace(attempts_.end());
  attempt->route = route;
  attempt->is_range = request_.range && is_zenith_proxy;
  attempt->bypasses_cache = request_.bypass_cache;
  attempt->progress_time = GetMonotonicTime() + request_.server_wait;

  HttpClientRequest request;
  request.url = selector.replica_url(route.replica) + request_.url_path;
  attempt->description = request.url;
  if (route.proxy != kDirect) {
    request.proxy_url = selector.proxy_url(route.proxy);
    attempt->description += " via " + request.proxy_url;
  }
  if (attempt->is_range) request.range = request_.range;
  if (request_.bypass_cache) {
    request.headers.Add("Cache-Control", "no-cache");
  } else if (request_.allow_stale) {
    request.headers.Add("Cache-Control", "max-stale");
  } else if (request_.max_age && !is_zenith_proxy) {
    request.headers.Add("Cache-Control", fmt::format("max-age={}", request_.max_age->count()));
  }
  if (is_zenith_proxy && context_.selector.IsHotObject(request_.key)) {
    const int owner = selector.RankProxies(request_.key).front();
    if (owner != route.proxy && owner != kDirect) {
      request.headers.Add(kOwnerHeader, selector.proxy_url(owner));
    }
  }
  attempt->may_spread = is_zenith_proxy && selector.proxy_count() > 1 && !request_.only_replica &&
                        !selector.IsHotObject(request_.key);
  if (attempt->may_spread) request.headers.Add(kMaySpreadHeader, "1");
  request.max_response_bytes = request_.max_bytes;
  request.connect_timeout = kConnectTimeout;
  request.stall_timeout = ceil<milliseconds>(request_.timeout + request_.server_wait);
  request.total_timeout = request.stall_timeout +
                          milliseconds(request_.max_bytes * 1000 / options.min_bytes_per_second);
  if (!request_.only_replica) context_.counters.requests.Add();
  attempt->call = context_.http.Start(std::move(request), [self = shared_from_this(), attempt](
                                                              StatusOr<HttpClientResponse> result) {
    if (self->callback_ && !absl::IsCancelled(result.status())) {
      self->HandleResponse(attempt, std::move(result));
    }
  });
}

void Transfer::HandleResponse(AttemptIterator attempt, StatusOr<HttpClientResponse> response) {
  const int proxy = attempt->route.proxy;
  if (absl::IsOutOfRange(response.status())) {
    return HandleInvalidBody(attempt,
                             DataLossError("response exceeds {} bytes", request_.max_bytes));
  }
  if (!response.ok()) {
    // A proxy that timed out yet answers its probes was waiting for the replica. One that streams,
    // such as Squid, also passes on a replica's truncated body.
    const bool is_timeout = absl::IsDeadlineExceeded(response.status());
    const bool is_truncated = attempt->call->GetProgress().body_bytes > 0;
    if (proxy == kDirect || (is_timeout && context_.selector.IsProxyHealthy(proxy))) {
      RecordReplicaFailure(*attempt, response.status());
    } else {
      RecordProxyFailure(*attempt, response.status());
      if (is_truncated) planner_.PenalizeReplica(attempt->route.replica);
    }
    round_had_transient_error_ = true;
    EndAttempt(attempt, response.status());
    return Continue();
  }
  if (proxy != kDirect) context_.proxy_monitor.RecordResponse(proxy, response->headers);
  if (response->status == kSpreadStatus && attempt->may_spread) {
    context_.selector.ReportHotObject(request_.key);
    const int replica = attempt->route.replica;
    attempts_.erase(attempt);
    return StartAttempt({RankProxies().front(), replica});
  }
  if (response->status != 200 && response->status != 206) {
    return HandleErrorResponse(attempt, *response);
  }
  attempt->is_range = attempt->is_range && response->status == 206;
  if (!request_.verify) return HandleVerification(attempt, OkStatus(), *std::move(response));
  if (response->body.size() <= kMaxInlineVerificationBytes) {
    const Status verification = request_.verify(response->body, attempt->is_range);
    return HandleVerification(attempt, verification, *std::move(response));
  }
  attempt->is_verifying = true;
  context_.verification_pool.Submit([self = shared_from_this(), attempt,
                                     is_range = attempt->is_range,
                                     response = *std::move(response)]() mutable {
    Status verification = self->request_.verify(response.body, is_range);
    self->context_.http.Schedule({}, [self, attempt, verification = std::move(verification),
                                      response = std::move(response)]() mutable {
      if (self->callback_) self->HandleVerification(attempt, verification, std::move(response));
    });
  });
}

void Transfer::HandleErrorResponse(AttemptIterator attempt, const HttpClientResponse& response) {
  Status error = response.ToStatus();
  if (error.ok()) error = UnavailableError("unexpected HTTP status {}", response.status);
  error = AddContext(error, attempt->description);
  if (absl::IsNotFound(error)) {
    planner_.PenalizeReplica(attempt->route.replica);
  } else if (response.status == 503 && response.headers.Contains(kProxyHeader)) {
    planner_.PenalizeProxy(attempt->route.proxy);
  } else {
    RecordReplicaFailure(*attempt, error);
  }
  if (response.status >= 500 || response.status == 429 || response.status == 408) {
    round_had_transient_error_ = true;
  }
  EndAttempt(attempt, error);
  // Every other proxy would hold this long poll until its own timeout, while another replica may
  // already serve a newer revision.
  if (response.status == 504 && request_.server_wait > Duration(0)) return Finish(error);
  Continue();
}

void Transfer::HandleVerification(AttemptIterator attempt, const Status& verification,
                                  HttpClientResponse response) {
  if (!verification.ok()) return HandleInvalidBody(attempt, verification);
  const Route route = attempt->route;
  SourceSelector& selector = context_.selector;
  const MonotonicTime now = GetMonotonicTime();
  if (request_.only_replica) {
    if (route.proxy != kDirect) selector.ReportProxyAlive(route.proxy, now);
    selector.ReportReplicaAlive(route.replica, now);
  } else {
    const bool was_miss = response.headers.Get(kCacheHeader) == kCacheMiss;
    if (route.proxy != kDirect) selector.ReportProxyDelivery(route.proxy);
    if (route.proxy == kDirect || (was_miss && !attempt->is_replica_silent)) {
      selector.ReportReplicaDelivery(route.replica);
    }
  }
  // The winner is no exception if it went through a proxy, which answers every request for an
  // object as soon as any replica has delivered it.
  for (const Attempt& other : attempts_) {
    if (other.is_replica_silent && (&other != &*attempt || route.proxy != kDirect)) {
      RecordReplicaFailure(other, DeadlineExceededError("{}: no response", other.description));
    }
  }
  context_.is_in_outage = false;
  Finish(TransferResult{std::move(response), route, attempt->is_range});
}

void Transfer::HandleInvalidBody(AttemptIterator attempt, const Status& cause) {
  const Status error = AddContext(cause, attempt->description);
  const Route route = attempt->route;
  const bool bypassed_cache = attempt->bypasses_cache;
  context_.counters.verification_failures.Add();
  if (bypassed_cache) {
    // A Zenith proxy verifies what it serves. Any other may just pass on the replica's bytes.
    if (context_.selector.IsZenithProxy(route.proxy)) {
      RecordProxyFailure(*attempt, error);
    } else {
      RecordReplicaFailure(*attempt, error);
      planner_.PenalizeProxy(route.proxy);
    }
  }
  EndAttempt(attempt, error);
  request_.bypass_cache = true;
  if (bypassed_cache) return Continue();
  StartAttempt(route);
}

void Transfer::RecordProxyFailure(const Attempt& attempt, const Status& error) {
  planner_.PenalizeProxy(attempt.route.proxy);
  context_.selector.ReportProxyFailure(attempt.route.proxy, error, GetMonotonicTime());
}

void Transfer::RecordReplicaFailure(const Attempt& attempt, const Status& error) {
  planner_.PenalizeReplica(attempt.route.replica);
  SourceSelector& selector = context_.selector;
  if (request_.only_replica) return selector.ReportManifestFailure(attempt.route.replica, error);
  selector.ReportReplicaFailure(attempt.route.replica, error, GetMonotonicTime());
}

void Transfer::EndAttempt(AttemptIterator attempt, const Status& error) {
  context_.counters.failed_requests.Add();
  if (context_.options.on_request_error) context_.options.on_request_error(error);
  if (error_.ok() || !absl::IsNotFound(error)) error_ = error;
  attempts_.erase(attempt);
}

// Decides what follows a failed attempt.
void Transfer::Continue() {
  if (GetMonotonicTime() >= deadline_) {
    if (attempts_.empty()) FailOnTimeout();
    return;
  }
  if (round_attempt_count_ < GetRoundSize() && StartNextAttempt()) return;
  // Earlier attempts are still in flight, but may stay silent until the deadline.
  if (std::ranges::any_of(attempts_, [](const Attempt& other) { return !other.is_hedged; })) return;
  const bool is_final = request_.only_replica ||
                        (round_had_transient_error_ ? context_.is_in_outage : round_count_ > 0);
  if (is_final) {
    if (attempts_.empty()) Finish(error_);
    return;
  }
  // A cache may have stored an error.
  if (!round_had_transient_error_) request_.bypass_cache = true;
  const milliseconds backoff = kFirstRetryDelay * (1 << std::min(round_count_, kMaxRetryDoublings));
  const milliseconds jitter(context_.random() % backoff.count());
  ++round_count_;
  context_.http.Schedule(backoff / 2 + jitter, [self = shared_from_this(), round = round_count_] {
    if (!self->callback_ || self->round_count_ != round) return;
    self->round_attempt_count_ = 0;
    self->round_had_transient_error_ = false;
    self->StartNextAttempt();
  });
}

void Transfer::ScheduleProgressCheck(milliseconds delay) {
  context_.http.Schedule(delay, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock(); self && self->callback_) self->CheckProgress();
  });
}

void Transfer::CheckProgress() {
  const MonotonicTime now = GetMonotonicTime();
  bool is_progressing = false;
  for (Attempt& attempt : attempts_) {
    const uint64_t received_bytes = attempt.call->GetProgress().body_bytes;
    if (received_bytes != attempt.received_bytes || attempt.is_verifying) {
      attempt.received_bytes = received_bytes;
      attempt.progress_time = now;
    }
    is_progressing |= received_bytes > 0 && now - attempt.progress_time < kMaxSilenceAfterDeadline;
    if (now < deadline_) HedgeIfSilent(attempt, now);
  }
  if (now >= deadline_ && !is_progressing) return FailOnTimeout();
  ScheduleProgressCheck(kProgressCheckInterval);
}

void Transfer::HedgeIfSilent(Attempt& attempt, MonotonicTime now) {
  const Duration silence = now - attempt.progress_time;
  if (attempt.is_hedged || silence < kFirstProgressCheck) return;
  const int proxy = attempt.route.proxy;
  if (proxy != kDirect) context_.proxy_monitor.ProbeIfSilent(proxy);
  const bool is_proxy_down = !context_.selector.IsProxyHealthy(proxy);
  const bool has_other_replica = !request_.only_replica && context_.selector.replica_count() > 1;
  if (is_proxy_down) {
    planner_.PenalizeProxy(proxy);
  } else if (has_other_replica && silence >= context_.selector.GetReplicaHedgeDelay()) {
    attempt.is_replica_silent = true;
    planner_.PenalizeReplica(attempt.route.replica);
  } else {
    return;
  }
  attempt.is_hedged = true;
  if (attempts_.size() < kMaxConcurrentAttempts && StartNextAttempt()) {
    context_.counters.hedged_requests.Add();
  }
}

void Transfer::FailOnTimeout() {
  if (!request_.only_replica) context_.is_in_outage = true;
  if (!attempts_.empty()) {
    const Status silence = DeadlineExceededError("{}: no response", attempts_.front().description);
    RecordReplicaFailure(attempts_.front(), silence);
    if (error_.ok() || absl::IsNotFound(error_)) error_ = silence;
  }
  Finish(error_);
}

void Transfer::Finish(StatusOr<TransferResult> result) {
  const Callback callback = std::exchange(callback_, nullptr);
  for (const Attempt& attempt : attempts_) attempt.call->Cancel();
  callback(std::move(result));
}

}  // namespace zenith
