#include "proxy/manifest_cache.h"

#include <algorithm>

#include "base/logging.h"
#include "format/signed_timestamp.h"
#include "http/manifest_evidence.h"
#include "proxy/metrics.h"
#include "proxy/tuning.h"
#include "proxy/upstream_error.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

using std::chrono::ceil;
using std::chrono::floor;
using std::chrono::milliseconds;
using std::chrono::seconds;

struct ManifestCopy {
  Duration GetAge() const { return GetMonotonicTime() - receive_time + initial_age; }

  std::string text;
  HttpBody body;
  Manifest manifest;
  ManifestEvidence evidence;
  std::optional<uint64_t> revision;  // Unset if the manifest is corrupt or of a newer format.
  seconds lifetime = kMinPollInterval;
  seconds initial_age{0};
  MonotonicTime receive_time = GetMonotonicTime();
};

ManifestCopy MakeCopy(HttpClientResponse response) {
  ManifestCopy copy;
  if (const StatusOr<Manifest> manifest = DecodeManifest(response.body); manifest.ok()) {
    const std::optional<uint64_t> max_age =
        ParseUint64(response.headers.GetCacheDirective("max-age").value_or(""));
    copy.manifest = *manifest;
    copy.revision = manifest->revision;
    copy.lifetime = seconds(std::min(manifest->lifetime_seconds, max_age.value_or(UINT64_MAX)));
  }
  copy.initial_age =
      seconds(std::min(response.headers.GetNumber("Age").value_or(0), kMaxLifetimeSeconds));
  copy.evidence = ParseManifestEvidence(response.headers);
  copy.text = response.body;
  copy.body = HttpBody::FromString(std::move(response.body));
  return copy;
}

}  // namespace

struct ManifestCache::Waiter {
  HttpResponder responder;
  bool accepts_stale = false;
  uint64_t after_revision = 0;  // Long polls only.
};

struct ManifestCache::Upstream {
  bool IsFresh() const {
    return last_result.ok() && !needs_fetch && copy && copy->GetAge() < copy->lifetime;
  }
  // False for an allowed URL that is only the parent of repositories.
  bool IsInUse() const { return (copy || has_request) && !stop_token.stop_requested(); }

  void RecordLatency(const StatusOr<HttpClientResponse>& result) {
    if (!result.ok()) return;
    if (2 * result->time_to_first_byte < kManifestFetchTimeout)
      poll_timeout = kManifestFetchTimeout;
    latency = std::min<Duration>(latency.value_or(Duration::max()), result->time_to_first_byte);
  }

  // Sends the copy whatever its age, or the last error.
  void Respond(const Waiter& waiter) const {
    if (!copy || !(last_result.ok() || waiter.accepts_stale)) {
      return waiter.responder.Send(MakeUpstreamErrorResponse(last_result));
    }
    HttpResponse response = MakeManifestResponse(copy->body, copy->lifetime);
    response.headers.Add("Age", std::to_string(floor<seconds>(copy->GetAge()).count()));
    ManifestEvidence evidence = copy->evidence;
    if (evidence.timestamp.empty()) evidence.timestamp = timestamp_file;
    AddManifestEvidence(evidence, response.headers);
    if (latency) {
      response.headers.Add(kUpstreamLatencyHeader,
                           std::to_string(floor<milliseconds>(*latency).count()));
    }
    waiter.responder.Send(std::move(response));
  }

  std::string url;
  std::optional<ManifestCopy> copy;
  Status last_result = UnavailableError("the manifest has not been fetched yet");
  std::optional<Duration> latency;
  bool is_configured = false;
  std::stop_token stop_token;
  bool has_request = false;
  MonotonicTime last_request_time = GetMonotonicTime();  // Initially the creation time.
  MonotonicTime follow_time = GetMonotonicTime();        // Of the last FollowUpstream.
  // The highest revision that other upstreams got while this one was unresponsive.
  uint64_t missed_revision = 0;

