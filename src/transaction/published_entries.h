#pragma once

#include "publish/repository_browser.h"
#include "worker/job/mounted_path.h"

namespace zenith {

// Reads entries of one revision from a mount's sources, because a mount with variant symlinks shows
// only their expansions, and a user namespace hides groups. It connects at the first use. Not
// thread-safe.
class PublishedEntries {
 public:
  // `mount` must outlive this object.
  PublishedEntries(const MountedPath& mount, uint64_t revision)
      : mount_(mount), revision_(revision) {}

  const VariantLinks& variants() const { return mount_.variants; }
  // Never returns null.
  StatusOr<EntryPtr> LoadEntry(const TreePath& path);

 private:
  const MountedPath& mount_;
  const uint64_t revision_;
  std::unique_ptr<RepositoryBrowser> browser_;
};

}  // namespace zenith
