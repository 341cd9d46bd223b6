// Runs a child that stands for this process, and ends the processes that it leaves behind. The
// calling process must have one thread.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <functional>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace zenith {

// Returns every signal except those with which a terminal stops its whole process group.
sigset_t MakeForwardedSignalSet();

// Fills the closed standard descriptors, which stay closed for an executed program. Otherwise a new
// descriptor could get such a number, and receive error messages.
void ReserveStandardDescriptors();

// A terminal sends these signals to its whole foreground process group, which includes the child.
bool IsFromTerminal(const siginfo_t& signal);

// Returns the children of this process, including zombies.
std::vector<pid_t> ListChildren();

// Returns the wait status of `child_pid`, and reaps all other children meanwhile. Sends it each
// signal of MakeForwardedSignalSet, which must be blocked, that `should_forward` accepts. Returns
// nullopt as soon as the parent of this process is not `parent_pid`, unless that is 0; the caller
// must have made SIGCHLD its parent-death signal.
std::optional<int> ForwardSignalsUntilExit(
    pid_t child_pid, const std::function<bool(const siginfo_t&)>& should_forward,
    pid_t parent_pid = 0);

// Reaps children until none is left, or for `timeout`. SIGCHLD must be blocked.
void WaitForChildren(Duration timeout);

// Kills and reaps the children that `is_selected` accepts, including those that a subreaper
// inherits from them. Returns after `timeout` if one is unkillable. SIGCHLD must be blocked.
void KillChildren(const std::function<bool(pid_t)>& is_selected, Duration timeout);

// Ends this process with the exit code or the signal of `wait_status`, without a core dump.
[[noreturn]] void ExitWithWaitStatus(int wait_status);

}  // namespace zenith
