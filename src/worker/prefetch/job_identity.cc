#include "worker/prefetch/job_identity.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

std::string ReadProcPrefix(uint32_t thread_id, std::string_view name, size_t max_bytes) {
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  const FileDescriptor file =
      GetProcFileSystem().OpenDescriptor(path, O_RDONLY, 0).value_or(FileDescriptor());
  std::string text(max_bytes, '\0');
  text.resize(std::max<ssize_t>(0, read(file.get(), text.data(), text.size())));
  return text;
}

}  // namespace

JobId IdentifyJob(uint32_t thread_id) {
  if (thread_id == 0) return 0;
  // Unlike ns/mnt, mountinfo is readable by every user. It starts with a mount ID, which belongs to
  // one namespace.
  const std::string mounts = ReadProcPrefix(thread_id, "mountinfo", 16);
  return absl::HashOf(mounts.substr(0, mounts.find(' ')), ReadProcPrefix(thread_id, "cgroup", 4096),
                      getsid(static_cast<pid_t>(thread_id)));
}

bool IsTransactionThread(uint32_t thread_id) {
  return ReadProcPrefix(thread_id, "comm", 16).starts_with(kTransactionThreadName);
}

}  // namespace zenith
