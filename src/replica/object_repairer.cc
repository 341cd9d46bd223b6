#include "replica/object_repairer.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "http/protocol.h"

namespace zenith {
namespace {

// A reader waits for the repair, and has other replicas to turn to.
constexpr std::chrono::milliseconds kConnectTimeout{2'000};
constexpr std::chrono::milliseconds kStallTimeout{3'000};
constexpr std::chrono::milliseconds kTotalTimeout{120'000};
// The next scrub finds the objects beyond this number again.
constexpr size_t kMaxDamagedObjectCount = 100'000;

}  // namespace

StatusOr<std::string> ObjectRepairer::Download(const std::string& url, const Hash& hash) {
  HttpClientRequest request;
  request.url = url + MakeObjectUrlPath(hash);
  request.headers.Add(kRepairHeader, "1");
  request.max_response_bytes = kMaxObjectBytes;
  request.connect_timeout = kConnectTimeout;
  request.stall_timeout = kStallTimeout;
  request.total_timeout = kTotalTimeout;
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, http_.Send(std::move(request), stop_token_));
  ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), url));
  if (ComputeHash(response.body) != hash) return DataLossError("{} sent a damaged copy", url);
  return std::move(response.body);
}

Status ObjectRepairer::Repair(const Hash& hash) {
  static Counter& repair_count =
      GetCounter("zenith_object_repairs_total", "Absent or damaged objects fetched again.");
  Status error = NotFoundError("no other node has object {}", hash);
  for (const std::string& url : list_source_urls_()) {
    const StatusOr<std::string> bytes = Download(url, hash);
    if (!bytes.ok()) {
      if (!absl::IsNotFound(bytes.status())) error = bytes.status();
      continue;
    }
    const uint64_t lost_object_count = objects_.GetLostObjectCount();
    ZENITH_RETURN_IF_ERROR(objects_.Put(hash, *bytes));
    ZENITH_RETURN_IF_ERROR(objects_.Sync(lost_object_count));
    repair_count.Increment();
    const std::lock_guard lock(mutex_);
    if (damaged_objects_.erase(hash) > 0) LogInfo("repaired object {} from {}", hash, url);
    return OkStatus();
  }
  return error;
}

void ObjectRepairer::StartRepair(const Hash& hash, Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    std::vector<Callback>& callbacks = callbacks_[hash];
    callbacks.push_back(std::move(callback));
    if (callbacks.size() > 1) return;
  }
  if (!pool_.TrySubmit([this, hash] { FinishRepair(hash, Repair(hash)); })) {
    FinishRepair(hash, UnavailableError("too many repairs are queued"));
  }
}

void ObjectRepairer::FinishRepair(const Hash& hash, const Status& status) {
  std::unique_lock lock(mutex_);
  const auto waiting = callbacks_.extract(hash);
  lock.unlock();
  for (const Callback& callback : waiting.mapped()) callback(status);
}

void ObjectRepairer::ReportDamage(const Hash& hash, const Status& error) {
  static Counter& damage_count = GetCounter("zenith_object_damage_total",
                                            "Stored objects found absent, damaged or unreadable.");
  const std::lock_guard lock(mutex_);
  if (damaged_objects_.size() >= kMaxDamagedObjectCount) return;
  if (absl::IsDataLoss(error)) objects_.SetDamaged(hash, true);
  if (!damaged_objects_.insert(hash).second) return;
  damage_count.Increment();
  LogError("stored object {} needs repair: {}", hash, error);
}

void ObjectRepairer::RetryRepairs() {
  std::unique_lock lock(mutex_);
  const std::vector<Hash> hashes(damaged_objects_.begin(), damaged_objects_.end());
  lock.unlock();
  for (const Hash& hash : hashes) {
    if (stop_token_.stop_requested()) return;
    // `zenith check` or a publish may have replaced it.
    const auto file = objects_.OpenObject(hash);
    if (file.ok() && VerifyObjectFile(**file, hash).ok()) {
      objects_.SetDamaged(hash, false);
      const std::lock_guard erase_lock(mutex_);
      damaged_objects_.erase(hash);
    } else {
      Repair(hash).IgnoreError();
    }
  }
}

uint64_t ObjectRepairer::GetDamagedCount() const {
  const std::lock_guard lock(mutex_);
  return damaged_objects_.size();
}

void ObjectRepairer::ClearDamageRecords() {
  const std::lock_guard lock(mutex_);
  damaged_objects_.clear();
}

}  // namespace zenith
