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
      queue_time_);
}

void UpstreamFetch::Start() {
  ProxyMetrics::Get().upstream_fetches.Increment();
  is_running_ = true;
  start_time_ = GetMonotonicTime();
  const auto& [object, route] = std::tie(request().object, request().route);
  reservation_ = window_.RecordStart(request().GetExpectedBytes(), queue_time_, start_time_);
  if (route.is_balanced && priority() != FetchPriority::kDemand) {
    UpstreamBalancer::Choice choice = balancer_.ChooseUpstream(route.upstream_url, object.hash);
    SetSourceUrl(std::move(choice.url));
    extra_latency_ = choice.extra_latency;
  }
  outstanding_bytes_ = reservation_->reserved_bytes;
  balancer_.AddOutstandingBytes(source_url(), outstanding_bytes_);
  HttpClientRequest http_request{.url = source_url() + MakeObjectUrlPath(object.hash),
                                 .stall_timeout = proxy_tuning::kUpstreamStallTimeout,
                                 .reconnect_delay = kReconnectDelay};
  ApplyCacheBypass(route.cache_bypass, http_request);
  SendRequest(std::move(http_request));
}

void UpstreamFetch::SetSuspended(bool is_suspended) {
  is_running_ = !is_suspended;
  start_time_ = GetMonotonicTime();
  ReleaseWindow();
  is_suspended ? GetLeadingCall()->Suspend() : GetLeadingCall()->Resume();
}

void UpstreamFetch::RecordResult(const StatusOr<HttpClientResponse>& result) {
  if (result.ok() && result->status == 200 && !link().accepts_ranges) {
    link().accepts_ranges = result->headers.Get("Accept-Ranges") == "bytes";
  }
  if (result.ok() && result->status == 200 && reservation_) {
    // The window would take the longer path of another replica for a queue.
    const Duration delay = result->time_to_first_byte;
    window_.RecordDelivery(*reservation_, result->body.size(),
                           std::max(delay - extra_latency_, delay / 2), GetMonotonicTime());
    LogDebug(
        "fetched {} of {} bytes: queued {:.3f} s, connect {:.3f} s, first byte {:.3f} s, total "
        "{:.3f} s",
        request().object.hash, result->body.size(),
        ToSeconds(reservation_->start_time - creation_time_), ToSeconds(result->connect_time),
        ToSeconds(result->time_to_first_byte), ToSeconds(result->total_time));
  }
}

void UpstreamFetch::ReleaseWindow() {
  if (reservation_) window_.RecordFinish(*reservation_);
  reservation_.reset();
}

}  // namespace zenith
