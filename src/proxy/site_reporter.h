// Reports a site to the origins of its repositories, through their replicas.
#pragma once

#include <list>
#include <set>
#include <thread>

#include "format/trace.h"
#include "grid/site_activity.h"
#include "grid/site_relay.h"
#include "proxy/background_writer.h"
#include "proxy/manifest_cache.h"
#include "proxy/proxy.h"
#include "proxy/traces/release_pusher.h"

namespace zenith {

// Does nothing unless ProxyOptions::site_name is set. Thread-safe, and only Stop and the destructor
// block.
class SiteReporter {
 public:
  struct Sources {
    std::function<std::vector<ManifestCache::UpstreamStatus>()> list_upstreams;
    std::function<std::vector<PushStatus>()> list_pushes;
  };

  SiteReporter(const ProxyOptions& options, HttpClient& http);

  void Start(Sources sources);
  void Stop();  // Call before the sources are destroyed.

  // Makes the proxy's responses ask workers for their reports.
  void AddResponseHeaders(HttpHeaders& headers) const;

  // Call for each request below `upstream_url`. Answers it and returns true if `resource` concerns
  // reports.
  bool TryHandleRequest(const std::string& upstream_url, std::string_view resource,
                        const HttpRequest& request, const HttpResponder& responder);
  // Call for each new revision of an upstream.
  void RecordManifest(const std::string& upstream_url, const Manifest& manifest);
  // Workers up to 0.4.0 reveal their use only in traces.
  void RecordTrace(const std::string& upstream_url, const TraceReport& report);

 private:
  struct Repository {
    std::string name;
    std::map<std::string, std::optional<ObjectRef>> key_lists_by_url;  // Unset until a manifest.
    SiteActivity activity;
    std::string last_error;
    uint64_t saved_change_count = 0;
    bool is_report_due = false;
    bool has_report_task = false;  // In `report_pool_`.
  };
  using RepositoryPtr = std::shared_ptr<Repository>;  // mutex_ guards the object.

  RepositoryPtr FindRepository(const std::string& url) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Moves the upstreams and uses of the later of the two into the earlier.
  void MergeRepositories(const RepositoryPtr& first, const RepositoryPtr& second)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Merges the repositories whose upstreams have different key lists of one chain.
  void MergeLaggingUpstreams();
  HttpResponse AcceptWorkerReport(const std::string& upstream_url, const HttpRequest& request);
  void RunReports(const std::stop_token& stop_token);
  void SendDueReports(const RepositoryPtr& repository, const std::stop_token& stop_token);
  void SendReport(Repository& repository, const std::stop_token& stop_token);
  void LoadState();
  void SaveState();

  const std::string site_name_;
  const std::string proxy_name_;
  const std::string state_path_;
  const std::chrono::milliseconds interval_;
  HttpClient& http_;
  SiteRelay relay_{http_};
  Sources sources_;
  MonotonicTime save_time_;  // Used by `thread_`, and after its end.

  Mutex mutex_;
  std::condition_variable_any report_needed_;
  bool is_report_needed_ ABSL_GUARDED_BY(mutex_) = false;
  std::list<RepositoryPtr> repositories_ ABSL_GUARDED_BY(mutex_);
  BackgroundWriter state_writer_{"the uses at this site"};
  ThreadPool pool_{"worker-reports", 1, 256};
  // So that stalled upstreams delay no other repository. Has at most one task per repository.
  ThreadPool report_pool_{"site-reports", 16, SIZE_MAX};
  std::jthread thread_;
};

}  // namespace zenith
