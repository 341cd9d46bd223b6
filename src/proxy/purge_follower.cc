#include "proxy/purge_follower.h"

#include "base/logging.h"
#include "catalog/purge_list.h"
#include "format/trust.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kRetryDelay = std::chrono::seconds(2);
constexpr uint64_t kMaxRecordBytes = kMiB;

}  // namespace

uint64_t PurgeFollower::GetCompletedRevision(const std::string& upstream_url) const {
  const MutexLock lock(mutex_);
  const auto found = completed_revisions_.find(upstream_url);
  return found == completed_revisions_.end() ? 0 : found->second;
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
  const TreeReader reader(loader);
  ZENITH_ASSIGN_OR_RETURN(packs_by_upstream_[upstream_url], ListPurgedPacks(reader, manifest));
  std::vector<Hash> all_packs;
  for (const auto& [url, packs] : packs_by_upstream_) {
    all_packs.insert(all_packs.end(), packs.begin(), packs.end());
  }
  ZENITH_RETURN_IF_ERROR(cache_.SetPurgedPacks(all_packs));
  ZENITH_RETURN_IF_ERROR(ApplyInventory(reader, manifest));
  const MutexLock lock(mutex_);
  completed_revisions_[upstream_url] = manifest.purge_revision;
  return OkStatus();
}

Status PurgeFollower::ApplyInventory(const TreeReader& reader, const Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const std::string id, GetInventoryId(reader, manifest));
  if (id.empty() || applied_inventory_ids_.find(id) != std::string::npos) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const Inventory inventory, LoadInventory(reader, manifest));
  ZENITH_RETURN_IF_ERROR(
      cache_.EraseIf([&](HashPrefix prefix) { return !inventory.contains(prefix); }));
  applied_inventory_ids_.insert(0, id + "\n");
  applied_inventory_ids_.resize(std::min<size_t>(applied_inventory_ids_.size(), kMaxRecordBytes));
  // Without the record, the next start only repeats the work.
  WriteFileDurably(GetRealFileSystem(), record_path_, applied_inventory_ids_).IgnoreError();
  return OkStatus();
}

void PurgeFollower::Run(const std::stop_token& stop_token) {
  applied_inventory_ids_ =
      ReadFile(GetRealFileSystem(), record_path_, kMaxRecordBytes).value_or("");
  LogThrottle log_throttle;
  std::map<std::string, std::string> handled_manifests;  // By upstream.
  for (Duration delay = kPollInterval; SleepUnlessStopped(delay, stop_token);) {
    delay = kPollInterval;
    std::map<std::string, std::string> previous_manifests = std::exchange(handled_manifests, {});
    for (const ManifestCache::UpstreamStatus& upstream : manifests_.GetUpstreamStatuses()) {
      if (!upstream.revision || !upstream.last_result.ok()) continue;
      const Status status = previous_manifests[upstream.url] == upstream.manifest_text
                                ? OkStatus()
                                : ApplyManifest(upstream.url, upstream.manifest_text, stop_token);
      if (status.ok() || absl::IsUnauthenticated(status)) {
        handled_manifests[upstream.url] = upstream.manifest_text;
      } else {
        delay = kRetryDelay;
      }
      if (!status.ok() && !stop_token.stop_requested() && log_throttle.ShouldLog(status)) {
        LogWarning("cannot apply the purge list of {}: {}", upstream.url, status);
      }
    }
  }
}

}  // namespace zenith
