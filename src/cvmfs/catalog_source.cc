#include "cvmfs/catalog_source.h"

#include <algorithm>

#include "cvmfs/file_checkpoint.h"
#include "cvmfs/remote_content.h"

namespace zenith::cvmfs {
namespace {

using CatalogPtr = std::shared_ptr<const Catalog>;

// An entry, and what the previous import has at its path. Each pointer may be null.
struct Position {
  std::string path;
  CatalogPtr catalog;  // Holds the entry.
  CatalogPtr old_catalog;
  const CatalogEntry* old_entry = nullptr;
  EntryPtr base;
  bool is_in_checkpoint = false;  // An outdated checkpoint takes the place of the previous import.
};

SourceItem MakePublishedItem(Entry entry) {
  return {.has_published_mode = true, .is_published = true, .entry = std::move(entry)};
}

class CatalogSource : public Source {
 public:
  // With `has_checkpoint_top`, the top is a directory of `tops`, and else the only one of them.
  CatalogSource(SourceContext context, std::vector<NestedCatalog> tops, bool has_checkpoint_top)
      : context_(std::move(context)),
        tops_(std::move(tops)),
        has_checkpoint_top_(has_checkpoint_top) {}

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    while (!levels_.empty()) {
      Level& level = levels_.back();
      if (level.next_index == level.children.size()) {
        levels_.pop_back();
        return SourceItem{.ends_directory = true};
      }
      const CatalogEntry& child = level.children[level.next_index++];
      ZENITH_ASSIGN_OR_RETURN(Position position, LocateChild(level, child.entry.name));
      ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPurged(child, position));
      if (is_purged) {
        context_.report_purged_file(position.path);
        continue;
      }
      if (child.defect.empty()) return MakeItem(child, std::move(position));
      ZENITH_RETURN_IF_ERROR(context_.handle_defect(position.path, child.defect));
    }
    const size_t step = next_top_step_++;
    if (!has_checkpoint_top_) return step == 0 ? EnterRoot() : std::optional<SourceItem>();
    if (step == 0) return MakeCheckpointTop();
    if (step > tops_.size() + 1) return std::nullopt;
    if (step > tops_.size()) return SourceItem{.ends_directory = true};
    const NestedCatalog& top = tops_[step - 1];
    return EnterCatalog(top.ref, top.ref.hash.ToString(), {top.path});
  }

  void SkipDirectory() override {
    if (levels_.empty()) {
      next_top_step_ = tops_.size() + 2;
    } else {
      levels_.pop_back();
    }
  }

  void Rewind() override {
    levels_.clear();
    next_top_step_ = 0;
    last_content_ = nullptr;
  }

 private:
  struct Level {
    Position position;  // Its catalogs hold the children, and it has no old_entry.
    std::vector<CatalogEntry> children;
    std::vector<CatalogEntry> old_children;
    EntryPtr checkpoint_directory;  // Holds files of `children`, or is null.
    size_t next_index = 0;
  };

  StatusOr<std::optional<SourceItem>> EnterRoot() {
    const ImportBase& base = context_.base;
    if (base.source && base.tree && base.source->root_catalog == tops_.front().ref.hash &&
        !base.is_outdated && !base.has_checkpoint_directory) {
      return MakePublishedItem(*base.tree);
    }
    const CatalogRef old_ref{base.source ? base.source->root_catalog : ContentHash()};
    const CatalogEntry old_root{.entry = MakeDirectoryEntry(""), .nested_catalog = &old_ref};
    return EnterCatalog(tops_.front().ref, "",
                        {.old_entry = base.source ? &old_root : nullptr, .base = base.tree});
  }

  StatusOr<Position> LocateChild(const Level& level, const std::string& name) const {
    const Position& parent = level.position;
    Position position{parent.path + '/' + name, parent.catalog, parent.old_catalog};
    position.is_in_checkpoint = parent.is_in_checkpoint;
    position.old_entry = FindChild(level.old_children, name);
    if (position.old_entry != nullptr) {
      ZENITH_ASSIGN_OR_RETURN(position.base, context_.reader.LookUpPath(parent.base, {&name, 1}));
    }
    return position;
  }

  // Downloads only a file that the previous import lacks although its source had it.
  StatusOr<bool> IsPurged(const CatalogEntry& file, const Position& position) const {
    if (!file.entry.is_file() || !file.defect.empty()) return false;
    const bool is_unchanged =
        position.old_entry != nullptr && position.old_entry->parts == file.parts;
    if (!is_unchanged) return context_.purge_filter.IsKnownAsPurged(file.parts);
    if (position.base != nullptr) return false;
    const RemoteContent content(context_.cache, context_.purge_filter, position.path, file.parts);
    ZENITH_ASSIGN_OR_RETURN(const bool is_purged, content.IsPurged());
    // The purge may have been for the attributes, which another copy does not restore.
    return is_purged || (!file.entry.GetMetadata().attributes.empty() &&
                         context_.purge_filter.IsKnownAsRestored(file.parts));
  }

