#include "trace/package_renaming.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "trace/name_matcher.h"
#include "trace/path_lookup.h"

namespace zenith {

TraceSet RenamePackages(const TraceSet& set, const std::string& tree,
                        std::span<const Succession> successions) {
  absl::flat_hash_map<std::string_view, std::string_view> successors;
  for (const auto& [release, predecessor] : successions) {
    // An unrelated package with similar files also inherits, but no job uses it instead.
    if (release != predecessor && MaskVersions(release) == MaskVersions(predecessor) &&
        IsAtOrBelow(release, tree) && IsAtOrBelow(predecessor, tree))
      successors[GetRelativePath(predecessor, tree)] = GetRelativePath(release, tree);
  }
  std::vector<Trace> traces;
  for (size_t index = 0; index < set.traces.size(); ++index) {
    Trace trace = ExpandTrace(set, index);
    trace.attributes.is_exact = false;
    absl::flat_hash_set<std::string_view> renamed_packages;
    for (ProfileStep& step : trace.steps) {
      std::string_view package = step.path;
      while (!package.empty() && !successors.contains(package)) package = GetDirectoryPath(package);
      if (package.empty()) continue;
      const std::string_view successor = successors.at(package);
      renamed_packages.insert(successor);
      step.path.replace(0, package.size(), successor);
    }
    if (renamed_packages.size() >= kMinTreePackageCount) traces.push_back(std::move(trace));
  }
  return BuildTraceSet(traces);
}

}  // namespace zenith
