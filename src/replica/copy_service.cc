#include "replica/copy_service.h"

#include <algorithm>

#include "base/metrics.h"
#include "replica/signed_message.h"
#include "replica/synchronizer.h"
#include "replica/tuning.h"
#include "replication/copy_request.h"

namespace zenith {

using namespace replica_tuning;

void CopyService::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  // A dropped responder answers 503.
  request_pool_.TrySubmit([this, message = request.body, responder] {
    const StatusOr<bool> is_finished = StartOrAwaitCopy(message);
    responder.Send(is_finished.ok()
                       ? MakeTextResponse(*is_finished ? 200 : kCopyPendingStatusCode, "")
                       : MakeErrorResponse(is_finished.status()));
  });
}

StatusOr<bool> CopyService::StartOrAwaitCopy(std::string_view message) {
  ZENITH_ASSIGN_OR_RETURN(const SignedMessage request,
                          DecodeSignedMessage(kCopyMessageType, message));
  const auto head = repository_.GetHead();
  if (head == nullptr) return UnavailableError("the replica has no manifest yet");
  if (!head->key_list.HasSigningKey(request.signer)) {
    return UnauthenticatedError("key {} is not a signing key", request.signer.ToHex());
  }
  ZENITH_ASSIGN_OR_RETURN(std::vector<ObjectRef> objects, DecodeCopyRequest(request.payload));
  const Hash id = ComputeHash(request.payload);
  MutexLock lock(mutex_);
  if (!copies_.contains(id)) {
    const auto result = std::make_shared<std::promise<Status>>();
    const auto copy = [this, id, result, objects = std::move(objects)] {
      result->set_value(CopyObjects(objects));
      const MutexLock copy_lock(mutex_);
      copies_.erase(id);
    };
    copies_[id] = result->get_future();
    if (!copy_pool_.TrySubmit(copy)) {
      copies_.erase(id);
      return UnavailableError("too many copies are queued");
    }
  }
  const std::shared_future<Status> result = copies_.at(id);
  lock.unlock();
  if (result.wait_for(kMaxCopyRequestWait) != std::future_status::ready) return false;
  ZENITH_RETURN_IF_ERROR(result.get());
  return true;
}

StatusOr<std::shared_ptr<Fetcher>> CopyService::GetFetcher() {
  // Any other upstream would take the requests for a sign that it has lost objects.
  const std::string url = get_origin_url_();
  if (url.empty()) return FailedPreconditionError("no upstream of the replica is the origin");
  const MutexLock lock(mutex_);
  if (url != fetcher_url_) {
    ZENITH_ASSIGN_OR_RETURN(
        fetcher_, Fetcher::Create(MakeBulkFetcherOptions({url}, parallel_request_count_)));
    fetcher_url_ = url;
  }
  return fetcher_;
}

Status CopyService::CopyObjects(std::vector<ObjectRef> objects) {
  static Counter& copied_bytes = GetCounter("zenith_replica_copied_bytes_total",
                                            "Bytes fetched for publishes before their commit.");
  ObjectStore& store = repository_.objects();
  std::erase_if(objects,
                [&](const ObjectRef& object) { return store.Contains(object).value_or(false); });
  if (objects.empty()) return OkStatus();
  uint64_t byte_count = 0;
  for (const ObjectRef& object : objects) byte_count += object.size;
  // An upload that is never committed must not keep this replica from confirming others.
  ZENITH_RETURN_IF_ERROR(CheckSpaceForUpload(repository_, objects.size(), byte_count, "replica"));
  ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<Fetcher> fetcher, GetFetcher());
  const std::stop_callback on_stop(stop_token_, [&] { fetcher->Stop(); });
  const auto copy_object = [&](size_t index) -> Status {
    const ObjectRef& object = objects[index];
    // A sync or another copy may have stored it meanwhile.
    if (store.Contains(object).value_or(false)) return OkStatus();
    const ObjectRef purge_list = repository_.GetPurgeList();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, fetcher->GetObject(object));
    copied_bytes.Increment(static_cast<double>(bytes.size()));
    repository_.CacheReferences(object, bytes);
    // Copies overlap each other, and would otherwise starve a sweep.
    const SweepBlocker sweep_blocker(&repository_.leases(), SweepBlocker::Mode::kYield);
    const Status status = repository_.StoreFetchedObject(object.hash, bytes, purge_list);
    return absl::IsAborted(status) ? OkStatus() : status;  // A sync fetches it if it is needed.
  };
  return RunInParallel(objects.size(),
                       std::max(1, parallel_request_count_ / kSyncRequestsPerCopyRequest),
                       copy_object);
}

}  // namespace zenith
