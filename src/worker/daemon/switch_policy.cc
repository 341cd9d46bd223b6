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

Status SwitchPolicy::CheckSwitches() const {
  const Status outcome = switcher_.GetLastOutcome();
  return is_automatic_ && !absl::IsAborted(outcome) ? outcome : OkStatus();
}

bool SwitchPolicy::NeedsUpdate() const {
  const TagFollower* follower = context_.client().GetTagFollower();
  return (follower != nullptr && follower->NeedsUpdate()) ||
         GetJobRevision() != context_.table().GetLiveRevision();
}

void SwitchPolicy::Update() {
  TagFollower* follower = context_.client().GetTagFollower();
  if (follower != nullptr) follower->Update(/*may_advance=*/is_automatic_);
  if (!is_automatic_) return;
  const auto follow_tag = [follower] {
    if (follower != nullptr && follower->NeedsUpdate()) follower->Update(/*may_advance=*/true);
  };
  // The switcher logs a failure.
  switcher_.SwitchTo(GetTargetRevision(context_.client()), {.on_waiting = follow_tag})
      .IgnoreError();
}

Status SwitchPolicy::SwitchOnCommand(Cancellation& cancellation) {
  TagFollower* follower = context_.client().GetTagFollower();
  const std::optional<TagFollower::Step> step =
      follower != nullptr ? follower->Update(/*may_advance=*/false) : std::nullopt;
  // An earlier command may have recorded a revision, but failed to switch, before its withdrawal.
  if (Status status = CheckTag(); !is_automatic_ && absl::IsOutOfRange(status)) return status;
  const Status cancelled = CancelledError("the command has ended");
  const auto record_tag = [&] {
    if (cancellation.IsCancelled()) return cancelled;
    return step ? follower->ApplyStep(*step) : OkStatus();
  };
  const auto commit = [&] { return cancellation.TryCommit() ? OkStatus() : cancelled; };
  ZENITH_RETURN_IF_ERROR(
      switcher_.SwitchTo(step ? step->revision : GetTargetRevision(context_.client()),
                         {.on_fetched = record_tag, .on_invalidated = commit}));
  return record_tag();  // In case the live tree had that revision already.
}

bool SwitchPolicy::IsReusable() {
  Client& client = context_.client();
  TagFollower* follower = client.GetTagFollower();
  const uint64_t live_number = context_.table().GetLiveRevision().number;
  if (!is_automatic_) {
    // The mount would stay behind for good. Switching it would move the tree of its other users.
    client.Refresh().IgnoreError();
    if (follower != nullptr && follower->Update(/*may_advance=*/false)) return false;
    if (GetTargetRevision(client).number > live_number) return false;
  }
  // Another mount of the cache directory may have shown a later revision meanwhile.
  const StatusOr<uint64_t> recorded_number = client.LoadRecordedNumber();
  return recorded_number.ok() && *recorded_number <= live_number && client.CheckRevocations().ok();
}

}  // namespace zenith
