// Names and paths inside a repository.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace zenith {

inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxSymlinkTargetBytes = 4095;
inline constexpr size_t kMaxPathDepth = 4096;

// The name at the root of the tree that mounts use for their control directory.
inline constexpr std::string_view kReservedRootName = ".zenith";

// The names from the root down. Empty is the root.
using TreePath = std::vector<std::string>;

// A name is 1 to 255 bytes other than '/' and NUL, and is neither "." nor "..".
bool IsValidName(std::string_view name);

// Ignores empty and "." components, so "/a//./b/" is {"a", "b"}. Refuses ".." and invalid names.
StatusOr<TreePath> ParseTreePath(std::string_view text);

// Returns "/a/b", or "/" for the root.
std::string FormatTreePath(std::span<const std::string> path);

// True if `path` is `prefix` or lies below it.
bool HasPathPrefix(std::span<const std::string> path, std::span<const std::string> prefix);

TreePath JoinTreePaths(TreePath prefix, std::span<const std::string> suffix);

// Returns, sorted and without repetitions, those of `paths` that lie below none of the others.
std::vector<TreePath> SelectOutermostPaths(std::vector<TreePath> paths);

}  // namespace zenith
