#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/mutex.h"
#include "publish/source.h"

namespace zenith {

// Collects the published names of each file of one source, and then gives each name its HardLink.
// The result depends only on the names, so equal trees get equal catalogs. It takes about 150
// bytes for each file with a FileIdentity. Thread-safe.
class HardLinkTable {
 public:
  // Paths start at the top of the source, as in "/a/b". Add each name once.
  void AddName(const FileIdentity& identity, std::string_view path);
  // Returns nullopt unless the file has several names.
  std::optional<HardLink> FindHardLink(const FileIdentity& identity, std::string_view path) const;

 private:
  struct File {
    std::string lowest_path;
    uint32_t anchor_size = 0;  // Of the directory that holds all names, with its trailing slash.
    uint32_t name_count = 0;
  };

  mutable Mutex mutex_;
  absl::flat_hash_map<FileIdentity, File> files_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
