#pragma once

#include <span>
#include <string>
#include <vector>

#include "format/entry.h"

namespace zenith {

inline constexpr int kMaxLinkStage = 3;

// A symbolic link that a switch changes or removes.
struct ChangedLink {
  std::string path;    // From the root of the tree, without a leading slash.
  std::string target;  // In the old revision.
};

// True if `old_entry` is a symbolic link and `new_entry`, which may be null, is none with that
// target.
inline bool IsLinkRedirected(const Entry& old_entry, const EntryPtr& new_entry) {
  return old_entry.is_symlink() &&
         (new_entry == nullptr || new_entry->symlink_target != old_entry.symlink_target);
}

// Returns a stage from 0 to kMaxLinkStage for each link, such that a path walk
// through several of them meets them in increasing stage. A switch holds lookups
// stage by stage, so that a walk that has passed the first link of a chain
// finishes in the old revision. Targets are resolved lexically, and absolute
// targets against `mount_point`. Stages of cycles and longer chains are capped.
std::vector<int> AssignLinkStages(std::span<const ChangedLink> links,
                                  const std::string& mount_point);

}  // namespace zenith
