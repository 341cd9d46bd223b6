#include "worker/daemon/job_revision.h"

#include "worker/revision/tag_follower.h"

namespace zenith {
namespace {

StatusOr<ResolvedTag> ResolveRequest(Client& client, const MountedRevisions& mount,
                                     const JobRequest& request) {
  if (request.number == mount.of_caller.number) return ResolvedTag{mount.of_caller};
  if (request.number) {
    ZENITH_ASSIGN_OR_RETURN(const Revision revision,
                            client.FindRevisionForJob(*request.number, request.user_id));
    return ResolvedTag{revision};
  }
  if (!request.tag.empty()) return client.FindTag(request.tag, request.user_id);
  const TagFollower* follower = client.GetTagFollower();
  const Status tag_status =
      follower != nullptr ? follower->CheckTag(mount.live_number) : OkStatus();
  // `zenith tag --move-back` withdraws a release, and a job may not get less than the live tree.
  if (absl::IsOutOfRange(tag_status) && !request.is_running_job) return tag_status;
  if (tag_status.ok() && request.owns_mount)
    return ResolvedTag{mount.for_new_jobs, client.DescribeFirstUncertainty(mount.for_new_jobs)};
  return ResolvedTag{mount.for_new_jobs, std::string(GetMessage(tag_status))};
}

}  // namespace

StatusOr<ResolvedTag> SelectJobRevision(Client& client, const MountedRevisions& mount,
                                        const JobRequest& request) {
  ZENITH_ASSIGN_OR_RETURN(ResolvedTag selected, ResolveRequest(client, mount, request));
  // The further steps of a running job name its revision.
  const Status revocation = client.CheckRevocations();
  if (!revocation.ok() && !(request.number && mount.is_tree_genuine(*request.number)))
    return revocation;
  return selected;
}

}  // namespace zenith
