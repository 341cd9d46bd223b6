#include "worker/prefetch/trace/profile_recorder.h"

#include <algorithm>

#include "worker/prefetch/tree_walk.h"

namespace zenith {
namespace {

// A read extends one of this many latest ranges if it can, since threads interleave their reads.
constexpr size_t kMergeDistance = 16;

}  // namespace

void ProfileRecorder::RecordRead(std::string_view path, uint64_t file_size, uint64_t offset,
                                 uint64_t length) {
  const std::lock_guard lock(mutex_);
  for (ProfileRange& range : std::span(ranges_).last(std::min(ranges_.size(), kMergeDistance))) {
    if (range.path == path && offset >= range.offset && offset <= range.offset + range.length) {
      range.length = std::max(range.length, offset + length - range.offset);
      return;
    }
  }
  if (ranges_.size() < kMaxProfileRanges) {
    ranges_.push_back({std::string(path), file_size, offset, length});
  }
}

TreePath ProfileRecorder::GetCommonDirectory() const {
  const std::lock_guard lock(mutex_);
  std::optional<TreePath> common;
  for (const ProfileRange& range : ranges_) {
    TreePath directory = ParseTreePath(range.path).value();
    directory.pop_back();
    if (common) directory.resize(GetCommonDepth(*common, directory));
    common = std::move(directory);
  }
  return common.value_or(TreePath());
}

Profile ProfileRecorder::BuildProfile(const TreePath& release) const {
  const std::lock_guard lock(mutex_);
  Profile profile = ranges_;
  for (ProfileRange& range : profile) {
    const TreePath path = ParseTreePath(range.path).value();
    const size_t common_depth = std::min(GetCommonDepth(release, path), path.size() - 1);
    range.path.clear();
    for (size_t depth = common_depth; depth < release.size(); ++depth) range.path += "../";
    range.path += FormatTreePath(std::span(path).subspan(common_depth)).substr(1);
  }
  return profile;
}

}  // namespace zenith