  std::string timestamp_file;  // Fetched only if manifest responses carry no timestamp.
  MonotonicTime next_timestamp_time;

  bool is_fetching = false;
  bool needs_fetch = false;    // `copy` is not served until a fetch has ended.
  bool has_timed_out = false;  // The last fetch or poll got no answer.
  std::vector<Waiter> fetch_waiters;
  std::vector<Waiter> no_cache_waiters;  // They need a fetch that starts after they arrived.

  bool is_polling = false;    // A poll is in progress or scheduled.
  Duration poll_interval{0};  // Grows while the upstream answers long polls at once.
  seconds poll_timeout = kManifestFetchTimeout;
  bool is_poll_plain = false;  // The poll in progress is no long poll.
  std::shared_ptr<HttpCall> poll_call;
  std::map<uint64_t, Waiter> long_polls;  // Of workers, by serial number.
};

void ManifestCache::HandleRequest(const std::string& upstream_url, const HttpRequest& request,
                                  const HttpResponder& responder) {
  const std::optional<LongPoll> poll = ParseLongPoll(request);
  Waiter waiter{responder, request.headers.GetCacheDirective("max-stale").has_value()};
  const MutexLock lock(mutex_);
  const UpstreamPointer upstream = FindOrAddUpstream(upstream_url);
  if (!upstream) return responder.Send(MakeTextResponse(503, "too many repositories are in use"));
  // A static server's copy may be kMinPollInterval old, so fetch anew for the first request, and
  // for one after an idle period.
  const Duration idle_time = GetMonotonicTime() - upstream->last_request_time;
  upstream->needs_fetch |= upstream->poll_interval > Duration(0) &&
                           (!upstream->has_request || idle_time > kMinPollingPeriod);
  upstream->has_request = true;
  upstream->last_request_time = GetMonotonicTime();

  if (upstream->has_timed_out && !poll) {
    responder.CallAfter(kWaitAfterTimeout, [this, upstream, waiter] {
      const MutexLock timeout_lock(mutex_);
      upstream->Respond(waiter);
    });
  }
  if (request.headers.GetCacheDirective("no-cache") && !poll) {
    upstream->no_cache_waiters.push_back(std::move(waiter));
    return StartFetch(upstream);
  }
  if (!poll || (upstream->IsFresh() && upstream->copy->revision > poll->after_revision)) {
    return ServeWaiter(upstream, std::move(waiter));
  }
  if (upstream->missed_revision > poll->after_revision) {
    upstream->Respond(waiter);
    return StartFetch(upstream);
  }
  const uint64_t number = ++long_poll_count_;
  waiter.after_revision = poll->after_revision;
  upstream->long_polls.emplace(number, std::move(waiter));
  responder.CallAfter(poll->wait, [this, upstream, number] {
    const MutexLock timeout_lock(mutex_);
    if (auto node = upstream->long_polls.extract(number)) ServeWaiter(upstream, node.mapped());
  });
  upstream->IsFresh() ? StartPoll(upstream) : StartFetch(upstream);
}

void ManifestCache::FollowUpstream(const std::string& upstream_url, bool is_configured,
                                   std::stop_token stop_token) {
  const MutexLock lock(mutex_);
  const UpstreamPointer upstream = FindOrAddUpstream(upstream_url);
  if (!upstream) return;
  upstream->is_configured |= is_configured;
  if (is_configured) upstream->stop_token = std::move(stop_token);
  upstream->follow_time = GetMonotonicTime();
  const bool is_new = !upstream->is_configured && followed_urls_.size() < kMaxFollowedUpstreams &&
                      followed_urls_.insert(upstream_url).second;
  if (is_configured || is_new) StartPoll(upstream);
}

std::vector<std::string> ManifestCache::ListFollowedUrls() const {
  const MutexLock lock(mutex_);
  return {followed_urls_.begin(), followed_urls_.end()};
}

