#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"

namespace zenith {

// Selects a revision: by number, by tag, or with neither the newest that the mount has adopted.
struct RevisionSelector {
  std::optional<uint64_t> number;
  std::string tag;
};

// Moves the calling process, which must have one thread, to a new mount namespace, in which what is
// mounted over the mount at `mount_point` stays private. A caller that may not mount also gets a
// user namespace, in which it keeps its user and group IDs.
Status EnterMountNamespace(const std::string& mount_point);

// Enters a new mount namespace in which
// `mount_point` shows only the selected revision, and returns its number. If `mount_point`
// is already pinned, only that revision can be selected.
StatusOr<uint64_t> EnterPinnedMount(const std::string& mount_point,
                                    const RevisionSelector& selector);

}  // namespace zenith
