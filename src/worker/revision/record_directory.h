// Where a cache directory keeps the records of one repository.
//
// The first repository uses the cache directory itself, where version 0.4.0 looks for them. Each
// further one has repositories/KEY, named after its trusted root key. So no repository overwrites
// or locks another's records.
#pragma once

#include <string>

#include "base/file_system.h"
#include "base/signing.h"

namespace zenith {

// Returns the directory with the newest manifest that `trusted_root` verifies, or else an unused
// one. Concurrent processes select the same unused directory only for the same key.
std::string SelectRecordDirectory(FileSystem& file_system, const std::string& cache_directory,
                                  const PublicKey& trusted_root);

}  // namespace zenith
