#include "replica/upstream_follower.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "http/manifest_evidence.h"
#include "http/protocol.h"
#include "replica/repository_service.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

using namespace replica_tuning;

using std::chrono::seconds;

void RecordSyncTime() {
  static Gauge& sync_time = GetGauge(
      "zenith_replica_last_sync_timestamp_seconds",
      "When this replica last held all that an upstream offered, or else when it started.");
  sync_time.SetToCurrentTime();
}

}  // namespace

UpstreamFollower::UpstreamFollower(Synchronizer* synchronizer, TimestampStore* timestamps,
                                   HttpClient* http, UpstreamList* list, std::string own_instance,
                                   Duration sync_interval, std::function<void()> on_progress,
                                   std::stop_token stop_token)
    : synchronizer_(*synchronizer),
      timestamps_(*timestamps),
      http_(*http),
      list_(*list),
      own_instance_(std::move(own_instance)),
      sync_interval_(sync_interval),
      on_progress_(std::move(on_progress)),
      stop_token_(std::move(stop_token)) {
  RecordSyncTime();
}

void UpstreamFollower::StartNewUpstreams() {
  const std::vector<std::string> urls = list_.ListUrls();
  const MutexLock lock(mutex_);
  for (const std::string& url : urls) {
    const auto has_url = [&](const Upstream& upstream) { return upstream.status.url == url; };
    if (std::ranges::any_of(upstreams_, has_url)) continue;
    threads_.emplace_back([this, index = upstreams_.size()] { FollowUpstream(index); });
    upstreams_.emplace_back().status.url = url;
  }
}

std::string UpstreamFollower::GetUrl(size_t index) const {
  const MutexLock lock(mutex_);
  return upstreams_[index].status.url;
}

FollowerProgress UpstreamFollower::GetProgress() const {
  const std::vector<std::string> urls = list_.ListUrls();
  const MutexLock lock(mutex_);
  FollowerProgress progress;
  progress.has_tried_every_upstream = !upstreams_.empty();
  progress.has_reached_origin = has_reached_origin_;
  progress.origin_url = origin_url_;
  progress.has_reached_copy = has_reached_copy_;
  const MonotonicTime now = GetMonotonicTime();
  std::string serving_origin_url;
  for (const Upstream& upstream : upstreams_) {
    if (std::ranges::count(urls, upstream.status.url) == 0) continue;
    progress.has_tried_every_upstream &= upstream.has_been_tried;
    if (upstream.has_been_tried && !upstream.has_served_manifest) {
      progress.unreachable_urls.push_back(upstream.status.url);
    } else if (upstream.is_origin) {
      serving_origin_url = upstream.status.url;
    }
    // An upstream causes no lag once `reached_revision_` covers its revision, whichever upstream
    // delivered that.
    if (upstream.lag_start_time && upstream.status.revision > reached_revision_) {
      progress.lag = std::max<Duration>(progress.lag, now - *upstream.lag_start_time);
    }
    progress.upstreams.push_back(upstream.status);
  }
  if (std::ranges::count(progress.unreachable_urls, origin_url_) > 0) {
    // A former origin may have answered last, during its successor's long poll.
    progress.is_origin_unreachable = serving_origin_url.empty();
    if (!serving_origin_url.empty()) progress.origin_url = serving_origin_url;
  }
  return progress;
}

StatusOr<HttpClientResponse> UpstreamFollower::PollManifest(
    size_t index, std::optional<uint64_t> after_revision) {
  const seconds wait = !after_revision
                           ? seconds(0)
                           : std::clamp(std::chrono::floor<seconds>(poll_interval_.load()),
                                        seconds(1), kMaxLongPollWait);
  HttpClientRequest request;
  const std::string nonce = GenerateNonce();
  request.url =
      fmt::format("{}{}{}{}={}", GetUrl(index),
                  after_revision ? MakeLongPollUrlPath({*after_revision, wait}) : kManifestUrlPath,
                  after_revision ? '&' : '?', kNonceParameter, nonce);
  request.headers.Add("Cache-Control", "no-cache");
  request.max_response_bytes = kMaxManifestBytes;
  request.connect_timeout = kPollResponseTimeout;
  request.stall_timeout = wait + kPollResponseTimeout;
  request.total_timeout = wait + 2 * kPollResponseTimeout;
  StatusOr<HttpClientResponse> response = http_.Send(std::move(request), stop_token_);
  ZENITH_RETURN_IF_ERROR(response.status());
  ZENITH_RETURN_IF_ERROR(response->ToStatus());
  const std::optional<std::string_view> role = response->headers.Get(kRoleHeader);
  if (role &&
      response->headers.Get(kDigestHeader) != ComputeManifestDigest(nonce, *role, response->body)) {
    return DataLossError("the manifest response is corrupt, or answers an earlier request");
  }
  return response;
}

