// The limits that a shell's `ulimit` or a batch system puts on this process.
#pragma once

#include <sys/resource.h>

#include <cstdint>

#include "base/status.h"

namespace zenith {

// Returns the soft limit of `resource`, such as RLIMIT_AS, or RLIM_INFINITY.
uint64_t GetResourceLimit(int resource);

// Returns the lowest of the machine's memory and the limits of this process's cgroup and its
// ancestors, in version 1 or 2. `root_directory` is the prefix of /proc and /sys.
uint64_t ReadMemoryLimit(const std::string& root_directory = "");

// Returns the locked memory of the cgroup that has that limit, or 0 if no cgroup has it.
uint64_t ReadUnevictableBytes(const std::string& root_directory = "");

// Appends the memory and file size limits in force to an error, since they make many unrelated
// calls fail.
Status AddResourceLimits(const Status& status);

// Limits malloc to `max_arena_count` arenas. Under a memory limit it also makes arenas fewer and
// thread stacks smaller, because what they reserve counts even if it is never used. Call before any
// thread starts.
void LimitMemoryReservations(int max_arena_count);

}  // namespace zenith
