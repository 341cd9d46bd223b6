// Keeps a client fresh by polling the replicas for manifests.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "base/metrics.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "fetch/manifest_attempt.h"
#include "worker/revision/revision_tracker.h"

namespace zenith {

// Two kinds of polling run side by side:
// - Every replica in use is polled three times per manifest lifetime, or more if a cached answer is
//   old. That alone bounds staleness, even with frozen replicas and behind caches.
// - The preferred replica is watched with long polls, which bring a publish in one round trip.
//   Where the server or proxy cannot hold a request, it is polled every second instead. A Zenith
//   proxy ends a long poll early if that replica is unresponsive and another has a newer revision;
//   the scheduled polls then start at once.
//
// Stop the fetcher before destroying this object.
class ManifestPoller {
 public:
  ManifestPoller(Fetcher& fetcher, RevisionTracker& tracker, ErrorLog& errors);

  void Start();

 private:
  struct Outcome {
    bool is_trusted = false;
    bool was_rejected = false;  // A manifest arrived, but did not verify or could not be adopted.
    Duration age{0};
    // It may come from a cache that judges its age by the wall clock.
    bool may_be_frozen = false;
  };

  struct ScheduledPoll {
    ManifestRequest request;
    std::atomic<bool> is_started{false};
  };

  void SchedulePollsOfNewReplicas(Duration delay);
  void ScheduleReplicaPoll(int replica, Duration delay, bool bypass_cache);
  void StartReplicaPoll(ScheduledPoll& poll);  // Does nothing if `poll` has started.
  void PollOtherReplicas(std::optional<int> watched_replica);
  // True if the origin's newest known timestamp is at least half a lifetime old.
  bool IsTimestampOverdue() const;
  bool IsBypassDue(int replica);
  void ScheduleWatch(Duration delay, bool bypass_cache);
  void Poll(ManifestRequest request, std::function<void(const Outcome&)> on_done);
  void SendAttempt(const ManifestAttempt& attempt, bool was_rejected,
                   std::function<void(const Outcome&)> on_done);
  // For a static web server, whose manifest responses carry no timestamp.
  void FetchTimestampIfDue(int replica, bool bypass_cache);
  Duration GetLifetime() const;

  Fetcher& fetcher_;
  RevisionTracker& tracker_;
  ErrorLog& errors_;
  Counter& rejections_ = GetCounter("zenith_client_rejected_manifests_total",
                                    "Manifests that failed verification or adoption.");
  Gauge& contact_time_ = GetGauge("zenith_client_last_contact_timestamp_seconds",
                                  "When a replica last confirmed a trusted manifest.");
  Mutex mutex_;
  int polled_replica_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<int, std::shared_ptr<ScheduledPoll>> scheduled_polls_
      ABSL_GUARDED_BY(mutex_);                                                 // By replica.
  std::map<int, MonotonicTime> next_timestamp_times_ ABSL_GUARDED_BY(mutex_);  // By replica.
  std::map<int, MonotonicTime> next_bypass_times_ ABSL_GUARDED_BY(mutex_);     // By replica.
  std::atomic<Duration> watched_lifetime_{};  // When the watch last started a poll.
  // Separate from the fetcher, which would demote a replica that lacks the timestamp file. Created
  // on demand, under `mutex_`.
  std::unique_ptr<HttpClient> timestamp_client_;
  // Verification may fetch a key list, which must not happen on the network thread. One thread per
  // poll keeps a replica that names unavailable objects from delaying the others.
  ThreadPool pool_;
};

}  // namespace zenith
