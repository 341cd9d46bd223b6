#include "base/resource_limits.h"

#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr uint64_t kArenaBytes = 64 * kMiB;
constexpr uint64_t kLimitedStackBytes = kMiB;

struct MemoryLimit {
  uint64_t limit_bytes = 0;
  std::string cgroup_directory;  // Empty for the machine's memory.
};

std::string ReadTextOrEmpty(const std::string& path) {
  return ReadFile(GetRealFileSystem(), path, kMiB).value_or("");
}

MemoryLimit FindMemoryLimit(const std::string& root_directory) {
  MemoryLimit lowest{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize()};
  const std::string cgroups = ReadTextOrEmpty(root_directory + "/proc/self/cgroup");
  // Each line is "ID:CONTROLLERS:PATH". Version 2 has no controllers.
  for (const std::string_view line : SplitText(cgroups, '\n')) {
    const std::vector<std::string_view> fields = SplitText(line, ':');
    if (fields.size() < 3) continue;
    const bool is_version_1 = std::ranges::count(SplitText(fields[1], ','), "memory") > 0;
    if (!is_version_1 && !fields[1].empty()) continue;
    const std::string_view path = line.substr(fields[0].size() + fields[1].size() + 2);
    std::string directory =
        root_directory + (is_version_1 ? "/sys/fs/cgroup/memory" : "/sys/fs/cgroup");
    for (const std::string_view name : SplitText(path, '/')) {
      directory.append("/").append(name);
      for (const char* file : {"/memory.limit_in_bytes", "/memory.max", "/memory.high"}) {
        const std::string text = ReadTextOrEmpty(directory + file);
        const uint64_t limit_bytes =
            ParseUint64(text.substr(0, text.find('\n'))).value_or(UINT64_MAX);
        if (limit_bytes < lowest.limit_bytes) lowest = {limit_bytes, directory};
      }
    }
  }
  return lowest;
}

}  // namespace

uint64_t GetResourceLimit(int resource) {
  rlimit limit = {};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

uint64_t ReadMemoryLimit(const std::string& root_directory) {
  return FindMemoryLimit(root_directory).limit_bytes;
}

uint64_t ReadUnevictableBytes(const std::string& root_directory) {
  const std::string directory = FindMemoryLimit(root_directory).cgroup_directory;
  const std::string text = directory.empty() ? "" : ReadTextOrEmpty(directory + "/memory.stat");
  uint64_t byte_count = 0;
  for (const std::string_view line : SplitText(text, '\n')) {
    // In version 1, only the second name includes the descendants.
    if (line.starts_with("unevictable ") || line.starts_with("total_unevictable "))
      byte_count = std::max(byte_count, ParseUint64(line.substr(line.find(' ') + 1)).value_or(0));
  }
  return byte_count;
}

Status AddResourceLimits(const Status& status) {
  std::string options;
  for (const auto& [letter, resource] :
       {std::pair('v', RLIMIT_AS), {'d', RLIMIT_DATA}, {'f', RLIMIT_FSIZE}}) {
    const uint64_t limit = GetResourceLimit(resource);
    if (limit != RLIM_INFINITY) options += fmt::format(" -{} {}", letter, limit / kKiB);
  }
  if (status.ok() || options.empty()) return status;
  return {status.code(), fmt::format("{} (running under ulimit{})", GetMessage(status), options)};
}

void LimitMemoryReservations(int max_arena_count) {
  const uint64_t limit = std::min(GetResourceLimit(RLIMIT_AS), GetResourceLimit(RLIMIT_DATA));
  mallopt(M_ARENA_MAX,
          static_cast<int>(std::clamp<uint64_t>(limit / 8 / kArenaBytes, 1, max_arena_count)));
  if (limit == RLIM_INFINITY) return;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kLimitedStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace zenith
