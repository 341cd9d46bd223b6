#pragma once

#include <sys/types.h>

#include <csignal>
#include <functional>
#include <string>

#include "base/clock.h"
#include "worker/daemon/handover.h"
#include "worker/daemon/shared_state.h"

namespace zenith {

// A mount daemon's view of the mount and of its supervisor, which is its parent process.
class DaemonProcess {
 public:
  // Call in the new process, before it starts any thread. `is_crash_looping` means that the last
  // daemons crashed as soon as they started. `argument_descriptor` takes new arguments to the
  // supervisor; only the broker keeps it open.
  DaemonProcess(Handover handover, SharedState* state, pid_t supervisor_pid,
                int argument_descriptor, bool is_crash_looping);

  // What a new supervisor needs to replace this daemon.
  const Handover& handover() const { return handover_; }
  int device_descriptor() const { return handover_.device_descriptor; }
  int argument_descriptor() const { return argument_descriptor_; }
  const std::string& mount_point() const { return handover_.mount_point; }
  SharedState& state() const { return state_; }
  pid_t supervisor_pid() const { return supervisor_pid_; }
  bool is_crash_looping() const { return is_crash_looping_; }

  // Tells the supervisor, through the broker, that the mount is usable. Calls `run_maintenance`
  // first, and every second until ReportUnmount. After RequestExit, it calls `finish_writes` with a
  // timeout, and kills this process.
  void WaitForUnmount(const std::function<void()>& run_maintenance,
                      const std::function<void(Duration)>& finish_writes) const;

  // Repeats `try_start`, which starts a thread or process, until it returns true. After a failure
  // it calls FailFirstStart. For the daemon and its broker.
  void RetryTaskStart(const std::function<bool()>& try_start) const;
  // If the mount has never been usable, no job depends on it: reports a thread shortage to
  // `zenith mount` and exits. Otherwise does nothing. Thread-safe.
  void FailFirstStart() const;
  // The supervisor reports the message of `status` if the daemon fails.
  void RecordStartError(const Status& status) const;

  // Thread-safe.
  static void ReportUnmount(pid_t daemon_pid);
  // Asks the caller's child `daemon_pid` to finish its cache writes and exit, and waits a few
  // seconds for that. Versions up to 0.5.0 ignore it, and keep serving.
  static void RequestExit(pid_t daemon_pid);
  // Asks the supervisor, through the broker, to execute the installed program and replace this
  // daemon. Empty `arguments` keep the command line. Thread-safe.
  static Status RequestReload(const std::vector<std::string>& arguments);

 private:
  Handover handover_;
  SharedState& state_;
  pid_t supervisor_pid_;
  int argument_descriptor_;
  bool is_crash_looping_;
};

}  // namespace zenith
