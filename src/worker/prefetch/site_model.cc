#include "worker/prefetch/site_model.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr std::chrono::seconds kColdPeriod{10};

}  // namespace

bool SiteModel::RecordRequest(const Hash& pack) {
  const MutexLock lock(mutex_);
  return requested_packs_.Insert(pack);
}

void SiteModel::RecordRangeRequest(const Hash& pack) {
  const MutexLock lock(mutex_);
  requested_packs_.Insert(pack);
  partly_requested_packs_.Insert(pack);
}

bool SiteModel::HasRangeRequest(const Hash& pack) const {
  const MutexLock lock(mutex_);
  return partly_requested_packs_.Contains(pack);
}

SiteModel::PackUse SiteModel::RecordRead(const Hash& pack) {
  const bool is_cold = IsCold();
  const MutexLock lock(mutex_);
  if (!read_packs_.Insert(pack)) return PackUse::kRepeated;
  if (!requested_packs_.Contains(pack)) return PackUse::kFirstUnpredicted;
  if (is_cold) last_avoided_miss_time_ = GetMonotonicTime();
  return PackUse::kFirstAfterRequest;
}

bool SiteModel::WasRead(const Hash& pack) const {
  const MutexLock lock(mutex_);
  return read_packs_.Contains(pack);
}

bool SiteModel::IsCold() const {
  const MutexLock lock(mutex_);
  const MonotonicTime last_time = std::max(fetcher_.GetLastMissTime(), last_avoided_miss_time_);
  return last_time != MonotonicTime() && GetMonotonicTime() - last_time < kColdPeriod;
}

void SiteModel::Reset() {
  const MutexLock lock(mutex_);
  requested_packs_.Clear();
  partly_requested_packs_.Clear();
  read_packs_.Clear();
}

}  // namespace zenith
