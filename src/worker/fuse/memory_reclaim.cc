#include "worker/fuse/memory_reclaim.h"

#include <cstring>

namespace zenith {

bool CanReclaimDeadlock(const std::string& kernel_release, bool is_io_flusher) {
  const auto is_in_range = [&](const char* first, const char* end) {
    return strverscmp(kernel_release.c_str(), first) >= 0 &&
           strverscmp(kernel_release.c_str(), end) < 0;
  };
  return !is_io_flusher &&
         (is_in_range("5.15.196", "5.15.198") || is_in_range("6.1.158", "6.1.160") ||
          is_in_range("6.6.115", "6.6.120") || is_in_range("6.9", "6.12.64") ||
          is_in_range("6.13", "6.18.3"));
}

}  // namespace zenith
