// Deletes the packs that the purge list of an origin's or a replica's manifest names.
#pragma once

#include <stop_token>
#include <thread>

#include "replica/repository.h"

namespace zenith {

// Whether the purge list of the current manifest names `hash`. False if that list is unreadable.
bool IsPurged(Repository& repository, const Hash& hash);

// Where `zenith check` writes an object before it renames it. A sweep empties this directory first.
std::string GetCheckStagingPath(const std::string& repository_directory);
Status RemoveCheckStagingFiles(FileSystem& file_system, const std::string& repository_directory);

// Sweeps for the latest inventory, unless that is done. A purge calls this first, because its own
// inventory replaces that one, and would otherwise have the packs that it omits.
Status FinishPendingSweep(Repository& repository, const std::stop_token& stop_token);

// After a start, and when the purge list changes, deletes without a grace period:
//   - the listed packs, despite leases: a commit checks again that its objects are present;
//   - once per inventory, the packs that it omits and that have no lease.
// Whatever the list says, an object that the manifest reaches stays. A crash, a power loss or a
// restored backup only repeats the work. So does Repository::RequestPurgeSweep, which respects
// leases: a publish that began after the purge may upload a listed pack. The purge is then
// incomplete until that pack is committed or deleted.
class PurgeSweeper {
 public:
  explicit PurgeSweeper(Repository* repository) : repository_(*repository) {}

  // The Manifest::purge_revision whose packs are deleted, or 0. Thread-safe.
  uint64_t GetCompletedRevision() const;

 private:
  struct Sweep {
    Manifest manifest;
    uint64_t request_count = 0;
    bool has_kept_pack = false;
  };

  void Run(const std::stop_token& stop_token);

  Repository& repository_;
  mutable Mutex mutex_;
  Sweep last_sweep_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
