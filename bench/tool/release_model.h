#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/tool/content_generator.h"

namespace zenith::bench {

struct ReleaseOptions {
  uint64_t seed = 1;
  uint64_t file_count = 25'000;
  uint64_t mean_file_size_bytes = 15'000;
  uint64_t min_file_size_bytes = 0;
  // Each release after the first rebuilds some packages of its predecessor.
  uint32_t release = 1;
};

struct GeneratedEntry {
  enum class Type { kDirectory, kFile, kSymlink };

  Type type = Type::kDirectory;
  std::string path;  // Relative to the release.
  uint32_t mode = 0755;
  int64_t mtime_s = 0;
  uint64_t size_bytes = 0;
  ContentKind content_kind = ContentKind::kText;
  uint64_t content_seed = 0;
  std::string symlink_target;
};

struct GeneratedPackage {
  uint64_t vocabulary_seed = 0;
  std::vector<GeneratedEntry> entries;  // A directory precedes its contents.
};

// A software release as a pure function of its options: a directory of packages, each a tree of
// small files with a few large libraries. Holds 8 bytes per package. Thread-safe.
class ReleaseModel {
 public:
  explicit ReleaseModel(const ReleaseOptions& options);

  size_t package_count() const { return file_counts_.size(); }

  GeneratedPackage BuildPackage(size_t package_index) const;

 private:
  ReleaseOptions options_;
  std::vector<uint64_t> file_counts_;
};

}  // namespace zenith::bench
