#include "proxy/siblings/sibling_fetch.h"

#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/siblings/sibling_protocol.h"
#include "proxy/tuning.h"

namespace zenith {

using proxy_tuning::kSiblingStallTimeout;

SiblingFetch::SiblingFetch(std::shared_ptr<UpstreamLink> link, SiblingSet& siblings,
                           MissRequest request, Callback callback)
    : ObjectFetch(std::move(link), std::move(request), std::move(callback)),
      siblings_(siblings),
      flow_id_(this->request().flow_id) {
  Enqueue();
}

SiblingFetch::~SiblingFetch() { link().unstored_sibling_bytes -= received_bytes_; }

// A LAN can be faster than the disk. Beyond the limit, prefetches wait in the link's queue.
MonotonicTime SiblingFetch::GetEarliestStartTime() const {
  constexpr uint64_t kMaxUnstoredBytes = 32 * kMiB;
  const bool must_wait =
      priority() != FetchPriority::kDemand && link().unstored_sibling_bytes >= kMaxUnstoredBytes;
  return must_wait ? MonotonicTime::max() : MonotonicTime();
}

void SiblingFetch::Promote(FetchPriority priority, uint64_t flow_id) {
  const HttpCall* call = GetLeadingCall();
  const bool is_held = call != nullptr && !call->GetProgress().body_size;
  if (priority < this->priority()) flow_id_ = flow_id;
  // The sibling joins the new request to its fetch, and raises that fetch's priority.
  if (link().scheduler.Promote(*this, priority, flow_id) && request().route.is_forwarded &&
      is_held) {
    Start();
  }
}

double SiblingFetch::GetRecentBytesPerSecond(Duration /*period*/, MonotonicTime /*now*/) const {
  const HttpCall* call = GetLeadingCall();
  const bool is_held = reported_bytes_per_second_ && !call->GetProgress().body_size;
  // In every other state, the sibling's timeout bounds the wait.
  return is_held ? static_cast<double>(*reported_bytes_per_second_) : kSlowSourceBytesPerSecond;
}

void SiblingFetch::Start() {
  const auto& [object, route] = std::tie(request().part.object, request().route);
  if (!siblings_.IsResponsive(route.sibling_url)) {
    return Fail(AbortedError("sibling {} does not respond", route.sibling_url));
  }
  ProxyMetrics::Get().sibling_fetches.Increment();
  HttpClientRequest http_request{.headers = siblings_.MakeRequestHeaders(route.sibling_url),
                                 .connect_timeout = kSiblingStallTimeout,
                                 .stall_timeout = kSiblingStallTimeout};
  const std::string path = MakePartUrlPath(request().part);
  if (route.IsLookup()) {
    http_request.url = route.sibling_url + std::string(kSiblingUrlPath) + path;
    return SendRequest(std::move(http_request));
  }
  http_request.url = route.upstream_url + path;
  http_request.proxy_url = route.sibling_url;
  AddFetchHeader({object.size, flow_id_, /*is_speculative=*/priority() != FetchPriority::kDemand,
                  /*needs_progress_reports=*/true},
                 http_request.headers);
  if (priority() == FetchPriority::kBackground) http_request.headers.Add(kBackgroundHeader, "1");
  http_request.on_interim_response = [target = std::weak_ptr(report_target_)](const auto& headers) {
    if (const auto fetch = target.lock()) (*fetch)->HandleProgressReport(headers);
  };
  progress_time_ = GetMonotonicTime();
  SendRequest(std::move(http_request));
}

// Starting again is cheap on a LAN, and sends the present priority.
void SiblingFetch::SetSuspended(bool is_suspended) {
  if (GetLeadingCall() == nullptr) return;  // Start has failed.
  is_suspended ? GetLeadingCall()->Suspend() : Start();
}

void SiblingFetch::HandleProgressReport(const HttpHeaders& headers) {
  reported_bytes_per_second_ = headers.GetNumber(kUpstreamRateHeader).value_or(0);
  const MonotonicTime now = GetMonotonicTime();
  if (reported_bytes_per_second_ > 0) progress_time_ = now;
  if (now - progress_time_ < kSiblingStallTimeout) return;
  const std::string& url = request().route.sibling_url;
  siblings_.SuspendForwarding(url);
  Fail(AbortedError("sibling {} receives nothing from {}", url, request().route.upstream_url));
}

void SiblingFetch::RecordResult(const StatusOr<HttpClientResponse>& result) {
  received_bytes_ = result.ok() ? result->body.size() : 0;
  link().unstored_sibling_bytes += received_bytes_;
  const std::string& url = request().route.sibling_url;
  if (!result.ok() && !absl::IsAborted(result.status())) siblings_.SetResponsive(url, false);
  if (result.ok() && (result->status == 502 || result->status == 504)) {
    siblings_.SuspendForwarding(url);
  }
}

}  // namespace zenith
