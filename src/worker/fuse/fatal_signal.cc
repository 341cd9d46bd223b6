#include "worker/fuse/fatal_signal.h"

#include <cerrno>
#include <charconv>
#include <csignal>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

// Returns the signal set in the field `name` of `status`, the content of /proc/PID/status.
uint64_t ParseSignalSet(std::string_view status, std::string_view name) {
  const std::string_view digits = GetProcessStatusField(status, name);
  uint64_t signals = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), signals, 16);
  return signals;
}

}  // namespace

bool HasFatalSignal(uint32_t thread_id) {
  const std::string status =
      ReadFile(GetProcFileSystem(), fmt::format("/proc/{}/status", thread_id), kMiB).value_or("");
  uint64_t signals = ParseSignalSet(status, "SigPnd") | ParseSignalSet(status, "ShdPnd");
  for (const std::string_view name : {"SigBlk", "SigIgn", "SigCgt"}) {
    signals &= ~ParseSignalSet(status, name);
  }
  for (const int harmless_signal :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signals &= ~(uint64_t{1} << (harmless_signal - 1));
  }
  return signals != 0;
}

bool HasExited(uint32_t thread_id) {
  return thread_id != 0 && kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH;
}

}  // namespace zenith
