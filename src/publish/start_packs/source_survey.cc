#include "publish/start_packs/source_survey.h"

#include "format/trace.h"
#include "trace/path_lookup.h"

namespace zenith {

void SourceSurvey::AddItem(const TreePath& top_path, std::string_view relative_path,
                           const SourceItem& item) {
  if (item.ends_directory || !item.entry.is_file()) return;
  content_bytes_ += item.entry.size;
  const std::string_view directory = GetDirectoryPath(relative_path);
  const bool is_below_top = directory.empty() && !relative_path.empty() && !top_path.empty();
  if ((is_below_top ? std::string_view(top_path.back()) : GetLastName(directory)) !=
          kProfileDirectoryName ||
      item.entry.size > kMaxProfileBytes) {
    return;
  }
  const StatusOr<TreePath> suffix = ParseTreePath(directory);
  if (!suffix.ok()) return;
  TreePath release = JoinTreePaths(top_path, *suffix);
  release.pop_back();

  const MutexLock lock(mutex_);
  ProfileItems& items = profiles_[FormatTreePath(release).substr(1)];
  items[item.entry.name] = item;
  if (items.size() > kMaxTracesPerSet / 2) items.erase(std::prev(items.end()));
  if (profiles_.size() > kMaxLaidOutReleases) profiles_.erase(std::prev(profiles_.end()));
}

}  // namespace zenith
