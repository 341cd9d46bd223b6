#include "publish/path_sample.h"

#include "base/text.h"

namespace zenith {

void PathSample::AddPath(std::string path) {
  const std::lock_guard lock(mutex_);
  if (++count_ <= kMaxKeptCount) kept_paths_.push_back(std::move(path));
}

uint64_t PathSample::GetCount() const {
  const std::lock_guard lock(mutex_);
  return count_;
}

std::vector<std::string> PathSample::GetKeptPaths() const {
  const std::lock_guard lock(mutex_);
  return kept_paths_;
}

std::string PathSample::FormatPaths() const {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const std::string& path : kept_paths_) text += (text.empty() ? "" : ", ") + Quote(path);
  if (count_ > kept_paths_.size()) text += fmt::format(" and {} more", count_ - kept_paths_.size());
  return text;
}

}  // namespace zenith
