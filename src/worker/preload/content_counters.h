#pragma once

#include <cstdint>

#include "base/metrics.h"

namespace zenith {

// Counts file content that was passed to the kernel, by a reply or by a store. Thread-safe.
inline void CountContentBytes(uint64_t byte_count, bool is_preloaded) {
  static Counter& read_bytes =
      GetCounter("zenith_mount_read_bytes_total", "File content passed to the kernel.");
  static Counter& preloaded_bytes =
      GetCounter("zenith_mount_preloaded_bytes_total",
                 "File content passed to the kernel before a job read it.");
  read_bytes.Increment(static_cast<double>(byte_count));
  if (is_preloaded) preloaded_bytes.Increment(static_cast<double>(byte_count));
}

}  // namespace zenith
