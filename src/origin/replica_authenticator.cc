#include "origin/replica_authenticator.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/logging.h"
#include "origin/next_revision.h"
#include "replica/directory_marker.h"

namespace zenith {

ReplicaAuthenticator::ReplicaAuthenticator(const Repository* repository,
                                           const ReplicationOptions* options)
    : repository_(*repository),
      options_(*options),
      is_required_(HasMarker(*repository, kSignedStatusMarker)),
      needs_marker_write_(!is_required_) {
  // An empty or restored directory may have lost the marker, and unsigned statuses cannot disprove
  // that.
  if (!options_.replica_keys.empty() && !IsDirectoryIntact(repository_)) RequireSignatures();
}

StatusSignaturePolicy ReplicaAuthenticator::GetPolicy() const {
  return {options_.replica_keys, is_required_ && !options_.allow_unverified_replicas};
}

void ReplicaAuthenticator::RequireSignatures() {
  if (!is_required_.exchange(true)) LogInfo("the replicas must sign their statuses from now on");
  // After a failure, the next call repeats the write.
  if (needs_marker_write_.exchange(false))
    needs_marker_write_ = !StoreMarker(repository_, kSignedStatusMarker).ok();
}

Status ReplicaAuthenticator::RecordStatus(const std::string& url, bool is_signed) {
  // The policy may have changed since the request began.
  ZENITH_RETURN_IF_ERROR(GetPolicy().CheckStatus(is_signed));
  MutexLock lock(mutex_);
  const bool was_signed =
      std::exchange(is_signed_by_url_.try_emplace(url, true).first->second, is_signed);
  const size_t signed_count =
      std::ranges::count_if(is_signed_by_url_, [](const auto& entry) { return entry.second; });
  lock.unlock();
  if (was_signed && !is_signed) LogWarning("{}", GetWarning());
  if (is_required_ || signed_count == options_.replica_urls.size()) RequireSignatures();
  return OkStatus();
}

std::string ReplicaAuthenticator::GetWarning() const {
  const StatusSignaturePolicy policy = GetPolicy();
  const MutexLock lock(mutex_);
  std::vector<std::string_view> urls;
  for (const auto& [url, is_signed] : is_signed_by_url_) {
    if (!is_signed) urls.push_back(url);
  }
  if (urls.empty() || policy.is_required) return "";
  return fmt::format("the confirmations of {} can be forged: {}", fmt::join(urls, ", "),
                     policy.DescribeUnsignedStatus());
}

}  // namespace zenith
