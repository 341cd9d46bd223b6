// The paths of the files that keep the most of a purged content.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "origin/purge/purge_messages.h"

namespace zenith {

// Keeps at most kMaxReportedPathCount, so that a common header cannot hide another version.
class SharingPaths {
 public:
  void AddPath(const std::string& path, uint64_t shared_bytes) {
    uint64_t& known_bytes = shared_bytes_[path];
    ranking_.erase({known_bytes, path});
    known_bytes = std::max(known_bytes, shared_bytes);
    ranking_.emplace(known_bytes, path);
    if (ranking_.size() <= kMaxReportedPathCount) return;
    shared_bytes_.erase(ranking_.extract(ranking_.begin()).value().second);
    is_truncated_ = true;
  }

  // False if paths with up to `shared_bytes` could at most replace others of equal rank.
  bool CanChange(uint64_t shared_bytes) const {
    return !is_truncated_ || shared_bytes > ranking_.begin()->first;
  }

  const std::map<std::string, uint64_t>& shared_bytes() const { return shared_bytes_; }
  bool is_truncated() const { return is_truncated_; }

 private:
  std::map<std::string, uint64_t> shared_bytes_;
  std::set<std::pair<uint64_t, std::string>> ranking_;
  bool is_truncated_ = false;
};

}  // namespace zenith
