#include "origin/purge/upload_filter.h"

#include <algorithm>

namespace zenith {

std::shared_ptr<const UploadFilter::Interval> UploadFilter::GetCurrentInterval() const {
  const MutexLock lock(mutex_);
  return current_;
}

Status UploadFilter::StoreUnlessPurged(const Interval& interval, std::string_view bytes,
                                       const std::function<Status()>& store) {
  std::vector<std::shared_ptr<const Fingerprints>> purges;
  MutexLock lock(mutex_);
  for (const Interval* next = &interval; next != nullptr; next = next->next.get()) {
    if (next->fingerprints != nullptr) purges.push_back(next->fingerprints);
  }
  const auto store_number = running_stores_.insert(next_store_number_++).first;
  lock.unlock();
  const bool has_content = std::ranges::any_of(
      purges, [&](const auto& fingerprints) { return ContainsFingerprint(bytes, *fingerprints); });
  Status status = has_content && !IsMetadataObject(bytes)
                      ? AbortedError(
                            "conflict: this change began before a purge ended, and uploads a part "
                            "of the purged content; nothing was committed")
                      : store();
  lock.lock();
  running_stores_.erase(store_number);
  store_finished_.notify_all();
  return status;
}

void UploadFilter::BeginPurge(const Fingerprints& fingerprints) {
  if (fingerprints.hashes().empty()) return;
  auto copy = std::make_shared<const Fingerprints>(fingerprints);
  MutexLock lock(mutex_);
  current_->fingerprints = std::move(copy);
  const uint64_t first_checked_number = next_store_number_;
  store_finished_.wait(lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return running_stores_.empty() || *running_stores_.begin() >= first_checked_number;
  });
}

void UploadFilter::EndPurge() {
  const MutexLock lock(mutex_);
  if (current_->fingerprints == nullptr) return;
  current_->next = std::make_shared<Interval>();
  current_ = std::shared_ptr(current_->next);
}

}  // namespace zenith
