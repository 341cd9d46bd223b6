// Opens the disk cache of a worker, whose directory several processes may use at once.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "store/disk_cache.h"

namespace zenith {

// All processes share the subdirectory data-0, and one limit of `max_bytes`. Version 0.4.0 and
// older lock a subdirectory for each process, so while one has data-0, the next is shared instead.
// A process also reads what the other subdirectories held when it started. Those that no process
// writes to count towards `max_bytes`, and new entries evict theirs first.
//
// With `is_restart` (see DiskCacheOptions), it also succeeds if no subdirectory can be written.
// With `waits_for_lock`, it gives the daemon of an older version time to release the first one.
StatusOr<std::unique_ptr<DiskCache>> OpenWorkerCache(const std::string& directory,
                                                     uint64_t max_bytes,
                                                     bool allows_direct_writes = true,
                                                     bool is_restart = false,
                                                     bool waits_for_lock = true);

// True if a process that opens the cache in `directory` now would find the entry `hash`.
bool IsInWorkerCache(const std::string& directory, const Hash& hash);

}  // namespace zenith
