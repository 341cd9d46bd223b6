// The manifests that a repository has replaced, for the grace period of garbage collection.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/file_system.h"
#include "format/manifest.h"

namespace zenith {

// One file per manifest, named by the time of its replacement. Thread-safe.
//
// Times are on the monotonic clock, so a step of the wall clock shortens no grace period. That
// clock restarts at boot. A file from an earlier boot therefore counts as younger than it is.
class RetiredManifests {
 public:
  RetiredManifests(FileSystem* file_system, std::string directory)
      : file_system_(*file_system), directory_(std::move(directory)) {}

  // Durable, since losing the file would end a grace period.
  Status Add(std::string_view manifest_text);

  // Returns the manifests replaced at or after `cutoff`. Skips torn files.
  StatusOr<std::vector<Manifest>> ListSince(MonotonicTime cutoff);

  // Durable. Call it before deleting an object that those manifests reach.
  Status RemoveBefore(MonotonicTime cutoff);

 private:
  StatusOr<std::vector<std::string>> ListPaths(MonotonicTime begin, MonotonicTime end);

  FileSystem& file_system_;
  const std::string directory_;
};

}  // namespace zenith
