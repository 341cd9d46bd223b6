#include "origin/purge/purge_list_restorer.h"

#include "base/log_throttle.h"
#include "base/logging.h"
#include "catalog/purge_list.h"
#include "catalog/revision_index.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr int kWalkThreadCount = 8;

}  // namespace

StatusOr<std::optional<ObjectRef>> FindDroppedPurgeList(const TreeReader& reader,
                                                        const Manifest& manifest) {
  if (manifest.purge_revision != 0) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  return index.FindPurgeList();
}

Status RestorePurgeList(const ObjectLoader& loader, const ObjectWriter& writer,
                        Manifest& manifest) {
  const TreeReader reader(loader);
  ZENITH_ASSIGN_OR_RETURN(const auto purge_list, FindDroppedPurgeList(reader, manifest));
  if (!purge_list) return OkStatus();
  ObjectWalker walker(kWalkThreadCount);
  const auto visit = [&](const Reference& next) -> StatusOr<std::vector<Reference>> {
    if (next.kind == ObjectKind::kPack) return std::vector<Reference>();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, loader(next.object));
    return ListReferences(next.kind, bytes);
  };
  ZENITH_RETURN_IF_ERROR(walker.Walk(ListReferences(manifest), visit));
  manifest.purge_list = *purge_list;
  manifest.purge_revision = manifest.revision;
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> packs, ListPurgedPacks(reader, manifest));
  std::erase_if(packs, [&](const Hash& pack) { return !walker.HasVisited(pack); });
  return packs.empty() ? OkStatus() : EditPurgeList(reader, writer, {}, packs, {}, manifest);
}

void CommitDroppedPurgeList(Repository& repository, const std::function<Status()>& check_ready,
                            const std::function<Status()>& commit,
                            const std::stop_token& stop_token) {
  const TreeReader reader(std::bind_front(&ObjectStore::Get, &repository.objects()));
  LogThrottle log_throttle;
  do {
    if (!check_ready().ok()) continue;
    const auto purge_list = FindDroppedPurgeList(reader, repository.GetHead()->manifest);
    if (purge_list.ok() && !*purge_list) return;
    const Status status = purge_list.ok() ? commit() : purge_list.status();
    if (log_throttle.ShouldLog(status)) LogError("cannot restore the purge list: {}", status);
  } while (SleepUnlessStopped(kRetryDelay, stop_token));
}

}  // namespace zenith
