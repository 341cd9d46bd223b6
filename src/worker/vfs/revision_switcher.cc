#include "worker/vfs/revision_switcher.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "worker/vfs/covered_files.h"
#include "worker/vfs/switch_plan.h"
#include "worker/vfs/tuning.h"

namespace zenith {

Status RevisionSwitcher::SwitchTo(const Revision& next, const SwitchHooks& hooks) {
  Status status;
  RunExclusively([&] {
    const Revision live = context_.table().GetLiveRevision();
    status = context_.client().CheckRevocations();
    if (status.ok() && next.number > live.number) {
      status =
          AddContext(RunSwitch(live, next, hooks),
                     fmt::format("cannot switch from revision {} to {}", live.number, next.number));
      walks_.EndSwitch();
    }
    if (absl::IsCancelled(status)) return LogInfo("{}", status);
    if (!status.ok())
      GetCounter("zenith_mount_switch_failures_total", "Switches that failed.").Increment();
    const MutexLock lock(outcome_mutex_);
    if (!status.ok() && status != last_outcome_) LogError("{}", status);
    last_outcome_ = status;
  });
  return status;
}

void RevisionSwitcher::RunExclusively(const std::function<void()>& function) {
  const MutexLock lock(switch_mutex_);
  context_.table().BeginSwitch();
  function();
  context_.table().EndSwitch();
}

Status RevisionSwitcher::GetLastOutcome() const {
  const MutexLock lock(outcome_mutex_);
  return last_outcome_;
}

Status RevisionSwitcher::RunSwitch(const Revision& live, const Revision& next,
                                   const SwitchHooks& hooks) {
  const MonotonicTime start_time = GetMonotonicTime();
  ZENITH_RETURN_IF_ERROR(CheckCoveredFiles(context_, device_number_, next));
  // This plan only fetches the catalogs, so that caching is not suspended for a network round trip.
  ZENITH_RETURN_IF_ERROR(PlanSwitch(context_, next, vfs_tuning::kMaxCatalogFetchThreads).status());
  if (hooks.on_fetched) ZENITH_RETURN_IF_ERROR(hooks.on_fetched());
  ZENITH_RETURN_IF_ERROR(walks_.BeginSwitch(next, hooks.on_waiting));
  context_.table().SuspendCaching();
  ZENITH_ASSIGN_OR_RETURN(const SwitchPlan plan, PlanSwitch(context_, next, /*max_threads=*/1));
  ZENITH_RETURN_IF_ERROR(walks_.WaitForReplies(plan.changed_directory_ids, hooks.on_waiting));
  ZENITH_RETURN_IF_ERROR(ApplySwitchPlan(context_, plan));
  if (hooks.on_invalidated) ZENITH_RETURN_IF_ERROR(hooks.on_invalidated());
  ZENITH_RETURN_IF_ERROR(walks_.CommitSwitch(next, plan, hooks.on_waiting));

  const double seconds = ToSeconds(GetMonotonicTime() - start_time);
  GetLatencyHistogram("zenith_mount_switch_seconds", "Duration of the switches of the live tree.")
      .Observe(seconds);
  LogInfo("switched from revision {} to {} in {:.3f} s; invalidated {} names in {} directories",
          live.number, next.number, seconds, plan.invalidated_ids.size(),
          plan.changed_directory_ids.size());
  return OkStatus();
}

}  // namespace zenith
