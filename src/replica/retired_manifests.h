// The manifests that a repository has replaced, for the grace period of garbage collection.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "format/manifest.h"

namespace zenith {

// One file per manifest, named by the time of its replacement. A new file is not flushed: losing it
// only shortens a grace period. Times are in Unix nanoseconds. Thread-safe.
class RetiredManifests {
 public:
  RetiredManifests(FileSystem* file_system, std::string directory)
      : file_system_(*file_system), directory_(std::move(directory)) {}

  Status Add(std::string_view manifest_text);

  // Returns the manifests replaced at or after `cutoff_ns`. Skips torn files.
  StatusOr<std::vector<Manifest>> ListSince(int64_t cutoff_ns);

  // Durable. Call it before deleting an object that those manifests reach.
  Status RemoveBefore(int64_t cutoff_ns);

 private:
  StatusOr<std::vector<std::string>> ListPaths(int64_t begin_ns, int64_t end_ns);

  FileSystem& file_system_;
  const std::string directory_;
};

}  // namespace zenith
