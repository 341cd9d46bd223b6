// A proxy's part in access traces: it serves the index, forwards reports and pushes releases.
#pragma once

#include <atomic>
#include <nlohmann/json_fwd.hpp>
#include <thread>
#include <unordered_map>

#include "base/mutex.h"
#include "proxy/background_writer.h"
#include "proxy/proxy.h"
#include "proxy/traces/live_table.h"
#include "proxy/traces/release_pusher.h"
#include "trace/service/index_server.h"
#include "trace/service/report_intake.h"

namespace zenith {

// One thread per upstream follows its index: from the start for an allowed URL, and from the first
// request for a repository below one. Thread-safe. To shut down, stop the HTTP server, call Stop,
// and stop the client of `fetcher`.
class SiteTraces {
 public:
  // Told of each admitted report, on a thread that may block.
  using ReportObserver = std::function<void(const std::string& upstream_url, const TraceReport&)>;

  SiteTraces(const ProxyOptions& options, PartCache& cache, PartFetcher& fetcher,
             SharedObjectLog& shared_objects, std::unique_ptr<HttpClient> http,
             ReportObserver on_report);

  void Stop();

  // Starts to follow the index of a repository below an allowed URL, before any request for it.
  // With a `stop_token`, it is a published replica, which is followed until that stops. Never
  // blocks: if the thread for a published replica cannot start, that is tried again later.
  void FollowRepository(const std::string& url, const std::stop_token& stop_token = {});

  void RecordManifest(const std::string& upstream_url, const Manifest& manifest) {
    repository_ids_.RecordManifest(upstream_url, manifest);
  }

  // Answers a GET or POST of the traces of `upstream_url`. Never blocks.
  void HandleRequest(const std::string& upstream_url, HttpRequest request,
                     const HttpResponder& responder);

  // Likewise for kLiveTracesUrlPath.
  void HandleLiveRequest(const std::string& upstream_url, HttpRequest request,
                         const HttpResponder& responder) {
    live_traces_.HandleRequest(repository_ids_.GetId(upstream_url), std::move(request), responder);
  }

  // Call for each request of an object. Never blocks.
  void RecordObjectRequest(const std::string& upstream_url, const Hash& object,
                           const HttpRequest& request);

  // Returns the "prefetch" member of the proxy's status.
  nlohmann::json DescribePushes() const;
  std::vector<PushStatus> ListPushes() const { return pusher_.ListStatuses(); }

 private:
  struct Upstream {
    std::string url;
    bool is_configured = false;
    std::atomic<bool> is_healthy = true;
    std::stop_token stop_token;
    std::atomic<bool> has_ended = false;
    std::atomic<MonotonicTime> last_request_time = GetMonotonicTime();
    TraceIndexServer index_server;
    // The releases of the index. Guarded by upstreams_mutex_.
    std::unordered_multimap<Hash, TraceIndexEntry, absl::Hash<Hash>> releases_by_bundle;
    std::jthread thread;
  };

  // Returns null if there are too many, if no thread can start now, or after Stop.
  std::shared_ptr<Upstream> FindOrAddUpstream(const std::string& url, bool is_configured,
                                              const std::stop_token& stop_token = {});
  void AddConfiguredUpstream(const std::string& url, const std::stop_token& stop_token);
  std::shared_ptr<Upstream> FindUpstream(const std::string& url);
  void FollowUpstream(Upstream& upstream);
  void ConsumeReport(const HttpRequest& request, const TraceReport& report);
  void UpdatePushes(const Upstream& upstream, const ReleaseMap& previous);
  void UpdateUsage(const std::string& upstream_url, const ReleaseMap& releases)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(usage_mutex_);
  void SaveUsage() ABSL_EXCLUSIVE_LOCKS_REQUIRED(usage_mutex_);
  void RecordShard(const HttpRequest& request);
  SiteShard GetShard();

  const ReportObserver on_report_;
  const std::string usage_path_;
  const std::vector<Url> siblings_;
  const std::unique_ptr<HttpClient> http_;
  std::stop_source stop_source_;
  RepositoryIds repository_ids_;

  BackgroundWriter usage_writer_{"the releases that this site runs"};
  Mutex usage_mutex_;  // Held for a pass over an index, so no event loop takes it.
  SiteUsage usage_ ABSL_GUARDED_BY(usage_mutex_);
  SiteUsage saved_usage_ ABSL_GUARDED_BY(usage_mutex_);
  // The directories in which jobs have read, by a hash of the repository's ID and the path. The
  // index tells only later which of them are releases.
  RecentMap<size_t, std::shared_ptr<const SiteUsage::Release>> used_directories_
      ABSL_GUARDED_BY(usage_mutex_){131'072};

  SharedMutex upstreams_mutex_;
  std::map<std::string, std::shared_ptr<Upstream>> upstreams_ ABSL_GUARDED_BY(upstreams_mutex_);
  SiteShard shard_ ABSL_GUARDED_BY(upstreams_mutex_);

  LiveTraceTable live_traces_;
  ReleasePusher pusher_;
  std::optional<ReportIntake> intake_;
};

}  // namespace zenith