StatusOr<uint64_t> UpstreamFollower::SyncToResponse(size_t index,
                                                    const HttpClientResponse& response) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(response.body));
  MutexLock lock(mutex_);
  Upstream& upstream = upstreams_[index];
  upstream.status.revision = manifest.revision;
  const bool was_unreachable = !std::exchange(upstream.has_served_manifest, true);
  const bool is_origin = response.headers.Get(kRoleHeader) == kOriginRole;
  upstream.is_origin = is_origin;
  if (is_origin) origin_url_ = upstream.status.url;
  if (!upstream.lag_start_time) upstream.lag_start_time = GetMonotonicTime();
  const std::stop_token cancel_token = sync_stop_source_.get_token();
  lock.unlock();
  // The sync may outlast a standby's timeout.
  if (is_origin || was_unreachable) on_progress_();
  std::vector<std::string> urls = list_.ListUrls();
  const size_t source_index = std::ranges::find(urls, GetUrl(index)) - urls.begin();
  if (source_index == urls.size()) urls.push_back(GetUrl(index));
  ZENITH_RETURN_IF_ERROR(synchronizer_.SyncTo(response.body, urls, source_index, {}, cancel_token));
  CopyTimestamp(index, response);
  poll_interval_ =
      std::min<Duration>(sync_interval_, GetTimestampInterval(seconds(manifest.lifetime_seconds)));
  lock.lock();
  upstream.lag_start_time.reset();
  reached_revision_ = std::max(reached_revision_, std::optional(manifest.revision));
  (is_origin ? has_reached_origin_ : has_reached_copy_) = true;
  if (response.headers.Get(kInstanceHeader) != own_instance_) RecordSyncTime();
  return manifest.revision;
}

void UpstreamFollower::CopyTimestamp(size_t index, const HttpClientResponse& manifest_response) {
  const std::string timestamp = ParseManifestEvidence(manifest_response.headers).timestamp;
  if (!timestamp.empty() || manifest_response.headers.Contains(kRoleHeader)) {
    return timestamps_.OfferTimestamp(timestamp);
  }
  const StatusOr<HttpClientResponse> response =
      http_.Send(MakeTimestampRequest(GetUrl(index), seconds(0)), stop_token_);
  if (response.ok()) timestamps_.OfferTimestamp(response->body);
}

void UpstreamFollower::RecordAttempt(size_t index, bool has_served_manifest, const Status& result) {
  static Counter& error_count =
      GetCounter("zenith_replica_sync_errors_total", "Failed manifest polls and syncs.");
  if (!result.ok()) error_count.Increment();
  MutexLock lock(mutex_);
  Upstream& upstream = upstreams_[index];
  upstream.has_been_tried = true;
  upstream.has_served_manifest = has_served_manifest;
  const std::string previous_error = std::exchange(upstream.status.error, GetMessage(result));
  lock.unlock();
  if (result.ok() && !previous_error.empty()) LogInfo("upstream {} works again", GetUrl(index));
  if (upstream.log_throttle.ShouldLog(result)) {
    LogWarning("upstream {}: {}", GetUrl(index), result);
  }
  on_progress_();
}

void UpstreamFollower::RequestPoll() {
  const MutexLock lock(mutex_);
  for (Upstream& upstream : upstreams_) upstream.is_poll_requested = true;
  poll_requested_.notify_all();
}

void UpstreamFollower::CancelSyncs() {
  MutexLock lock(mutex_);
  std::stop_source source = std::exchange(sync_stop_source_, {});
  lock.unlock();
  source.request_stop();
}

bool UpstreamFollower::WaitForPollRequest(size_t index, Duration delay) {
  MutexLock lock(mutex_);
  return poll_requested_.wait_for(
      lock, stop_token_, delay, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        return std::exchange(upstreams_[index].is_poll_requested, false);
      });
}

void UpstreamFollower::FollowUpstream(size_t index) {
  using enum UpstreamList::PollResult;
  const std::string url = GetUrl(index);
  std::optional<uint64_t> known_revision;
  Duration retry_delay = kFirstUpstreamRetryDelay;
  for (Duration delay(0); true;) {
    if (WaitForPollRequest(index, delay)) known_revision.reset();
    if (stop_token_.stop_requested()) return;
    if (!list_.Contains(url)) {
      delay = kMaxPollRetryDelay;
      continue;
    }
    const MonotonicTime start_time = GetMonotonicTime();
    const StatusOr<HttpClientResponse> response = PollManifest(index, known_revision);
    if (response.ok() && response->headers.Get(kInstanceHeader) == own_instance_) {
      list_.RecordPoll(url, kIsOwnUrl);
      if (!list_.Contains(url)) continue;
    }
    const StatusOr<uint64_t> revision =
        response.ok() ? SyncToResponse(index, *response) : response.status();
    if (stop_token_.stop_requested()) return;
    const bool is_voter =
        revision.ok() && (response->headers.Get(kRoleHeader) == kOriginRole ||
                          ParseManifestEvidence(response->headers).quorum_size > 0);
    list_.RecordPoll(url, is_voter ? kSyncedFromVoter : kOther);
    RecordAttempt(index, response.ok(), revision.status());
    if (!revision.ok()) {
      known_revision.reset();
      const Duration max_delay = response.ok() ? kMaxSyncRetryDelay : kMaxPollRetryDelay;
      delay = std::min({retry_delay, max_delay, sync_interval_});
      retry_delay = 2 * delay;
      continue;
    }
    retry_delay = kFirstUpstreamRetryDelay;
    const bool has_changed = std::exchange(known_revision, *revision) != *revision;
    const Duration min_period =
        response->headers.Contains(kRoleHeader) ? kMaxPollRetryDelay : sync_interval_;
    delay = has_changed ? Duration(0)
                        : start_time + std::min(min_period, sync_interval_) - GetMonotonicTime();
  }
}

}  // namespace zenith
