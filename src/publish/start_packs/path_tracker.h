#pragma once

#include <string>
#include <vector>

#include "format/path.h"
#include "publish/source.h"

namespace zenith {

// Derives the paths of a source's items, from the repository's root and without a leading slash.
class PathTracker {
 public:
  explicit PathTracker(const TreePath& top_path) : path_(FormatTreePath(top_path).substr(1)) {}

  // Takes every item in order. The result is valid until the next call.
  const std::string& TrackItem(const SourceItem& item) {
    if (!directory_path_sizes_.empty()) {
      path_.resize(directory_path_sizes_.back());
      if (!item.ends_directory) path_.append(path_.empty() ? "" : "/").append(item.entry.name);
    }
    if (item.ends_directory) {
      directory_path_sizes_.pop_back();
    } else if (item.OpensDirectory()) {
      directory_path_sizes_.push_back(path_.size());
    }
    return path_;
  }

  // Mirrors Source::SkipDirectory.
  void SkipDirectory() { directory_path_sizes_.pop_back(); }

 private:
  std::string path_;
  std::vector<size_t> directory_path_sizes_;
};

}  // namespace zenith
