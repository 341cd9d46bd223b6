#include "worker/job/profile_recorder.h"

#include <algorithm>

#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

void ProfileRecorder::ObserveAccess(const Access& access) {
  const MutexLock lock(mutex_);
  if (recorder_.step_count() < kMaxRecordedSteps) recorder_.RecordStep(MakeStep(access));
}

TreePath ProfileRecorder::GetCommonDirectory() const {
  std::optional<TreePath> common;
  for (const ProfileStep& step : BuildProfile({})) {
    if (step.kind != StepKind::kRead) continue;
    TreePath directory = ParseTreePath(step.path).value();
    directory.pop_back();
    if (common) directory.resize(GetCommonDepth(*common, directory));
    common = std::move(directory);
  }
  return common.value_or(TreePath());
}

Profile ProfileRecorder::BuildProfile(const TreePath& release) const {
  const MutexLock lock(mutex_);
  Profile profile;
  for (ProfileStep& step : recorder_.BuildSteps()) {
    const StatusOr<TreePath> path = ParseTreePath(step.path);
    if (!path.ok()) continue;
    const size_t common_depth = GetCommonDepth(release, *path);
    step.path.clear();
    if (common_depth < path->size()) {
      for (size_t depth = common_depth; depth < release.size(); ++depth) step.path += "../";
      step.path += FormatTreePath(std::span(*path).subspan(common_depth)).substr(1);
    } else if (*path != release || step.kind != StepKind::kListing) {
      continue;  // A job has passed the release's ancestors before its profile is found.
    }
    profile.push_back(std::move(step));
  }
  return profile;
}

}  // namespace zenith
