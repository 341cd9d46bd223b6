#include "replica/object_repairer.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "http/manifest_evidence.h"
#include "http/protocol.h"
#include "replica/tuning.h"

namespace zenith {

using namespace replica_tuning;

StatusOr<std::string> ObjectRepairer::Download(const std::string& url, const Hash& hash,
                                               const SourceCondition& condition,
                                               bool& is_irreparable) {
  HttpClientRequest request;
  request.url = url + MakeObjectUrlPath(hash);
  request.headers.Add(kRepairHeader, "1");
  if (condition.after_revision)
    request.headers.Add(kAfterRevisionHeader, std::to_string(*condition.after_revision));
  if (condition.purge_revision > 0)
    request.headers.Add(kPurgeRevisionHeader, std::to_string(condition.purge_revision));
  request.max_response_bytes = kMaxObjectBytes;
  request.connect_timeout = kRepairConnectTimeout;
  request.stall_timeout = kRepairStallTimeout;
  request.reconnect_delay = kReconnectDelay;
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, http_.Send(std::move(request), stop_token_));
  is_irreparable |= response.headers.Contains(kIrreparableHeader);
  if (absl::IsDataLoss(response.ToStatus())) return NotFoundError("{} has no intact copy", url);
  ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), url));
  // A web server ignores the condition, and so does not repeat it.
  if (response.headers.GetNumber(kPurgeRevisionHeader).value_or(0) < condition.purge_revision)
    return UnavailableError("{} has not confirmed purge {}", url, condition.purge_revision);
  if (ComputeHash(response.body) != hash) return DataLossError("{} sent a corrupt copy", url);
  return std::move(response.body);
}

StatusOr<std::string> ObjectRepairer::DownloadOrDemoteSource(const std::string& url,
                                                             const Hash& hash,
                                                             const SourceCondition& condition,
                                                             bool& is_irreparable) {
  const MonotonicTime start_time = GetMonotonicTime();
  StatusOr<std::string> bytes = Download(url, hash, condition, is_irreparable);
  if (const auto now = GetMonotonicTime();
      !bytes.ok() && now - start_time >= kRepairConnectTimeout) {
    const MutexLock lock(mutex_);
    demotion_end_times_[url] = now + kSourceDemotionTime;
  }
  return bytes;
}

std::vector<std::string> ObjectRepairer::ListSourcesInOrder(const SourceLister& list_urls) {
  std::vector<std::string> urls = list_urls();
  const MutexLock lock(mutex_);
  absl::erase_if(demotion_end_times_,
                 [now = GetMonotonicTime()](const auto& entry) { return entry.second <= now; });
  std::stable_partition(urls.begin(), urls.end(), [&](const std::string& url) {
    mutex_.AssumeHeld();
    return !demotion_end_times_.contains(url);
  });
  return urls;
}

Status ObjectRepairer::Repair(const Hash& hash) {
  return FetchObject(hash, StorePolicy::kAlways, {}).status();
}

Status ObjectRepairer::RepairMarked(const Hash& hash) {
  return FetchObject(hash, StorePolicy::kIfMarked, {}).status();
}

StatusOr<std::string> ObjectRepairer::Fetch(const Hash& hash) {
  ZENITH_ASSIGN_OR_RETURN(const HttpBody body, FetchObject(hash, StorePolicy::kNever, {}));
  return std::string(body.bytes());
}

bool ObjectRepairer::IsIrreparableAt(const Hash& hash, uint64_t revision) {
  const SourceCondition condition{revision > 0 ? std::optional(revision - 1) : std::nullopt};
  bool is_irreparable = false;
  for (const std::string& url : ListSourcesInOrder(list_source_urls_)) {
    if (Download(url, hash, condition, is_irreparable).ok() || is_irreparable) break;
  }
  return is_irreparable;
}

