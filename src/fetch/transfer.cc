#include "fetch/transfer.h"

#include <algorithm>
#include <utility>

#include "http/protocol.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kFirstRetryDelay{100};
constexpr size_t kMaxRetryDoublings = 3;
constexpr size_t kMaxRoundSize = 12;
// A source that keeps failing after it has sent something must not postpone the timeout forever.
constexpr size_t kMaxFailedProgressCount = 4;

}  // namespace

Transfer::Transfer(TransferContext& context, TransferRequest request, Callback callback)
    : context_(context), request_(std::move(request)), callback_(std::move(callback)) {}

void Transfer::Start() {
  SetSuspended(false);
  StartRound();
  context_.transfers.insert(shared_from_this());
  context_.check_timer.RunAfter(kProgressCheckInterval);
  context_.proxy_monitor.ProbeFailedProxies();
}

void Transfer::SetSuspended(bool is_suspended) {
  past_progress_time_ = GetProgressTime();
  is_running_ = !is_suspended;
  comparison_.reset();
  for (Attempt& attempt : attempts_) {
    is_suspended ? attempt.call->Suspend() : attempt.call->Resume();
    attempt.start_time = GetMonotonicTime();
  }
}

HttpCall* Transfer::GetLeadingCall() const {
  if (attempts_.empty()) return nullptr;
  const auto get_body_bytes = [](const Attempt& attempt) {
    return attempt.call->GetProgress().body_bytes;
  };
  return std::ranges::max_element(attempts_, {}, get_body_bytes)->call.get();
}

std::vector<int> Transfer::RankProxies() const {
  std::vector<int> proxies = context_.selector.RankProxies(request_.key);
  const bool is_hot = context_.selector.IsHotObject(request_.key);
  if (!is_hot && request_.proxy_rotation == 0) return proxies;
  const size_t healthy_count = std::ranges::count_if(proxies, [&](int proxy) {
    return proxy != kDirect && context_.selector.IsProxyHealthy(proxy);
  });
  if (healthy_count < 2) return proxies;
  const size_t first = (is_hot ? context_.worker_id : request_.proxy_rotation) % healthy_count;
  std::swap(proxies[0], proxies[first]);
  return proxies;
}

std::vector<int> Transfer::RankReplicas() const {
  return request_.only_replica ? std::vector{*request_.only_replica}
                               : context_.selector.RankReplicas();
}

void Transfer::StartRound() {
  round_start_time_ = GetMonotonicTime();
  round_attempt_count_ = 0;
  round_had_transient_error_ = false;
  denying_replicas_.clear();
  StartNextAttempt(RankProxies(), RankReplicas());
}

bool Transfer::StartNextAttempt(std::span<const int> proxies, std::span<const int> replicas) {
  std::vector<Route> busy_routes;
  for (const Attempt& attempt : attempts_) busy_routes.push_back(attempt.route);
  const std::optional<Route> route = planner_.TakeNextRoute(proxies, replicas, busy_routes);
  if (!route) return false;
  ++round_attempt_count_;
  StartAttempt(*route);
  return true;
}

void Transfer::StartAttempt(Route route) {
  HttpClientRequest request = MakeHttpRequest(context_.selector, route, request_);
  const auto attempt =
      attempts_.insert(attempts_.end(), {.route = route,
                                         .cache_bypass = request_.cache_bypass,
                                         .is_range = request.range.has_value(),
                                         .may_spread = request.headers.Contains(kMaySpreadHeader),
                                         .start_time = GetMonotonicTime() + request_.server_wait});
  if (!request_.IsManifest()) context_.counters.requests.Add();
  if (!request_.IsManifest() && route.proxy != kDirect) {
    // Another cache passes the header on to a Zenith parent, but neither reports nor promotions.
    const bool is_zenith_proxy = context_.selector.IsZenithProxy(route.proxy);
    attempt->is_speculative = is_zenith_proxy && priority() != FetchPriority::kDemand;
    AddFetchHeader(
        {request_.max_bytes, context_.worker_id, attempt->is_speculative, is_zenith_proxy},
        request.headers);
    request.on_interim_response = [this, attempt](const HttpHeaders& headers) {
      if (callback_) HandleProgressReport(*attempt, headers);
    };
  }
  attempt->call = context_.http.Start(std::move(request), [self = shared_from_this(), attempt](
                                                              StatusOr<HttpClientResponse> result) {
    // Without `call`, this runs inside Start because the client has stopped.
    if (self->callback_ && attempt->call) self->HandleResponse(attempt, std::move(result));
  });
}

