#include "publish/source_filter.h"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "base/first_error.h"
#include "base/thread_pool.h"
#include "publish/modes.h"
#include "publish/private_key_detector.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxKeyFileBytes = 4 * kKiB;

// As a directory from mktemp -d is.
bool IsOwnerOnly(const Entry& entry) { return (entry.mode & (S_IRWXG | S_IRWXO)) == 0; }

void CopyPermissions(const Entry& published, SourceItem& item) {
  item.entry.mode = published.mode;
  item.entry.uid = published.uid;
  item.entry.gid = published.gid;
  item.has_published_mode = true;
}

// The entries that a filter refuses. Thread-safe.
struct Refusals {
  Status ToStatus() const {
    if (type_changes.GetCount() > 0) {
      return FailedPreconditionError(
          "{}; the overlay would change the type of {}; nothing was changed; give the overlay the "
          "published layout, or add {} to replace these entries",
          first_type_change.GetStatus(), type_changes.FormatPaths(),
          FormatAllowOption(GuardRule::kChangeType));
    }
    const char* const top_hint =
        has_unreadable_top
            ? "; --readable-top opens only the source's top directory, as one from mktemp -d needs"
            : "";
    if (exposed_paths.GetCount() > 0) {
      return FailedPreconditionError(
          "other users cannot read {} in the source, but an overlay keeps the wider mode of a "
          "published directory; nothing was changed; give both the same mode, omit the content "
          "with --exclude PATTERN, or open it with --world-readable; --keep-modes applies to these "
          "directories only without --overlay{}",
          exposed_paths.FormatPaths(), top_hint);
    }
    if (unreadable_paths.GetCount() == 0) return OkStatus();
    return FailedPreconditionError(
        "other users cannot read {}: jobs would be locked out, yet anybody could fetch the content "
        "from a replica; omit these entries with --exclude PATTERN, open them with "
        "--world-readable, or publish them as they are with --keep-modes{}",
        unreadable_paths.FormatPaths(), top_hint);
  }

  PathSample unreadable_paths;
  std::atomic<bool> has_unreadable_top = false;
  PathSample exposed_paths;
  PathSample type_changes;
  FirstError first_type_change;
};

class FilteredSource : public Source {
 public:
  FilteredSource(Source& source, const SourceFilter& filter, PublishStats& stats)
      : source_(source), filter_(filter), stats_(stats) {}

  // Takes over the directory that `parent` has just opened, whose items `subtree` yields.
  FilteredSource(FilteredSource& parent, std::unique_ptr<Source> subtree)
      : subtree_(std::move(subtree)),
        source_(*subtree_),
        filter_(parent.filter_),
        stats_(parent.stats_),
        refusals_(parent.refusals_),
        levels_({parent.levels_.back()}),
        relative_path_(parent.relative_path_) {
    parent.levels_.pop_back();
  }

