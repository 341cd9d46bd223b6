// Deletes the packs that the purge list of an origin's or a replica's manifest names.
#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "replica/repository.h"

namespace zenith {

// Whether the purge list of the current manifest names `hash`. False if that list is unreadable.
bool IsPurged(Repository& repository, const Hash& hash);

// Where `zenith check` writes an object before it renames it. A sweep empties this directory first.
std::string GetCheckStagingPath(const std::string& repository_directory);
Status RemoveCheckStagingFiles(FileSystem& file_system, const std::string& repository_directory);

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
  uint64_t GetCompletedRevision() const {
    const uint64_t request_count = repository_.purge_sweep_request_count();
    return completed_request_count_ < request_count || has_kept_pack_ ? 0
                                                                      : completed_revision_.load();
  }

 private:
  void Run(const std::stop_token& stop_token);

  Repository& repository_;
  std::atomic<uint64_t> completed_revision_ = 0;
  std::atomic<uint64_t> completed_request_count_ = 0;
  std::atomic<bool> has_kept_pack_ = false;
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
