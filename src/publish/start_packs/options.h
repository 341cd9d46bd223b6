#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/text.h"
#include "format/profile.h"

namespace zenith {

// Readers depend on none of these. journal/start-packs.md has the measurements behind them.
struct StartPackOptions {
  bool is_disabled = false;
  int zstd_level = 7;
  // A file up to this size is never split into pages.
  uint64_t whole_file_bytes = 64 * kKiB;
  // By the path of a release. They count like its profiles, but are not published.
  std::map<std::string, Profile> recorded_profiles;
};

}  // namespace zenith
