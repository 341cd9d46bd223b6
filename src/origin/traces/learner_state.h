// What the origin stores about traces beside the index and the bundles. docs/trace-protocol.md
// specifies it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "trace/release_history.h"

namespace zenith {

struct LearnerState {
  struct Release {
    ObjectRef bundle;
    // One per trace of `bundle`. Votes change these without a new bundle.
    std::vector<TraceRecord> records;
    int64_t removal_unix_seconds = 0;  // When the directory was first found absent, or 0.

    friend bool operator==(const Release&, const Release&) = default;
  };

  ObjectRef root;  // The root catalog that the bundles follow. Of size 0 at first.
  std::map<std::string, Release> releases;
  // The most recently published directories, and the revision in which each was first seen.
  std::map<std::string, uint64_t, std::less<>> new_directories;

  friend bool operator==(const LearnerState&, const LearnerState&) = default;
};

std::string EncodeLearnerState(const LearnerState& state);
StatusOr<LearnerState> DecodeLearnerState(std::string_view bytes);

}  // namespace zenith
