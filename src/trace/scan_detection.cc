#include "trace/scan_detection.h"

#include <algorithm>

#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

// Numbers of distinct paths. The name and the listing of a directory count as one.
struct PathCounts {
  double total = 0;
  double absent = 0;
  double listed = 0;  // In a directory that the trace lists.
  double listed_absent = 0;
  double ascending = 0;
};

PathCounts CountPaths(const TraceSet& set) {
  const PathTable& paths = set.paths;
  const auto is_listed = [&](std::optional<uint32_t> directory) {
    return directory && paths.GetName(paths.directories()[*directory].first_path).empty();
  };
  PathCounts counts;
  std::vector<bool> is_counted(paths.size());
  std::string last_path;
  for (const TraceSet::Step& step : set.traces.front().steps) {
    std::string path = paths.GetPath(step.path_index);
    uint32_t index = step.path_index;
    std::optional<uint32_t> directory = paths.GetDirectory(index);
    if (step.kind == StepKind::kListing) {
      index = paths.FindPath(SplitPath::FromPath(path)).value_or(index);
      directory = paths.FindDirectory(SplitPath::FromPath(path).prefix);
    }
    if (is_counted[index]) continue;
    is_counted[index] = true;
    const double absent_count = step.kind == StepKind::kAbsent ? 1 : 0;
    ++counts.total;
    counts.absent += absent_count;
    counts.listed += is_listed(directory) ? 1 : 0;
    counts.listed_absent += is_listed(directory) ? absent_count : 0;
    counts.ascending += last_path < path ? 1 : 0;
    last_path = std::move(path);
  }
  return counts;
}

}  // namespace

bool IsScan(const TraceSet& set) {
  const PathCounts counts = CountPaths(set);
  return counts.total >= kMinScannedPathCount &&
         counts.absent <= kMaxAbsentFraction * counts.total &&
         (counts.listed >= kMinListedFraction * counts.total ||
          (set.traces.front().attributes.is_exact &&
           counts.ascending >= kMinAscendingFraction * counts.total));
}

bool IsExhaustive(const TraceSet& set, uint64_t name_count) {
  const PathCounts counts = CountPaths(set);
  return counts.listed - counts.listed_absent >=
         kMinExhaustiveFraction * std::max<double>(name_count, counts.total - counts.absent);
}

}  // namespace zenith
