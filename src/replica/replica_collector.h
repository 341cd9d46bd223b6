// Garbage collection in a running replica: periodic, and on a signed request.
#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "http/server.h"
#include "replica/collect_messages.h"
#include "replica/periodic_task.h"
#include "replica/repository.h"

namespace zenith {

// Thread-safe. Request a stop through `stop_token` before destroying this.
class ReplicaCollector {
 public:
  using CollectFunction = std::function<StatusOr<CollectReport>(const CollectOptions&)>;

  // A request runs `collect`. A periodic collection waits until `can_collect`. An `interval` of
  // zero disables it.
  ReplicaCollector(Repository* repository, Duration interval, Duration grace_period,
                   std::function<bool()> can_collect, CollectFunction collect,
                   std::stop_token stop_token);

  // Answers a request for kCollectUrlPath. Never blocks.
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);

 private:
  StatusOr<CollectOptions> AuthorizeRequest(std::string_view message);
  void RunPeriodically(Duration interval, Duration grace_period);

  Repository& repository_;
  const std::function<bool()> can_collect_;
  const CollectFunction collect_;
  const std::stop_token stop_token_;
  Mutex mutex_;
  std::string nonce_ ABSL_GUARDED_BY(mutex_);
  ThreadPool request_pool_{"gc", /*max_threads=*/2, /*max_queued_tasks=*/4};
  std::jthread periodic_thread_;
};

}  // namespace zenith
