#include "proxy/upstream_fetch.h"

#include "base/logging.h"
#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/tuning.h"

namespace zenith {

UpstreamFetch::UpstreamFetch(std::shared_ptr<UpstreamLink> link, UpstreamBalancer& balancer,
                             MissRequest request, Callback callback)
    : ObjectFetch(std::move(link), std::move(request), std::move(callback)),
      balancer_(balancer),
      window_(this->link().windows[static_cast<size_t>(GetObjectClass())]) {
  Enqueue();
}

UpstreamFetch::~UpstreamFetch() {
  ReleaseWindow();
  balancer_.RemoveOutstandingBytes(source_url(), outstanding_bytes_);
}

void UpstreamFetch::Promote(FetchPriority priority, uint64_t flow_id) {
  if (priority < this->priority()) queue_time_ = GetMonotonicTime();
  link().scheduler.Promote(*this, priority, flow_id);
}

double UpstreamFetch::GetRecentBytesPerSecond(Duration period, MonotonicTime now) const {
  if (is_finished()) return kSlowSourceBytesPerSecond;
  const LinkEstimator& estimator = link().scheduler.estimator();
  // An idle link is no sign of a failed upstream: the scheduler is holding speculation back.
  const bool is_link_idle = link().scheduler.active_count() == 0;
  if (!is_link_idle && now - estimator.last_receive_time() > period) return 0;
  // The worker waits kStallTime after the last report of progress.
  if (is_running_ && now - std::max(start_time_, GetLeadingCall()->GetProgress().body_time) >
                         link().scheduler.GetMaxConnectionPause() - kStallTime) {
    return 0;
  }
  return std::max(estimator.GetRecentBytesPerSecond(), 1.0);
}

MonotonicTime UpstreamFetch::GetEarliestStartTime() const {
  return window_.GetEarliestStartTime(
      priority() == FetchPriority::kDemand ? MissPriority::kDemand : MissPriority::kHint,
      queue_time_, request().part.object.size);
}

void UpstreamFetch::Start() {
  is_running_ = true;
  const auto& [object, route] = std::tie(request().part.object, request().route);
  reservation_ = window_.RecordStart(request().part.CountBytes(), queue_time_, GetMonotonicTime());
  SendRequestTo(route.is_balanced && priority() != FetchPriority::kDemand
                    ? balancer_.ChooseUpstream(route.upstream_url, object.hash)
                    : UpstreamBalancer::Choice{route.upstream_url});
}

// Without this, the last packs of a push would wait for an overloaded replica while others idle.
void UpstreamFetch::Rebalance() {
  const double seconds = ToSeconds(GetMonotonicTime() - start_time_);
  if (!request().route.is_balanced || !is_running_ || is_finished() || was_rebalanced_ ||
      seconds < ToSeconds(proxy_tuning::kMinRebalancingAge)) {
    return;
  }
  const auto size = static_cast<double>(request().part.CountBytes());
  const auto received_bytes = static_cast<double>(GetLeadingCall()->GetProgress().body_bytes);
  const double remaining_seconds = (size - received_bytes) * seconds / (received_bytes + 1);
  const double max_seconds = std::min(seconds, remaining_seconds / proxy_tuning::kRebalancingGain);
  auto choice =
      balancer_.FindFasterUpstream(request().route.upstream_url, source_url(), max_seconds / size,
                                   /*default_seconds_per_byte=*/seconds / size);
  if (!choice) return;
  was_rebalanced_ = true;
  balancer_.ExcludeUpstream(source_url(), proxy_tuning::kSlowBalancingBackoff);
  SendRequestTo(*std::move(choice));
}

void UpstreamFetch::SendRequestTo(UpstreamBalancer::Choice choice) {
  ProxyMetrics::Get().upstream_fetches.Increment();
  start_time_ = GetMonotonicTime();
  balancer_.RemoveOutstandingBytes(source_url(), outstanding_bytes_);
  SetSourceUrl(std::move(choice.url));
  extra_latency_ = choice.extra_latency;
  outstanding_bytes_ = request().part.CountBytes();
  balancer_.AddOutstandingBytes(source_url(), outstanding_bytes_);
  // Any web server can send a single range.
  const ObjectPart& part = request().part;
  const bool is_single_range = part.ranges.size() == 1;
  HttpClientRequest http_request{
      .url = source_url() +
             (is_single_range ? MakeObjectUrlPath(part.object.hash) : MakePartUrlPath(part)),
      .stall_timeout = proxy_tuning::kUpstreamStallTimeout,
      .reconnect_delay = kReconnectDelay};
  if (is_single_range) http_request.range = part.ranges.front();
  ApplyCacheBypass(request().route.cache_bypass, http_request);
  SendRequest(std::move(http_request));
}

void UpstreamFetch::SetSuspended(bool is_suspended) {
  is_running_ = !is_suspended;
  start_time_ = GetMonotonicTime();
  ReleaseWindow();
  is_suspended ? GetLeadingCall()->Suspend() : GetLeadingCall()->Resume();
}

void UpstreamFetch::RecordResult(const StatusOr<HttpClientResponse>& result) {
  if (!result.ok() || (result->status != 200 && result->status != 206)) return;
  if (source_url() == request().route.upstream_url) RecordRangeSupport(*result);
  if (result->body.size() > kMaxSmallTransferBytes) {
    balancer_.RecordDelivery(source_url(), result->body.size(), result->total_time);
  }
  if (reservation_ && !was_rebalanced_) {
    // The window would take the longer path of another replica for a queue.
    const Duration delay = result->time_to_first_byte;
    window_.RecordDelivery(*reservation_, result->body.size(),
                           std::max(delay - extra_latency_, delay / 2), GetMonotonicTime());
    LogDebug(
        "fetched {} of {} bytes from {}: queued {:.3f} s, connect {:.3f} s, first byte {:.3f} s, "
        "total "
        "{:.3f} s",
        request().part.object.hash, result->body.size(), source_url(),
        ToSeconds(reservation_->start_time - creation_time_), ToSeconds(result->connect_time),
        ToSeconds(result->time_to_first_byte), ToSeconds(result->total_time));
  }
}

void UpstreamFetch::RecordRangeSupport(const HttpClientResponse& response) {
  const size_t range_count = request().part.ranges.size();
  if (range_count == 1) {
    link().accepts_ranges = response.status == 206;
  } else if (!link().accepts_ranges) {
    link().accepts_ranges = response.headers.Get("Accept-Ranges") == "bytes";
  }
  if (range_count > 1 && !response.headers.Contains(kPartHeader)) {
    link().range_list_retry_time = GetMonotonicTime() + proxy_tuning::kRangeListRetryInterval;
  }
}

void UpstreamFetch::ReleaseWindow() {
  if (reservation_) window_.RecordFinish(*reservation_);
  reservation_.reset();
}

}  // namespace zenith
