// The proxy's copies of its upstreams' manifests.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"
#include "format/manifest.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/server.h"

namespace zenith {

// Keeps one manifest per base URL, and long-polls that upstream whether or not workers ask for it,
// so that their requests are answered from memory and are at most one WAN trip behind. A copy is
// served with its Age until its lifetime ends or a poll fails. It is not authenticated here:
// workers do that. Its ManifestEvidence is passed on, with the timestamp file of a static server.
//
// While an upstream is unresponsive and another has a newer revision of a repository with the same
// name, long polls of the unresponsive one are answered at once, which makes workers ask their
// other replicas. A response never holds another upstream's manifest.
//
// Thread-safe. Call Stop, then stop `client`, before destroying it.
class ManifestCache {
 public:
  // Receives each new, unverified revision of an upstream. Must not block or call this object.
  using RevisionObserver = std::function<void(const std::string& upstream_url, const Manifest&)>;

  ManifestCache(HttpClient* client, RevisionObserver on_revision)
      : client_(*client), on_revision_(std::move(on_revision)) {}

  // Starts to poll `upstream_url` without a worker's request. If `is_configured`, only `stop_token`
  // ends that.
  void FollowUpstream(const std::string& upstream_url, bool is_configured,
                      std::stop_token stop_token = {});
  // Returns the other upstreams that are polled while no worker asks for them.
  std::vector<std::string> ListFollowedUrls() const;

  // Answers a request for the manifest of `upstream_url`. Never blocks.
  void HandleRequest(const std::string& upstream_url, const HttpRequest& request,
                     const HttpResponder& responder);

  struct UpstreamStatus {
    std::string url;
    std::string repository_name;  // Empty if unknown.
    std::optional<uint64_t> revision;
    Status last_result;
    std::string manifest_text;  // These two are set with `revision`.
    ObjectRef key_list;
    Duration latency = Duration::max();
  };
  std::vector<UpstreamStatus> GetUpstreamStatuses() const;

  struct Replica {
    std::string url;
    uint64_t revision = 0;
    Duration latency{0};
  };
  // Returns `upstream_url`, and then the other working upstreams with the same key list whose
  // manifests workers have lately asked for. Empty unless `upstream_url` works.
  std::vector<Replica> ListReplicas(const std::string& upstream_url) const;

  void Stop();

 private:
  struct Upstream;
  struct Waiter;
  using UpstreamPointer = std::shared_ptr<Upstream>;

  UpstreamPointer FindOrAddUpstream(const std::string& url) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ServeWaiter(const UpstreamPointer& upstream, Waiter waiter)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool NeedsPolling(Upstream& upstream) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartFetch(const UpstreamPointer& upstream) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartPoll(const UpstreamPointer& upstream) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void FetchTimestampIfDue(const UpstreamPointer& upstream) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordResult(const UpstreamPointer& upstream, MonotonicTime start_time,
                    StatusOr<HttpClientResponse> result) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ProbeLaggingUpstreams(const std::string& repository_name, uint64_t revision)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReleaseLongPolls(const UpstreamPointer& upstream) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  HttpClient& client_;
  const RevisionObserver on_revision_;
  mutable Mutex mutex_;  // Also guards every Upstream.
  std::map<std::string, UpstreamPointer> upstreams_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> followed_urls_ ABSL_GUARDED_BY(mutex_);  // Excludes the configured ones.
  uint64_t long_poll_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace zenith
