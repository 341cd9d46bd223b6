// Copies the uploads of unfinished publishes from the origin, so that their sync is short.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <stop_token>

#include "base/thread_pool.h"
#include "fetch/fetcher.h"
#include "http/server.h"
#include "replica/repository.h"

namespace zenith {

// The copies only save time: they are unreachable until a manifest names them, and a sync fetches
// whatever is missing. Thread-safe. Request a stop through `stop_token` before destroying this.
class CopyService {
 public:
  // `get_origin_url` returns the upstream that is the origin, or an empty string.
  CopyService(Repository* repository, std::function<std::string()> get_origin_url,
              int parallel_request_count, std::stop_token stop_token)
      : repository_(*repository),
        get_origin_url_(std::move(get_origin_url)),
        parallel_request_count_(parallel_request_count),
        stop_token_(std::move(stop_token)) {}

  // Answers a request for kCopyUrlPath. Never blocks.
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);

 private:
  // Returns false if the copy is still running.
  StatusOr<bool> StartOrAwaitCopy(std::string_view message);
  StatusOr<std::shared_ptr<Fetcher>> GetFetcher();
  Status CopyObjects(std::vector<ObjectRef> objects);

  Repository& repository_;
  const std::function<std::string()> get_origin_url_;
  const int parallel_request_count_;
  const std::stop_token stop_token_;

  Mutex mutex_;
  std::string fetcher_url_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<Fetcher> fetcher_ ABSL_GUARDED_BY(mutex_);  // Keeps its connections open.
  // The running copies, by the hash of their request.
  std::map<Hash, std::shared_future<Status>> copies_ ABSL_GUARDED_BY(mutex_);

  // Each publish has one copy at a time, and none waits for another's.
  ThreadPool copy_pool_{"copy", /*max_threads=*/16, /*max_queued_tasks=*/64};
  ThreadPool request_pool_{"copy-request", /*max_threads=*/32, /*max_queued_tasks=*/64};
};

}  // namespace zenith
