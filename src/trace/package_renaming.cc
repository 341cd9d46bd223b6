#include "trace/package_renaming.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "trace/name_matcher.h"
#include "trace/path_lookup.h"

namespace zenith {

PackageUpgrades FindPackageUpgrades(
    const std::string& tree, std::span<const Succession> successions, const ReleaseMap& releases,
    absl::FunctionRef<uint64_t(std::string_view path)> get_creation_revision) {
  const auto keep_newest = [&](std::string& newest, const std::string& path) {
    const auto order = get_creation_revision(path) <=> get_creation_revision(newest);
    if (newest.empty() || (std::is_eq(order) ? IsLaterVersion(path, newest) : std::is_gt(order)))
      newest = path;
  };
  struct Versions {
    std::string old_path;
    std::string new_path;
  };
  absl::flat_hash_map<std::string, Versions> versions_by_mask;
  absl::flat_hash_set<std::string_view> new_paths;
  for (const auto& [release, predecessor] : successions) {
    if (release == predecessor || !IsAtOrBelow(release, tree)) continue;
    new_paths.insert(release);
    keep_newest(versions_by_mask[MaskVersions(release)].new_path, release);
  }
  PackageUpgrades upgrades;
  if (new_paths.empty()) return upgrades;
  for (auto [position, end] = FindReleasesBelow(releases, tree); position != end; ++position) {
    const auto found = versions_by_mask.find(MaskVersions(position->first));
    if (found != versions_by_mask.end() && !new_paths.contains(position->first))
      keep_newest(found->second.old_path, position->first);
  }
  for (const auto& [mask, versions] : versions_by_mask) {
    if (versions.old_path.empty()) continue;
    upgrades.emplace(GetRelativePath(versions.old_path, tree),
                     GetRelativePath(versions.new_path, tree));
  }
  return upgrades;
}

TraceSet RenamePackages(const PackageUpgrades& upgrades, TraceSet set) {
  PathInterner paths;
  for (auto& [steps, attributes] : set.traces) {
    for (TraceSet::Step& step : steps) {
      ProfileStep renamed = set.ExpandStep(step);
      std::string_view package = renamed.path;
      while (!package.empty() && !upgrades.contains(package)) package = GetDirectoryPath(package);
      if (!package.empty()) {
        renamed.path.replace(0, package.size(), upgrades.find(package)->second);
        attributes.is_exact = false;
      }
      step = InternStep(paths, renamed);
    }
  }
  return MakeTraceSet(paths.table(), std::move(set.traces));
}

}  // namespace zenith
