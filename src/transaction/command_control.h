// What the process that serves a view does with the command's processes and terminal.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/status.h"

namespace zenith {

// Waits for the child `pid`, reaps any other child that ends, and meanwhile passes on the signals
// that would end this process. Returns the exit code as a shell reports it, which is not 0 if such
// a signal arrived.
StatusOr<int> WaitForExitCode(pid_t pid);

// Reaps the children that have ended, and returns whether one is left.
bool HasRunningChildren();

// Describes a running descendant, unless all are key agents, such as gpg-agent, that have left this
// process's session.
std::optional<std::string> FindBackgroundProcess();

// True if a descendant leads the foreground process group of the terminal on standard input, as an
// interactive shell or its job does.
bool IsTerminalOwnedByDescendant();

// True if this process is in the foreground, and the terminal on standard input passes on even
// Ctrl-C as input, as it does for tmux or a full-screen editor.
bool IsTerminalRaw();

// True if standard error has lost its reader, as after the end of an SSH connection.
bool IsStandardErrorDisconnected();

// Asks on the terminal whether to publish. Fails unless the answer is the word "commit".
Status RequestCommitWord();

// Makes getgroups return no groups in the calling thread and its descendants. Otherwise `rsync -a`
// fails: it sees each unmapped group as the overflow group, and tries to assign that to files.
Status HideSupplementaryGroups();

}  // namespace zenith