std::vector<ManifestCache::UpstreamStatus> ManifestCache::GetUpstreamStatuses() const {
  const MutexLock lock(mutex_);
  std::vector<UpstreamStatus> statuses;
  for (const auto& [url, upstream] : upstreams_) {
    if (!upstream->IsInUse()) continue;
    const ManifestCopy copy = upstream->copy.value_or(ManifestCopy());
    statuses.push_back({url, copy.manifest.repository_name, copy.revision, upstream->last_result,
                        copy.text, copy.manifest.key_list,
                        upstream->latency.value_or(Duration::max())});
  }
  return statuses;
}

std::vector<ManifestCache::Replica> ManifestCache::ListReplicas(
    const std::string& upstream_url) const {
  const auto is_working = [](const Upstream& upstream) {
    return upstream.last_result.ok() && upstream.copy && upstream.copy->revision &&
           upstream.latency && upstream.IsInUse();
  };
  const MutexLock lock(mutex_);
  const auto found = upstreams_.find(upstream_url);
  if (found == upstreams_.end() || !is_working(*found->second)) return {};
  const Manifest& manifest = found->second->copy->manifest;
  std::vector<Replica> replicas{{upstream_url, manifest.revision, *found->second->latency}};
  const MonotonicTime min_request_time = GetMonotonicTime() - kMinPollingPeriod;
  for (const auto& [url, other] : upstreams_) {
    if (url != upstream_url && is_working(*other) && other->has_request &&
        other->last_request_time > min_request_time &&
        other->copy->manifest.key_list == manifest.key_list) {
      replicas.push_back({url, other->copy->manifest.revision, *other->latency});
    }
  }
  return replicas;
}

void ManifestCache::Stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
}

ManifestCache::UpstreamPointer ManifestCache::FindOrAddUpstream(const std::string& url) {
  if (const auto found = upstreams_.find(url); found != upstreams_.end()) return found->second;
  if (upstreams_.size() >= kMaxManifestUpstreams) {
    std::erase_if(upstreams_, [this](const auto& item) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return !item.second->is_fetching && !item.second->is_polling && !NeedsPolling(*item.second);
    });
    if (upstreams_.size() >= kMaxManifestUpstreams) return nullptr;
  }
  return upstreams_[url] = std::make_shared<Upstream>(Upstream{.url = url});
}

void ManifestCache::ServeWaiter(const UpstreamPointer& upstream, Waiter waiter) {
  if (upstream->IsFresh()) {
    upstream->Respond(waiter);
    return StartPoll(upstream);
  }
  upstream->fetch_waiters.push_back(std::move(waiter));
  StartFetch(upstream);
}

void ManifestCache::StartFetch(const UpstreamPointer& upstream) {
  if (is_stopped_ || std::exchange(upstream->is_fetching, true)) return;
  HttpClientRequest request{.url = upstream->url + std::string(kManifestUrlPath),
                            .max_response_bytes = kMaxManifestBytes,
                            .total_timeout = kManifestFetchTimeout};
  if (!upstream->no_cache_waiters.empty()) request.headers.Add("Cache-Control", "no-cache");
  for (Waiter& waiter : std::exchange(upstream->no_cache_waiters, {})) {
    upstream->fetch_waiters.push_back(std::move(waiter));
  }
  client_.Start(std::move(request), [this, upstream, start_time = GetMonotonicTime()](
                                        StatusOr<HttpClientResponse> result) {
    const MutexLock lock(mutex_);
    upstream->is_fetching = upstream->needs_fetch = false;
    // A plain poll with a raised timeout may hang on a dead connection.
    if (result.ok() && upstream->is_poll_plain && upstream->poll_timeout > kManifestFetchTimeout) {
      upstream->poll_call->Cancel();
    }
    upstream->RecordLatency(result);
    RecordResult(upstream, start_time, std::move(result));
    for (const Waiter& waiter : std::exchange(upstream->fetch_waiters, {}))
      upstream->Respond(waiter);
    if (!upstream->no_cache_waiters.empty()) StartFetch(upstream);
    if (upstream->last_result.ok()) StartPoll(upstream);
  });
}

