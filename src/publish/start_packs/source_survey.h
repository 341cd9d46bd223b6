#pragma once

#include <atomic>
#include <map>
#include <string>

#include "base/mutex.h"
#include "format/path.h"
#include "publish/source.h"

namespace zenith {

// A publish lays out at most this many releases.
inline constexpr size_t kMaxLaidOutReleases = 256;

// The profile files of a release, by name.
using ProfileItems = std::map<std::string, SourceItem>;

// Collects the size and the profiles of the sources while they are checked.
class SourceSurvey {
 public:
  // `item` is published at `relative_path`, such as "/a/b", below `top_path`. Thread-safe.
  void AddItem(const TreePath& top_path, std::string_view relative_path, const SourceItem& item);

  uint64_t content_bytes() const { return content_bytes_; }
  // By the path of the release, without a leading slash. Call it after the last AddItem.
  std::map<std::string, ProfileItems> TakeProfiles() {
    const MutexLock lock(mutex_);
    return std::move(profiles_);
  }

 private:
  std::atomic<uint64_t> content_bytes_ = 0;
  Mutex mutex_;
  std::map<std::string, ProfileItems> profiles_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
