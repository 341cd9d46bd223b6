#include "worker/fuse/request_timeout.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <string>

namespace zenith {
namespace {

// Older headers lack these. The flags from bit 32 are in `flags2`, which follows `flags` in the
// offer, and the timeout follows `flags2` and `max_stack_depth` in the reply.
constexpr uint32_t kExtendedInitFlag = 1U << 30;
constexpr uint32_t kRequestTimeoutFlag2 = 1U << (42 - 32);
constexpr size_t kReplyExtensionOffset = 32;
struct InitReplyExtension {
  uint32_t flags2 = kRequestTimeoutFlag2;
  uint32_t max_stack_depth = 0;
  uint16_t request_timeout_seconds = UINT16_MAX;
  uint16_t padding = 0;
};
static_assert(kReplyExtensionOffset + sizeof(InitReplyExtension) <= sizeof(fuse_init_out));

// The kernel raises a shorter limit to this.
constexpr uint64_t kMinTimeoutSeconds = 15;

uint64_t ReadLimitSeconds(const std::string& name) {
  uint64_t seconds = 0;
  std::ifstream("/proc/sys/fs/fuse/" + name) >> seconds;
  return seconds == 0 ? UINT64_MAX : std::max(seconds, kMinTimeoutSeconds);
}

}  // namespace

void RequestMaxTimeout(const fuse_init_in& offer, fuse_init_out& reply) {
  if ((offer.flags & kExtendedInitFlag) == 0 ||
      ReadLimitSeconds("default_request_timeout") == UINT64_MAX)
    return;
  reply.flags |= kExtendedInitFlag;
  const InitReplyExtension extension;
  std::memcpy(reinterpret_cast<char*>(&reply) + kReplyExtensionOffset, &extension,
              sizeof(extension));
}

uint64_t ReadRequestTimeoutSeconds(bool is_max_requested) {
  uint64_t seconds = ReadLimitSeconds("default_request_timeout");
  if (is_max_requested && seconds != UINT64_MAX) seconds = UINT16_MAX;
  return std::min(seconds, ReadLimitSeconds("max_request_timeout"));
}

}  // namespace zenith
