// Finds and repairs corruption in a running node's repository before a reader meets it.
#pragma once

#include <atomic>
#include <future>
#include <span>
#include <stop_token>
#include <thread>

#include "base/mutex.h"
#include "replica/integrity_check.h"
#include "replica/object_repairer.h"
#include "replica/periodic_task.h"
#include "replica/repository.h"

namespace zenith {

inline constexpr Duration kDefaultScrubInterval = std::chrono::days(7);

// On its own thread, it:
//   - checks the presence of every object, and the content of changed ones, at the start, after
//     a request has failed for an object that is not known to be needed, and after any repair of a
//     catalog or extent page that the last check could not read;
//   - verifies the files that other processes change;
//   - verifies all content once per `scrub_interval` (zero: never);
//   - retries failed repairs, and keeps the corruption marks in state/damaged across restarts.
// Request a stop through `stop_token` before destroying this.
class Scrubber {
 public:
  Scrubber(Repository* repository, ObjectRepairer* repairer, Duration scrub_interval,
           std::stop_token stop_token);
  // Lets the next start skip its check, if it finds the directory unchanged.
  ~Scrubber();

  // Waits for the check at start, but only a few seconds: on a large tree it takes far longer than
  // a restart may. Thread-safe.
  void WaitForStartupCheck() const;
  // Whether every object that the manifest reaches has been checked since the start, or is
  // unchanged since a clean stop. Thread-safe.
  bool HasCheckedHead() const { return has_checked_head_; }

  // Returns OK if `roots` reach no object that is known to be corrupt, or that another process has
  // corrupted before this call, after trying to repair those. The error is kNotFound if no source
  // has such an object. Reads no catalog while there is no corruption. Skips the objects for which
  // `is_ignored`, which is called concurrently, is true before or after that attempt. Thread-safe.
  Status RepairReachable(std::span<const Reference> roots,
                         const std::function<bool(const Hash&)>& is_ignored);

  // Notes which corrupt objects are garbage, so that they raise no alert. Thread-safe.
  void ClassifyCorruption();

 private:
  void Run();
  void RunStartupCheck();
  // Marks and tries to repair the corruption among the files that have changed since the last call.
  void DetectCorruption();
  // Whether one of `unread_objects_` has lost its corruption mark, so that it may reach corruption
  // that no check has seen.
  bool HasUncheckedSubtree();
  void VerifyHeldObject(const Hash& hash);
  // Marks a catalog that it cannot read.
  StatusOr<std::vector<Reference>> ReadReferences(const Reference& reference);
  // Returns whether any repair succeeded.
  bool RetryRepairs();
  void LoadCorruptionMarks();
  void SaveCorruptionMarks();
  // Fails if it was stopped, or there is nothing to check yet. Calls `on_loaded`, concurrently, for
  // each intact object that is no pack.
  StatusOr<CheckReport> CheckRepository(bool verify_packs,
                                        const std::function<void(const Hash&)>& on_loaded = {});
  // One attempt of CheckRepository. Fails with kAborted if a purge has outdated its manifest.
  StatusOr<CheckReport> CheckHead(bool verify_packs,
                                  const std::function<void(const Hash&)>& on_loaded);

  Repository& repository_;
  ObjectRepairer& repairer_;
  const std::stop_token stop_token_;
  const MonotonicTime startup_deadline_;
  const std::string marks_path_;
  // Held while DetectCorruption has changes that it has not yet verified.
  Mutex detection_mutex_;
  Mutex marks_mutex_;
  std::string saved_marks_ ABSL_GUARDED_BY(marks_mutex_);  // The content of marks_path_.
  Mutex unread_mutex_;
  // The objects with references that the last check could neither read nor repair.
  absl::flat_hash_set<Hash> unread_objects_ ABSL_GUARDED_BY(unread_mutex_);
  PeriodicTask scrub_task_;
  // The watcher has not reported some, so the complete set may list incomplete catalogs.
  std::atomic<bool> has_missed_changes_ = false;
  bool is_complete_set_checked_ = false;  // Only `thread_` uses it while it runs.
  std::promise<void> startup_check_done_;
  std::atomic<bool> has_checked_head_ = false;
  std::jthread thread_;
};

}  // namespace zenith
