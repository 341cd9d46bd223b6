// A replica's part in access traces: it copies the origin's, and forwards reports to it.
#pragma once

#include <atomic>
#include <stop_token>
#include <thread>
#include <vector>

#include "http/client.h"
#include "replica/trace_store.h"
#include "trace/service/report_intake.h"

namespace zenith {

// One thread per upstream follows its index. The newest is served once its bundles and its revision
// are stored. Thread-safe. Stop the HTTP server and request a stop through `stop_token` before
// destroying this.
class TraceMirror {
 public:
  TraceMirror(Repository& repository, HttpClient& http, std::vector<std::string> upstream_urls,
              std::stop_token stop_token);

  // Answers `request` and returns true if it concerns traces. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

 private:
  void FollowUpstream(size_t upstream_index);
  Status CopyIndex(const std::string& url, const VersionedIndex& offered, bool is_from_origin);
  Status CopyBundles(const std::string& url, const VersionedIndex& index);
  void ForwardReport(const HttpRequest& request);

  Repository& repository_;
  HttpClient& http_;
  const std::vector<std::string> upstream_urls_;
  const std::stop_token stop_token_;
  std::atomic<size_t> origin_index_ = 0;  // Of the upstream that gets reports first.
  TraceStore store_{repository_, /*is_origin=*/false};
  Mutex index_mutex_;  // Serializes changes of the store's index.
  ReportIntake intake_{
      [this](const HttpRequest& request, const TraceReport&) { ForwardReport(request); }};
  std::vector<std::jthread> threads_;
};

}  // namespace zenith
