// The origin's part in site reports: it collects, stores and serves them.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "format/manifest.h"
#include "grid/grid_page.h"
#include "grid/grid_table.h"
#include "http/server.h"

namespace zenith {

// Thread-safe. The HTTP server must stop before this is destroyed.
class GridService {
 public:
  // Returns the current manifest, or an error unless this origin is the repository's current one.
  // Must not block.
  using ManifestGetter = std::function<StatusOr<Manifest>()>;
  // See TraceLearner::FindBundle.
  using BundleFinder =
      std::function<std::optional<Hash>(std::string_view release, uint64_t revision)>;

  GridService(FileSystem& file_system, std::string state_path, ManifestGetter get_manifest,
              ObjectLoader load_object, BundleFinder find_bundle);
  ~GridService();

  // Consumes and answers `request`, and returns true, if it concerns sites. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

 private:
  HttpResponse AcceptReport(const std::string& body);
  HttpResponse AnswerQuery(const HttpRequest& request, uint64_t revision);
  HttpResponse RenderPage(const HttpRequest& request, const Manifest& manifest);
  Status SearchReleases(const Manifest& manifest, int64_t begin_unix_seconds);
  void UpdateReleases(const Manifest& manifest, int64_t begin_unix_seconds);
  void RecordTotals();
  void RunMaintenance(const std::stop_token& stop_token);
  void SaveState();

  FileSystem& file_system_;
  const std::string state_path_;
  const ManifestGetter get_manifest_;
  const ObjectLoader load_object_;
  const BundleFinder find_bundle_;
  std::stop_source stop_source_;
  std::atomic<uint64_t> queued_bytes_ = 0;

  Mutex mutex_;
  GridTable table_ ABSL_GUARDED_BY(mutex_);
  bool has_unsaved_reports_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<GridTotals> history_ ABSL_GUARDED_BY(mutex_);

  // Used on `page_pool_` only.
  std::optional<ObjectRef> searched_root_;
  StatusOr<std::vector<FoundRelease>> releases_;
  std::optional<PeriodBoundary> boundary_;  // Set if `ages_` are those of `releases_`.
  std::vector<ReleaseAge> ages_;

  // One thread each, so that a flood cannot take the cores from publishes.
  ThreadPool report_pool_{"site-reports", 1, kMaxProxyCount};
  ThreadPool query_pool_{"site-queries", 1, 16};
  ThreadPool page_pool_{"site-page", 1, 16};
  std::jthread maintenance_thread_;
};

}  // namespace zenith
