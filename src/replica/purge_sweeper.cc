#include "replica/purge_sweeper.h"

#include "base/logging.h"
#include "catalog/purge_list.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(1);
constexpr int kMarkThreadCount = 4;

TreeReader MakeReader(Repository& repository) {
  return TreeReader(std::bind_front(&ObjectStore::Get, &repository.objects()));
}

}  // namespace

bool IsPurged(Repository& repository, const Hash& hash) {
  const auto head = repository.GetHead();
  return head != nullptr &&
         IsPackPurged(MakeReader(repository), head->manifest, hash).value_or(false);
}

Status RemovePurgedPacks(Repository& repository, const std::stop_token& stop_token) {
  ObjectStore& objects = repository.objects();
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> packs,
                          ListPurgedPacks(MakeReader(repository), repository.GetHead()->manifest));
  std::erase_if(packs, [&](const Hash& hash) {
    return !objects.IsCorrupt(hash) && absl::IsNotFound(objects.GetObjectInfo(hash).status());
  });
  if (packs.empty()) return OkStatus();
  // Remove does not see an object that is still staged.
  ZENITH_RETURN_IF_ERROR(objects.Sync(objects.GetLostObjectCount()));

  ObjectWalker walker(kMarkThreadCount);
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (stop_token.stop_requested()) return CancelledError("the server is stopping");
    if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, objects.Get(reference.object));
    return ListReferences(reference.kind, bytes);
  };
  const auto mark_head = [&] {
    return walker.Walk(ListReferences(repository.GetHead()->manifest), visit);
  };
  ZENITH_RETURN_IF_ERROR(mark_head());  // Most of this work needs no lock.
  return repository.leases().RunSweep([&](const ObjectLeases::LeaseCounts&) {
    ZENITH_RETURN_IF_ERROR(mark_head());
    ZENITH_RETURN_IF_ERROR(repository.complete_set().RetainOnly(
        [&](const Reference& member) { return walker.HasVisited(member); }));
    for (const Hash& hash : packs) {
      if (walker.HasVisited(hash)) {
        LogWarning("keeping the purged object {}, because a retained revision needs it", hash);
      } else if (Status status = objects.Remove(hash); !status.ok() && !absl::IsNotFound(status)) {
        return status;
      }
    }
    return OkStatus();
  });
}

void PurgeSweeper::Run(const std::stop_token& stop_token) {
  Duration delay = kPollInterval;
  do {
    const auto head = repository_.GetHead();
    if (head == nullptr || head->manifest.purge_revision == completed_revision_) continue;
    const uint64_t revision = head->manifest.purge_revision;
    const Status status = RemovePurgedPacks(repository_, stop_token);
    delay = status.ok() ? kPollInterval : std::min(2 * delay, kMaxRetryDelay);
    if (status.ok()) {
      completed_revision_ = revision;
      LogInfo("completed the purge of revision {}", revision);
    } else if (!stop_token.stop_requested()) {
      LogError("cannot complete the purge of revision {}: {}", revision, status);
    }
  } while (SleepUnlessStopped(delay, stop_token));
}

}  // namespace zenith
