// How `zenith run` executes the set-user-ID launcher:
//
//   zenith-launcher STACK_LIMIT PERSONALITY PARENT_DEATH_SIGNAL [--all]
//       [MOUNTPOINT REVISION]... -- COMMAND...
//
// The kernel resets the first three values when it executes a set-user-ID program, and libc removes
// variables such as LD_LIBRARY_PATH and TMPDIR. So the caller puts kEnvironmentPrefix before every
// variable, and the launcher restores all of these once it has no privileges.
#pragma once

#include <cerrno>

namespace zenith {

inline constexpr char kEnvironmentPrefix = '+';

// Returns the shell's exit code for a command that could not be executed.
inline int GetExecFailureExitCode(int error_number) { return error_number == ENOENT ? 127 : 126; }

}  // namespace zenith
