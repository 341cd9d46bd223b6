#include "transaction/work_source.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "catalog/listing_cursor.h"
#include "catalog/outer_links.h"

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

class WorkSource : public Source {
 public:
  WorkSource(WorkLog& log, const TreeReader& reader, EntryPtr base_root, TreePath path)
      : log_(log),
        reader_(reader),
        base_root_(std::move(base_root)),
        path_(std::move(path)),
        new_parents_of_moved_entries_(FindNewParentsOfMovedEntries(log)) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    if (!added_name_counts_) ZENITH_RETURN_IF_ERROR(CountAddedNames());
    if (!std::exchange(has_started_, true)) return ReadTopItem();
    while (!levels_.empty()) {
      Level& level = levels_.back();
      ZENITH_ASSIGN_OR_RETURN(const Entry* published, level.base_children.LoadEntry());
      const bool has_change = level.next_change != level.directory.children.end();
      if (published != nullptr && (!has_change || published->name < level.next_change->first)) {
        const Entry entry = *published;
        level.base_children.Advance();
        return MakeUntouchedItem(entry);
      }
      if (!has_change) {
        SkipDirectory();
        return SourceItem{.ends_directory = true};
      }
      const auto& [name, child] = *level.next_change++;
      const bool is_new_name = published == nullptr || published->name != name;
      if (!is_new_name) level.base_children.Advance();
      if (child == nullptr) continue;
      const bool is_moved_name = !is_new_name && level.is_moved;
      const std::string path = level.path + '/' + name;
      ZENITH_ASSIGN_OR_RETURN(SourceItem item, MakeItem(*child, path));
      item.entry.name = name;
      if (!item.entry.is_directory()) SetHardLink(*child, item);
      // Excluding an existing name or a moved entry would remove a published entry. A moved file
      // with new content can be neither omitted nor published, also if it moved with a directory.
      const bool is_moved = is_moved_name || IsMovedEntry(*child);
      item.is_excludable = (is_new_name || is_moved_name) && (!is_moved || child->has_own_content);
      item.holds_moved_entries = is_moved || new_parents_of_moved_entries_.contains(child);
      return item;
    }
    return std::nullopt;
  }

  void SkipDirectory() override {
    levels_.pop_back();
    ancestors_.pop_back();
  }

  void Rewind() override {
    levels_.clear();
    ancestors_.clear();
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

  // A directory on the path to the current item.
  struct Ancestor {
    std::optional<TreePath> base_path;  // Unset for a new one.
    // How many directories, from this one upwards, are anchors whose links stay as they are.
    uint64_t kept_level_count = 0;
  };
  static constexpr uint64_t kAllLevels = UINT32_MAX;
  using LinkKey = std::pair<TreePath, uint64_t>;  // The anchor's base path, and the link's ID.

  // Walks the source once if a published file has got further names, since all names need the
  // count.
  Status CountAddedNames() {
    added_name_counts_.emplace();
    is_counting_ = std::ranges::any_of(log_.nodes(), [](const auto& item) {
      return item.second.base_parent != nullptr && item.second.link_count > 1;
    });
    while (is_counting_) {
      ZENITH_ASSIGN_OR_RETURN(const std::optional<SourceItem> item, ReadNextItem());
      is_counting_ = item.has_value();
    }
    Rewind();
    for (const auto& [node, names] : std::exchange(names_in_anchors_, {})) {
      const auto& [anchor_path, id] = names.front();
      if (names.size() > 1) (*added_name_counts_)[anchor_path][id] += names.size() - 1;
    }
    return OkStatus();
  }

  Ancestor MakeAncestor(std::optional<TreePath> base_path) const {
    if (base_path && added_name_counts_->contains(*base_path)) return {std::move(base_path), 0};
    if (ancestors_.empty()) return {std::move(base_path), kAllLevels};
    const Ancestor& parent = ancestors_.back();
    const bool has_same_parent = base_path && parent.base_path &&
                                 base_path->size() == parent.base_path->size() + 1 &&
                                 HasPathPrefix(*base_path, *parent.base_path);
    return {std::move(base_path), 1 + (has_same_parent ? parent.kept_level_count : 0)};
  }

  Ancestor MakeAncestor(const WorkNode& node) const {
    return MakeAncestor(log_.HasBaseEntry(node) ? std::optional(GetBasePath(node)) : std::nullopt);
  }

  // True if the distance or the count of a hard link below `directory` may change.
  StatusOr<bool> HasChangedLinks(const Entry& directory, const Ancestor& position) {
    if (position.kept_level_count >= kAllLevels) return false;
    ZENITH_ASSIGN_OR_RETURN(const uint64_t height, anchor_scanner_.GetAnchorHeight(directory));
    return height >= position.kept_level_count;
  }

  // Keeps the published link of `item`, which is from `base_path`, if its anchor is still above it,
  // and returns its key then. The names that have left their anchor become another file.
  std::optional<LinkKey> UpdateHardLink(TreePath base_path, SourceItem& item) const {
    std::optional<HardLink> link = item.entry.GetMetadata().hard_link;
    if (!link) return std::nullopt;
    base_path.resize(base_path.size() -
                     std::min<size_t>(size_t{link->anchor_distance} + 1, base_path.size()));
    const auto anchor = std::ranges::find(ancestors_.rbegin(), ancestors_.rend(),
                                          std::optional(base_path), &Ancestor::base_path);
    if (anchor == ancestors_.rend()) {
      item.identity = {ComputeHash(FormatTreePath(base_path)).GetPrefix() | 1,
                       link->id ^ item.entry.content_hash.GetPrefix()};
      item.entry.SetHardLink(std::nullopt);
      return std::nullopt;
    }
    link->anchor_distance = anchor - ancestors_.rbegin();
    if (const auto counts = added_name_counts_->find(base_path);
        counts != added_name_counts_->end() && counts->second.contains(link->id)) {
      link->name_count =
          std::min<uint64_t>(link->name_count + counts->second.at(link->id), UINT32_MAX);
    }
    item.entry.SetHardLink(link);
    return LinkKey(std::move(base_path), link->id);
  }

  // `entry` is a child of the current directory, and has no node.
  StatusOr<SourceItem> MakeUntouchedItem(const Entry& entry) {
    static const WorkNode kUntouchedDirectory;
    SourceItem item = MakePublishedItem(entry);
    const Ancestor& parent = ancestors_.back();
    if (parent.kept_level_count >= kAllLevels || !parent.base_path) return item;
    const TreePath base_path = JoinTreePaths(*parent.base_path, {&entry.name, 1});
    UpdateHardLink(base_path, item);
    if (!entry.is_directory()) return item;
    Ancestor position = MakeAncestor(base_path);
    ZENITH_ASSIGN_OR_RETURN(const bool has_changed_links, HasChangedLinks(entry, position));
    if (!has_changed_links) return item;
    return EnterDirectory(kUntouchedDirectory, levels_.back().path + '/' + entry.name,
                          std::move(position), std::move(item));
  }

  StatusOr<SourceItem> EnterDirectory(const WorkNode& node, std::string path, Ancestor position,
                                      SourceItem item) {
    if (levels_.size() == kMaxPathDepth) {
      return InvalidArgumentError("{} is more than {} directory levels deep",
                                  Quote(FormatTreePath(path_)), kMaxPathDepth);
    }
    const bool is_moved = IsMovedEntry(node) || (!levels_.empty() && levels_.back().is_moved);
    levels_.push_back(
        {node, std::move(path), node.children.begin(), {reader_, item.entry.listing}, is_moved});
    ancestors_.push_back(std::move(position));
    item.is_published = false;
    return item;
  }

  StatusOr<EntryPtr> LoadBaseEntry(const TreePath& path) const {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader_.LookUpPath(base_root_, path));
    if (entry != nullptr) return entry;
    return DataLossError("the base revision has no entry {}", Quote(FormatTreePath(path)));
  }

  StatusOr<SourceItem> ReadTopItem() {
    const WorkNode* node = &log_.root();
    for (const std::string& name : path_) {
      ancestors_.push_back(MakeAncestor(*node));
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

  void SetHardLink(const WorkNode& node, SourceItem& item) {
    if (item.entry.is_hard_link()) {
      std::optional<LinkKey> key = UpdateHardLink(GetBasePath(node), item);
      if (key && is_counting_) names_in_anchors_[&node].push_back(*std::move(key));
    }
    if (!item.entry.is_hard_link() && !item.identity && node.link_count > 1)
      item.identity = {0, node.id};
  }

  // Also enters a directory that is new, or has changed children or links.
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
      return item;
    }
    if (!entry.is_directory()) return item;
    Ancestor position = MakeAncestor(node);
    if (!is_new && node.children.empty()) {
      ZENITH_ASSIGN_OR_RETURN(const bool has_changed_links, HasChangedLinks(entry, position));
      if (!has_changed_links) return item;
    }
    return EnterDirectory(node, std::move(path), std::move(position), std::move(item));
  }

  WorkLog& log_;
  const TreeReader& reader_;
  const EntryPtr base_root_;
  const TreePath path_;
  const std::set<const WorkNode*> new_parents_of_moved_entries_;
  bool has_started_ = false;
  std::vector<Level> levels_;
  std::vector<Ancestor> ancestors_;  // From the repository's root to the last of `levels_`.
  AnchorScanner anchor_scanner_{reader_};
  // By the base path of an anchor, and the ID of a link. Unset before CountAddedNames.
  std::optional<std::map<TreePath, std::map<uint64_t, uint64_t>>> added_name_counts_;
  std::map<const WorkNode*, std::vector<LinkKey>> names_in_anchors_;  // During CountAddedNames.
  bool is_counting_ = false;
};

}  // namespace

std::unique_ptr<Source> OpenWorkSource(WorkLog& log, TreePath path, const TreeReader& reader,
                                       EntryPtr base_root) {
  return std::make_unique<WorkSource>(log, reader, std::move(base_root), std::move(path));
}

}  // namespace zenith
