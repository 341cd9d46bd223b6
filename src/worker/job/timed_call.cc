#include "worker/job/timed_call.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>

#include "base/file_descriptor.h"
#include "base/process.h"
#include "base/text.h"
#include "pin/child_signal.h"

namespace zenith {
namespace {

// The child's standard error also carries records: a null byte, a type, a text and a null byte. The
// type of the result is kResultType plus its status code.
constexpr char kSubjectType = '?';
constexpr char kResultType = 'A';

void WriteRecord(char type, std::string_view text) {
  std::string record = type + std::string(text);
  std::erase(record, '\0');
  record = '\0' + record + '\0';
  std::fwrite(record.data(), 1, record.size(), stderr);
}

int RunFunction(const TimedFunction& function, int descriptor) {
  dup2(descriptor, STDERR_FILENO);
  const StatusOr<std::string> result =
      function([](const std::string& subject) { WriteRecord(kSubjectType, subject); });
  WriteRecord(static_cast<char>(kResultType + static_cast<int>(result.status().code())),
              result.ok() ? *result : GetMessage(result.status()));
  return 0;
}

// Appends to `output` until the end of file. Returns false if `timeout` expires first.
bool ReadUntilClosed(int descriptor, Duration timeout, std::string& output) {
  const MonotonicTime start_time = GetMonotonicTime();
  for (Duration elapsed{}; elapsed < timeout; elapsed = GetMonotonicTime() - start_time) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(timeout - elapsed);
    pollfd event = {descriptor, POLLIN, 0};
    // What has arrived counts even after the deadline, because the caller may have been suspended.
    for (int64_t wait_ms = std::min<int64_t>(remaining.count(), INT_MAX);
         poll(&event, 1, static_cast<int>(wait_ms)) > 0; wait_ms = 0) {
      std::array<char, PIPE_BUF> buffer{};
      const ssize_t size = read(descriptor, buffer.data(), buffer.size());
      if (size <= 0) return true;
      output.append(buffer.data(), size);
    }
  }
  return false;
}

}  // namespace

StatusOr<std::string> CallWithTimeout(Duration timeout, const TimedFunction& function) {
  const ScopedWaitableChildren waitable_children;
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return ErrnoError(errno, "create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  const StatusOr<pid_t> pid =
      StartChildProcess({pipe_ends[1]}, [&] { return RunFunction(function, pipe_ends[1]); });
  close(pipe_ends[1]);
  ZENITH_RETURN_IF_ERROR(pid.status());

  std::string output;
  const bool has_exited = ReadUntilClosed(reader.get(), timeout, output);
  has_exited ? waitpid(*pid, nullptr, 0) : kill(*pid, SIGKILL);
  std::string_view subject = "a file system";
  bool is_record = true;
  for (const std::string_view text : SplitText(output, '\0')) {
    is_record = !is_record;
    if (!is_record || text.empty()) {
      std::fwrite(text.data(), 1, text.size(), stderr);
    } else if (text[0] == kSubjectType) {
      subject = text.substr(1);
    } else if (text[0] == kResultType) {
      return std::string(text.substr(1));
    } else {
      return Status(static_cast<StatusCode>(text[0] - kResultType), std::string(text.substr(1)));
    }
  }
  if (has_exited) return UnavailableError("the process that accesses {} has failed", subject);
  return DeadlineExceededError("{} did not answer within {:g} s", subject, ToSeconds(timeout));
}

}  // namespace zenith
