#include "worker/daemon/process_handle.h"

#include <poll.h>

#include <array>
#include <cerrno>

namespace zenith {
namespace {

// The headers of glibc 2.28 lack these.
constexpr long kPidfdSendSignalCall = 424;
constexpr long kPidfdOpenCall = 434;

}  // namespace

ProcessHandle::ProcessHandle(pid_t pid)
    : descriptor_(static_cast<int>(syscall(kPidfdOpenCall, pid, 0))) {}

void ProcessHandle::SendSignal(int signal_number) const {
  syscall(kPidfdSendSignalCall, descriptor_.get(), signal_number, nullptr, 0);
}

bool ProcessHandle::WaitForExit(Duration timeout) const {
  pollfd event = {descriptor_.get(), POLLIN, 0};
  const int timeout_ms = static_cast<int>(timeout / std::chrono::milliseconds(1));
  return !is_valid() || TEMP_FAILURE_RETRY(poll(&event, 1, timeout_ms)) > 0;
}

void ProcessHandle::WaitForEitherExit(const ProcessHandle& first, const ProcessHandle& second) {
  std::array<pollfd, 2> events = {
      {{first.descriptor_.get(), POLLIN, 0}, {second.descriptor_.get(), POLLIN, 0}}};
  if (first.is_valid() && second.is_valid())
    TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1));
}

}  // namespace zenith
