#pragma once

#include <csignal>

namespace zenith {

// While SIGCHLD is ignored, which a process inherits, waitpid fails instead of returning a child's
// status. This gives the signal its default action for the life of the object. Not thread-safe.
class ScopedWaitableChildren {
 public:
  ScopedWaitableChildren() {
    struct sigaction action = {};
    sigaction(SIGCHLD, nullptr, &action);
    was_ignored_ = action.sa_handler == SIG_IGN;
    if (was_ignored_) std::signal(SIGCHLD, SIG_DFL);
  }
  ~ScopedWaitableChildren() {
    if (was_ignored_) std::signal(SIGCHLD, SIG_IGN);
  }
  ScopedWaitableChildren(const ScopedWaitableChildren&) = delete;
  ScopedWaitableChildren& operator=(const ScopedWaitableChildren&) = delete;

 private:
  bool was_ignored_ = false;
};

}  // namespace zenith