StatusOr<HttpBody> ObjectRepairer::StoreCopy(const Hash& hash, std::string bytes,
                                             StorePolicy policy, const ObjectRef& purge_list,
                                             const std::string& source_url) {
  static Counter& repair_count =
      GetCounter("zenith_object_repairs_total", "Absent or corrupt objects fetched again.");
  // A source has the object, even if storing it fails.
  objects_.SetDenied(hash, false);
  objects_.SetIrreparable(hash, false);
  const bool was_corrupt = objects_.IsCorrupt(hash);
  const uint64_t lost_object_count = objects_.GetLostObjectCount();
  ZENITH_RETURN_IF_ERROR(
      repository_.StoreFetchedObject(hash, bytes, purge_list, policy == StorePolicy::kIfMarked));
  ZENITH_RETURN_IF_ERROR(objects_.Sync(lost_object_count));
  repair_count.Increment();
  if (was_corrupt) LogInfo("repaired object {} from {}", hash, source_url);
  return HttpBody::FromString(std::move(bytes));
}

StatusOr<HttpBody> ObjectRepairer::FetchObject(const Hash& hash, StorePolicy policy,
                                               const SourceCondition& condition) {
  const ObjectRef purge_list = repository_.GetPurgeList();
  Status error = NotFoundError("no other node has object {}", hash);
  bool is_irreparable = false;
  for (const std::string& url : ListSourcesInOrder(list_source_urls_)) {
    StatusOr<std::string> bytes = DownloadOrDemoteSource(url, hash, condition, is_irreparable);
    if (!bytes.ok()) {
      if (!absl::IsNotFound(bytes.status())) error = bytes.status();
      continue;
    }
    if (policy == StorePolicy::kNever) return HttpBody::FromString(*std::move(bytes));
    return StoreCopy(hash, *std::move(bytes), policy, purge_list, url);
  }
  if (policy == StorePolicy::kNever) return error;
  // A source that does not answer disproves nothing that an earlier attempt has established.
  if (absl::IsNotFound(error) || is_irreparable) {
    objects_.SetDenied(hash, true);
    objects_.SetIrreparable(hash, is_origin_() || is_irreparable);
  } else if (list_fallback_urls_) {
    for (const std::string& url : ListSourcesInOrder(list_fallback_urls_)) {
      StatusOr<std::string> bytes = DownloadOrDemoteSource(url, hash, condition, is_irreparable);
      if (bytes.ok()) return StoreCopy(hash, *std::move(bytes), policy, purge_list, url);
    }
  }
  return error;
}

bool ObjectRepairer::ShouldAskSources(const Hash& hash) {
  if (const MonotonicTime now = GetMonotonicTime(); now >= absence_period_end_) {
    absent_objects_.clear();
    absence_period_end_ = now + kAbsencePeriod;
  }
  return !absent_objects_.contains(hash) &&
         (absent_objects_.size() < kMaxAbsentObjectsPerPeriod || objects_.IsCorrupt(hash));
}

void ObjectRepairer::StartDownload(const Hash& hash, std::optional<uint64_t> head_revision,
                                   Callback callback) {
  MutexLock lock(mutex_);
  if (!ShouldAskSources(hash)) {
    lock.unlock();
    return callback(NotFoundError("no object {}", hash));
  }
  std::vector<Callback>& callbacks = callbacks_[hash];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  lock.unlock();
  const auto download = [this, hash, head_revision] {
    // Read first, because the startup check may set the mark until it finishes.
    const bool is_mark_reliable = is_startup_check_finished_;
    const bool is_needed = objects_.IsCorrupt(hash);
    SourceCondition condition{is_mark_reliable && !is_needed ? head_revision : std::nullopt};
    if (const auto head = repository_.GetHead(); head != nullptr && !is_needed)
      condition.purge_revision = head->manifest.purge_revision;
    const StorePolicy policy = is_needed ? StorePolicy::kIfMarked : StorePolicy::kNever;
    FinishDownload(hash, FetchObject(hash, policy, condition));
  };
  if (!pool_.TrySubmit(download)) {
    FinishDownload(hash, UnavailableError("too many repairs are queued"));
  }
}

void ObjectRepairer::FinishDownload(const Hash& hash, const StatusOr<HttpBody>& body) {
  if (!body.ok() && !objects_.IsCorrupt(hash)) has_unexplained_absence_ = true;
  MutexLock lock(mutex_);
  if (absl::IsNotFound(body.status())) absent_objects_.insert(hash);
  const auto waiting = callbacks_.extract(hash);
  lock.unlock();
  for (const Callback& callback : waiting.mapped()) callback(body);
}

}  // namespace zenith
