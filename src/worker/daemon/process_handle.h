#pragma once

#include <sys/types.h>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace zenith {

// Refers to a process, which need not be a child, even after its ID is reused. Thread-safe.
class ProcessHandle {
 public:
  explicit ProcessHandle(pid_t pid);

  // If this is false, the constructor has set errno, and the process counts as exited.
  bool is_valid() const { return descriptor_.is_valid(); }

  void SendSignal(int signal_number) const;
  // Returns false if the process still runs after `timeout`.
  bool WaitForExit(Duration timeout) const;
  static void WaitForEitherExit(const ProcessHandle& first, const ProcessHandle& second);

 private:
  FileDescriptor descriptor_;
};

}  // namespace zenith
