// Keeps a repository in step with its upstreams.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/log_throttle.h"
#include "base/mutex.h"
#include "http/client.h"
#include "replica/synchronizer.h"
#include "replica/timestamp_store.h"
#include "replica/upstream_list.h"
#include "replication/node_status.h"

namespace zenith {

// On a replica's responses: NodeStatus::instance, by which a mirror recognizes its own URL.
inline constexpr std::string_view kInstanceHeader = "Zenith-Instance";

struct FollowerProgress {
  bool has_tried_every_upstream = false;
  // Since the start, the repository has reached the manifest of such an upstream. A copy is a
  // replica, or any server that does not prove its response fresh, such as a static one.
  bool has_reached_origin = false;
  bool has_reached_copy = false;
  // The upstream that has last answered as an origin, if any. One that still does takes precedence.
  std::string origin_url;
  bool is_origin_unreachable = false;  // The last poll of `origin_url` has returned no manifest.
  std::vector<std::string> unreachable_urls;  // All those with such a poll.
  Duration lag{0};  // For how long an upstream has offered a manifest that is not yet stored.
  std::vector<PeerStatus> upstreams;
};

// One thread per upstream long-polls its manifest, so a frozen upstream delays no other. An
// upstream that ignores long polls is asked once per sync interval. Thread-safe. Request a stop
// through `stop_token` before destroying this.
class UpstreamFollower {
 public:
  // `on_progress` runs after each poll and the sync that it caused, and before a sync with an
  // origin or with an upstream that was unreachable.
  UpstreamFollower(Synchronizer* synchronizer, TimestampStore* timestamps, HttpClient* http,
                   UpstreamList* list, std::string own_instance, Duration sync_interval,
                   std::function<void()> on_progress, std::stop_token stop_token);

  // Starts to follow the URLs of `list` that are new. Not for concurrent calls.
  void StartNewUpstreams();
  // Ends the pauses between polls, and makes the next ones return at once.
  void RequestPoll();
  // Ends the syncs that have begun, which then poll again. One from a lost upstream would delay all
  // others until its fetches time out.
  void CancelSyncs();
  FollowerProgress GetProgress() const;

 private:
  struct Upstream {
    PeerStatus status;
    bool has_been_tried = false;
    bool is_poll_requested = false;
    bool has_served_manifest = false;  // In response to the last poll.
    bool is_origin = false;            // According to its last manifest.
    std::optional<MonotonicTime> lag_start_time;
    LogThrottle log_throttle;  // Only the upstream's own thread uses it.
  };

  std::string GetUrl(size_t index) const;
  // Waits for `delay`, or a stop. Returns true, and sooner, after RequestPoll.
  bool WaitForPollRequest(size_t index, Duration delay);
  void FollowUpstream(size_t index);
  StatusOr<HttpClientResponse> PollManifest(size_t index, std::optional<uint64_t> after_revision);
  // Returns the manifest's revision.
  StatusOr<uint64_t> SyncToResponse(size_t index, const HttpClientResponse& response);
  void CopyTimestamp(size_t index, const HttpClientResponse& manifest_response);
  void RecordAttempt(size_t index, bool has_served_manifest, const Status& result);

  Synchronizer& synchronizer_;
  TimestampStore& timestamps_;
  HttpClient& http_;
  UpstreamList& list_;
  const std::string own_instance_;
  const Duration sync_interval_;
  const std::function<void()> on_progress_;
  const std::stop_token stop_token_;
  // At most `sync_interval_`, and short enough to keep the timestamp current.
  std::atomic<Duration> poll_interval_ = sync_interval_;

  mutable Mutex mutex_;
  std::condition_variable_any poll_requested_;
  std::stop_source sync_stop_source_ ABSL_GUARDED_BY(mutex_);
  std::deque<Upstream> upstreams_ ABSL_GUARDED_BY(mutex_);
  std::optional<uint64_t> reached_revision_ ABSL_GUARDED_BY(mutex_);
  std::string origin_url_ ABSL_GUARDED_BY(mutex_);
  bool has_reached_origin_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_reached_copy_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

}  // namespace zenith