bool ManifestCache::NeedsPolling(Upstream& upstream) {
  const Duration idle_time = GetMonotonicTime() - upstream.last_request_time;
  if (std::min(idle_time, GetMonotonicTime() - upstream.follow_time) > kFollowingPeriod ||
      absl::IsNotFound(upstream.last_result)) {
    followed_urls_.erase(upstream.url);
  }
  if (upstream.stop_token.stop_requested()) return false;
  return upstream.is_configured || followed_urls_.contains(upstream.url) ||
         (upstream.last_result.ok() &&
          idle_time <= std::max(kMinPollingPeriod, 2 * upstream.copy->lifetime));
}

void ManifestCache::StartPoll(const UpstreamPointer& upstream) {
  if (is_stopped_ || upstream->is_polling || !NeedsPolling(*upstream)) return;
  upstream->is_polling = true;
  HttpClientRequest request{.url = upstream->url + std::string(kManifestUrlPath),
                            .max_response_bytes = kMaxManifestBytes,
                            .total_timeout = upstream->poll_timeout};
  const std::optional<uint64_t> old_revision =
      upstream->last_result.ok() ? upstream->copy->revision : std::nullopt;
  upstream->is_poll_plain = !old_revision;
  if (old_revision) {
    const LongPoll poll{*old_revision,
                        std::clamp(upstream->copy->lifetime / 2, kMinPollInterval, kMaxPollWait)};
    request.url = upstream->url + MakeLongPollUrlPath(poll);
    request.total_timeout += poll.wait;
  }
  const auto handle_result = [this, upstream, old_revision, start_time = GetMonotonicTime()](
                                 StatusOr<HttpClientResponse> result) {
    const MutexLock lock(mutex_);
    upstream->is_poll_plain = false;
    if (!old_revision) upstream->RecordLatency(result);
    // A long poll that times out more likely met a dead connection than a slow upstream.
    if (!old_revision && !result.ok() &&
        GetMonotonicTime() - start_time >= upstream->poll_timeout) {
      upstream->poll_timeout = std::min(2 * upstream->poll_timeout, kMaxPollTimeout);
    }
    // The result of a plain request is obsolete if a fetch has succeeded since its start.
    const bool is_obsolete =
        absl::IsCancelled(result.status()) ||
        (!old_revision && upstream->copy && upstream->copy->receive_time > start_time);
    if (!is_obsolete) RecordResult(upstream, start_time, std::move(result));
    const Duration elapsed_time = GetMonotonicTime() - start_time;
    Duration delay{0};
    if (!upstream->last_result.ok()) {
      delay =
          absl::IsNotFound(upstream->last_result) ? kNotFoundRetryInterval : kManifestRetryInterval;
      upstream->poll_interval = Duration(0);
    } else if (upstream->copy->revision <= old_revision) {
      const Duration longer_interval =
          std::clamp<Duration>(4 * upstream->poll_interval, kFirstPollInterval, kMinPollInterval);
      const bool was_held = is_obsolete || 2 * elapsed_time > kMinPollInterval;
      upstream->poll_interval = was_held ? Duration(0) : longer_interval;
      delay = upstream->poll_interval - elapsed_time;
    }
    // A successful fetch must be able to start the next poll before a retry is due.
    upstream->is_polling = upstream->last_result.ok();
    client_.Schedule(ceil<milliseconds>(delay), [this, upstream, call = upstream->poll_call] {
      const MutexLock poll_lock(mutex_);
      if (upstream->poll_call != call) return;
      upstream->is_polling = false;
      StartPoll(upstream);
    });
  };
  upstream->poll_call = client_.Start(std::move(request), handle_result);
}

