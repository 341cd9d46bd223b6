// Where a cache directory keeps the records of one repository, and those of one mount.
//
// The first repository uses the cache directory itself, where version 0.4.0 looks for them. Each
// further one has repositories/KEY, named after its trusted root key. Likewise, the first mount of
// a repository uses that repository's directory, and each further one has mounts/ID. So no mount
// reads a revision that other sources, another tag or another store have delivered as its own.
#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"
#include "worker/client_options.h"

namespace zenith {

// Returns ClientOptions::mount_id. A mount is identified by its canonical `mount_point`. A pilot's
// mount has a private namespace, so it is identified by its sources and tag instead.
// `store_directory` is empty unless the source is a store.
std::string ComputeMountId(const ClientOptions& options, const std::string& mount_point,
                           const std::string& store_directory);

// Returns the mount ID of a pilot with the sources and the tag of `options`, which are no store.
std::string ComputePilotId(const ClientOptions& options);

// True for the mount of a store in a cache that other sources may use too. Its manifest is usually
// older than theirs, so none of their records applies to it.
bool IsStoreInSharedCache(std::string_view mount_id);

struct RecordDirectories {
  std::string repository;  // For what helps all mounts to find cached blocks.
  std::string mount;
  // If `mount` is `repository`, the file that keeps other mounts from selecting it. Otherwise
  // empty.
  std::string claim_path;
};

// Selects those with the newest manifest that `options.trusted_root` verifies, or else unused ones.
// Concurrent processes select the same unused directory only for the same key and `mount_id`.
RecordDirectories SelectRecordDirectories(FileSystem& file_system, const ClientOptions& options);

// Returns the directories of the repository's other mounts, except those of stores.
std::vector<std::string> ListOtherRecordDirectories(FileSystem& file_system,
                                                    const ClientOptions& options,
                                                    const RecordDirectories& own);

// If the cache has too many mounts' records, removes the least recently written. The RevisionFloor
// still keeps those mounts from going back. Needs the privileges of the mount's owner.
void PruneRecordDirectories(const ClientOptions& options);

}  // namespace zenith
