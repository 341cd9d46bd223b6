#include "worker/fuse/fatal_signal.h"

#include <charconv>
#include <csignal>

#include "base/file_system.h"
#include "base/text.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

// Returns the hexadecimal signal set after `label` in the text of /proc/PID/status.
uint64_t ParseSignalSet(std::string_view status, std::string_view label) {
  uint64_t signals = 0;
  if (const size_t index = status.find(label); index != std::string_view::npos) {
    std::from_chars(status.data() + index + label.size(), status.data() + status.size(), signals,
                    16);
  }
  return signals;
}

}  // namespace

bool HasFatalSignal(uint32_t thread_id) {
  const std::string status =
      ReadFile(GetProcFileSystem(), fmt::format("/proc/{}/status", thread_id), kMiB).value_or("");
  uint64_t signals = ParseSignalSet(status, "\nSigPnd:\t") | ParseSignalSet(status, "\nShdPnd:\t");
  for (const std::string_view label : {"\nSigBlk:\t", "\nSigIgn:\t", "\nSigCgt:\t"}) {
    signals &= ~ParseSignalSet(status, label);
  }
  for (const int harmless_signal :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signals &= ~(uint64_t{1} << (harmless_signal - 1));
  }
  return signals != 0;
}

}  // namespace zenith
