// Child processes and signal sets. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <csignal>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace zenith {

struct SpawnOptions {
  // Empty keeps the caller's working directory.
  std::string working_directory;
  // If not negative, the child is detached: it starts a new session, writes standard output and
  // standard error to this descriptor, reads /dev/null and inherits no other descriptor.
  int detached_output_descriptor = -1;
  // If not negative, the standard output of a child that is not detached.
  int output_descriptor = -1;
};

// Returns the null-terminated array that exec expects. It points into `arguments`.
std::vector<char*> MakeArgumentVector(const std::vector<std::string>& arguments);

// Starts `command_line`, whose first element is looked up in PATH.
StatusOr<pid_t> SpawnProcess(const std::vector<std::string>& command_line,
                             const SpawnOptions& options = {});

// Blocks until the child `pid` ends, and returns its wait status; see waitpid(2).
StatusOr<int> WaitForProcess(pid_t pid);

// Blocks until the child `pid` ends, and returns true if it exited with code 0.
bool WaitForSuccessfulExit(pid_t pid);

// Runs `function`, which returns 0 or an errno, in a child that keeps only `descriptor` open. This
// is for system calls that sleep uninterruptibly, which would keep a killed caller from exiting.
// `function` may make only async-signal-safe calls. Blocks until the child ends.
Status RunInChildProcess(int descriptor, absl::FunctionRef<int()> function);

// Like RunInChildProcess, but keeps all `descriptors`, and returns the child's ID at once. The
// child is killed when the calling thread ends.
StatusOr<pid_t> StartChildProcess(std::vector<int> descriptors, absl::FunctionRef<int()> function);

sigset_t MakeSignalSet(std::initializer_list<int> signal_numbers);

// Blocks the signals in this thread and in the threads that it starts later.
void BlockSignals(std::initializer_list<int> signal_numbers);
void UnblockSignals(std::initializer_list<int> signal_numbers);

// Splits the content of /proc/PID/stat after the command name, which may itself hold spaces.
// Element 1 is the state; see proc(5). The result points into `text`.
std::vector<std::string_view> SplitProcessStat(std::string_view text);

// Returns the value of the field `name` in `status`, the content of /proc/PID/status, or an empty
// string if it is absent. The first line, which holds the command name, is not searched.
std::string_view GetProcessStatusField(std::string_view status, std::string_view name);

std::string GetHostName();

}  // namespace zenith