void Transfer::HandleProgressReport(Attempt& attempt, const HttpHeaders& headers) {
  attempt.report_time = GetMonotonicTime();
  attempt.upstream_bytes_per_second = headers.GetNumber(kUpstreamRateHeader).value_or(0);
  if (attempt.upstream_bytes_per_second > 0) {
    context_.upstream_progress_time = attempt.upstream_progress_time = attempt.report_time;
  }
  if (priority() == FetchPriority::kDemand) AnnouncePromotion();
}

void Transfer::AnnouncePromotion() {
  for (Attempt& attempt : attempts_) {
    // Only a miss is queued at the proxy, and a miss gets a report at once.
    if (!attempt.upstream_bytes_per_second || !std::exchange(attempt.is_speculative, false))
      continue;
    context_.hint_sender.SendPromotion(attempt.route, {request_.key, request_.max_bytes},
                                       context_.worker_id);
  }
}

void Transfer::HandleResponse(AttemptIterator attempt, StatusOr<HttpClientResponse> response) {
  if (!response.ok()) return HandleTransportError(attempt, response.status());
  const Route route = attempt->route;
  if (route.proxy != kDirect) {
    context_.selector.ReportProxyKind(route.proxy, IsFromZenithProxy(response->headers));
  }
  request_.has_seen_cache |= HasPassedCache(response->headers);
  if (response->status == kSpreadStatus && attempt->may_spread) {
    context_.selector.ReportHotObject(request_.key);
    attempts_.erase(attempt);
    return StartAttempt({RankProxies().front(), route.replica});
  }
  if (response->status != 200 && response->status != 206) {
    return HandleErrorResponse(attempt, *response);
  }
  attempt->is_range = attempt->is_range && response->status == 206;
  if (request_.IsManifest()) return HandleVerification(attempt, std::move(response));
  attempt->is_verifying = true;
  context_.verifier.Verify(
      *std::move(response), request_.GetExpectedParts(attempt->is_range),
      /*is_thread_idle=*/context_.scheduler.active_count() == 1,
      [self = shared_from_this(), attempt](StatusOr<HttpClientResponse> result) {
        if (self->callback_) self->HandleVerification(attempt, std::move(result));
      });
}

void Transfer::HandleTransportError(AttemptIterator attempt, const Status& error) {
  if (absl::IsOutOfRange(error)) {
    return HandleInvalidBody(attempt,
                             DataLossError("response exceeds {} bytes", request_.max_bytes));
  }
  if (absl::IsCancelled(error)) {  // It has lost a comparison, or the client is stopping.
    attempts_.erase(attempt);
    if (attempts_.empty()) StartRound();
    return;
  }
  // A proxy that streams, such as Squid, passes on a replica's stall or truncated body.
  const bool has_responded = attempt->call->GetProgress().time_to_first_byte.has_value();
  const bool is_first_hop_at_fault =
      absl::IsUnavailable(error)
          ? !has_responded || context_.selector.IsZenithProxy(attempt->route.proxy)
          : !attempt->call->GetProgress().has_connected;
  if (attempt->route.proxy != kDirect && is_first_hop_at_fault) {
    RecordProxyFailure(attempt->route.proxy, error);
  } else {
    RecordRouteFailure(attempt->route, error);
  }
  round_had_transient_error_ |= !absl::IsPermissionDenied(error);
  EndAttempt(attempt, error);
  Continue();
}

void Transfer::HandleErrorResponse(AttemptIterator attempt, const HttpClientResponse& response) {
  Status error = response.ToStatus();
  if (error.ok()) error = UnavailableError("unexpected HTTP status {}", response.status);
  error = AddContext(error, DescribeRoute(attempt->route));
  if (absl::IsNotFound(error)) {
    planner_.PenalizeReplica(attempt->route.replica);
    denying_replicas_.insert(attempt->route.replica);
  } else if (response.status == 503 && IsFromZenithProxy(response.headers)) {
    planner_.PenalizeProxy(attempt->route.proxy);
  } else {
    RecordRouteFailure(attempt->route, error);
  }
  if (response.status >= 500 || response.status == 429 || response.status == 408) {
    round_had_transient_error_ = true;
  }
  EndAttempt(attempt, error);
  // Every other proxy would hold this long poll until its own timeout, while another replica may
  // already serve a newer revision.
  if (response.status == 504 && request_.server_wait > Duration(0)) return Finish(error);
  // A proxy that has failed cannot know better than the replicas.
  if (absl::IsNotFound(error) && !request_.IsManifest() &&
      std::ssize(denying_replicas_) == context_.selector.replica_count()) {
    if (request_.cache_bypass == CacheBypass::kUniqueUrl) return Finish(error);
    request_.cache_bypass = CacheBypass::kUniqueUrl;
    return ScheduleRound();
  }
  Continue();
}

