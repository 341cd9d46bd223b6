#pragma once

#include "publish/repository_browser.h"
#include "worker/job/mounted_path.h"

namespace zenith {

// Reads the symlink targets of one revision from a mount's sources, because a mount with variant
// symlinks shows only their expansions. It connects at the first use. Not thread-safe.
class PublishedLinks {
 public:
  // `mount` must outlive this object.
  PublishedLinks(const MountedPath& mount, uint64_t revision)
      : mount_(mount), revision_(revision) {}

  const VariantLinks& variants() const { return mount_.variants; }
  StatusOr<std::string> ReadTarget(const TreePath& path);

 private:
  const MountedPath& mount_;
  const uint64_t revision_;
  std::unique_ptr<RepositoryBrowser> browser_;
};

}  // namespace zenith
