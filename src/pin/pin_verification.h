// Checks that every path of a job leads to its own revisions. Each check returns an error message,
// or nullopt.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "pin/pins.h"

namespace zenith {

// The values of Pins, by the device number of the Zenith file system.
using DeviceRevisions = std::map<dev_t, uint64_t>;

DeviceRevisions GetDeviceRevisions(const MountTable& table, const Pins& pins);

// Returns true if `mount` shows a part of the live tree, and a path leads to it.
bool IsReachableLiveMount(const MountTable& table, const MountInfo& mount);

// Fails if the working directory, or a directory that is mounted, shows the live tree of one of
// `revisions` or a pin on another revision.
std::optional<std::string> VerifyPins(const MountTable& table, const DeviceRevisions& revisions);

// Returns true if `mount` shows `revision` of the file system `device_number`, has no marker, and a
// path leads to it.
bool IsUnmarkedRevisionMount(const MountTable& table, const MountInfo& mount, dev_t device_number,
                             uint64_t revision);

// For a job whose caller has the pin `outer`. A container's bind mount of a pinned directory lacks
// the pin's marker, and so cannot be told from a mount by number. Fails if there is one, or a
// pinned file inside the tree.
std::optional<std::string> VerifyOuterPinIsReplaceable(const MountTable& table,
                                                       const MountInfo& outer);

// For a job whose caller has the pin `outer`, and whose revision has the root `tree`. A mount
// inside the live tree is out of reach if the caller's revision lacks its mount point. Fails if
// `tree` has that path, at which the job would read the published files instead.
std::optional<std::string> VerifyInnerMountsAreReachable(const MountTable& table,
                                                         const MountInfo& outer,
                                                         const FileDescriptor& tree);

}  // namespace zenith
