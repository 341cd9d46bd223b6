#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <vector>

#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// The shell patterns of --exclude, and which of them have matched in any source. One with a '/'
// before its end matches a path from the top of the source, and any other a name at any depth. One
// that ends in '/' matches only directories. Thread-safe.
class ExcludePatterns {
 public:
  explicit ExcludePatterns(const std::vector<std::string>& texts);

  bool empty() const { return patterns_.empty(); }

  // Returns whether any pattern matches `entry`, whose `relative_path` is such as "/a/b".
  bool MatchEntry(const std::string& relative_path, const Entry& entry);
  // Counts the patterns for paths below a directory that is omitted unread as matched.
  void RecordOmittedDirectory(const std::string& relative_path);
  // Fails if a pattern for a path has matched nothing, since it may start at the wrong directory.
  // A leading "./" or "*" rules that out.
  Status CheckPathsMatched() const;

 private:
  struct Pattern {
    std::string text;  // As the user gave it.
    std::string glob;  // For fnmatch.
    bool is_path = false;
    std::atomic<bool> needs_match = false;
  };

  std::deque<Pattern> patterns_;
};

}  // namespace zenith
