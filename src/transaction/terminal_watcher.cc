#include "transaction/terminal_watcher.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>

#include "base/clock.h"
#include "transaction/command_control.h"

namespace zenith {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

bool IsInForeground() { return tcgetpgrp(STDIN_FILENO) == getpgrp(); }

}  // namespace

TerminalWatcher::TerminalWatcher()
    : was_raw_(IsTerminalRaw()),
      read_events_(isatty(STDIN_FILENO) != 0 ? inotify_init1(IN_NONBLOCK | IN_CLOEXEC) : -1),
      was_in_foreground_(IsInForeground()) {
  if (isatty(STDIN_FILENO) == 0) return;
  // Without the watch, as at the user's limit of inotify instances, only the other signs remain.
  inotify_add_watch(read_events_.get(), "/proc/self/fd/0", IN_ACCESS);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!is_interactive_ && SleepUnlessStopped(kPollInterval, stop_token)) PollTerminal();
  });
}

bool TerminalWatcher::Finish() {
  if (!thread_.joinable()) return false;
  thread_ = {};
  PollTerminal();
  return is_interactive_;
}

void TerminalWatcher::PollTerminal() {
  std::array<char, 4096> events;
  bool was_read = false;
  while (read(read_events_.get(), events.data(), events.size()) > 0) was_read = true;
  // While this process is stopped or in the background, it is the user's shell that reads. After
  // Ctrl-Z and `fg`, that can only cause a needless question.
  const bool is_in_foreground = IsInForeground();
  is_interactive_ |= (was_read && was_in_foreground_ && is_in_foreground) ||
                     IsTerminalOwnedByDescendant() || (!was_raw_ && IsTerminalRaw());
  was_in_foreground_ = is_in_foreground;
}

}  // namespace zenith
