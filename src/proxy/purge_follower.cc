#include "proxy/purge_follower.h"

#include "base/logging.h"
#include "catalog/purge_list.h"
#include "http/protocol.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kRetryDelay = std::chrono::seconds(2);

}  // namespace

void PurgeFollower::HandleManifest(const std::string& upstream_url, const Manifest& manifest) {
  const MutexLock lock(mutex_);
  if (manifest.purge_revision != 0 || upstreams_.contains(upstream_url)) {
    upstreams_[upstream_url].manifest = manifest;
  }
}

uint64_t PurgeFollower::GetCompletedRevision(const std::string& upstream_url) const {
  const MutexLock lock(mutex_);
  const auto found = upstreams_.find(upstream_url);
  return found == upstreams_.end() ? 0 : found->second.completed_revision;
}

Status PurgeFollower::ApplyPurgeList(const std::string& upstream_url, const Manifest& manifest,
                                     const std::stop_token& stop_token) {
  const TreeReader reader([&](const ObjectRef& object) {
    return client_.FetchBody({.url = upstream_url + MakeObjectUrlPath(object.hash),
                              .max_response_bytes = std::min(object.size, kMaxObjectBytes)},
                             stop_token);
  });
  ZENITH_ASSIGN_OR_RETURN(packs_by_upstream_[upstream_url], ListPurgedPacks(reader, manifest));
  std::vector<Hash> all_packs;
  for (const auto& [url, packs] : packs_by_upstream_) {
    all_packs.insert(all_packs.end(), packs.begin(), packs.end());
  }
  return cache_.SetPurgedPacks(all_packs);
}

void PurgeFollower::Run(const std::stop_token& stop_token) {
  LogThrottle log_throttle;
  for (Duration delay = kPollInterval; SleepUnlessStopped(delay, stop_token);) {
    delay = kPollInterval;
    MutexLock lock(mutex_);
    // No element of `upstreams_` is ever erased, so the iterator stays valid without the lock.
    for (auto& [url, upstream] : upstreams_) {
      if (upstream.manifest.purge_revision == upstream.completed_revision) continue;
      const Manifest manifest = upstream.manifest;
      lock.unlock();
      const Status status = ApplyPurgeList(url, manifest, stop_token);
      lock.lock();
      if (status.ok()) {
        upstream.completed_revision = manifest.purge_revision;
      } else if (delay = kRetryDelay; log_throttle.ShouldLog(status)) {
        LogWarning("cannot complete the purge of revision {} of {}: {}", manifest.purge_revision,
                   url, status);
      }
    }
  }
}

}  // namespace zenith
