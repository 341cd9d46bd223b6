#include "worker/revision/manifest_poller.h"

#include <algorithm>

namespace zenith {
namespace {

using std::chrono::seconds;

constexpr seconds kWatchInterval{1};
constexpr seconds kLongPollWait{5};
constexpr seconds kMaxDelayAfterFailure{5};
constexpr seconds kMinTimeout{2};
constexpr seconds kMaxTimeout{10};
constexpr std::chrono::milliseconds kMinPollInterval{250};
// Polling every third of a lifetime leaves two thirds for fetching the new catalogs, which may need
// hedged requests.
constexpr int kPollsPerLifetime = 3;

}  // namespace

ManifestPoller::ManifestPoller(Fetcher& fetcher, RevisionTracker& tracker, ErrorLog& errors)
    : fetcher_(fetcher),
      tracker_(tracker),
      errors_(errors),
      pool_("manifest",
            fetcher.sources().replica_count() + static_cast<int>(kMaxPublishedReplicaCount) + 1) {}

void ManifestPoller::Start() {
  if (tracker_.GetLastContactTime()) contact_time_.Set(static_cast<double>(GetUnixSeconds()));
  // The first poll comes early, because the manifests seen at mount time may already have been old.
  const Duration delay =
      std::min<Duration>(GetLifetime() / kPollsPerLifetime, kMaxDelayAfterFailure);
  SchedulePollsOfNewReplicas(delay);
  ScheduleWatch(tracker_.GetLastContactTime() ? kMinPollInterval : Duration(0), false);
}

Duration ManifestPoller::GetLifetime() const {
  return seconds(tracker_.GetManifest()->manifest.lifetime_seconds);
}

void ManifestPoller::SchedulePollsOfNewReplicas(Duration delay) {
  MutexLock lock(mutex_);
  const int replica_count = fetcher_.sources().replica_count();
  const int first_replica = std::exchange(polled_replica_count_, replica_count);
  lock.unlock();
  for (int replica = first_replica; replica < replica_count; ++replica) {
    ScheduleReplicaPoll(replica, delay, false);
  }
}

void ManifestPoller::ScheduleReplicaPoll(int replica, Duration delay, bool bypass_cache) {
  const auto poll = std::make_shared<ScheduledPoll>();
  poll->request = {.replica = replica, .bypass_cache = bypass_cache};
  {
    const MutexLock lock(mutex_);
    scheduled_polls_[replica] = poll;
  }
  fetcher_.Schedule(delay, [this, poll] { StartReplicaPoll(*poll); });
}

void ManifestPoller::StartReplicaPoll(ScheduledPoll& poll) {
  if (poll.is_started.exchange(true)) return;
  if (std::ranges::count(fetcher_.sources().ListReplicasInUse(), poll.request.replica) == 0) {
    return ScheduleReplicaPoll(poll.request.replica, kWatchInterval, false);
  }
  Poll(poll.request, [this, replica = poll.request.replica](const Outcome& outcome) {
    const Duration lifetime = GetLifetime();
    const Duration max_age = lifetime * 3 / 4;
    const Duration next_delay = outcome.is_trusted
                                    ? std::min(lifetime / kPollsPerLifetime, max_age - outcome.age)
                                    : std::min<Duration>(lifetime / 4, kMaxDelayAfterFailure);
    // A cache that serves an older manifest, or a corrupt one, is made to refetch.
    ScheduleReplicaPoll(replica, std::max<Duration>(next_delay, kMinPollInterval),
                        outcome.was_rejected || outcome.age >= max_age ||
                            (outcome.may_be_frozen && IsBypassDue(replica)));
  });
}

bool ManifestPoller::IsTimestampOverdue() const {
  return tracker_.freshness().GetFreshness().age >= GetLifetime() / 2;
}

// A cache whose clock was set back takes its copy for new, and only the timestamp reveals that. An
// outage of the origin looks the same, so there is at most one bypass per lifetime.
bool ManifestPoller::IsBypassDue(int replica) {
  const Duration lifetime = GetLifetime();
  if (!IsTimestampOverdue()) return false;
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  if (now < next_bypass_times_[replica]) return false;
  next_bypass_times_[replica] = now + lifetime;
  return true;
}

void ManifestPoller::PollOtherReplicas(std::optional<int> watched_replica) {
  MutexLock lock(mutex_);
  const auto polls = scheduled_polls_;
  lock.unlock();
  for (const auto& [replica, poll] : polls) {
    if (replica != watched_replica) StartReplicaPoll(*poll);
  }
}

void ManifestPoller::ScheduleWatch(Duration delay, bool bypass_cache) {
  fetcher_.Schedule(delay, [this, bypass_cache] {
    SchedulePollsOfNewReplicas(Duration(0));
    // The scheduled polls may be due after several of the new lifetimes.
    if (const Duration lifetime = GetLifetime(); watched_lifetime_.exchange(lifetime) > lifetime)
      PollOtherReplicas(std::nullopt);
    const SourceSelector& sources = fetcher_.sources();
    const uint64_t revision = tracker_.GetRevision().number;
    ManifestRequest request{.replica = sources.RankReplicas().front(),
                            .bypass_cache = bypass_cache};
    // Another kind of proxy would cache each query string separately, or not at all.
    bool can_long_poll = true;
    for (const int proxy : sources.RankProxies(Hash())) {
      can_long_poll &=
          proxy == kDirect || sources.IsZenithProxy(proxy) || !sources.IsProxyHealthy(proxy);
    }
    // `zenith probe --max-age` fails until the first contact, which a long poll would delay.
    if (can_long_poll && !bypass_cache && tracker_.GetLastContactTime()) {
      const seconds half_lifetime = std::chrono::ceil<seconds>(GetLifetime() / 2);
      request.long_poll = {revision, std::min(kLongPollWait, half_lifetime)};
    }
    Poll(request, [=, this, start_time = GetMonotonicTime()](const Outcome& outcome) {
      const Duration elapsed = GetMonotonicTime() - start_time;
      const Duration remaining = kWatchInterval - elapsed;
      const bool has_advanced = tracker_.GetRevision().number != revision;
      // Without a proxy, an early answer only means that the replica is a static server.
      const bool was_released = request.long_poll && elapsed < request.long_poll->wait &&
                                fetcher_.sources().proxy_count() > 0;
      if (was_released && outcome.is_trusted && !has_advanced) PollOtherReplicas(request.replica);
      ScheduleWatch(has_advanced ? Duration(0) : std::max(remaining, Duration(0)),
                    outcome.was_rejected && !bypass_cache);
    });
  });
}

void ManifestPoller::FetchTimestampIfDue(int replica, bool bypass_cache) {
  const seconds interval = GetTimestampInterval(std::chrono::ceil<seconds>(GetLifetime()));
  const MutexLock lock(mutex_);
  if (!bypass_cache && GetMonotonicTime() < next_timestamp_times_[replica]) return;
  next_timestamp_times_[replica] = GetMonotonicTime() + interval;
  if (timestamp_client_ == nullptr) timestamp_client_ = HttpClient::Create().value_or(nullptr);
  if (timestamp_client_ == nullptr) return;
  const SourceSelector& sources = fetcher_.sources();
  HttpClientRequest request = MakeTimestampRequest(sources.replica_url(replica), interval);
  if (bypass_cache) request.headers.Set("Cache-Control", "no-cache");
  if (const int proxy = sources.RankProxies(Hash()).front(); proxy != kDirect) {
    request.proxy_url = sources.proxy_url(proxy);
  }
  timestamp_client_->Start(std::move(request), [this](const StatusOr<HttpClientResponse>& result) {
    if (result.ok()) tracker_.freshness().OfferTimestamp(result->body);
  });
}

void ManifestPoller::Poll(ManifestRequest request, std::function<void(const Outcome&)> on_done) {
  // A request that a partition swallowed must not hold up polling for longer than a lifetime.
  request.timeout = std::clamp<Duration>(GetLifetime() / 2, kMinTimeout, kMaxTimeout);
  request.max_age = std::chrono::ceil<seconds>(GetLifetime() / 2);
  // The replicas that the primary proxies reach may all have lost the origin.
  request.allow_backup_proxies = fetcher_.sources().HasBackupProxies() && IsTimestampOverdue();
  SendAttempt(ManifestAttempt(std::move(request)), /*was_rejected=*/false, std::move(on_done));
}

void ManifestPoller::SendAttempt(const ManifestAttempt& attempt, bool was_rejected,
                                 std::function<void(const Outcome&)> on_done) {
  fetcher_.FetchManifest(attempt.request(), [=, this](StatusOr<FetchedManifest> fetched) {
    if (!fetched.ok()) return on_done({.was_rejected = was_rejected});
    pool_.Submit([=, this, manifest = *std::move(fetched)] {
      const ManifestRequest& request = attempt.request();
      bool is_verified = false;
      const Status status = tracker_.OfferManifest(request.replica, manifest, is_verified);
      if (is_verified) attempt.RecordSuccess(fetcher_.sources(), manifest.proxy);
      if (status.ok()) {
        contact_time_.Set(static_cast<double>(GetUnixSeconds()));
        if (manifest.evidence.timestamp.empty() && !manifest.is_from_zenith_proxy) {
          FetchTimestampIfDue(request.replica, request.bypass_cache);
        }
      } else if (!absl::IsCancelled(status)) {
        rejections_.Increment();
        errors_.AddWarning(std::string(GetMessage(status)));
        if (ManifestAttempt next = attempt;
            !is_verified && next.RecordRejection(fetcher_.sources(), manifest.proxy, status)) {
          return SendAttempt(next, /*was_rejected=*/true, on_done);
        }
      }
      on_done({.is_trusted = status.ok(),
               .was_rejected = !status.ok(),
               .age = manifest.age,
               .may_be_frozen =
                   fetcher_.sources().proxy_count() > 0 && !manifest.is_from_zenith_proxy});
    });
  });
}

}  // namespace zenith
