#include "cvmfs/file_checkpoint.h"

#include <algorithm>

#include "base/text.h"
#include "cvmfs/remote_content.h"

namespace zenith::cvmfs {
namespace {

constexpr size_t kMaxKeptNameBytes = 128;

class FileSource : public Source {
 public:
  FileSource(ObjectCache& cache, PurgeFilter& filter, std::vector<CheckpointFile> files)
      : cache_(cache), filter_(filter), files_(std::move(files)) {
    std::erase_if(files_,
                  [&](const CheckpointFile& file) { return filter.IsKnownAsPurged(file.parts); });
    std::ranges::sort(files_, {}, &CheckpointFile::path);
  }

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!std::exchange(has_begun_, true)) return MakeCheckpointTop();
    if (!open_path_) return std::nullopt;
    if (!HasNextChild()) {
      CloseDirectory();
      return SourceItem{.ends_directory = true};
    }
    const CheckpointFile& file = files_[next_index_];
    const std::string& name = file.path[open_path_->size()];
    if (open_path_->size() + 1 < file.path.size()) {
      open_path_->push_back(name);
      return SourceItem{.entry = MakeDirectoryEntry(name)};
    }
    ++next_index_;
    const auto content =
        std::make_shared<RemoteContent>(cache_, filter_, file.source_path, file.parts);
    if (last_content_ != nullptr) last_content_->SetSuccessor(content);
    last_content_ = content;
    return SourceItem{.entry = {.name = name, .mode = 0644, .size = file.size}, .content = content};
  }

  void SkipDirectory() override {
    while (HasNextChild()) ++next_index_;
    CloseDirectory();
  }

  void Rewind() override {
    has_begun_ = false;
    open_path_.emplace();
    next_index_ = 0;
    last_content_ = nullptr;
  }

 private:
  bool HasNextChild() const {
    return next_index_ < files_.size() && HasPathPrefix(files_[next_index_].path, *open_path_);
  }

  void CloseDirectory() { open_path_->empty() ? open_path_.reset() : open_path_->pop_back(); }

  ObjectCache& cache_;
  PurgeFilter& filter_;
  std::vector<CheckpointFile> files_;
  bool has_begun_ = false;
  std::optional<TreePath> open_path_ = TreePath();  // Unset once the top has ended.
  size_t next_index_ = 0;
  std::shared_ptr<RemoteContent> last_content_;
};

}  // namespace

SourceItem MakeCheckpointTop() {
  SourceItem item{.has_published_mode = true, .entry = MakeDirectoryEntry("")};
  item.entry.mode = 0700;
  return item;
}

std::string GetCheckpointName(const CatalogEntry& file) {
  std::string identity = file.entry.name;
  for (const FilePart& part : file.parts) {
    identity +=
        fmt::format("/{} {} {}", part.object.GetPath(), part.object.is_compressed, part.size);
  }
  return file.entry.name.substr(0, kMaxKeptNameBytes) + " " + ComputeHash(identity).ToHex();
}

TreePath GetCheckpointPath(const std::string& directory_path) {
  TreePath path;
  for (const std::string_view name : SplitText(directory_path, '/')) path.emplace_back(name);
  path.front() = kCheckpointFileDirectory;
  return path;
}

Status VisitNewFiles(const Catalog& catalog, const Catalog* old_catalog,
                     const std::string& directory_path,
                     const std::function<Status(CheckpointFile)>& visit) {
  const TreePath path = GetCheckpointPath(directory_path);
  if (path.size() > kMaxPathDepth / 2) return OkStatus();  // The final commit takes or refuses it.
  ZENITH_ASSIGN_OR_RETURN(const auto children, catalog.ListDirectory(directory_path));
  std::vector<CatalogEntry> old_children;
  if (old_catalog != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(old_children, old_catalog->ListDirectory(directory_path));
  }
  for (const CatalogEntry& child : children) {
    if (!child.defect.empty() || child.nested_catalog != nullptr) continue;
    const std::string child_path = directory_path + '/' + child.entry.name;
    const CatalogEntry* old_child = FindChild(old_children, child.entry.name);
    // The final commit takes the files of a dissolved nested catalog from that.
    if (child.entry.is_directory() &&
        (old_child == nullptr || old_child->nested_catalog == nullptr))
      ZENITH_RETURN_IF_ERROR(VisitNewFiles(catalog, old_catalog, child_path, visit));
    if (child.parts.empty() || (old_child != nullptr && old_child->parts == child.parts)) continue;
    ZENITH_RETURN_IF_ERROR(
        visit({child_path, JoinTreePaths(path, TreePath{GetCheckpointName(child)}),
               child.entry.size, child.parts}));
  }
  return OkStatus();
}

std::unique_ptr<Source> OpenFileSource(ObjectCache& cache, PurgeFilter& filter,
                                       std::vector<CheckpointFile> files) {
  return std::make_unique<FileSource>(cache, filter, std::move(files));
}

}  // namespace zenith::cvmfs