void Transfer::HandleVerification(AttemptIterator attempt, StatusOr<HttpClientResponse> response) {
  if (!response.ok()) return HandleInvalidBody(attempt, response.status());
  RecordSuccess(*attempt, *response);
  Finish(TransferResult{*std::move(response), attempt->route, attempt->is_range});
}

void Transfer::HandleInvalidBody(AttemptIterator attempt, const Status& cause) {
  const Route route = attempt->route;
  const CacheBypass cache_bypass = attempt->cache_bypass;
  const Status error = AddContext(cause, DescribeRoute(route));
  context_.counters.verification_failures.Add();
  EndAttempt(attempt, error);
  request_.cache_bypass = std::max(request_.cache_bypass, EscalateCacheBypass(cache_bypass));
  // A Zenith proxy verifies what it serves. Any other may just pass on the replica's bytes.
  if (cache_bypass != CacheBypass::kNone && context_.selector.IsZenithProxy(route.proxy)) {
    context_.proxy_monitor.RecordFailedRequest(route.proxy, request_);
    RecordProxyFailure(route.proxy, error);
  } else if (cache_bypass == CacheBypass::kUniqueUrl) {
    RecordRouteFailure(route, error);
  } else {
    return StartAttempt(route);
  }
  Continue();
}

void Transfer::EndAttempt(AttemptIterator attempt, const Status& error) {
  context_.counters.failed_requests.Add();
  if (context_.options.on_request_error) context_.options.on_request_error(error);
  if (error_.ok() || !absl::IsNotFound(error)) error_ = error;
  if (attempt->GetProgressTime() > past_progress_time_ &&
      ++failed_progress_count_ <= kMaxFailedProgressCount) {
    past_progress_time_ = attempt->GetProgressTime();
  }
  if (comparison_ && comparison_->route == attempt->route) comparison_.reset();
  attempts_.erase(attempt);
}

// Decides what follows a failed attempt.
void Transfer::Continue() {
  // An attempt that is not hedged will be continued when it fails or stalls.
  if (std::ranges::any_of(attempts_, [](const Attempt& other) { return !other.is_hedged; })) return;
  const std::vector<int> proxies = RankProxies();
  const std::vector<int> replicas = RankReplicas();
  const size_t round_size =
      std::min(proxies.size() * replicas.size(), std::max(kMaxRoundSize, replicas.size()));
  if (round_attempt_count_ < round_size && StartNextAttempt(proxies, replicas)) return;
  if (request_.IsManifest() || (!round_had_transient_error_ && round_count_ > 0)) {
    if (attempts_.empty()) Finish(error_);
    return;
  }
  // A cache may have stored an error.
  if (!round_had_transient_error_) request_.cache_bypass = CacheBypass::kUniqueUrl;
  ScheduleRound();
}

void Transfer::ScheduleRound() {
  BlameSuspectReplicas();
  const milliseconds backoff = kFirstRetryDelay * (1 << std::min(round_count_, kMaxRetryDoublings));
  const milliseconds jitter(context_.random() % backoff.count());
  ++round_count_;
  context_.http.Schedule(backoff / 2 + jitter, [self = shared_from_this(), round = round_count_] {
    if (self->callback_ && self->round_count_ == round) self->StartRound();
  });
}

void Transfer::Finish(StatusOr<TransferResult> result) {
  const std::shared_ptr<Transfer> self = shared_from_this();
  if (!result.ok()) BlameSuspectReplicas();
  const Callback callback = std::exchange(callback_, nullptr);
  Cancel();
  callback(std::move(result));
}

void Transfer::Cancel() {
  callback_ = nullptr;
  for (const Attempt& attempt : attempts_) attempt.call->Cancel();
  context_.transfers.erase(shared_from_this());
}

}  // namespace zenith
