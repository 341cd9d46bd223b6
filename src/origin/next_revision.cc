#include "origin/next_revision.h"

#include <algorithm>

#include "base/logging.h"
#include "origin/pending_manifest.h"
#include "replica/record_file.h"
#include "replication/epoch_offer.h"

namespace zenith {
namespace {

// Leaves room for the epochs of replicas that are added later.
constexpr uint64_t kMaxNextRevision = kMaxEpochLimit / 4;
// A former replica needs one offer per kMaxLimitIncrease to follow, so about a minute for this.
constexpr uint64_t kMaxJumpAfterReplicas = 256 * kMaxLimitIncrease;

// A backup of a running origin may have a manifest that is newer than its objects.
Status CheckHeadIsComplete(Repository& repository, bool ignores_lost_objects) {
  const auto head = repository.GetHead();
  const Status status =
      repository.Commit(head->text, {.ignore_lost_objects = ignores_lost_objects});
  if (!IsAbsentOrCorrupt(status)) return status;
  return FailedPreconditionError(
      "revision {} is incomplete: {}. Restore the object, or copy an earlier manifest from {} to "
      "{}{}",
      head->manifest.revision, status, Quote(repository.state_directory() + "/retired"),
      Quote(GetManifestPath(repository.directory())),
      ignores_lost_objects ? "" : ", or add --force-recovery to continue without the object");
}

}  // namespace

Status StoreNextRevision(FileSystem& file_system, const OriginOptions& options, uint64_t revision) {
  if (!file_system.GetFileInfo(GetManifestPath(options.directory)).ok()) {
    return FailedPreconditionError("{} holds no readable manifest", Quote(options.directory));
  }
  ZENITH_ASSIGN_OR_RETURN(const auto repository, Repository::Open(&file_system, options.directory));
  if (repository->GetHead() == nullptr) {
    return FailedPreconditionError("{} holds no valid manifest", Quote(options.directory));
  }
  replication::NodeRecord record = MigrateNodeRecord(*repository);
  Epoch epoch = record.epoch.value_or(Epoch());
  // After MarkCaughtUp, a recovery from replicas would trust the directory.
  if ((record.IsEpochLost() || !record.replica_urls.empty()) &&
      !(options.allow_replica_removal && options.force_recovery)) {
    return FailedPreconditionError(
        "the origin has had replicas: start it with its --replica options, or give up their "
        "revisions by adding --allow-replica-removal and --force-recovery");
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t failed_revision, FinishPendingCommit(*repository));
  const uint64_t last_revision =
      std::max({repository->GetHead()->manifest.revision, epoch.limit, failed_revision});
  // Only an origin with replicas gives its epoch an id.
  const uint64_t max_revision =
      epoch.id != 0 || record.IsEpochLost()
          ? std::min(last_revision + kMaxJumpAfterReplicas, kMaxNextRevision)
          : kMaxNextRevision;
  if (revision <= last_revision || revision > max_revision) {
    return InvalidArgumentError("--next-revision {} must be above {} and at most {}", revision,
                                last_revision, max_revision);
  }
  ZENITH_RETURN_IF_ERROR(CheckHeadIsComplete(*repository, options.force_recovery));
  epoch.replaceable_limit = epoch.limit = epoch.first_revision = revision;
  epoch.last_revision.reset();
  record.epoch = epoch;
  record.key_list = repository->GetHead()->manifest.key_list.hash;
  record.role = replication::Role::kOrigin;
  record.standby_cause = replication::StandbyCause::kNone;
  ZENITH_RETURN_IF_ERROR(WriteNodeRecord(*repository, record));
  repository->MarkCaughtUp();
  LogInfo("the next revision is {}; now start the origin without --next-revision", revision);
  return OkStatus();
}

}  // namespace zenith
