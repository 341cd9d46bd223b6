// A replica's part in access traces: it copies the origin's, and forwards reports to it.
#pragma once

#include <map>
#include <stop_token>
#include <thread>
#include <vector>

#include "http/client.h"
#include "replica/trace_store.h"
#include "replica/upstream_list.h"
#include "trace/service/report_intake.h"

namespace zenith {

// One thread per upstream follows its index. The newest is served once its bundles and its revision
// are stored. Thread-safe. Stop the HTTP server and request a stop through `stop_token` before
// destroying this.
class TraceMirror {
 public:
  TraceMirror(Repository& repository, HttpClient& http, const UpstreamList& upstreams,
              std::stop_token stop_token)
      : repository_(repository),
        http_(http),
        upstreams_(upstreams),
        stop_token_(std::move(stop_token)) {}

  // Starts to follow the URLs of `upstreams` that are new. Not for concurrent calls.
  void StartNewUpstreams();

  // Answers `request` and returns true if it concerns traces. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

 private:
  void FollowUpstream(const std::string& url);
  Status CopyIndex(const std::string& url, const VersionedIndex& offered, bool is_from_origin);
  void ForwardReport(const HttpRequest& request);

  Repository& repository_;
  HttpClient& http_;
  const UpstreamList& upstreams_;
  const std::stop_token stop_token_;
  Mutex origin_mutex_;
  std::string origin_url_ ABSL_GUARDED_BY(origin_mutex_);  // Gets reports first.
  TraceStore store_{repository_, /*is_origin=*/false};
  Mutex index_mutex_;  // Serializes changes of the store's index.
  ReportIntake intake_{
      [this](const HttpRequest& request, const TraceReport&) { ForwardReport(request); }};
  std::map<std::string, std::jthread> threads_;  // By URL.
};

}  // namespace zenith
