#pragma once

#include <cstdint>

#include "base/text.h"

namespace zenith {

// Readers depend on none of these. journal/start-packs.md has the measurements behind them.
struct StartPackOptions {
  bool is_disabled = false;
  int zstd_level = 7;
  // A file up to this size is never split into pages.
  uint64_t whole_file_bytes = 64 * kKiB;
};

}  // namespace zenith