void ManifestCache::FetchTimestampIfDue(const UpstreamPointer& upstream) {
  if (GetMonotonicTime() < upstream->next_timestamp_time) return;
  const seconds interval = GetTimestampInterval(upstream->copy->lifetime);
  upstream->next_timestamp_time = GetMonotonicTime() + interval;
  client_.Start(MakeTimestampRequest(upstream->url, interval),
                [this, upstream](StatusOr<HttpClientResponse> result) {
                  const MutexLock lock(mutex_);
                  if (result.ok() && result->status == 200)
                    upstream->timestamp_file = std::move(result->body);
                });
}

void ManifestCache::RecordResult(const UpstreamPointer& upstream, MonotonicTime start_time,
                                 StatusOr<HttpClientResponse> result) {
  if (is_stopped_) return;
  const Status status = CheckUpstreamResult(upstream->url + std::string(kManifestUrlPath), result);
  const bool has_timed_out = !result.ok() && GetMonotonicTime() - start_time > kMinPollInterval;
  // Fetches and polls overlap. A result is overtaken if the copy was received after `start_time`,
  // and must not undo that copy.
  const bool is_overtaken = upstream->copy && upstream->copy->receive_time > start_time;
  if (status.ok()) {
    ManifestCopy copy = MakeCopy(*std::move(result));
    const bool is_older = upstream->copy && copy.revision < upstream->copy->revision;
    if (is_older && is_overtaken && upstream->last_result.ok()) return;
    // The poll in progress waits for a revision that this upstream no longer has.
    if (is_older && upstream->poll_call) upstream->poll_call->Cancel();
    const bool is_newer =
        copy.revision > (upstream->copy ? upstream->copy->revision : std::nullopt);
    upstream->copy = copy;
    upstream->missed_revision = 0;
    if (copy.revision && copy.evidence.timestamp.empty()) FetchTimestampIfDue(upstream);
    if (copy.revision && !upstream->is_configured && followed_urls_.size() < kMaxFollowedUpstreams)
      followed_urls_.insert(upstream->url);
    if (is_newer) {
      on_revision_(upstream->url, copy.manifest);
      ProbeLaggingUpstreams(copy.manifest.repository_name, *copy.revision);
    }
  } else if (upstream->IsInUse()) {
    ProxyMetrics::Get().fetch_failures.Increment();
    if (upstream->last_result.code() != status.code() ||
        (!upstream->copy && !upstream->fetch_waiters.empty())) {
      LogWarning("{}", status);
    }
    upstream->latency.reset();
  }
  upstream->last_result = status;
  upstream->has_timed_out = has_timed_out;
  ReleaseLongPolls(upstream);
}

void ManifestCache::ProbeLaggingUpstreams(const std::string& repository_name, uint64_t revision) {
  for (const auto& item : upstreams_) {
    const UpstreamPointer& upstream = item.second;
    const std::optional<ManifestCopy>& copy = upstream->copy;
    if (!copy || !upstream->IsInUse() || copy->manifest.repository_name != repository_name ||
        copy->revision >= revision)
      continue;
    StartFetch(upstream);
    const Duration timeout = 2 * upstream->latency.value_or(Duration(0)) + kProbeMargin;
    client_.Schedule(ceil<milliseconds>(timeout),
                     [this, upstream, revision, receive_time = copy->receive_time] {
                       const MutexLock lock(mutex_);
                       if (is_stopped_ || upstream->copy->receive_time != receive_time) return;
                       upstream->missed_revision = std::max(upstream->missed_revision, revision);
                       ReleaseLongPolls(upstream);
                     });
  }
}

void ManifestCache::ReleaseLongPolls(const UpstreamPointer& upstream) {
  std::erase_if(upstream->long_polls, [&](const auto& item) {
    const Waiter& waiter = item.second;
    const bool keeps_waiting = upstream->last_result.ok() && upstream->copy->revision &&
                               upstream->copy->revision <= waiter.after_revision &&
                               upstream->missed_revision <= waiter.after_revision;
    if (!keeps_waiting) upstream->Respond(waiter);
    return !keeps_waiting;
  });
}

}  // namespace zenith
