#include "replica/purge_sweeper.h"

#include <algorithm>

#include "base/logging.h"
#include "catalog/purge_list.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(1);
constexpr int kMarkThreadCount = 4;
// Each marks what was committed during the previous one, so that little is left under the lock.
constexpr int kCatchUpRoundCount = 3;

TreeReader MakeReader(Repository& repository) {
  return TreeReader(std::bind_front(&ObjectStore::Get, &repository.objects()));
}

bool IsInventoryNew(Repository& repository, const std::string& inventory_id) {
  return !inventory_id.empty() &&
         inventory_id !=
             ReadFile(repository.file_system(), repository.GetPurgeRecordPath(), kKiB).value_or("");
}

// Returns the stored packs that neither the inventory of `manifest` nor `walker` has.
StatusOr<std::vector<Hash>> ListUnscannedPacks(Repository& repository, const Manifest& manifest,
                                               std::span<const Hash> stored_objects,
                                               const ObjectWalker& walker) {
  ZENITH_ASSIGN_OR_RETURN(const auto inventory, LoadInventory(MakeReader(repository), manifest));
  std::vector<Hash> packs;
  for (const Hash& hash : stored_objects) {
    if (inventory.contains(GetHashPrefix(hash)) || walker.HasVisited(hash)) continue;
    // A collection marks from retired manifests, so their other catalogs stay.
    if (MayHoldPurgedData(repository.objects().ReadUnverified(hash).value_or(""))) {
      packs.push_back(hash);
    }
  }
  return packs;
}

// Sets `has_kept_pack` if a pack stays only because of `keeps_leased_packs`.
Status RemovePurgedPacks(Repository& repository, const Manifest& manifest, bool keeps_leased_packs,
                         const std::stop_token& stop_token, bool& has_kept_pack) {
  if (manifest.purge_revision == 0) return OkStatus();
  const MutexLock sweep_lock(repository.purge_sweep_mutex());
  ObjectStore& objects = repository.objects();
  const TreeReader reader = MakeReader(repository);
  ZENITH_RETURN_IF_ERROR(RemoveCheckStagingFiles(repository.file_system(), repository.directory()));
  // A scrub of an earlier manifest marks no object after this. A marked object is no longer marked
  // only once it is present.
  ZENITH_RETURN_IF_ERROR(repository.leases().RunSweep([](const auto&) { return OkStatus(); }));
  std::vector<Hash> marked_objects = objects.ListCorruptObjects();
  std::ranges::sort(marked_objects);
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> packs, ListPurgedPacks(reader, manifest));
  std::erase_if(packs, [&](const Hash& hash) {
    return !std::ranges::binary_search(marked_objects, hash) &&
           absl::IsNotFound(objects.GetObjectInfo(hash).status());
  });
  ZENITH_ASSIGN_OR_RETURN(const std::string inventory_id, GetInventoryId(reader, manifest));
  const bool is_inventory_new = IsInventoryNew(repository, inventory_id);
  if (packs.empty() && !is_inventory_new) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> stored_objects, objects.ListAllObjects());
  std::ranges::copy(marked_objects, back_inserter(stored_objects));

  ObjectWalker walker(kMarkThreadCount);
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (stop_token.stop_requested()) return CancelledError("the server is stopping");
    if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, objects.Get(reference.object));
    return ListReferences(reference.kind, bytes);
  };
  const auto mark_head = [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(const auto stored_manifest, repository.ReadStoredManifest());
    if (stored_manifest)
      ZENITH_RETURN_IF_ERROR(walker.Walk(ListReferences(*stored_manifest), visit));
    return walker.Walk(ListReferences(repository.GetHead()->manifest), visit);
  };
  ZENITH_RETURN_IF_ERROR(mark_head());  // Most of this work needs no lock.
  std::vector<Hash> unscanned_packs;
  if (is_inventory_new) {
    ZENITH_ASSIGN_OR_RETURN(unscanned_packs,
                            ListUnscannedPacks(repository, manifest, stored_objects, walker));
  }
  // A running backup may have copied a manifest that needs these packs. This one does not, and
  // a full disk must not prevent the purge.
  repository.retired_manifests().Add(repository.GetHead()->text).IgnoreError();
  for (int round = 0; round < kCatchUpRoundCount; ++round) ZENITH_RETURN_IF_ERROR(mark_head());
  ZENITH_RETURN_IF_ERROR(repository.leases().RunSweep([&](const ObjectLeases::LeaseCounts& leases) {
    ZENITH_RETURN_IF_ERROR(mark_head());
    ZENITH_RETURN_IF_ERROR(repository.complete_set().RetainOnly(
        [&](const Reference& member) { return walker.HasVisited(member); }));
    std::ranges::copy_if(unscanned_packs, back_inserter(packs),
                         [&](const Hash& hash) { return !leases.contains(hash); });
    for (const Hash& hash : packs) {
      if (keeps_leased_packs && leases.contains(hash)) {
        has_kept_pack |= !walker.HasVisited(hash);
        continue;
      }
      const Status status = walker.HasVisited(hash) ? OkStatus() : objects.Remove(hash);
      if (!absl::IsNotFound(status)) ZENITH_RETURN_IF_ERROR(status);
    }
    return OkStatus();
  }));
  ZENITH_RETURN_IF_ERROR(objects.Sync(objects.GetLostObjectCount()));
  // Without the record, the next start only repeats the work.
  WriteFileDurably(repository.file_system(), repository.GetPurgeRecordPath(), inventory_id)
      .IgnoreError();
  return OkStatus();
}

}  // namespace

