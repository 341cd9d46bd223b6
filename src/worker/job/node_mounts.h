// Finds the mounts that a batch job gets pinned.
#pragma once

#include "base/status.h"
#include "pin/revision_mount.h"
#include "worker/job/timed_call.h"

namespace zenith {

// The default time limit for selecting a new job's revisions. A slow mount cannot be told from a
// stopped one, so it equals that of a pinned job's read.
inline constexpr Duration kSelectionTimeout = std::chrono::minutes(10);

StatusOr<MountTable> LoadMountTable();

// False for a FUSE mount of another ordinary user, who could make any call on it block.
bool IsOwnOrSystemMount(const MountInfo& mount);

// Returns the result of `select_pins`, which runs as in CallWithTimeout. After `timeout`, the error
// starts with kUnfitNodeMessage.
StatusOr<Pins> SelectWithTimeout(
    Duration timeout, const std::function<StatusOr<Pins>(const WaitReporter&)>& select_pins);

// Returns one mount point of each Zenith file system, with the revision that it gives to new jobs.
// Entries of /etc/fstab and of autofs map files that are mounted on demand are mounted first. The
// mounts of other ordinary users are left out, so that they cannot block or fail this call.
//
// Fails if a job could not read one of them, because a shell would then skip it in PATH and run
// other programs: a mount is dead, refuses the request, is mounted only in part, or an entry is not
// mounted. Only an entry with `noauto` gets kNotMounted and a warning on standard error. An autofs
// mount through which a live tree could arrive gets kNoRevision. Waits for a mount whose daemon
// does not answer. A mount that refuses new jobs gets its revision in `job_pins`, if it accepts
// that.
StatusOr<Pins> SelectNodeRevisions(const WaitReporter& report_wait, bool is_running_job = false,
                                   const Pins& job_pins = {});

// Returns the pin of one mount, and kNoRevision for each autofs mount through which its live tree
// could arrive later. The entries that bind its directories are mounted first. Fails if a bind
// mount of its repository cannot be pinned.
StatusOr<Pins> MakeSinglePin(const std::string& mount_point, uint64_t revision);

// Fails if a new mount at the canonical `mount_point` would show running jobs its live tree,
// because it is an autofs entry that SelectNodeRevisions cannot find.
Status CheckMountCanBePinned(const std::string& mount_point);

// Lets a job start with `revision`, which another node has selected, whether or not this node can
// get it now. Prints a warning if the job's reads will wait, or `revision` is kNoRevision.
void ExpectRevision(const std::string& mount_point, uint64_t revision);

// Returns the pins that give a pinned caller the revisions `expected`, which another node has
// selected. A mount gets kNoRevision and a warning if `expected` lacks it.
StatusOr<Pins> MatchPins(const Pins& expected);

}  // namespace zenith
