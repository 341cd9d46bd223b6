#pragma once

#include <cstdint>
#include <string>

#include "format/object_ref.h"

namespace zenith {

struct Revision {
  uint64_t number = 0;
  ObjectRef root;  // The root catalog.
  int64_t publish_unix_seconds = 0;

  friend bool operator==(const Revision&, const Revision&) = default;
};

// False if only the number of `revision` is known. See PinnedTrees.
inline bool IsResolved(const Revision& revision) { return revision.root.size != 0; }

struct ResolvedTag {
  Revision revision;
  std::string warning;  // For the user, if the tag may have moved. Otherwise empty.
};

// One of the trees that a mount shows.
struct MountedTree {
  Revision revision;
  bool is_live = true;  // Otherwise it is the pinned tree of `revision`.

  friend bool operator==(const MountedTree&, const MountedTree&) = default;
};

}  // namespace zenith
