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
      names_(repository),
      is_required_(HasMarker(*repository, kSignedStatusMarker)),
      needs_marker_write_(!is_required_) {
  // An empty or restored directory may have lost the marker, and unsigned statuses cannot disprove
  // that. Without a key, only the origin's own backup shows that the repository had none.
  if (!options_.replica_keys.empty() && !IsDirectoryIntact(repository_)) RequireSignatures();
  if (HasMarker(repository_, kFollowerMarker)) is_required_ = true;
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

Status ReplicaAuthenticator::CheckName(const std::string& url, const NodeStatus& status) const {
  if (!status.is_signed || status.name == url) return OkStatus();
  const ReplicaNames names = GetNames();
  const auto bound = names.find(url);
  if (bound == names.end() || bound->second == status.name) return OkStatus();
  return UnauthenticatedError(
      "the status is from {}, but {} confirms at this URL; if that replica was replaced, restart "
      "its successor with --url {}",
      Quote(status.name), Quote(bound->second), url);
}

void ReplicaAuthenticator::RejectImpostors(StatusQueryResult& query) {
  const Status write = names_.UpdateNames([&](ReplicaNames& names) {
    for (const NodeResponse& response : query.responses) {
      const NodeStatus& status = response.status;
      if (status.is_signed) names.insert(status.replica_names.begin(), status.replica_names.end());
    }
  });
  for (NodeResponse& response : std::exchange(query.responses, {})) {
    std::vector<std::string>& urls = response.other_urls;
    urls.push_back(response.url);
    std::erase_if(urls, [&](const std::string& url) {
      const Status status = write.ok() ? CheckName(url, response.status) : write;
      if (!status.ok()) query.errors.push_back(fmt::format("{}: {}", url, status));
      return !status.ok();
    });
    if (urls.empty()) continue;
    response.url = urls.back();
    urls.pop_back();
    query.responses.push_back(std::move(response));
  }
}

void ReplicaAuthenticator::RemoveUnlistedNames() {
  const auto is_unlisted = [&](const auto& entry) {
    return std::ranges::count(options_.replica_urls, entry.first) == 0;
  };
  // After a failure, the next start repeats this.
  names_.UpdateNames([&](ReplicaNames& names) { std::erase_if(names, is_unlisted); }).IgnoreError();
}

Status ReplicaAuthenticator::RecordStatus(const std::string& url, const NodeStatus& status) {
  const bool is_signed = status.is_signed;
  // The policy may have changed since the request began.
  ZENITH_RETURN_IF_ERROR(GetPolicy().CheckStatus(is_signed));
  ZENITH_RETURN_IF_ERROR(CheckName(url, status));
  if (is_signed) {
    ZENITH_RETURN_IF_ERROR(
        names_.UpdateNames([&](ReplicaNames& names) { names[url] = status.name; }));
  }
  MutexLock lock(mutex_);
  const bool was_signed =
      std::exchange(is_signed_by_url_.try_emplace(url, true).first->second, is_signed);
  const size_t signed_count =
      std::ranges::count_if(is_signed_by_url_, [](const auto& entry) { return entry.second; });
  lock.unlock();
  if (was_signed && !is_signed) LogWarning("{}", GetWarning());
  if ((is_required_ && !options_.replica_keys.empty()) ||
      signed_count == options_.replica_urls.size())
    RequireSignatures();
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
