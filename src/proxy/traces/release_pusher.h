// Fetches what the traces of a release need, before jobs ask for it.
#pragma once

#include <deque>
#include <stop_token>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "fetch/site_shard.h"
#include "proxy/parts/part_fetcher.h"
#include "proxy/traces/repository_ids.h"
#include "proxy/traces/site_usage.h"

namespace zenith {

struct PushStatus {
  std::string release;
  ObjectRef bundle;
  std::string_view state;  // "fetching", "complete", "evicted", "over-budget" or "failed".
  // Of the objects and ranges that this proxy owns. Both are 0 until the bundle has arrived.
  uint64_t total_bytes = 0;
  uint64_t cached_bytes = 0;
  std::string upstream_url;
  MonotonicTime start_time;
};

// Uses only WAN capacity that would be idle. Thread-safe, and no method blocks. Before destroying
// it, request a stop through `stop_token`, call WaitUntilStopped, and stop the client of `fetcher`.
class ReleasePusher {
 public:
  ReleasePusher(PartCache& cache, PartFetcher& fetcher, SharedObjectLog& shared_objects,
                HttpClient& http, RepositoryIds& repository_ids, uint64_t daily_bytes,
                const PushedVolume& pushed, std::stop_token stop_token);

  // Ignores the bundles that it has pushed already, but repeats incomplete pushes now and then.
  // Urgent pushes overtake the others. Returns whether it started any.
  bool StartPushes(std::vector<PushRequest> requests, const SiteShard& shard, bool is_urgent);

  // Forgets the finished pushes from `upstream_url` whose release is not among `releases`.
  void ForgetRemovedReleases(const std::string& upstream_url, const ReleaseMap& releases);

  // Call for each request of a worker.
  void RecordRequest(const Hash& object);

  std::vector<PushStatus> ListStatuses() const;
  PushedVolume GetPushedVolume() const;
  void WaitUntilStopped() { pool_.WaitUntilIdle(); }

 private:
  struct Push;
  using PushPtr = std::shared_ptr<Push>;
  struct RunningFetch {
    int push_count = 0;
    uint64_t charged_bytes = 0;  // To the daily budget.
  };

  // These three run on `pool_`.
  StatusOr<std::string> LoadObject(const std::string& upstream_url, const ObjectRef& object);
  void PlanPush(const PushPtr& push, const SiteShard& shard, bool is_urgent);
  Status FetchUpperCatalogs(const std::vector<PushRequest>& requests);

  void StartFetches() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Ends `push` once its last fetch has ended. It is complete if all its parts are on the disk
  // then.
  void StartPresenceCheck(const PushPtr& push) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void FinishFetch(const PushPtr& push, const ObjectPart& part, bool is_stored);

  PartCache& cache_;
  PartFetcher& fetcher_;
  SharedObjectLog& shared_objects_;
  HttpClient& http_;
  RepositoryIds& repository_ids_;
  const uint64_t daily_bytes_;
  const std::stop_token stop_token_;

  mutable Mutex mutex_;  // Also guards every Push.
  // The last push of each release of each repository, by the release's path.
  std::multimap<std::string, PushPtr> pushes_ ABSL_GUARDED_BY(mutex_);
  std::deque<PushPtr> queue_ ABSL_GUARDED_BY(mutex_);
  std::map<ObjectPart, RunningFetch> running_fetches_ ABSL_GUARDED_BY(mutex_);
  PushedVolume pushed_ ABSL_GUARDED_BY(mutex_);

  SharedMutex unread_mutex_;
  RecentMap<Hash, uint64_t> unread_sizes_ ABSL_GUARDED_BY(unread_mutex_){131'072};

  ThreadPool pool_{"trace-push", 8, 2 * kMaxTracedReleases};
};

}  // namespace zenith
