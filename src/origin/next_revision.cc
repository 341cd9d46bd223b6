#include "origin/next_revision.h"

#include <algorithm>

#include "base/logging.h"
#include "http/manifest_evidence.h"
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
  return repository.GetHead()->manifest.revision == 0 &&
         absl::IsNotFound(repository.file_system().GetFileInfo(timestamp_path).status());
}

}  // namespace

Status ApplyNextRevision(Repository& repository, const ReplicationOptions& options) {
  if (!options.next_revision) return OkStatus();
  const uint64_t revision = *options.next_revision;
  if (!options.replica_urls.empty()) {
    return InvalidArgumentError("--next-revision excludes --replica: the replicas know the number");
  }
  if (revision > kMaxNextRevision) {
    return InvalidArgumentError("--next-revision {} exceeds {}", revision, kMaxNextRevision);
  }
  EpochStore epochs(&repository);
  if (const uint64_t last = GetLastReservedRevision(repository, epochs); revision <= last) {
    LogWarning("ignoring --next-revision {}, which is not above {}", revision, last);
    return OkStatus();
  }
  Epoch epoch = epochs.GetEpoch().value_or(Epoch());
  epoch.replaceable_limit = epoch.limit = epoch.first_revision = revision;
  epoch.last_revision.reset();
  ZENITH_RETURN_IF_ERROR(epochs.Store({epoch, epochs.GetReplicaUrls()}));
  repository.MarkCaughtUp();
  LogWarning("the next revision is {}; remove --next-revision, or a later restore will reuse it",
             revision);
  return OkStatus();
}

Status CheckNextRevisionIsKnown(Repository& repository, const ReplicationOptions& options) {
  if (!options.replica_urls.empty() || !repository.IsRestoredCopy() || HasNeverRun(repository)) {
    return OkStatus();
  }
  const EpochStore epochs(&repository);
  // Unless forced, the removal of replicas first recovers from a quorum of them.
  if (!epochs.GetReplicaUrls().empty() && !options.force_recovery) return OkStatus();
  return FailedPreconditionError(
      "the origin's directory is a copy or a restored backup, and may lack publishes after "
      "revision {}; start the origin once with --next-revision N, where N is above {} and above "
      "every revision that a mirror or worker may have seen",
      repository.GetHead()->manifest.revision, GetLastReservedRevision(repository, epochs));
}

}  // namespace zenith
