// Tells which repository, and which path in it, a local path refers to.
#pragma once

#include <string>

#include "base/json.h"
#include "format/path.h"
#include "worker/client_options.h"
#include "worker/inode/variant_links.h"

namespace zenith {

struct MountedPath {
  std::string mount_point;     // Canonical.
  std::string tree_directory;  // See GetTreeDirectory.
  TreePath path;
  uint64_t revision = 0;  // The one that the mount shows.
  ClientOptions options;  // Its sources and trusted key; no cache directory.
  VariantLinks variants;
};

// Returns the directory in which the caller can read the revision that `status` reports for
// `mount_point`. That is the mount point, unless the mount has no live tree.
std::string GetTreeDirectory(const std::string& mount_point, const nlohmann::json& status);

// Follows symlinks, also in a mount without a live tree. Returns kNotFound if `path` does not exist
// or is in no Zenith mount.
StatusOr<MountedPath> LocateInMount(const std::string& path);

}  // namespace zenith
