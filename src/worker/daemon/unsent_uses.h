// Keeps the uses that no proxy has accepted at the end of a mount, for the cache's next mount.
#pragma once

#include <string>

#include "base/file_system.h"
#include "grid/usage_table.h"

namespace zenith {

// Adds a file to `directory`, unless that has too many, and returns its path. `uses` must fit into
// one report. Blocks.
StatusOr<std::string> SaveUnsentUses(FileSystem& file_system, const std::string& directory,
                                     uint64_t worker_id, UsageTable::UseMap uses);

// Returns the uses of each intact file of `directory`, and removes all files. Blocks.
std::vector<UsageTable::UseMap> TakeUnsentUses(FileSystem& file_system,
                                               const std::string& directory);

}  // namespace zenith
