#include "replica/replica_collector.h"

#include <algorithm>

#include "base/logging.h"
#include "replica/garbage_collector.h"
#include "replication/node_status.h"

namespace zenith {

ReplicaCollector::ReplicaCollector(Repository* repository, Duration interval, Duration grace_period,
                                   std::function<bool()> can_collect, CollectFunction collect,
                                   std::stop_token stop_token)
    : repository_(*repository),
      can_collect_(std::move(can_collect)),
      collect_(std::move(collect)),
      stop_token_(std::move(stop_token)),
      nonce_(GenerateNonce()),
      periodic_thread_([=, this] { RunPeriodically(interval, grace_period); }) {}

StatusOr<CollectOptions> ReplicaCollector::AuthorizeRequest(std::string_view message) {
  ZENITH_ASSIGN_OR_RETURN(CollectRequest request, DecodeCollectRequest(message));
  const auto head = repository_.GetHead();
  if (head == nullptr) return UnavailableError("the replica has no manifest yet");
  const PublisherKey* publisher = head->key_list.FindPublisher(request.signer);
  if (publisher == nullptr) {
    return UnauthenticatedError("key {} is not a publisher key", request.signer.ToHex());
  }
  if (std::ranges::none_of(publisher->prefixes, &TreePath::empty)) {
    return PermissionDeniedError("gc needs a publisher key for the whole tree");
  }
  const MutexLock lock(mutex_);
  if (request.nonce != nonce_) return UnauthenticatedError("the request's nonce is outdated");
  nonce_ = GenerateNonce();
  return std::move(request.options);
}

void ReplicaCollector::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  if (request.method != "POST") {
    const MutexLock lock(mutex_);
    return responder.Send(MakeTextResponse(200, nonce_));
  }
  // A dropped responder answers 503.
  request_pool_.TrySubmit([this, message = request.body, responder] {
    const StatusOr<CollectOptions> options = AuthorizeRequest(message);
    const StatusOr<CollectReport> report = options.ok() ? collect_(*options) : options.status();
    responder.Send(report.ok() ? MakeJsonResponse(200, EncodeCollectReport(*report))
                               : MakeErrorResponse(report.status()));
  });
}

void ReplicaCollector::RunPeriodically(Duration interval, Duration grace_period) {
  PeriodicTask task(&repository_.file_system(), repository_.state_directory() + "/last-gc",
                    interval);
  while (SleepUnlessStopped(std::chrono::seconds(1), stop_token_)) {
    if (!task.IsDue() || !can_collect_()) continue;
    const auto report = CollectGarbage(&repository_, {.grace_period = grace_period}, stop_token_);
    if (absl::IsCancelled(report.status())) return;
    task.RecordRun();
    if (!report.ok()) {
      LogError("garbage collection failed: {}", report.status());
    } else if (report->removed_objects > 0) {
      LogInfo("garbage collection removed {} objects, {}", report->removed_objects,
              FormatByteSize(report->removed_bytes));
    }
  }
}

}  // namespace zenith
