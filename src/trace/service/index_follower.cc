#include "trace/service/index_follower.h"

#include "http/protocol.h"
#include "trace/service/index_protocol.h"
#include "trace/tuning.h"

namespace zenith {

using namespace trace_tuning;

Status TraceIndexFollower::FetchChanges(std::chrono::seconds wait) {
  const std::string url =
      fmt::format("{}{}?after={}&wait={}", base_url_, kTracesUrlPath, index_.version, wait.count());
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response,
                          http_.Send({.url = url,
                                      .max_response_bytes = kMaxTraceMessageBytes,
                                      .stall_timeout = wait + kIndexResponseTimeout},
                                     stop_token_));
  if (response.status >= 500) return response.ToStatus();
  const HttpHeaders& headers = response.headers;
  const std::optional<uint64_t> version = headers.GetNumber(kTraceVersionHeader);
  if (response.status != 200 || !version) return NotFoundError("{} serves no traces", base_url_);
  const std::optional<uint64_t> base_version = headers.GetNumber(kTraceBaseHeader);
  if (headers.Get(kTraceChecksumHeader) != ComputeHash(response.body).ToHex() ||
      base_version.value_or(index_.version) != index_.version) {
    return DataLossError("the trace index from {} is corrupt", base_url_);
  }
  ZENITH_ASSIGN_OR_RETURN(const TraceIndex entries, DecodeTraceIndex(response.body));
  if (!base_version) index_.releases.clear();
  for (const TraceIndexEntry& entry : entries) {
    index_.releases.erase(entry.release);
    if (entry.bundle.size > 0) index_.releases.emplace(entry.release, entry);
  }
  index_.version = *version;
  index_.revision = headers.GetNumber(kTraceRevisionHeader).value_or(0);
  is_origin_ = headers.Contains(kTraceOriginHeader);
  if (index_.releases.size() <= kMaxTracedReleases) return OkStatus();
  index_ = {};
  return DataLossError("the trace index of {} exceeds {} releases", base_url_, kMaxTracedReleases);
}

Status TraceIndexFollower::Poll(bool is_retry) {
  if (!SleepUnlessStopped(last_poll_time_ + poll_interval_ - GetMonotonicTime(), stop_token_)) {
    return CancelledError("the server is stopping");
  }
  last_poll_time_ = GetMonotonicTime();
  const uint64_t old_version = index_.version;
  Status status = FetchChanges(is_current_ && !is_retry ? kIndexPollWait : std::chrono::seconds(0));
  // An HTTP cache may answer a long poll at once, so `poll_interval_` also grows after a response
  // without a change.
  const bool has_progress = status.ok() && (!is_current_ || index_.version != old_version);
  poll_interval_ =
      has_progress ? kMinIndexPollInterval
                   : std::clamp(2 * poll_interval_, kMinIndexPollInterval, kMaxIndexPollInterval);
  if (absl::IsNotFound(status)) poll_interval_ = kIndexPollWait;
  is_current_ = status.ok();
  return status;
}

}  // namespace zenith
