// Access profiles: what a job first touched, in order. docs/trace-protocol.md has the text form.
#pragma once

#include <absl/functional/function_ref.h>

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
inline constexpr size_t kMaxProfileSteps = 250'000;

enum class StepKind : uint8_t {
  kRead = 0,
  kLookup = 1,  // Of an entry that the job does not read. For a symlink, includes its target.
  kAbsent = 2,  // A lookup of a name that does not exist.
  kListing = 3,
};

struct ProfileStep {
  // Relative to the release: valid names separated by slashes, after any number of "../". Empty
  // for a listing of the release itself.
  std::string path;
  // The three numbers are 0 unless `kind` is kRead.
  uint64_t file_size = 0;  // When it was recorded.
  uint64_t offset = 0;
  uint64_t length = 0;  // Not 0, and offset + length is at most file_size.
  StepKind kind = StepKind::kRead;

  friend bool operator==(const ProfileStep&, const ProfileStep&) = default;
};

using Profile = std::vector<ProfileStep>;

// True if `path` is a non-empty value of ProfileStep::path.
bool IsValidStepPath(std::string_view path);

// Leaves out the steps at the end that would exceed either limit.
std::string EncodeProfile(const Profile& profile);

// Ignores a byte-order mark, carriage returns, empty lines and comments. Errors
// name the line.
StatusOr<Profile> DecodeProfile(std::string_view text);
// Like DecodeProfile, but keeps no step. `visit` may get some steps before an error.
Status VisitProfileSteps(std::string_view text, absl::FunctionRef<void(ProfileStep)> visit);

}  // namespace zenith
