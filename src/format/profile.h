// Access profiles: the ranges that a job read, in order. docs/prefetch.md describes the text form.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/text.h"

namespace zenith {

// The directory of a release that holds its profiles, one per file.
inline constexpr std::string_view kProfileDirectoryName = ".zenith-profiles";

inline constexpr uint64_t kMaxProfileBytes = 32 * kMiB;
inline constexpr size_t kMaxProfileRanges = 250'000;

struct ProfileRange {
  // Relative to the release: valid names separated by slashes, after any number of "../".
  std::string path;
  uint64_t file_size = 0;  // When it was recorded.
  uint64_t offset = 0;
  uint64_t length = 0;  // Not 0, and offset + length is at most file_size.

  friend bool operator==(const ProfileRange&, const ProfileRange&) = default;
};

using Profile = std::vector<ProfileRange>;

// Leaves out the ranges at the end that would exceed either limit.
std::string EncodeProfile(const Profile& profile);

// Ignores a byte-order mark, carriage returns, empty lines and lines that start with '#'. Errors
// name the line.
StatusOr<Profile> DecodeProfile(std::string_view text);

}  // namespace zenith
