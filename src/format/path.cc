#include "format/path.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && name.find('\0') == std::string_view::npos;
}

StatusOr<TreePath> ParseTreePath(std::string_view text) {
  TreePath path;
  for (const std::string_view name : SplitText(text, '/')) {
    if (name.empty() || name == ".") continue;
    if (name == "..") return InvalidArgumentError("path {} contains \"..\"", Quote(text));
    if (!IsValidName(name)) {
      return InvalidArgumentError("path {} has a name with a NUL byte or over {} bytes",
                                  Quote(text), kMaxNameBytes);
    }
    if (path.size() == kMaxPathDepth) {
      return InvalidArgumentError("path {}... is deeper than {} levels", Quote(text.substr(0, 80)),
                                  kMaxPathDepth);
    }
    path.emplace_back(name);
  }
  return path;
}

std::string FormatTreePath(std::span<const std::string> path) {
  std::string text;
  for (const std::string& name : path) text += "/" + name;
  return path.empty() ? "/" : text;
}

bool HasPathPrefix(std::span<const std::string> path, std::span<const std::string> prefix) {
  return prefix.size() <= path.size() && std::equal(prefix.begin(), prefix.end(), path.begin());
}

TreePath JoinTreePaths(TreePath prefix, std::span<const std::string> suffix) {
  prefix.insert(prefix.end(), suffix.begin(), suffix.end());
  return prefix;
}

std::vector<TreePath> SelectOutermostPaths(std::vector<TreePath> paths) {
  std::ranges::sort(paths);
  std::vector<TreePath> outermost;
  for (TreePath& path : paths) {
    if (outermost.empty() || !HasPathPrefix(path, outermost.back())) {
      outermost.push_back(std::move(path));
    }
  }
  return outermost;
}

}  // namespace zenith
