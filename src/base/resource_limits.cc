#include "base/resource_limits.h"

#include <malloc.h>
#include <pthread.h>

#include <algorithm>

#include "base/text.h"

namespace zenith {
namespace {

constexpr uint64_t kArenaBytes = 64 * kMiB;
constexpr uint64_t kLimitedStackBytes = kMiB;

}  // namespace

uint64_t GetResourceLimit(int resource) {
  rlimit limit = {};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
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
