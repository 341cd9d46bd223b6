// The pages of the trace index that the jobs of one mount use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/lru_cache.h"
#include "base/recent_map.h"
#include "trace/service/index_page.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/prefetch_context.h"

namespace zenith {

// Thread-safe; no method blocks.
class TraceIndexCache {
 public:
  explicit TraceIndexCache(const PrefetchContext& context) : context_(context) {}

  // Returns a page that covers `directory` and expires after `min_expiry_time`, or null. So a job
  // that passes its start time fetches each page at most once.
  std::shared_ptr<const IndexPage> FindPage(std::string_view directory,
                                            MonotonicTime min_expiry_time);

  // Returns the directory whose page is most likely to cover `directory`.
  std::string SelectScope(std::string_view directory);

  // Concurrent calls for one `scope` share a request. If it fails, the expired page is renewed, or
  // an empty one stands in. `on_done` runs once, on any thread, possibly inside the call.
  void FetchPage(const std::string& scope, std::function<void()> on_done) {
    StartFetch(scope, MakePageUrlPath(scope), std::move(on_done));
  }
  // Like FetchPage for the page of `directory`, unless that is a whole index with a long lifetime,
  // or was just refreshed for `revision`. No HTTP cache answers with a page from before it has seen
  // `revision`.
  void RefreshPage(std::string_view directory, uint64_t revision, std::function<void()> on_done);

  // Runs `task` after `delay`, on a thread that must not block.
  void Schedule(Duration delay, std::function<void()> task) {
    context_.fetcher().Schedule(delay, std::move(task));
  }

 private:
  struct CachedPage {
    std::shared_ptr<const IndexPage> page;
    MonotonicTime expiry_time;
  };

  bool TryAdmitRefresh(const std::string& scope, const std::string& url);
  void StartFetch(const std::string& scope, const std::string& url, std::function<void()> on_done);
  // Repeats a request that times out, on the best route at that time and with twice the timeout.
  void SendRequest(const std::string& scope, const std::string& url,
                   std::chrono::seconds stall_timeout);
  void FinishFetch(const std::string& scope, const StatusOr<HttpClientResponse>& response);

  const PrefetchContext& context_;
  LruCache<std::string, CachedPage> pages_{GetShareBytes(kTraceMemory) / 8};  // By scope.
  std::atomic<bool> has_page_ = false;

  Mutex mutex_;
  // By scope. The limits on jobs and on their pending requests bound it.
  absl::flat_hash_map<std::string, std::vector<std::function<void()>>> callbacks_
      ABSL_GUARDED_BY(mutex_);
  RecentMap<size_t, MonotonicTime> refresh_times_ ABSL_GUARDED_BY(mutex_){256};  // By URL's hash.
};

}  // namespace zenith
