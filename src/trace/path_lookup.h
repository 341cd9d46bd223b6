// The paths of traces: names separated by slashes, without a leading one. The root is "".
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/recent_map.h"
#include "catalog/tree_reader.h"

namespace zenith {

inline std::string_view GetDirectoryPath(std::string_view path) {
  const size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string_view::npos ? 0 : slash);
}

inline std::string_view GetLastName(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

inline std::string AppendName(std::string_view directory, std::string_view name) {
  return std::string(directory).append(directory.empty() ? "" : "/").append(name);
}

inline bool IsAtOrBelow(std::string_view path, std::string_view directory) {
  return directory.empty() || path == directory ||
         (path.starts_with(directory) && path[directory.size()] == '/');
}

// `path` is at or below `directory`.
inline std::string_view GetRelativePath(std::string_view path, std::string_view directory) {
  return directory.empty() ? path : path.substr(std::min(directory.size() + 1, path.size()));
}

// Returns ".so" also for "libz.so.1.3".
inline std::string_view GetExtension(std::string_view name) {
  name = name.substr(0, name.find_last_not_of(".0123456789") + 1);
  return name.substr(std::min(name.rfind('.'), name.size()));
}

// Looks up many paths below one directory. `reader` must outlive it. Not thread-safe.
class PathLookup {
 public:
  PathLookup(const TreeReader& reader, EntryPtr root) : reader_(reader), root_(std::move(root)) {}

  // Follows no symlink. Returns null if `path` does not exist.
  StatusOr<EntryPtr> FindEntry(std::string_view path);

 private:
  const TreeReader& reader_;
  const EntryPtr root_;
  RecentMap<std::string, EntryPtr> directories_{1024};
};

}  // namespace zenith
