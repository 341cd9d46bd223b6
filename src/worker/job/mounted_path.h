// Tells which repository, and which path in it, a local path refers to.
#pragma once

#include <string>

#include "format/path.h"
#include "worker/client_options.h"
#include "worker/inode/variant_links.h"

namespace zenith {

struct MountedPath {
  std::string mount_point;  // Canonical.
  TreePath path;
  uint64_t revision = 0;  // The one that the mount shows.
  ClientOptions options;  // Its sources and trusted key; no cache directory.
  VariantLinks variants;
};

// Follows symlinks. Returns kNotFound if `path` does not exist or is in no Zenith mount.
StatusOr<MountedPath> LocateInMount(const std::string& path);

}  // namespace zenith
