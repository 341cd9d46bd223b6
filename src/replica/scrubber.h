// Finds and repairs damage in a running node's repository before a reader meets it.
#pragma once

#include <future>
#include <stop_token>
#include <thread>

#include "replica/integrity_check.h"
#include "replica/object_repairer.h"
#include "replica/periodic_task.h"
#include "replica/repository.h"

namespace zenith {

inline constexpr Duration kDefaultScrubInterval = std::chrono::days(7);

// On its own thread: checks at start that every object is present if the directory has changed
// since its last commit, verifies all content once per `scrub_interval` (zero: never), and retries
// failed repairs. Request a stop through `stop_token` before destroying this.
class Scrubber {
 public:
  Scrubber(Repository* repository, ObjectRepairer* repairer, Duration scrub_interval,
           std::stop_token stop_token);

  // Waits for the check at start, but only a few seconds: on a large tree it takes far longer than
  // a restart may. Thread-safe.
  void WaitForStartupCheck() const;

  // Retries the repairs that have failed, and returns whether any succeeded. Thread-safe.
  bool RepairKnownDamage();

  // Checks the presence of all objects, and the content of `hash_to_verify`. Returns whether damage
  // remains after repairs. Thread-safe.
  bool HasIrreparableDamage(const Hash& hash_to_verify);

 private:
  void Run();
  // Fails if it was stopped, or there is nothing to check yet.
  StatusOr<CheckReport> CheckRepository(bool verify_packs, const Hash& hash_to_verify = Hash());

  Repository& repository_;
  ObjectRepairer& repairer_;
  const std::stop_token stop_token_;
  const MonotonicTime startup_deadline_;
  PeriodicTask scrub_task_;
  std::promise<void> startup_check_done_;
  const std::shared_future<void> startup_check_ = startup_check_done_.get_future();
  std::jthread thread_;
};

}  // namespace zenith
