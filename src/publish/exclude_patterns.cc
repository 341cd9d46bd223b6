#include "publish/exclude_patterns.h"

#include <fnmatch.h>

#include "publish/path_sample.h"

namespace zenith {

ExcludePatterns::ExcludePatterns(const std::vector<std::string>& texts) {
  for (const std::string& text : texts) {
    Pattern& pattern = patterns_.emplace_back();
    pattern.text = pattern.glob = text;
    if (text.ends_with('/')) pattern.glob.pop_back();
    pattern.is_path = pattern.glob.find('/') != std::string::npos;
    if (!pattern.is_path || text.starts_with('*')) continue;
    pattern.needs_match = !text.starts_with("./");
    if (text.starts_with("./")) pattern.glob.erase(0, 1);
    if (!pattern.glob.starts_with('/')) pattern.glob.insert(0, 1, '/');
  }
}

bool ExcludePatterns::MatchEntry(const std::string& relative_path, const Entry& entry) {
  bool is_matched = false;
  for (Pattern& pattern : patterns_) {
    if (pattern.text.ends_with('/') && !entry.is_directory()) continue;
    const std::string& subject = pattern.is_path ? relative_path : entry.name;
    if (fnmatch(pattern.glob.c_str(), subject.c_str(), 0) != 0) continue;
    pattern.needs_match = false;
    is_matched = true;
  }
  return is_matched;
}

void ExcludePatterns::RecordOmittedDirectory(const std::string& relative_path) {
  const std::string prefix = relative_path + '/';
  for (Pattern& pattern : patterns_) {
    if (pattern.glob.starts_with(prefix)) pattern.needs_match = false;
  }
}

Status ExcludePatterns::CheckPathsMatched() const {
  PathSample unmatched_patterns;
  for (const Pattern& pattern : patterns_) {
    if (pattern.needs_match) unmatched_patterns.AddPath(pattern.text);
  }
  if (unmatched_patterns.GetCount() == 0) return OkStatus();
  return FailedPreconditionError(
      "--exclude {} matches nothing; nothing was published; a pattern with a slash starts inside "
      "the source, or the transaction's directory; correct it, or write it as ./PATH if that path "
      "may be absent",
      unmatched_patterns.FormatPaths());
}

}  // namespace zenith