  StatusOr<SourceItem> MakeItem(const CatalogEntry& child, Position position) {
    if (child.nested_catalog != nullptr) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr tree,
                              FindImportedTree(*child.nested_catalog, position));
      if (tree != nullptr && tree != position.base && context_.base.has_outdated_checkpoints) {
        position.old_entry = &child;
        position.base = tree;
        position.is_in_checkpoint = true;
      }
      if (tree == nullptr || position.is_in_checkpoint)
        return EnterCatalog(*child.nested_catalog, child.entry.name, std::move(position));
      SourceItem item = MakePublishedItem(*tree);
      item.entry.name = child.entry.name;
      return item;
    }
    if (child.entry.is_directory()) return EnterDirectory(child, std::move(position));
    SourceItem item{.has_dropped_attributes = child.has_other_attributes, .entry = child.entry};
    if (child.link_group != 0) {
      item.identity = {ComputeHash(levels_.back().position.path).GetPrefix(), child.link_group};
    }
    if (child.entry.is_file()) ZENITH_RETURN_IF_ERROR(SetContent(child, position, item));
    return item;
  }

  StatusOr<EntryPtr> FindImportedTree(const CatalogRef& ref, const Position& position) const {
    const CatalogRef* old_ref = position.old_entry ? position.old_entry->nested_catalog : nullptr;
    if (old_ref != nullptr && old_ref->hash == ref.hash && IsDirectory(position.base.get()) &&
        !context_.base.is_outdated) {
      return position.base;
    }
    return context_.reader.LookUpPath(context_.base.checkpoints, TreePath{ref.hash.ToString()});
  }

  Status SetContent(const CatalogEntry& file, const Position& position, SourceItem& item) {
    EntryPtr base = position.base;
    if (base != nullptr && position.old_entry->parts != file.parts) base = nullptr;
    if (const EntryPtr& directory = levels_.back().checkpoint_directory; directory && !base) {
      ZENITH_ASSIGN_OR_RETURN(base, context_.reader.LookUp(*directory, GetCheckpointName(file)));
    }
    if (base != nullptr && base->is_file() && base->size == file.entry.size) {
      item.is_published = true;
      item.entry.content_hash = base->content_hash;
      item.entry.extents = base->extents;
      item.entry.extent_pages = base->extent_pages;
      return OkStatus();
    }
    const auto content = std::make_shared<RemoteContent>(context_.cache, context_.purge_filter,
                                                         position.path, file.parts);
    if (last_content_ != nullptr) last_content_->SetSuccessor(content);
    item.content = last_content_ = content;
    return OkStatus();
  }

  StatusOr<SourceItem> EnterCatalog(const CatalogRef& ref, const std::string& name,
                                    Position position) {
    ZENITH_ASSIGN_OR_RETURN(position.catalog, Catalog::Open(context_.cache, ref));
    ZENITH_ASSIGN_OR_RETURN(CatalogEntry top, position.catalog->LoadTopEntry(position.path));
    top.entry.name = name;
    return EnterDirectory(top, std::move(position));
  }

  StatusOr<SourceItem> EnterDirectory(const CatalogEntry& directory, Position position) {
    if (levels_.size() == kMaxPathDepth) {
      return InvalidArgumentError("a directory is more than {} levels deep", kMaxPathDepth);
    }
    const CatalogEntry* old_entry = std::exchange(position.old_entry, nullptr);
    if (old_entry == nullptr || !old_entry->entry.is_directory()) {
      position.old_catalog = nullptr;
    } else if (old_entry->nested_catalog != nullptr) {
      ZENITH_ASSIGN_OR_RETURN(position.old_catalog,
                              OpenOldCatalog(context_.cache, *old_entry->nested_catalog));
    }
    Level level;
    ZENITH_ASSIGN_OR_RETURN(level.children, position.catalog->ListDirectory(position.path));
    if (position.old_catalog != nullptr) {
      ZENITH_ASSIGN_OR_RETURN(level.old_children,
                              position.old_catalog->ListDirectory(position.path));
    }
    ZENITH_ASSIGN_OR_RETURN(
        level.checkpoint_directory,
        context_.reader.LookUpPath(context_.base.checkpoints, GetCheckpointPath(position.path)));
    for (CatalogEntry& child : level.children) {
      if (position.path.empty() && child.entry.name == kCheckpointDirectory) {
        child.defect = "a name that the import reserves";
      }
    }
    SourceItem item{.has_dropped_attributes = directory.has_other_attributes,
                    .entry = directory.entry};
    level.position = std::move(position);
    levels_.push_back(std::move(level));
    return item;
  }

  const SourceContext context_;
  const std::vector<NestedCatalog> tops_;
  const bool has_checkpoint_top_;
  size_t next_top_step_ = 0;
  std::vector<Level> levels_;
  std::shared_ptr<RemoteContent> last_content_;
};

}  // namespace

std::unique_ptr<Source> OpenRevisionSource(SourceContext context, const CatalogRef& root) {
  return std::make_unique<CatalogSource>(std::move(context), std::vector<NestedCatalog>{{"", root}},
                                         /*has_checkpoint_top=*/false);
}

std::unique_ptr<Source> OpenCheckpointSource(SourceContext context,
                                             std::vector<NestedCatalog> catalogs) {
  std::ranges::sort(catalogs, {}, [](const NestedCatalog& top) { return top.ref.hash.ToString(); });
  return std::make_unique<CatalogSource>(std::move(context), std::move(catalogs),
                                         /*has_checkpoint_top=*/true);
}

StatusOr<CatalogPtr> OpenOldCatalog(ObjectCache& cache, const CatalogRef& ref) {
  StatusOr<CatalogPtr> catalog = Catalog::Open(cache, ref);
  // S3 answers 403 for an absent object.
  if (absl::IsNotFound(catalog.status()) || absl::IsPermissionDenied(catalog.status()))
    return nullptr;
  return catalog;
}

}  // namespace zenith::cvmfs
