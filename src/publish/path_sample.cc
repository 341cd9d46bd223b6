#include "publish/path_sample.h"

#include "base/text.h"

namespace zenith {

void PathSample::AddPath(std::string path) {
  const MutexLock lock(mutex_);
  ++count_;
  kept_paths_.insert(std::move(path));
  if (kept_paths_.size() > kMaxKeptCount) kept_paths_.erase(std::prev(kept_paths_.end()));
}

uint64_t PathSample::GetCount() const {
  const MutexLock lock(mutex_);
  return count_;
}

std::vector<std::string> PathSample::GetKeptPaths() const {
  const MutexLock lock(mutex_);
  return {kept_paths_.begin(), kept_paths_.end()};
}

std::string PathSample::FormatPaths() const {
  const MutexLock lock(mutex_);
  std::string text;
  for (const std::string& path : kept_paths_) text += (text.empty() ? "" : ", ") + Quote(path);
  if (count_ > kept_paths_.size()) text += fmt::format(" and {} more", count_ - kept_paths_.size());
  return text;
}

}  // namespace zenith
