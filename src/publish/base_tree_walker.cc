#include "publish/base_tree_walker.h"

#include "base/text.h"

namespace zenith {

StatusOr<std::optional<Entry>> BaseTreeWalker::MatchItem(SourceItem& item) {
  if (item.ends_directory) {
    ZENITH_RETURN_IF_ERROR(AdvancePast(nullptr).status());
    cursors_.pop_back();
    if (!cursors_.empty()) path_.pop_back();
    return std::nullopt;
  }
  std::optional<Entry> base;
  if (!cursors_.empty()) {
    if (path_.size() >= kMaxPathDepth) {
      return InvalidArgumentError("{} would be more than {} directory levels deep",
                                  Quote(item.entry.name), kMaxPathDepth);
    }
    ZENITH_ASSIGN_OR_RETURN(base, AdvancePast(&item.entry.name));
  } else if (base_ != nullptr) {
    base = *base_;
    ZENITH_RETURN_IF_ERROR(CheckTopLevelType(item.entry));
    if (!is_overlay_ && base->is_directory()) prefetcher_.emplace(reader_, *base->listing);
  }
  if (item.entry.is_directory()) {
    ZENITH_RETURN_IF_ERROR(EnterDirectory(item, base));
  } else if (base && base->is_directory()) {
    stats_.removed_count += base->listing->counts().entry_count;
  }
  return base;
}

Status BaseTreeWalker::CheckTopLevelType(const Entry& entry) const {
  if (!entry.is_directory() && base_->is_directory()) {
    return FailedPreconditionError(
        "the source is one file and no tar archive, but {} is a directory; give the path of the "
        "file itself",
        Quote(FormatTreePath(path_)));
  }
  if (is_overlay_ && entry.is_directory() && !base_->is_directory()) {
    return FailedPreconditionError("--overlay needs a directory, but {} is a {}",
                                   Quote(FormatTreePath(path_)),
                                   base_->is_symlink() ? "symlink" : "file");
  }
  return OkStatus();
}

Status BaseTreeWalker::EnterDirectory(SourceItem& item, const std::optional<Entry>& base) {
  if (!cursors_.empty()) path_.push_back(item.entry.name);
  cursors_.emplace_back(reader_, base ? base->listing : nullptr);
  if (!is_overlay_ || !item.is_implied || !base) return OkStatus();
  if (!base->is_directory()) {
    return FailedPreconditionError("the overlay would write through {}, which is a {}",
                                   Quote(FormatTreePath(path_)),
                                   base->is_symlink() ? "symlink" : "file");
  }
  item.entry.mode = base->mode;
  item.entry.uid = base->uid;
  item.entry.gid = base->gid;
  item.entry.mtime = base->mtime;
  return OkStatus();
}

StatusOr<std::optional<Entry>> BaseTreeWalker::AdvancePast(const std::string* name) {
  ListingCursor& cursor = cursors_.back();
  while (!cursor.IsAtEnd() && (name == nullptr || cursor.GetName() <= *name)) {
    const Shard* shard = cursor.GetShard();
    if (shard != nullptr && name != nullptr && *name <= shard->last_name) {
      if (prefetcher_) ZENITH_RETURN_IF_ERROR(prefetcher_->PrepareShard(*shard));
      ZENITH_RETURN_IF_ERROR(cursor.EnterShard());
      continue;
    }
    if (shard == nullptr && name != nullptr && cursor.GetName() == *name) {
      Entry entry = *cursor.GetEntry();
      cursor.Advance();
      return entry;
    }
    if (!is_overlay_) {
      stats_.removed_count +=
          (shard != nullptr ? shard->counts : GetSubtreeCounts(*cursor.GetEntry())).entry_count;
    }
    cursor.Advance();
  }
  return std::nullopt;
}

}  // namespace zenith
