#include "transaction/work_source.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "catalog/listing_cursor.h"

namespace zenith {
namespace {

class WorkFileContent : public FileContent {
 public:
  WorkFileContent(std::string content_path, std::string repository_path)
      : content_path_(std::move(content_path)), repository_path_(std::move(repository_path)) {}

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    ZENITH_ASSIGN_OR_RETURN(const auto file,
                            GetRealFileSystem().OpenFile(content_path_, OpenMode::kRead));
    ZENITH_ASSIGN_OR_RETURN(const size_t size, file->ReadAt(offset, buffer));
    if (size == buffer.size()) return OkStatus();
    return AbortedError("{} changed while it was read", Quote(content_path_));
  }

  std::string GetPath() const override { return repository_path_; }

 private:
  const std::string content_path_;
  const std::string repository_path_;
};

SourceItem MakePublishedItem(const Entry& entry) {
  return {.has_published_mode = true,
          .has_published_attributes = true,
          .is_published = true,
          .is_excludable = false,
          .entry = entry};
}

// True if `node` is a published entry that has left its name. Another link of it is a new entry.
bool IsMovedEntry(const WorkNode& node) {
  if (node.base_parent == nullptr) return false;
  const auto original = node.base_parent->children.find(node.base_name);
  return original == node.base_parent->children.end() || original->second != &node;
}

// Returns the new directories into which published entries were moved, at any depth.
std::set<const WorkNode*> FindNewParentsOfMovedEntries(WorkLog& log) {
  std::map<const WorkNode*, const WorkNode*> new_parents;
  std::vector<const WorkNode*> pending_nodes;
  for (const auto& [id, node] : log.nodes()) {
    if (log.HasBaseEntry(node)) continue;
    for (const auto& [name, child] : node.children) {
      if (child == nullptr) continue;
      new_parents[child] = &node;
      if (IsMovedEntry(*child)) pending_nodes.push_back(&node);
    }
  }
  std::set<const WorkNode*> directories;
  for (const WorkNode* node : pending_nodes) {
    while (node != nullptr && directories.insert(node).second) node = new_parents[node];
  }
  return directories;
}

// Returns the published `link` of `node` for another name, at `path`, or nullopt if that lies
// outside its anchor.
std::optional<HardLink> ExtendHardLink(HardLink link, const WorkNode& node, std::string_view path) {
  TreePath anchor_path = GetBasePath(node);
  anchor_path.resize(anchor_path.size() -
                     std::min<size_t>(link.anchor_distance + 1, anchor_path.size()));
  const std::string prefix = anchor_path.empty() ? "/" : FormatTreePath(anchor_path) + '/';
  if (!path.starts_with(prefix)) return std::nullopt;
  link.anchor_distance = std::ranges::count(path.substr(prefix.size()), '/');
  link.name_count += std::min(node.link_count - 1, UINT32_MAX - link.name_count);
  return link;
}

class WorkSource : public Source {
 public:
  WorkSource(WorkLog& log, const TreeReader& reader, EntryPtr base_root, TreePath path)
      : log_(log),
        reader_(reader),
        base_root_(std::move(base_root)),
        path_(std::move(path)),
        new_parents_of_moved_entries_(FindNewParentsOfMovedEntries(log)) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!std::exchange(has_started_, true)) return ReadTopItem();
    while (!levels_.empty()) {
      Level& level = levels_.back();
      ZENITH_ASSIGN_OR_RETURN(const Entry* published, level.base_children.LoadEntry());
      const bool has_change = level.next_change != level.directory.children.end();
      if (published != nullptr && (!has_change || published->name < level.next_change->first)) {
        SourceItem item = MakePublishedItem(*published);
        level.base_children.Advance();
        return item;
      }
      if (!has_change) {
        levels_.pop_back();
        return SourceItem{.ends_directory = true};
      }
      const auto& [name, child] = *level.next_change++;
      const bool is_new_name = published == nullptr || published->name != name;
      if (!is_new_name) level.base_children.Advance();
      if (child == nullptr) continue;
      const bool is_moved_name = !is_new_name && level.is_moved;
      const bool is_base_name = child->base_parent == &level.directory && child->base_name == name;
      const std::string path = level.path + '/' + name;
      ZENITH_ASSIGN_OR_RETURN(SourceItem item, MakeItem(*child, path));
      item.entry.name = name;
      if (!item.entry.is_directory()) SetHardLink(*child, path, is_base_name, item);
      // Excluding an existing name or a moved entry would remove a published entry. A moved file
      // with new content can be neither omitted nor published, also if it moved with a directory.
      const bool is_moved = is_moved_name || IsMovedEntry(*child);
      item.is_excludable = (is_new_name || is_moved_name) && (!is_moved || child->has_own_content);
      item.holds_moved_entries = is_moved || new_parents_of_moved_entries_.contains(child);
      return item;
    }
    return std::nullopt;
  }

  void SkipDirectory() override { levels_.pop_back(); }

  void Rewind() override {
    levels_.clear();
    has_started_ = false;
  }

 private:
  struct Level {
    const WorkNode& directory;
    std::string path;
    std::map<std::string, WorkNode*>::const_iterator next_change;
    ListingCursor base_children;
    bool is_moved;  // `directory` or one above it is a moved entry.
  };

  StatusOr<EntryPtr> LoadBaseEntry(const TreePath& path) const {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader_.LookUpPath(base_root_, path));
    if (entry != nullptr) return entry;
    return DataLossError("the base revision has no entry {}", Quote(FormatTreePath(path)));
  }

  StatusOr<SourceItem> ReadTopItem() {
    const WorkNode* node = &log_.root();
    for (const std::string& name : path_) {
      const auto child = node->children.find(name);
      if (child == node->children.end()) {
        ZENITH_ASSIGN_OR_RETURN(const EntryPtr unchanged, LoadBaseEntry(path_));
        return MakePublishedItem(*unchanged);
      }
      node = child->second;
      if (node == nullptr || !S_ISDIR(node->mode)) {
        return FailedPreconditionError("{} is no longer a directory; `zenith rm` removes one",
                                       Quote(FormatTreePath(path_)));
      }
    }
    return MakeItem(*node, path_.empty() ? "" : FormatTreePath(path_));
  }

  // A published link stays as it is at its name, since the log does not hold its other names.
  static void SetHardLink(const WorkNode& node, const std::string& path, bool is_base_name,
                          SourceItem& item) {
    if (const auto link = item.entry.GetMetadata().hard_link; link && !is_base_name) {
      item.entry.SetHardLink(ExtendHardLink(*link, node, path));
    }
    if (!item.entry.is_hard_link() && node.link_count > 1) item.identity = {0, node.id};
  }

  // Also enters a directory that is new or has changed children.
  StatusOr<SourceItem> MakeItem(const WorkNode& node, std::string path) {
    SourceItem item;
    Entry& entry = item.entry;
    const bool is_new = !log_.HasBaseEntry(node);
    EntryPtr base;
    if (!is_new) {
      ZENITH_ASSIGN_OR_RETURN(base, LoadBaseEntry(GetBasePath(node)));
      item = MakePublishedItem(*base);
    } else if (S_ISDIR(node.mode)) {
      entry = MakeDirectoryEntry("");
    } else if (S_ISLNK(node.mode)) {
      entry = MakeSymlinkEntry("", node.symlink_target);
    } else if (!S_ISREG(node.mode)) {
      item.special_kind = SpecialKind::kOther;
    }
    if ((is_new || node.has_own_mode) && entry.mode != (node.mode & ALLPERMS)) {
      entry.mode = node.mode & ALLPERMS;
      item.has_published_mode = false;
    }
    if (is_new || node.has_own_uid) entry.uid = node.uid;
    if (is_new || node.has_own_gid) entry.gid = node.gid;
    if (is_new || node.has_own_mtime) entry.mtime = node.mtime;
    if (!node.attribute_changes.empty()) {
      entry.SetAttributes(ApplyAttributeChanges(node, entry.GetMetadata().attributes));
      item.has_published_attributes = false;
    }
    // The view shows each published name as a file of its own, so a change affects no other.
    if (entry.is_hard_link() &&
        (node.has_own_content || !HaveSameAttributesAndContent(*base, entry))) {
      entry.SetHardLink(std::nullopt);
    }
    if (node.has_own_content) {
      const std::string content_path = log_.GetContentPath(node);
      ZENITH_ASSIGN_OR_RETURN(const FileInfo info, GetRealFileSystem().GetFileInfo(content_path));
      entry.size = info.size;
      entry.extents.clear();
      entry.extent_pages.clear();
      item.content = std::make_shared<WorkFileContent>(content_path, std::move(path));
      item.is_published = item.has_published_mode = false;
    } else if (entry.is_directory() && (is_new || !node.children.empty())) {
      if (levels_.size() == kMaxPathDepth) {
        return InvalidArgumentError("{} is more than {} directory levels deep",
                                    Quote(FormatTreePath(path_)), kMaxPathDepth);
      }
      const bool is_moved = IsMovedEntry(node) || (!levels_.empty() && levels_.back().is_moved);
      levels_.push_back(
          {node, std::move(path), node.children.begin(), {reader_, entry.listing}, is_moved});
      item.is_published = false;
    }
    return item;
  }

  WorkLog& log_;
  const TreeReader& reader_;
  const EntryPtr base_root_;
  const TreePath path_;
  const std::set<const WorkNode*> new_parents_of_moved_entries_;
  bool has_started_ = false;
  std::vector<Level> levels_;
};

}  // namespace

std::unique_ptr<Source> OpenWorkSource(WorkLog& log, TreePath path, const TreeReader& reader,
                                       EntryPtr base_root) {
  return std::make_unique<WorkSource>(log, reader, std::move(base_root), std::move(path));
}

}  // namespace zenith
