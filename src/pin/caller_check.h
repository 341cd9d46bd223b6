// A job that receives the host's later mounts can receive one of a live tree. Such a job carries a
// marker, and makes the daemons of its mounts refuse their live directories to pinned callers.
#pragma once

#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "pin/pins.h"

namespace zenith {

// For any directory of a Zenith mount. Succeeds once the daemon checks every caller of its live
// directories. Fails with ESRCH if the daemon cannot read the sender's JobMarker.
inline constexpr uint32_t kCheckCallersIoctl = _IO('Z', 0x43);

// The soft RLIMIT_LOCKS of a marked job. Linux enforces no such limit, containers inherit it, and
// any user can read it in /proc.
struct JobMarker {
  static constexpr uint32_t kAllDevices = 0;

  // Returns nullopt if `limit` is no marker.
  static std::optional<JobMarker> Decode(uint64_t limit);
  uint64_t Encode() const;
  bool CoversDevice(dev_t device_number) const;

  uint32_t device_minor = kAllDevices;  // Of the pinned file system, whose major number is 0.

  friend bool operator==(const JobMarker&, const JobMarker&) = default;
};

// The soft RLIMIT_LOCKS of a job that has waived the check. It is no JobMarker.
inline constexpr uint64_t kUncheckedJobMarker = 0x7a4fffff;

// Gives the calling thread kPinningThreadName, which also exempts it from the check.
class ScopedPinningName {
 public:
  ScopedPinningName() {
    prctl(PR_GET_NAME, previous_name_.data());
    prctl(PR_SET_NAME, kPinningThreadName);
  }
  ScopedPinningName(const ScopedPinningName&) = delete;
  ScopedPinningName& operator=(const ScopedPinningName&) = delete;
  ~ScopedPinningName() { prctl(PR_SET_NAME, previous_name_.data()); }

 private:
  std::array<char, 16> previous_name_ = {};
};

// Call before the process enters the mount namespace for `pins`. If the job will receive later
// mounts, from an automounter or because it `shares_mounts`, this marks the process and enables the
// check on each Zenith mount of `pins`. Returns an error message, or nullopt.
[[nodiscard]] std::optional<std::string> EnableCallerChecks(const Pins& pins,
                                                            bool covers_all_mounts,
                                                            bool shares_mounts);

// Instead of EnableCallerChecks: sets kUncheckedJobMarker, so that the process prolongs no check.
// Returns false, and changes nothing, if the process belongs to a job that needs the check.
[[nodiscard]] bool TryWaiveCallerChecks();

}  // namespace zenith
