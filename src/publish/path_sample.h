#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"

namespace zenith {

// Counts paths, and keeps the first few in byte order for a message or summary. Thread-safe.
class PathSample {
 public:
  static constexpr size_t kMaxKeptCount = 20;

  void AddPath(std::string path);

  uint64_t GetCount() const;
  std::vector<std::string> GetKeptPaths() const;
  // Returns text such as `"a", "b" and 7 more`.
  std::string FormatPaths() const;

 private:
  mutable Mutex mutex_;
  uint64_t count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::multiset<std::string> kept_paths_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
