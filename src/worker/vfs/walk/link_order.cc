#include "worker/vfs/walk/link_order.h"

#include <algorithm>
#include <filesystem>
#include <set>

namespace zenith {
namespace {

// Absolute paths, each with a trailing slash.
using PathSet = std::set<std::string, std::less<>>;

std::string NormalizeWithSlash(const std::filesystem::path& path) {
  return (path / "").lexically_normal().string();
}

// Returns true if `paths` holds `path`, an ancestor of it or a descendant of it.
bool ContainsRelatedPath(const PathSet& paths, std::string_view path) {
  const auto next = paths.lower_bound(path);
  if (next != paths.end() && next->starts_with(path)) return true;
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/', end + 1)) {
    if (paths.contains(path.substr(0, end + 1))) return true;
  }
  return false;
}

}  // namespace

std::vector<int> AssignLinkStages(std::span<const ChangedLink> links,
                                  const std::string& mount_point) {
  std::vector<std::string> paths;
  std::vector<std::string> targets;
  for (const ChangedLink& link : links) {
    const std::filesystem::path path = std::filesystem::path(mount_point) / link.path;
    paths.push_back(NormalizeWithSlash(path));
    targets.push_back(NormalizeWithSlash(path.parent_path() / link.target));
  }
  // Round n raises the links that can follow a link of stage n - 1.
  std::vector<int> stages(links.size(), 0);
  for (int stage = 1; stage <= kMaxLinkStage; ++stage) {
    PathSet previous_targets;
    for (size_t index = 0; index < links.size(); ++index) {
      if (stages[index] == stage - 1) previous_targets.insert(targets[index]);
    }
    for (size_t index = 0; index < links.size(); ++index) {
      if (ContainsRelatedPath(previous_targets, paths[index])) stages[index] = stage;
    }
  }
  return stages;
}

}  // namespace zenith
