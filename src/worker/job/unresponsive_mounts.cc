#include "worker/job/unresponsive_mounts.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/file_descriptor.h"
#include "base/process.h"

namespace zenith {

// A process whose request the daemon has read cannot be killed, so nothing waits for the probes.
// They are orphans, and each writes its device number to a pipe.
std::set<dev_t> FindUnresponsiveMounts(const std::map<dev_t, std::string>& paths_by_device,
                                       std::chrono::seconds timeout) {
  std::array<int, 2> pipe_ends = {};
  if (paths_by_device.empty() || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return {};
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  const Status status = RunInChildProcess(writer.get(), [&] {
    for (const auto& [device_number, path] : paths_by_device) {
      const pid_t pid = fork();
      if (pid < 0) return errno;
      if (pid > 0) continue;
      std::signal(SIGALRM, SIG_DFL);
      UnblockSignals({SIGALRM});
      alarm(timeout.count() + 1);
      llistxattr(path.c_str(), nullptr, 0);
      _exit(write(writer.get(), &device_number, sizeof(device_number)) < 0 ? errno : 0);
    }
    return 0;
  });
  if (!status.ok()) return {};
  writer.Reset();

  std::set<dev_t> device_numbers;
  for (const auto& [device_number, path] : paths_by_device) device_numbers.insert(device_number);
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  while (!device_numbers.empty()) {
    const auto remaining_time = std::chrono::ceil<std::chrono::milliseconds>(
        std::max<Duration>(deadline - GetMonotonicTime(), Duration(0)));
    pollfd event = {reader.get(), POLLIN, 0};
    dev_t device_number = 0;
    if (TEMP_FAILURE_RETRY(poll(&event, 1, static_cast<int>(remaining_time.count()))) <= 0 ||
        read(reader.get(), &device_number, sizeof(device_number)) <= 0) {
      break;
    }
    device_numbers.erase(device_number);
  }
  return device_numbers;
}

}  // namespace zenith
