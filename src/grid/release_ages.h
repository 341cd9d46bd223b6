// Decides which releases were published within a period, from the retained revisions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/manifest.h"
#include "grid/release_finder.h"

namespace zenith {

enum class ReleaseAge : uint8_t {
  kOld,      // Its path was a directory when the period began.
  kNew,      // It was not.
  kUnknown,  // It first appears after revisions that gc has expired.
};

// The retained revisions on either side of the period's beginning.
struct PeriodBoundary {
  bool operator==(const PeriodBoundary&) const = default;

  std::optional<ObjectRef> root_before;
  std::optional<ObjectRef> root_after;
  int64_t after_unix_seconds = 0;  // The publish time of `root_after`.
  bool has_gap = false;            // Whether revisions are missing before `root_after`.
};

StatusOr<PeriodBoundary> FindPeriodBoundary(const TreeReader& reader, const Manifest& manifest,
                                            int64_t begin_unix_seconds);

// Returns the age of each of `releases`.
StatusOr<std::vector<ReleaseAge>> FindReleaseAges(const TreeReader& reader,
                                                  const PeriodBoundary& boundary,
                                                  std::span<const FoundRelease> releases,
                                                  int thread_count);

// If `age` is unknown, an mtime within the period decides, since a publish follows its build.
inline bool IsNewRelease(const FoundRelease& release, ReleaseAge age, int64_t begin_unix_seconds) {
  return age == ReleaseAge::kNew ||
         (age == ReleaseAge::kUnknown && release.mtime_unix_seconds >= begin_unix_seconds);
}

}  // namespace zenith
