#include "origin/purge/upload_filter.h"

#include <algorithm>

#include "format/catalog_codec.h"
#include "format/catalog_columns.h"
#include "origin/purge/catalog_redactor.h"

namespace zenith {
namespace {

bool HoldsPurgedData(std::string_view bytes, const UploadFilter::Interval::Purge& purge) {
  if (bytes.starts_with(kCatalogMagic)) {
    if (const StatusOr<ListingPtr> listing = DecodeCatalog(bytes); listing.ok())
      return RedactListing(*listing, purge.content_hashes) != *listing;
  }
  return !purge.fingerprints.hashes().empty() && ContainsFingerprint(bytes, purge.fingerprints) &&
         !IsMetadataObject(bytes);
}

}  // namespace

std::shared_ptr<const UploadFilter::Interval> UploadFilter::GetCurrentInterval() const {
  const MutexLock lock(mutex_);
  return current_;
}

Status UploadFilter::StoreUnlessPurged(const Interval& interval, std::string_view bytes,
                                       const std::function<Status()>& store) {
  std::vector<std::shared_ptr<const Interval::Purge>> purges;
  MutexLock lock(mutex_);
  for (const Interval* next = &interval; next != nullptr; next = next->next.get()) {
    if (next->purge != nullptr) purges.push_back(next->purge);
  }
  const auto store_number = running_stores_.insert(next_store_number_++).first;
  lock.unlock();
  const bool has_content = std::ranges::any_of(
      purges, [&](const auto& purge) { return HoldsPurgedData(bytes, *purge); });
  Status status = has_content
                      ? AbortedError(
                            "conflict: this change began before a purge ended, and uploads a part "
                            "of the purged content; nothing was committed")
                      : store();
  lock.lock();
  running_stores_.erase(store_number);
  store_finished_.notify_all();
  return status;
}

void UploadFilter::BeginPurge(const Fingerprints& fingerprints,
                              const std::set<Hash>& content_hashes) {
  auto copy =
      std::make_shared<const Interval::Purge>(Interval::Purge{fingerprints, content_hashes});
  MutexLock lock(mutex_);
  current_->purge = std::move(copy);
  const uint64_t first_checked_number = next_store_number_;
  store_finished_.wait(lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return running_stores_.empty() || *running_stores_.begin() >= first_checked_number;
  });
}

void UploadFilter::EndPurge() {
  const MutexLock lock(mutex_);
  if (current_->purge == nullptr) return;
  current_->next = std::make_shared<Interval>();
  current_ = std::shared_ptr(current_->next);
}

}  // namespace zenith
