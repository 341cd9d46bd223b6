#include "proxy/upstream_fetch.h"

#include "base/logging.h"
#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/tuning.h"

namespace zenith {

UpstreamFetch::UpstreamFetch(std::shared_ptr<UpstreamLink> link, const ObjectRef& object,
                             FetchRoute route, FetchPriority priority, uint64_t flow_id,
                             Callback callback)
    : link_(std::move(link)),
      object_(object),
      route_(std::move(route)),
      object_class_(object.size > kMaxSmallTransferBytes ? ObjectClass::kPack
                                                         : ObjectClass::kMetadata),
      window_(link_->windows[static_cast<size_t>(object_class_)]),
      callback_(std::make_shared<Callback>(std::move(callback))) {
  link_->scheduler.Add(*this, priority, flow_id, object.size);
}

UpstreamFetch::~UpstreamFetch() {
  link_->scheduler.Remove(*this);
  ReleaseWindow();
  if (call_ && !is_received_) call_->Cancel();
}

void UpstreamFetch::Promote(FetchPriority priority, uint64_t flow_id) {
  if (priority < this->priority()) queue_time_ = GetMonotonicTime();
  link_->scheduler.Promote(*this, priority, flow_id);
}

double UpstreamFetch::GetRecentBytesPerSecond(Duration period, MonotonicTime now) const {
  if (is_received_) return kSlowSourceBytesPerSecond;
  const LinkEstimator& estimator = link_->scheduler.estimator();
  // An idle link is no sign of a failed upstream: the scheduler is holding speculation back.
  const bool is_link_idle = link_->scheduler.active_count() == 0;
  if (!is_link_idle && now - estimator.last_receive_time() > period) return 0;
  // The worker waits kStallTime after the last report of progress.
  if (is_running_ && now - std::max(start_time_, call_->GetProgress().body_time) >
                         link_->scheduler.GetMaxConnectionPause() - kStallTime) {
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
  const bool is_sibling = !route_.sibling_url.empty();
  (is_sibling ? ProxyMetrics::Get().sibling_fetches : ProxyMetrics::Get().upstream_fetches)
      .Increment();
  is_running_ = true;
  start_time_ = GetMonotonicTime();
  reservation_ = window_.RecordStart(object_.size, queue_time_, start_time_);
  HttpClientRequest request{.url = route_.upstream_url + MakeObjectUrlPath(object_.hash),
                            .proxy_url = route_.sibling_url,
                            .max_response_bytes = kMaxObjectBytes,
                            .stall_timeout = is_sibling ? proxy_tuning::kSiblingStallTimeout
                                                        : proxy_tuning::kUpstreamStallTimeout,
                            .reconnect_delay = kReconnectDelay,
                            .connection_group = static_cast<int>(object_class_)};
  ApplyCacheBypass(route_.cache_bypass, request);
  const auto handle_result =
      [this, weak_callback = std::weak_ptr(callback_)](StatusOr<HttpClientResponse> result) {
        if (weak_callback.expired() || absl::IsCancelled(result.status())) return;
        HandleResult(std::move(result));
      };
  call_ = link_->client.Start(std::move(request), handle_result);
}

void UpstreamFetch::SetSuspended(bool is_suspended) {
  is_running_ = !is_suspended;
  start_time_ = GetMonotonicTime();
  ReleaseWindow();
  is_suspended ? call_->Suspend() : call_->Resume();
}

void UpstreamFetch::HandleResult(StatusOr<HttpClientResponse> result) {
  is_received_ = true;
  link_->scheduler.Remove(*this);
  if (result.ok() && result->status == 200 && reservation_) {
    window_.RecordDelivery(*reservation_, result->body.size(), result->time_to_first_byte,
                           GetMonotonicTime());
    LogDebug(
        "fetched {} of {} bytes: queued {:.3f} s, connect {:.3f} s, first byte {:.3f} s, total "
        "{:.3f} s",
        object_.hash, result->body.size(), ToSeconds(reservation_->start_time - creation_time_),
        ToSeconds(result->connect_time), ToSeconds(result->time_to_first_byte),
        ToSeconds(result->total_time));
  }
  std::exchange(*callback_, nullptr)(std::move(result));
}

void UpstreamFetch::ReleaseWindow() {
  if (reservation_) window_.RecordFinish(*reservation_);
  reservation_.reset();
}

}  // namespace zenith
