// Tells which job a request of the kernel belongs to.
#pragma once

#include <cstdint>

namespace zenith {

using JobId = uint64_t;

// Threads belong to one job if they share their mount namespace, cgroup and process session. What
// /proc does not reveal counts as shared, and so does everything for `thread_id` 0. Needs no
// privileges, and takes no lock that a thread holds while it waits for a file system.
JobId IdentifyJob(uint32_t thread_id);

// The threads of `zenith transaction` have this name. Their reads are those of a publisher.
inline constexpr char kTransactionThreadName[] = "zenith-transact";
bool IsTransactionThread(uint32_t thread_id);

}  // namespace zenith