  StatusOr<std::optional<SourceItem>> ReadNextItem() override {
    ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, ReadUncheckedItem());
    ZENITH_RETURN_IF_ERROR(GetRefusal());
    if (item && item->identity) AssignHardLink(*item);
    return item;
  }

  void SkipDirectory() override {
    levels_.pop_back();
    source_.SkipDirectory();
  }

  std::unique_ptr<Source> SplitDirectory() override {
    std::unique_ptr<Source> subtree = source_.SplitDirectory();
    return subtree ? std::make_unique<FilteredSource>(*this, std::move(subtree)) : nullptr;
  }

  void Rewind() override {
    levels_.clear();
    source_.Rewind();
  }

  // Also returns the items that GetRefusal then reports.
  StatusOr<std::optional<SourceItem>> ReadUncheckedItem() {
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, source_.ReadNextItem());
      if (!item) return item;
      if (item->ends_directory) {
        levels_.pop_back();
        return item;
      }
      relative_path_.resize(levels_.empty() ? 0 : levels_.back().path_size);
      if (!levels_.empty()) relative_path_.append("/").append(item->entry.name);
      const bool is_matched = MatchesExclusion(*item);
      if (is_matched && item->is_excludable) {
        if (item->holds_moved_entries) {
          return FailedPreconditionError(
              "--exclude matches {}, which is new, but holds published content that was moved "
              "there; nothing was published; move or remove it, or change the pattern",
              Quote(GetPath()));
        }
        if (item->OpensDirectory()) OmitDirectory();
      } else if (item->special_kind == SpecialKind::kWhiteout) {
        return InvalidArgumentError(
            "{} is an overlayfs whiteout, which would delete nothing; use `zenith transaction`",
            Quote(GetPath()));
      } else if (item->special_kind == SpecialKind::kOther) {
        stats_.skipped_special_files.AddPath(GetPath());
      } else if (IsLayerWhiteout(item->entry)) {
        return InvalidArgumentError(
            "{} is a whiteout of an image layer, which would delete nothing; publish the whole "
            "image, or add {} to publish it as a file",
            Quote(GetPath()), FormatAllowOption(GuardRule::kWhiteoutFile));
      } else if (IsPrivateImageEntry(item->entry)) {
        stats_.omitted_private_entries.AddPath(GetPath());
        if (item->OpensDirectory()) OmitDirectory();
      } else {
        ZENITH_RETURN_IF_ERROR(AcceptItem(*item));
        if (item->OpensDirectory()) levels_.back().is_matched = is_matched;
        return item;
      }
    }
  }

  Status GetRefusal() const { return refusals_->ToStatus(); }

  // Reads the remaining items. Passes subdirectories to `pool` while `task_count` is low.
  Status ReadAllItems(const ItemVisitor& visit, ThreadPool& pool, std::atomic<int>& task_count,
                      FirstError& error) {
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(const std::optional<SourceItem> item, ReadUncheckedItem());
      if (!item) return OkStatus();
      if (item->identity) filter_.hard_links.AddName(*item->identity, relative_path_);
      visit(relative_path_, *item);
      if (!item->OpensDirectory() || task_count >= 2 * publish_tuning::kSourceWalkThreadCount)
        continue;
      std::unique_ptr<Source> subtree = source_.SplitDirectory();
      if (subtree == nullptr) continue;
      ++task_count;
      pool.Submit([&, filtered = std::make_shared<FilteredSource>(*this, std::move(subtree))] {
        error.Update(filtered->ReadAllItems(visit, pool, task_count, error));
        --task_count;
      });
    }
  }

 private:
  struct Level {
    size_t path_size = 0;  // The length of its prefix of relative_path_.
    EntryPtr overlay_base;
    bool is_private = false;  // In the source, other users cannot traverse it.
    bool is_matched = false;  // It stays despite --exclude, but its new entries do not.
  };

  bool Allows(GuardRule rule) const { return filter_.allowed_rules.Contains(rule); }

  // Returns the current item's path in the repository.
  std::string GetPath() const {
    if (filter_.path.empty() && !relative_path_.empty()) return relative_path_;
    return FormatTreePath(filter_.path) + relative_path_;
  }

  // Returns the current item's path from each directory at which patterns start.
  std::vector<std::string> ListPatternPaths() const {
    std::vector<std::string> paths;
    const TreePath& top = filter_.transaction_path ? *filter_.transaction_path : filter_.path;
    if (top.size() <= filter_.path.size()) paths.push_back(relative_path_);
    if (top == filter_.path) return paths;
    // The source is a prefix of the key below the transaction's directory, or a new ancestor of it.
    const std::string path = GetPath();
    const std::string top_prefix = top.empty() ? "/" : FormatTreePath(top) + '/';
    if (path.starts_with(top_prefix)) paths.push_back(path.substr(top_prefix.size() - 1));
    return paths;
  }

  bool MatchesExclusion(const SourceItem& item) const {
    if (filter_.exclude_patterns.empty() || levels_.empty()) return false;
    bool is_matched = levels_.back().is_matched;
    for (const std::string& path : ListPatternPaths()) {
      is_matched |= filter_.exclude_patterns.MatchEntry(path, item.entry);
    }
    return is_matched;
  }

  void OmitDirectory() {
    source_.SkipDirectory();
    for (const std::string& path : ListPatternPaths()) {
      filter_.exclude_patterns.RecordOmittedDirectory(path);
    }
  }

  bool IsLayerWhiteout(const Entry& entry) const {
    return !levels_.empty() && levels_.back().overlay_base != nullptr && entry.is_file() &&
           entry.size == 0 && entry.name.starts_with(".wh.") && !Allows(GuardRule::kWhiteoutFile);
  }

  // Nearly every image has private entries, which an unprivileged job could not read anyway.
  bool OmitsPrivateEntries() const {
    return !levels_.empty() && source_.IsImage() && !filter_.options.PublishesPrivateEntries();
  }

  // A private directory itself stays, because it may be a mount point. A program that other users
  // may execute is not omitted, since a job may need it.
  bool IsPrivateImageEntry(const Entry& entry) const {
    return OmitsPrivateEntries() &&
           (levels_.back().is_private ||
            (!entry.is_directory() && (entry.mode & (S_IROTH | S_IXOTH)) == 0));
  }

  Status AcceptItem(SourceItem& item) {
    ZENITH_RETURN_IF_ERROR(item.refusal);
    ZENITH_RETURN_IF_ERROR(CheckAclIsKnown(item));
    const bool is_private = !levels_.empty() && (item.entry.mode & S_IXOTH) == 0;
    EntryPtr base = filter_.overlay_base;
    if (!levels_.empty()) {
      ZENITH_ASSIGN_OR_RETURN(
          base, filter_.reader.LookUpPath(levels_.back().overlay_base, {&item.entry.name, 1}));
    }
    if (base != nullptr && filter_.removed_paths.contains(GetPath())) base = nullptr;
    if (base != nullptr) ZENITH_RETURN_IF_ERROR(MatchOverlayBase(item, *base));
    if (item.is_implied) ZENITH_RETURN_IF_ERROR(InheritPrivateMode(item));
    if (!item.has_published_mode) ZENITH_RETURN_IF_ERROR(ApplyModePolicy(item));
    ZENITH_RETURN_IF_ERROR(FilterAttributes(item));
    if (item.OpensDirectory())
      levels_.push_back({relative_path_.size(), std::move(base), is_private});
    return OkStatus();
  }

  Status CheckAclIsKnown(const SourceItem& item) const {
    if (!item.has_unknown_acl || filter_.options.makes_world_readable ||
        Allows(GuardRule::kUnknownAcl)) {
      return OkStatus();
    }
    return FailedPreconditionError(
        "{} has an ACL in a vendor's format, which may deny what its mode {:04o} allows (rule {}); "
        "nothing "
        "was changed; if the modes alone may decide who reads the source, add {}",
        Quote(GetPath()), item.entry.mode, GetRuleName(GuardRule::kUnknownAcl),
        FormatAllowOption(GuardRule::kUnknownAcl));
  }

  void AssignHardLink(SourceItem& item) {
    const auto link = filter_.hard_links.FindHardLink(*item.identity, relative_path_);
    if (filter_.format_version >= kMetadataFormatVersion) {
      item.entry.SetHardLink(link);
    } else if (link) {
      stats_.separated_hard_links.AddPath(GetPath());
    }
  }

  Status FilterAttributes(SourceItem& item) {
    const ExtendedAttributes& attributes = item.entry.GetMetadata().attributes;
    // Those of a published entry stay, also if a transaction has changed it otherwise.
    const bool drops_attributes =
        !attributes.empty() && !item.has_published_attributes &&
        (filter_.format_version < kMetadataFormatVersion || !filter_.options.keeps_attributes);
    if (item.has_dropped_attributes || drops_attributes)
      stats_.dropped_attributes.AddPath(GetPath());
    if (drops_attributes) {
      item.entry.SetAttributes({});
      return OkStatus();
    }
    if (const uint64_t size = CountAttributeBytes(attributes); size > kMaxAttributeBytes) {
      return InvalidArgumentError(
          "{} has {} bytes of extended attributes, and the limit is {}; nothing was changed; "
          "remove "
          "some, or drop all with --no-xattrs",
          Quote(GetPath()), size, kMaxAttributeBytes);
    }
    for (const auto& [name, value] : attributes) {
      if (!ContainsPrivateKey(value)) continue;
      return InvalidArgumentError("attribute {} of {} contains a private key of Zenith; remove it",
                                  Quote(name), Quote(GetPath()));
    }
    return OkStatus();
  }

  bool IsTopOfSource(const Entry& entry) const {
    return levels_.empty() && entry.is_directory() && !filter_.transaction_path;
  }

  bool ShouldMakeReadable(const Entry& entry) const {
    return filter_.options.makes_world_readable ||
           (filter_.options.makes_top_readable && IsTopOfSource(entry));
  }

  // An archive states no mode for an implied directory, so one that is private stays private.
  Status InheritPrivateMode(SourceItem& item) const {
    if (filter_.replaced_entry == nullptr || ShouldMakeReadable(item.entry)) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(relative_path_));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced,
                            filter_.reader.LookUpPath(filter_.replaced_entry, path));
    if (IsDirectory(replaced.get()) && !IsWorldReadable(*replaced))
      CopyPermissions(*replaced, item);
    return OkStatus();
  }

  Status MatchOverlayBase(SourceItem& item, const Entry& base) {
    Entry& entry = item.entry;
    if (entry.is_directory() && base.is_directory()) {
      // The published mode must not open what the source's directory hides.
      const bool is_exposed =
          (entry.mode & S_IXOTH) == 0 && (~entry.mode & base.mode & (S_IXGRP | S_IXOTH)) != 0;
      if (is_exposed && !ShouldMakeReadable(entry) && !OmitsPrivateEntries()) {
        refusals_->exposed_paths.AddPath(GetPath());
        if (IsTopOfSource(entry)) refusals_->has_unreadable_top = true;
      }
      CopyPermissions(base, item);
      entry.mtime = base.mtime;
      item.has_dropped_attributes |=
          entry.metadata != nullptr && entry.GetMetadata() != base.GetMetadata();
      entry.metadata = base.metadata;
      item.has_published_attributes = true;
    } else if (item.is_implied) {
      return FailedPreconditionError("the overlay would write through {}, which is a {}",
                                     Quote(GetPath()), GetTypeName(base));
    } else if (entry.type != base.type && !Allows(GuardRule::kChangeType)) {
      refusals_->first_type_change.Update(
          FailedPreconditionError("{} is a {}, but a {} in the source", Quote(GetPath()),
                                  GetTypeName(base), GetTypeName(entry)));
      refusals_->type_changes.AddPath(GetPath());
    }
    return OkStatus();
  }

  // --keep-modes may be meant only for the entries below a directory from mktemp -d.
  Status AcceptOwnerOnlyTop(const Entry& entry) {
    stats_.owner_only_tops.AddPath(GetPath());
    const Entry* replaced = filter_.replaced_entry.get();
    if (Allows(GuardRule::kPrivateTop) || !IsDirectory(replaced) || IsOwnerOnly(*replaced))
      return OkStatus();
    return FailedPreconditionError(
        "{} has mode {:04o}, and would get mode {:04o} from the source's top directory, which "
        "locks out all other users; nothing was changed; open that directory with --readable-top, "
        "or keep its mode with {}",
        Quote(GetPath()), replaced->mode, entry.mode, FormatAllowOption(GuardRule::kPrivateTop));
  }

  Status ApplyModePolicy(SourceItem& item) {
    Entry& entry = item.entry;
    const FilterOptions& options = filter_.options;
    if (ShouldMakeReadable(entry)) MakeWorldReadable(entry);
    if (options.keeps_modes && IsTopOfSource(entry) && IsOwnerOnly(entry)) {
      return AcceptOwnerOnlyTop(entry);
    }
    if (options.keeps_modes || IsWorldReadable(entry) ||
        (OmitsPrivateEntries() && entry.is_directory()))
      return OkStatus();
    refusals_->unreadable_paths.AddPath(GetPath());
    if (IsTopOfSource(entry)) refusals_->has_unreadable_top = true;
    // Check whether the unreadable file is a private key, whose error must not suggest an option to
    // publish it.
    if (item.content == nullptr || entry.size > kMaxKeyFileBytes ||
        refusals_->unreadable_paths.GetCount() > PathSample::kMaxKeptCount) {
      return OkStatus();
    }
    std::string content(entry.size, '\0');
    if (!item.content->Read(0, content).ok()) return OkStatus();
    return CheckForPrivateKey(content, *item.content);
  }

  const std::unique_ptr<Source> subtree_;  // Null unless this object owns source_.
  Source& source_;
  const SourceFilter& filter_;
  PublishStats& stats_;
  const std::shared_ptr<Refusals> refusals_ = std::make_shared<Refusals>();
  std::vector<Level> levels_;
  std::string relative_path_;  // Of the current item: "" for the top, and else such as "/a/b".
};

}  // namespace

Status CheckSource(Source& source, const SourceFilter& filter, const ItemVisitor& visit) {
  PublishStats unused_stats;
  FilteredSource filtered(source, filter, unused_stats);
  FirstError error;
  std::atomic<int> task_count = 0;
  ThreadPool pool("check", publish_tuning::kSourceWalkThreadCount);
  error.Update(filtered.ReadAllItems(visit, pool, task_count, error));
  pool.WaitUntilIdle();
  ZENITH_RETURN_IF_ERROR(error.GetStatus());
  filtered.Rewind();
  return filtered.GetRefusal();
}

std::unique_ptr<Source> FilterSource(Source& source, const SourceFilter& filter,
                                     PublishStats& stats) {
  return std::make_unique<FilteredSource>(source, filter, stats);
}

}  // namespace zenith
