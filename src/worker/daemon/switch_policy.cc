#include "worker/daemon/switch_policy.h"

#include <algorithm>

#include "worker/revision/tag_follower.h"

namespace zenith {

Revision GetTargetRevision(Client& client) {
  const TagFollower* follower = client.GetTagFollower();
  return follower != nullptr ? follower->GetRevision() : client.GetAdoptedRevision();
}

Revision SwitchPolicy::GetJobRevision() const {
  const Revision live = context_.table().GetLiveRevision();
  if (!is_automatic_) return live;
  return std::ranges::max(live, GetTargetRevision(context_.client()), {}, &Revision::number);
}

Status SwitchPolicy::CheckTag() const {
  const TagFollower* follower = context_.client().GetTagFollower();
  if (follower == nullptr) return OkStatus();
  return follower->CheckTag(context_.table().GetLiveRevision().number);
}

bool SwitchPolicy::NeedsUpdate() const {
  const TagFollower* follower = context_.client().GetTagFollower();
  return (follower != nullptr && follower->NeedsUpdate()) ||
         GetJobRevision() != context_.table().GetLiveRevision();
}

void SwitchPolicy::Update() {
  TagFollower* follower = context_.client().GetTagFollower();
  if (is_automatic_) {
    SwitchToTarget().IgnoreError();  // The switcher logs a failure.
  } else if (follower != nullptr) {
    follower->Update(/*may_advance=*/false);
  }
}

Status SwitchPolicy::SwitchToTarget() {
  if (TagFollower* follower = context_.client().GetTagFollower())
    follower->Update(/*may_advance=*/true);
  return switcher_.SwitchTo(GetTargetRevision(context_.client()));
}

}  // namespace zenith
