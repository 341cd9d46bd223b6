// Finds the mounts whose daemon is stopped or hung.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/clock.h"

namespace zenith {

// Returns the device numbers of the mounts that leave a request unanswered for `timeout`. That
// request needs neither the network nor a disk, and an error counts as an answer. Blocks for at
// most `timeout` in all, and leaves the caller no child process.
std::set<dev_t> FindUnresponsiveMounts(const std::map<dev_t, std::string>& paths_by_device,
                                       std::chrono::seconds timeout);

}  // namespace zenith