bool IsPurged(Repository& repository, const Hash& hash) {
  const auto head = repository.GetHead();
  return head != nullptr &&
         IsPackPurged(MakeReader(repository), head->manifest, hash).value_or(false);
}

Status FinishPendingSweep(Repository& repository, const std::stop_token& stop_token) {
  const Manifest manifest = repository.GetHead()->manifest;
  const StatusOr<std::string> inventory_id = GetInventoryId(MakeReader(repository), manifest);
  if (inventory_id.ok() && !IsInventoryNew(repository, *inventory_id)) return OkStatus();
  bool has_kept_pack = false;
  return AddContext(
      RemovePurgedPacks(repository, manifest, /*keeps_leased_packs=*/true, stop_token,
                        has_kept_pack),
      fmt::format("cannot complete the earlier purge of revision {}", manifest.purge_revision));
}

std::string GetCheckStagingPath(const std::string& repository_directory) {
  return repository_directory + "/state/check-staging";
}

Status RemoveCheckStagingFiles(FileSystem& file_system, const std::string& repository_directory) {
  const std::string directory = GetCheckStagingPath(repository_directory);
  const auto names = file_system.ListDirectory(directory);
  if (!names.ok()) return absl::IsNotFound(names.status()) ? OkStatus() : names.status();
  for (const std::string& name : *names) {
    const Status status = file_system.RemoveFile(fmt::format("{}/{}", directory, name));
    if (!absl::IsNotFound(status)) ZENITH_RETURN_IF_ERROR(status);
  }
  return names->empty() ? OkStatus() : file_system.SyncDirectory(directory);
}

uint64_t PurgeSweeper::GetCompletedRevision() const {
  const uint64_t request_count = repository_.purge_sweep_request_count();
  const auto head = repository_.GetHead();
  const MutexLock lock(mutex_);
  const Manifest& swept = last_sweep_.manifest;
  // The origin may have lost the swept purge, and have given its number to another.
  const bool is_replaced = head != nullptr && head->manifest.purge_list != swept.purge_list &&
                           head->manifest.purge_revision <= swept.purge_revision;
  return last_sweep_.request_count < request_count || last_sweep_.has_kept_pack || is_replaced
             ? 0
             : swept.purge_revision;
}

void PurgeSweeper::Run(const std::stop_token& stop_token) {
  Duration delay = kPollInterval;
  Sweep last;
  do {
    const uint64_t request_count = repository_.purge_sweep_request_count();
    const auto head = repository_.GetHead();
    if (head == nullptr) continue;
    const uint64_t revision = head->manifest.purge_revision;
    const bool is_repetition = revision == last.manifest.purge_revision &&
                               head->manifest.purge_list == last.manifest.purge_list;
    // A commit removes its packs from the purge list.
    const bool may_be_committed =
        last.has_kept_pack && last.manifest.revision != head->manifest.revision;
    if (is_repetition && request_count == last.request_count && !may_be_committed) continue;
    bool has_kept_pack = false;
    const Status status =
        RemovePurgedPacks(repository_, head->manifest,
                          /*keeps_leased_packs=*/is_repetition, stop_token, has_kept_pack);
    delay = status.ok() ? kPollInterval : std::min(2 * delay, kMaxRetryDelay);
    if (status.ok()) {
      last = {head->manifest, request_count, has_kept_pack};
      {
        const MutexLock lock(mutex_);
        last_sweep_ = last;
      }
      if (has_kept_pack) {
        LogWarning(
            "an unfinished publish has uploaded a pack of purge {} again; if its publisher has "
            "died, repeat the purge with --content",
            revision);
      } else {
        LogInfo("completed the purge of revision {}", revision);
      }
    } else if (!stop_token.stop_requested()) {
      LogError("cannot complete the purge of revision {}: {}", revision, status);
    }
  } while (SleepUnlessStopped(delay, stop_token));
}

}  // namespace zenith
