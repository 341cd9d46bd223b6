#include "proxy/purge_follower.h"

#include "base/bounded_json.h"
#include "base/logging.h"
#include "catalog/purge_list.h"
#include "format/trust.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kRetryDelay = std::chrono::seconds(2);
constexpr std::chrono::seconds kStatusTimeout{5};

}  // namespace

uint64_t PurgeFollower::GetCompletedRevision(const std::string& upstream_url) const {
  const MutexLock lock(mutex_);
  const auto found = completed_revisions_.find(upstream_url);
  return found == completed_revisions_.end() ? 0 : found->second;
}

bool PurgeFollower::IsUpstreamSweeping(const std::string& upstream_url, const Manifest& manifest,
                                       const std::stop_token& stop_token) {
  const StatusOr<std::string> body =
      client_.FetchBody({.url = upstream_url + std::string(kStatusUrlPath),
                         .max_response_bytes = kMiB,
                         .total_timeout = kStatusTimeout},
                        stop_token);
  // A web server has no status, and a server before 0.3.0 never purges.
  const nlohmann::json status = ParseBoundedJson(body.value_or("")).value_or(nlohmann::json());
  const auto found = status.find("purge_revision");
  return found != status.end() && found->is_number_unsigned() && *found < manifest.purge_revision;
}

void PurgeFollower::RecordLaggingUpstream(const std::string& upstream_url,
                                          const std::string& manifest_text) {
  const Manifest manifest = DecodeManifest(manifest_text).value_or(Manifest());
  const auto found = purge_revisions_by_repository_.find(manifest.repository_name);
  if (found != purge_revisions_by_repository_.end() && manifest.purge_revision < found->second) {
    record_.AddLaggingUpstream(upstream_url);
  }
}

std::vector<Hash> PurgeFollower::ListCurrentPacks() const {
  std::vector<Hash> packs;
  for (const auto& [url, list] : lists_by_upstream_) {
    const auto replaces_list = [&manifest = list.manifest](const auto& item) {
      const Manifest& other = item.second.manifest;
      // Two repositories may have the same name.
      return other.repository_name == manifest.repository_name &&
             other.key_list == manifest.key_list && other.purge_revision > manifest.purge_revision;
    };
    if (std::ranges::none_of(lists_by_upstream_, replaces_list))
      packs.insert(packs.end(), list.packs.begin(), list.packs.end());
  }
  return packs;
}

void PurgeFollower::PropagateKeyChange(const std::string& upstream_url, const Manifest& manifest) {
  const auto found = lists_by_upstream_.find(upstream_url);
  if (found == lists_by_upstream_.end()) return;
  const Manifest previous = found->second.manifest;
  if (manifest.key_list_number <= previous.key_list_number) return;
  for (auto& [url, list] : lists_by_upstream_) {
    if (list.manifest.key_list == previous.key_list) list.manifest.key_list = manifest.key_list;
  }
}

Status PurgeFollower::ApplyManifest(const std::string& upstream_url,
                                    const std::string& manifest_text,
                                    const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  if (manifest.purge_revision == GetCompletedRevision(upstream_url)) return OkStatus();
  const ObjectLoader loader = [&](const ObjectRef& object) {
    return client_.FetchBody({.url = upstream_url + MakeObjectUrlPath(object.hash),
                              .max_response_bytes = std::min(object.size, kMaxObjectBytes)},
                             stop_token);
  };
  Status trust;
  for (const PublicKey& root : trusted_roots_) {
    trust = VerifyManifest(manifest_text, root, nullptr, loader).status();
    if (!absl::IsUnauthenticated(trust)) break;
  }
  ZENITH_RETURN_IF_ERROR(trust);
  if (IsUpstreamSweeping(upstream_url, manifest, stop_token)) {
    if (purge_revisions_by_repository_[manifest.repository_name] >= manifest.purge_revision) {
      record_.AddLaggingUpstream(upstream_url);
    }
    return AbortedError("it has not deleted the packs yet");
  }
  const TreeReader reader(loader, catalog_cache_);
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> packs, ListPurgedPacks(reader, manifest));
  PropagateKeyChange(upstream_url, manifest);
  lists_by_upstream_[upstream_url] = {manifest, std::move(packs)};
  ZENITH_RETURN_IF_ERROR(cache_.SetPurgedPacks(ListCurrentPacks()));
  ZENITH_RETURN_IF_ERROR(ApplyInventory(reader, manifest, upstream_url));
  purge_revisions_by_repository_[manifest.repository_name] = manifest.purge_revision;
  const MutexLock lock(mutex_);
  completed_revisions_[upstream_url] = manifest.purge_revision;
  return OkStatus();
}

Status PurgeFollower::ApplyInventory(const TreeReader& reader, const Manifest& manifest,
                                     const std::string& upstream_url) {
  ZENITH_ASSIGN_OR_RETURN(const std::string id, GetInventoryId(reader, manifest));
  if (record_.NeedsInventory(id, upstream_url)) {
    ZENITH_ASSIGN_OR_RETURN(const Inventory inventory, LoadInventory(reader, manifest));
    record_.BeginInventory(id, upstream_url);
    ZENITH_RETURN_IF_ERROR(cache_.ApplyInventory(inventory));
  }
  record_.FinishPurge(id, upstream_url);
  record_.Save();
  return OkStatus();
}

void PurgeFollower::Run(const std::stop_token& stop_token) {
  LogThrottle log_throttle;
  std::map<std::string, std::string> handled_manifests;  // By upstream.
  for (Duration delay = kPollInterval; SleepUnlessStopped(delay, stop_token);) {
    delay = kPollInterval;
    std::map<std::string, std::string> previous_manifests = std::exchange(handled_manifests, {});
    std::vector<ManifestCache::UpstreamStatus> upstreams = manifests_.GetUpstreamStatuses();
    std::erase_if(upstreams, [](const ManifestCache::UpstreamStatus& upstream) {
      return !upstream.revision || !upstream.last_result.ok();
    });
    const auto previous_purge_revisions = purge_revisions_by_repository_;
    for (const ManifestCache::UpstreamStatus& upstream : upstreams) {
      const Status status = previous_manifests[upstream.url] == upstream.manifest_text
                                ? OkStatus()
                                : ApplyManifest(upstream.url, upstream.manifest_text, stop_token);
      if (absl::IsAborted(status)) continue;
      if (status.ok() || absl::IsUnauthenticated(status)) {
        handled_manifests[upstream.url] = upstream.manifest_text;
      } else {
        delay = kRetryDelay;
      }
      if (!status.ok() && !stop_token.stop_requested() && log_throttle.ShouldLog(status)) {
        LogWarning("cannot apply the purge list of {}: {}", upstream.url, status);
      }
    }
    const bool has_purged = purge_revisions_by_repository_ != previous_purge_revisions;
    for (const ManifestCache::UpstreamStatus& upstream : upstreams) {
      if (has_purged || previous_manifests[upstream.url] != upstream.manifest_text) {
        RecordLaggingUpstream(upstream.url, upstream.manifest_text);
      }
    }
    record_.Save();
  }
}

}  // namespace zenith
