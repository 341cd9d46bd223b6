// The origin's part in site reports: it collects, stores and serves them.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "grid/grid_table.h"
#include "http/server.h"

namespace zenith {

// Thread-safe. The HTTP server must stop before this is destroyed.
class GridService {
 public:
  // Returns the current revision, or an error unless this origin is the repository's current one.
  // Must not block.
  using RevisionGetter = std::function<StatusOr<uint64_t>()>;

  GridService(FileSystem& file_system, std::string state_path, RevisionGetter get_revision);
  ~GridService();

  // Consumes and answers `request`, and returns true, if it concerns sites. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

 private:
  HttpResponse AcceptReport(const std::string& body);
  HttpResponse AnswerQuery(const HttpRequest& request, uint64_t revision);
  void RunMaintenance(const std::stop_token& stop_token);
  void SaveState();

  FileSystem& file_system_;
  const std::string state_path_;
  const RevisionGetter get_revision_;
  std::atomic<uint64_t> queued_bytes_ = 0;

  Mutex mutex_;
  GridTable table_ ABSL_GUARDED_BY(mutex_);
  bool has_unsaved_reports_ ABSL_GUARDED_BY(mutex_) = false;

  // One thread each, so that a flood cannot take the cores from publishes.
  ThreadPool report_pool_{"site-reports", 1, kMaxProxyCount};
  ThreadPool query_pool_{"site-queries", 1, 16};
  std::jthread maintenance_thread_;
};

}  // namespace zenith
