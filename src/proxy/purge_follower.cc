#include "proxy/purge_follower.h"

#include "base/logging.h"
#include "catalog/purge_list.h"
#include "format/trust.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kRetryDelay = std::chrono::seconds(2);
constexpr Duration kKeyListFetchTimeout = std::chrono::seconds(1);
constexpr Duration kKeyListPollInterval = std::chrono::milliseconds(10);

// Returns the root key of the first key list, whose hash identifies the repository.
StatusOr<PublicKey> FindFirstRootKey(const ObjectLoader& loader, const Manifest& manifest) {
  PublicKey root;
  ZENITH_RETURN_IF_ERROR(VisitKeyLists(loader, manifest.key_list, [&](const KeyList& list) {
    root = list.root_key;
    return true;
  }));
  return root;
}

}  // namespace

PurgeFollower::CompletedPurge PurgeFollower::GetCompletedPurge(
    const std::string& upstream_url) const {
  const MutexLock lock(mutex_);
  const auto found = completed_purges_.find(upstream_url);
  return found == completed_purges_.end() || !suspects_.IsEmpty() ? CompletedPurge()
                                                                  : found->second;
}

Status PurgeFollower::ApplyManifest(const std::string& upstream_url,
                                    const std::string& manifest_text,
                                    const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  if (const MutexLock lock(mutex_); manifest.purge_list == completed_purges_[upstream_url].list)
    return OkStatus();
  const ObjectLoader loader = resolver_.MakeLoader(upstream_url, stop_token);
  const ObjectLoader load_key_list = [&](const ObjectRef& object) -> StatusOr<std::string> {
    if (std::optional<std::string> bytes = key_lists_.Find(object)) return *std::move(bytes);
    // The proxy fetches the key list of each new manifest anyway.
    const MonotonicTime deadline = GetMonotonicTime() + kKeyListFetchTimeout;
    while (object == manifest.key_list && !cache_.Contains(object.hash) &&
           GetMonotonicTime() < deadline && SleepUnlessStopped(kKeyListPollInterval, stop_token)) {
    }
    const std::optional<std::string> cached = cache_.LoadBytes(object.hash);
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, cached ? *cached : loader(object));
    ZENITH_RETURN_IF_ERROR(VerifyObject(object, bytes));
    key_lists_.Insert(object, bytes, bytes.size());
    return bytes;
  };
  std::vector<PublicKey> roots = trusted_roots_;
  if (roots.empty()) {
    ZENITH_ASSIGN_OR_RETURN(roots.emplace_back(), FindFirstRootKey(load_key_list, manifest));
  }
  Status trust;
  for (const PublicKey& root : roots) {
    trust = VerifyManifest(manifest_text, root, nullptr, load_key_list).status();
    if (!absl::IsUnauthenticated(trust)) break;
  }
  ZENITH_RETURN_IF_ERROR(trust);
  ZENITH_ASSIGN_OR_RETURN(const Hash repository_id,
                          resolver_.FindRepositoryId(upstream_url, manifest, stop_token));
  const TreeReader reader(loader, catalog_cache_);
  // Even if the disk fails, both erase the objects in memory.
  Status status = ApplyList(reader, manifest, repository_id);
  status.Update(ApplyInventory(reader, manifest, repository_id));
  ZENITH_RETURN_IF_ERROR(status);
  record_.Save();
  const MutexLock lock(mutex_);
  completed_purges_[upstream_url] = {manifest.purge_revision, manifest.purge_list};
  return OkStatus();
}

Status PurgeFollower::ApplyList(const TreeReader& reader, const Manifest& manifest,
                                const Hash& repository_id) {
  if (manifest.revision >= lists_by_repository_[repository_id].revision) {
    ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> packs, ListPurgedPacks(reader, manifest));
    lists_by_repository_[repository_id] = {manifest.revision, std::move(packs)};
  }
  std::vector<Hash> packs;
  for (const auto& [id, list] : lists_by_repository_)
    packs.insert(packs.end(), list.packs.begin(), list.packs.end());
  return cache_.SetPurgedPacks(packs);
}

Status PurgeFollower::ApplyInventory(const TreeReader& reader, const Manifest& manifest,
                                     const Hash& repository_id) {
  ZENITH_ASSIGN_OR_RETURN(const std::string id, GetInventoryId(reader, manifest));
  const uint64_t known_revision = record_.GetPurgeRevision(repository_id);
  if (!record_.NeedsInventory(id)) {
    if (id.empty() || known_revision > 0) return OkStatus();
    record_.SetPurgeRevision(repository_id, manifest.purge_revision);
    resolver_.SuspectAllUpstreams();
    return OkStatus();
  }
  ZENITH_ASSIGN_OR_RETURN(const Inventory inventory, LoadInventory(reader, manifest));
  record_.SetPurgeRevision(repository_id, manifest.purge_revision);
  record_.BeginInventory(id);
  const bool is_repetition = !unfinished_inventory_ids_.insert(id).second;
  if (!is_repetition) resolver_.SuspectAllUpstreams();
  const MonotonicTime start_time = GetMonotonicTime();
  ZENITH_RETURN_IF_ERROR(cache_.ApplyInventory(inventory, is_repetition));
  unfinished_inventory_ids_.erase(id);
  record_.FinishInventory();
  // The inventory of an earlier purge may have the packs of a later one.
  if (is_repetition || manifest.purge_revision < known_revision) return OkStatus();
  for (const SuspectObjects::Suspect& suspect : suspects_.ListSuspects()) {
    suspects_.Remove(suspect.hash, start_time);
  }
  return OkStatus();
}

void PurgeFollower::Run(const std::stop_token& stop_token) {
  LogThrottle log_throttle;
  std::map<std::string, std::string> handled_manifests;  // By upstream.
  for (Duration delay = kPollInterval; SleepUnlessStopped(delay, stop_token);) {
    delay = kPollInterval;
    const auto report_error = [&](std::string_view action, const Status& status) {
      if (status.ok() || stop_token.stop_requested()) return;
      if (!absl::IsUnauthenticated(status)) delay = kRetryDelay;
      if (log_throttle.ShouldLog(status)) LogWarning("cannot {}: {}", action, status);
    };
    std::map<std::string, std::string> previous_manifests = std::exchange(handled_manifests, {});
    for (const ManifestCache::UpstreamStatus& upstream : manifests_.GetUpstreamStatuses()) {
      if (!upstream.revision || !upstream.last_result.ok()) continue;
      const Status status = previous_manifests[upstream.url] == upstream.manifest_text
                                ? OkStatus()
                                : ApplyManifest(upstream.url, upstream.manifest_text, stop_token);
      if (status.ok() || absl::IsUnauthenticated(status))
        handled_manifests[upstream.url] = upstream.manifest_text;
      report_error("apply the purge list of " + upstream.url, status);
    }
    // A worker may have fetched objects from an upstream without asking for its manifest.
    std::set<std::string> suspect_urls;
    for (const SuspectObjects::Suspect& suspect : suspects_.ListSuspects()) {
      if (suspect_urls.insert(suspect.upstream_url).second) follow_upstream_(suspect.upstream_url);
    }
    resolver_.UpdateUpstreams(manifests_.GetUpstreamStatuses(), stop_token);
    report_error("check the objects of an upstream that had not purged",
                 resolver_.ResolveSuspects(stop_token));
    record_.Save();
  }
}

}  // namespace zenith
