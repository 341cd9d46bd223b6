#include "worker/job/profile_recorder.h"

#include <algorithm>

#include "trace/report_validation.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

void ProfileRecorder::ObserveAccess(const Access& access) {
  const MutexLock lock(mutex_);
  recorder_.RecordStep(MakeStep(access));
}

bool ProfileRecorder::NeedsExactPages(const Access& read) {
  const MutexLock lock(mutex_);
  return !recorder_.is_truncated() && recorder_.IsMostlyReadAhead(MakeStep(read));
}

bool ProfileRecorder::IsTruncated() const {
  const MutexLock lock(mutex_);
  return recorder_.is_truncated();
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
  TraceSet set = recorder_.BuildSet();
  RemovePrivateSteps(set);
  for (ProfileStep& step : ExpandTrace(set, 0).steps) {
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
