#include "origin/next_revision.h"

#include <algorithm>

#include "base/logging.h"
#include "http/manifest_evidence.h"
#include "origin/pending_manifest.h"
#include "replica/directory_marker.h"
#include "replica/epoch_store.h"

namespace zenith {
namespace {

// Leaves room for the epochs of replicas that are added later.
constexpr uint64_t kMaxNextRevision = kMaxEpochLimit / 4;

uint64_t GetLastReservedRevision(const Repository& repository, const EpochStore& epochs) {
  return std::max(repository.GetHead()->manifest.revision,
                  epochs.GetEpoch().value_or(Epoch()).limit);
}

// The result of `zenith init` is often moved or given to a service's user, which looks like a
// restore. An origin writes its timestamp as soon as it is ready.
bool HasNeverRun(const Repository& repository) {
  const std::string timestamp_path = repository.directory() + std::string(kTimestampUrlPath);
  return repository.GetHead()->manifest.revision == 0 && !HasMarker(repository, kFollowerMarker) &&
         absl::IsNotFound(repository.file_system().GetFileInfo(timestamp_path).status());
}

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

bool IsDirectoryIntact(const Repository& repository) {
  return repository.GetHead() && !repository.IsRestoredCopy() &&
         !HasMarker(repository, kFollowerMarker);
}

Status StoreNextRevision(FileSystem& file_system, const OriginOptions& options, uint64_t revision) {
  if (!file_system.GetFileInfo(GetManifestPath(options.directory)).ok()) {
    return FailedPreconditionError("{} holds no readable manifest", Quote(options.directory));
  }
  ZENITH_ASSIGN_OR_RETURN(const auto repository, Repository::Open(&file_system, options.directory));
  if (repository->GetHead() == nullptr) {
    return FailedPreconditionError("{} holds no valid manifest", Quote(options.directory));
  }
  EpochStore epochs(repository.get());
  // After MarkCaughtUp, a recovery from replicas would trust the directory.
  if ((epochs.was_corrupt() || !epochs.GetReplicaUrls().empty()) &&
      !(options.allow_replica_removal && options.force_recovery)) {
    return FailedPreconditionError(
        "the origin has had replicas: start it with its --replica options, or give up their "
        "revisions by adding --allow-replica-removal and --force-recovery");
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t failed_revision, FinishPendingCommit(*repository));
  const uint64_t last_revision =
      std::max(GetLastReservedRevision(*repository, epochs), failed_revision);
  if (revision <= last_revision || revision > kMaxNextRevision) {
    return InvalidArgumentError("--next-revision {} must be above {} and at most {}", revision,
                                last_revision, kMaxNextRevision);
  }
  ZENITH_RETURN_IF_ERROR(CheckHeadIsComplete(*repository, options.force_recovery));
  Epoch epoch = epochs.GetEpoch().value_or(Epoch());
  epoch.replaceable_limit = epoch.limit = epoch.first_revision = revision;
  epoch.last_revision.reset();
  ZENITH_RETURN_IF_ERROR(epochs.Store({epoch, epochs.GetReplicaUrls()}));
  ZENITH_RETURN_IF_ERROR(RemoveMarker(*repository, kFollowerMarker));
  repository->MarkCaughtUp();
  LogInfo("the next revision is {}; now start the origin without --next-revision", revision);
  return OkStatus();
}

Status CheckNextRevisionIsKnown(Repository& repository) {
  if (IsDirectoryIntact(repository) || HasNeverRun(repository)) return OkStatus();
  const EpochStore epochs(&repository);
  return FailedPreconditionError(
      "the origin's directory is a copy or a restored backup, and may lack publishes after "
      "revision {}; stop the origin, run its command once with --next-revision N, where N is above "
      "{} and above every revision that a mirror or worker may have seen, and start it again",
      repository.GetHead()->manifest.revision, GetLastReservedRevision(repository, epochs));
}

}  // namespace zenith
