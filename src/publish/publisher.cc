#include "publish/publisher.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/clock.h"
#include "catalog/revision_index.h"
#include "format/catalog_codec.h"
#include "publish/applied_record.h"
#include "publish/batch_stream.h"
#include "publish/compaction/compactor.h"
#include "publish/deduplicator.h"
#include "publish/modes.h"
#include "publish/object_uploader.h"
#include "publish/start_packs/published_source.h"
#include "publish/start_packs/start_pack_builder.h"
#include "publish/tuning.h"

namespace zenith {

Status ValidatePublishOptions(const PublishOptions& options) {
  const LayoutOptions& layout = options.layout;
  if (layout.block_bytes < 4 * kKiB || layout.block_bytes > kMaxBlockContentBytes / 2) {
    return InvalidArgumentError("block size {} is not between 4 KiB and {}", layout.block_bytes,
                                FormatByteSize(kMaxBlockContentBytes / 2));
  }
  if (layout.pack_bytes < layout.block_bytes || layout.pack_bytes > kMaxObjectBytes) {
    return InvalidArgumentError("pack size {} is not between the block size and {}",
                                layout.pack_bytes, FormatByteSize(kMaxObjectBytes));
  }
  for (const int level : {layout.zstd_level, options.start_packs.zstd_level}) {
    if (level < 1 || level > 19) {
      return InvalidArgumentError("compression level {} is not between 1 and 19", level);
    }
  }
  if (options.thread_count < 1 || options.thread_count > 256) {
    return InvalidArgumentError("thread count {} is not between 1 and 256", options.thread_count);
  }
  if (options.tag_lifetime_ms > 0 && options.tags.empty())
    return InvalidArgumentError("--tag-lifetime needs --tag");
  for (const std::string& tag : options.tags) ZENITH_RETURN_IF_ERROR(ValidateTagName(tag));
  return OkStatus();
}

namespace {

// The result lacks its root catalog.
Operation OutlineOperation(const PathChange& change) {
  if (change.type == PathChange::Type::kRemove) return Operation::MakeRemove(change.path);
  if (change.type == PathChange::Type::kMerge || change.type == PathChange::Type::kRepack) {
    return Operation::MakeMerge(change.path, {});
  }
  return change.type == PathChange::Type::kOverlay ? Operation::MakeOverlay(change.path, {})
                                                   : Operation::MakePut(change.path, {});
}

// Returns whether the content may be uploaded. That of a repeated command is only compared after a
// purge, which may have removed a part of it.
StatusOr<bool> AdmitUploads(const DraftStore& draft, const PublishOptions& options,
                            ReviewOptions& review) {
  std::vector<Operation> operations(options.changes.size());
  std::ranges::transform(options.changes, operations.begin(), OutlineOperation);
  Status status = ReviewBeforeUpload(draft, operations, review);
  if (status.ok() && !options.move_tags) status = CheckTagsAreNew(draft, options.tags);
  const Manifest& head = draft.origin().base_manifest();
  if (options.may_be_repeated && (!status.ok() || head.purge_revision > 0)) {
    ZENITH_ASSIGN_OR_RETURN(const auto record, FindAppliedRecord(draft.origin(), head));
    if (record) return status.ok() && record->revision >= head.purge_revision;
  }
  ZENITH_RETURN_IF_ERROR(status);
  return true;
}

// Turns each change into an operation, and uploads what that operation references.
class ChangePreparer {
 public:
  ChangePreparer(const DraftStore& draft, const PublishOptions& options, ObjectUploader& uploader,
                 PublishStats& stats)
      : draft_(draft),
        options_(options),
        uploader_(uploader),
        stats_(stats),
        base_reader_(draft.reader()),
        delta_finder_(draft.origin(), base_reader_, options.are_deltas_disabled),
        batch_reader_(draft.origin(), base_reader_, delta_finder_, options.layout.block_bytes),
        exclude_patterns_(options.filter.exclude_patterns),
        start_packs_(draft, options, batch_reader_, delta_finder_, GetPackConsumer(), stats) {}

  // Uploads nothing until every source has passed its check. Removes from guard.piped_paths the
  // paths whose sources are proven complete.
  StatusOr<std::vector<Operation>> PrepareChanges(LossGuardOptions& guard) {
    std::vector<std::unique_ptr<Source>> sources;
    std::vector<Operation> operations;
    for (const PathChange& change : options_.changes) {
      ZENITH_ASSIGN_OR_RETURN(sources.emplace_back(), OpenCheckedSource(change));
      const auto piped_path = std::ranges::find(guard.piped_paths, change.path);
      if (piped_path != guard.piped_paths.end() && sources.back() != nullptr &&
          sources.back()->IsProvenComplete()) {
        guard.piped_paths.erase(piped_path);
      }
    }
    ZENITH_RETURN_IF_ERROR(CheckOmissionsMatched(sources));
    ZENITH_RETURN_IF_ERROR(CheckRemovedParents());
    for (const PathChange& change : options_.changes) {
      ZENITH_ASSIGN_OR_RETURN(operations.emplace_back(), MakeOperation(change));
    }
    // Only the last walk of a source counts.
    PublishStats unused_stats;
    std::vector<std::unique_ptr<Source>> uncounted_sources(sources.size());
    std::deque<SourceFilter> filters;
    for (size_t index = 0; index < sources.size(); ++index) {
      const PathChange& change = options_.changes[index];
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, draft_.LookUpBase(change.path));
      filters.push_back(MakeFilter(change, base));
      if (sources[index] == nullptr) continue;
      uncounted_sources[index] = FilterSource(*sources[index], filters.back(), unused_stats);
    }
    if (survey_.content_bytes() >
        publish_tuning::kMinSourceBlockCount * options_.layout.block_bytes) {
      ZENITH_RETURN_IF_ERROR(start_packs_.LoadTraces(operations, uncounted_sources, survey_));
    } else {
      delta_finder_.Disable();
    }
    for (size_t index = 0; index < sources.size(); ++index) {
      const std::unique_ptr<Source> source = std::move(sources[index]);
      if (source == nullptr) continue;
      const PathChange& change = options_.changes[index];
      ZENITH_ASSIGN_OR_RETURN(const TracedFiles traced_files,
                              start_packs_.BuildStartPacks(change, *uncounted_sources[index]));
      const auto filtered = FilterSource(*source, filters[index], stats_);
      ZENITH_ASSIGN_OR_RETURN(
          operations[index].root_catalog,
          WriteSource(change, *AttachTracedFiles(*filtered, change.path, traced_files)));
      if (change.type != PathChange::Type::kRepack) continue;
      ZENITH_RETURN_IF_ERROR(
          CompactPacks(change.path, traced_files, operations[index].root_catalog));
    }
    return InsertGuards(std::move(operations));
  }

 private:
  // Takes one operation for each change, and adds one for each directory that a merge replaces.
  StatusOr<std::vector<Operation>> InsertGuards(std::vector<Operation> operations) const {
    std::vector<Operation> result;
    for (size_t index = 0; index < operations.size(); ++index) {
      result.push_back(std::move(operations[index]));
      const PathChange& change = options_.changes[index];
      if (!change.list_replaced_paths) continue;
      ZENITH_ASSIGN_OR_RETURN(const std::set<TreePath> paths, change.list_replaced_paths(draft_));
      for (const TreePath& path : paths) {
        result.push_back(Operation::MakeCopy(path, path, std::nullopt, /*overwrite=*/true));
      }
    }
    return result;
  }

  // A mistyped --exclude or --omit-setting would publish what it was meant to omit.
  Status CheckOmissionsMatched(const std::vector<std::unique_ptr<Source>>& sources) const {
    if (std::ranges::none_of(options_.changes, &PathChange::HasSource)) return OkStatus();
    for (const std::string& name : options_.filter.image_settings.omitted_names) {
      const auto has_omitted = [&](const auto& source) {
        return source != nullptr && source->HasOmittedSetting(name);
      };
      if (std::ranges::any_of(sources, has_omitted)) continue;
      return FailedPreconditionError(
          "--omit-setting {} names no variable, label or command of an image; nothing was changed; "
          "correct or remove that option",
          Quote(name));
    }
    return exclude_patterns_.CheckPathsMatched();
  }

  // Fails if a removed private directory would be created again as a missing parent.
  Status CheckRemovedParents() const {
    if (options_.filter.makes_world_readable) return OkStatus();
    std::vector<const PathChange*> earlier_changes;
    for (const PathChange& change : options_.changes) {
      size_t min_depth = change.path.size();
      for (const PathChange* earlier : earlier_changes) {
        if (!HasPathPrefix(change.path, earlier->path)) continue;
        const size_t depth = earlier->path.size();
        min_depth = earlier->type == PathChange::Type::kRemove ? std::min(min_depth, depth)
                                                               : change.path.size();
      }
      earlier_changes.push_back(&change);
      if (change.type == PathChange::Type::kRemove || min_depth == change.path.size()) continue;
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, draft_.LookUpBase({}));
      ZENITH_RETURN_IF_ERROR(CheckCreatedParents(base_reader_, root, change.path, min_depth));
    }
    return OkStatus();
  }

  SourceFilter MakeFilter(const PathChange& change, EntryPtr base) {
    SourceFilter filter{.options = options_.filter,
                        .reader = base_reader_,
                        .exclude_patterns = exclude_patterns_,
                        .hard_links = hard_links_[&change],
                        .format_version = draft_.origin().base_manifest().format_version,
                        .path = change.path,
                        .allowed_rules = options_.review.guard.allowed_rules,
                        .transaction_path = change.transaction_path};
    const bool is_overlay = change.type == PathChange::Type::kOverlay;
    if (!is_overlay && change.type != PathChange::Type::kPut) return filter;
    for (const PathChange& removal : options_.changes) {
      if (removal.type != PathChange::Type::kRemove) continue;
      if (HasPathPrefix(change.path, removal.path)) base = nullptr;
      if (is_overlay) filter.removed_paths.insert(FormatTreePath(removal.path));
    }
    (is_overlay ? filter.overlay_base : filter.replaced_entry) = std::move(base);
    return filter;
  }

  StatusOr<std::unique_ptr<Source>> OpenChangeSource(const PathChange& change) const {
    if (change.open_source) return change.open_source(draft_);
    if (change.type != PathChange::Type::kRepack) {
      ImageOptions image = change.image;
      image.settings = options_.filter.image_settings;
      return OpenSource(change.source, image);
    }
    ZENITH_ASSIGN_OR_RETURN(EntryPtr base, draft_.LookUpBase(change.path));
    if (IsDirectory(base.get())) return OpenPublishedSource(base_reader_, std::move(base));
    const std::string path = Quote(FormatTreePath(change.path));
    if (base == nullptr) return FailedPreconditionError("{} does not exist", path);
    return FailedPreconditionError("{} is a {}, not a directory", path, GetTypeName(*base));
  }

  // Returns null if `change` has no source.
  StatusOr<std::unique_ptr<Source>> OpenCheckedSource(const PathChange& change) {
    if (!change.HasSource()) return nullptr;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, draft_.LookUpBase(change.path));
    ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<Source> source, OpenChangeSource(change));
    if (!options_.review.guard.Allows(GuardRule::kIncompleteArchive)) {
      const bool is_overlay = change.type == PathChange::Type::kOverlay;
      ZENITH_RETURN_IF_ERROR(AddContext(source->CheckCompleteness(is_overlay && base != nullptr),
                                        Quote(change.source)));
    }
    ZENITH_RETURN_IF_ERROR(
        CheckSource(*source, MakeFilter(change, base),
                    std::bind_front(&SourceSurvey::AddItem, &survey_, change.path)));
    // With --overlay or a trailing slash, the user may mean to add a file to the directory.
    // A file at the root fails later, with its own error.
    const bool may_replace_directory =
        options_.review.guard.Allows(GuardRule::kChangeType) &&
        change.type == PathChange::Type::kPut &&
        (change.path.empty() || !options_.review.guard.MayBeIncomplete(change.path));
    if (may_replace_directory || !IsDirectory(base.get())) return source;
    ZENITH_ASSIGN_OR_RETURN(const std::optional<SourceItem> top, source->ReadNextItem());
    source->Rewind();
    if (!top || top->entry.is_directory()) return source;
    return FailedPreconditionError(
        "the source is one file and no tar archive, but {} is a directory; give the path of the "
        "file itself; to replace the whole directory, add {} without --overlay or a trailing slash",
        Quote(FormatTreePath(change.path)), FormatAllowOption(GuardRule::kChangeType));
  }

  // The result lacks its root catalog if `change` has a source.
  StatusOr<Operation> MakeOperation(const PathChange& change) {
    Operation operation = OutlineOperation(change);
    if (change.type == PathChange::Type::kSymlink) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, draft_.LookUpBase(change.path));
      ZENITH_ASSIGN_OR_RETURN(operation.root_catalog, WriteSymlink(change, base));
    }
    return operation;
  }

  PackWriter::PackConsumer GetPackConsumer() {
    return std::bind_front(&ObjectUploader::AddObject, &uploader_, UploadObject::Kind::kPack);
  }

  ObjectWriter GetCatalogWriter() {
    return [this](const ObjectRef& ref, std::string bytes) -> Status {
      const auto kind =
          IsExtentPage(bytes) ? UploadObject::Kind::kExtentPage : UploadObject::Kind::kCatalog;
      // Only a compaction reads the extent pages of a draft.
      if (kind == UploadObject::Kind::kCatalog ||
          options_.changes.front().type == PathChange::Type::kRepack) {
        ZENITH_RETURN_IF_ERROR(draft_.writer()(ref, bytes));
      }
      uploader_.AddObject(kind, ref, std::move(bytes));
      return OkStatus();
    };
  }

  StatusOr<ObjectRef> WriteSymlink(const PathChange& change, const EntryPtr& base) {
    if (change.source.empty() || change.source.size() > kMaxSymlinkTargetBytes) {
      return InvalidArgumentError("the target of symlink {} has {} bytes; expected 1 to {}",
                                  Quote(FormatTreePath(change.path)), change.source.size(),
                                  kMaxSymlinkTargetBytes);
    }
    ++stats_.symlink_count;
    if (base != nullptr && base->symlink_target == change.source) {
      return WriteRootCatalog(GetCatalogWriter(), *base);
    }
    return WriteRootCatalog(GetCatalogWriter(),
                            MakeSymlinkEntry("", change.source, {.seconds = GetUnixSeconds()}));
  }

  StatusOr<ObjectRef> WriteSource(const PathChange& change, Source& source) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, draft_.LookUpBase(change.path));
    BaseTreeWalker base_walker(base_reader_, base, change.path,
                               change.type != PathChange::Type::kPut);
    PackWriter pack_writer(options_.layout, options_.thread_count, GetPackConsumer());
    TreeAssembler assembler(pack_writer, GetCatalogWriter(), stats_);
    Deduplicator deduplicator(options_.reuse, options_.layout, pack_writer, assembler, stats_);
    ZENITH_ASSIGN_OR_RETURN(EntryPtr root, draft_.LookUpBase({}));
    PredecessorWalker predecessor_walker(base_reader_, std::move(root), change.path,
                                         start_packs_.ListPredecessors());
    BatchStream batches(source, base_walker, &predecessor_walker, batch_reader_,
                        options_.GetReaderThreadCount());
    while (true) {
      ZENITH_ASSIGN_OR_RETURN(std::shared_ptr<Batch> batch, batches.ReadNextBatch());
      if (batch == nullptr) break;
      ZENITH_RETURN_IF_ERROR(deduplicator.AddBatch(std::move(batch)));
      ZENITH_RETURN_IF_ERROR(uploader_.GetStatus());
    }
    ZENITH_RETURN_IF_ERROR(deduplicator.Finish());
    pack_writer.Finish();
    return assembler.Finish();
  }

  // `root_catalog` is to replace `path`.
  Status CompactPacks(const TreePath& path, const TracedFiles& traced_files,
                      ObjectRef& root_catalog) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, base_reader_.LoadRoot(root_catalog));
    CompactionScope scope{path, *top, {}, options_.compacts_shared_packs};
    ZENITH_ASSIGN_OR_RETURN(scope.kept_extents,
                            ListWholeCopies(base_reader_, top, path, traced_files));
    ZENITH_ASSIGN_OR_RETURN(const std::vector<SparsePack> packs, SelectSparsePacks(draft_, scope));
    if (packs.empty()) return OkStatus();
    for (const SparsePack& next : packs) stats_.compacted_pack_bytes += next.pack.size;
    PackWriter pack_writer(options_.layout, options_.thread_count, GetPackConsumer());
    ZENITH_ASSIGN_OR_RETURN(root_catalog,
                            CompactTree(draft_, top, packs, pack_writer, GetCatalogWriter()));
    return OkStatus();
  }

  const DraftStore& draft_;
  const PublishOptions& options_;
  ObjectUploader& uploader_;
  PublishStats& stats_;
  const TreeReader& base_reader_;
  DeltaFinder delta_finder_;
  const BatchReader batch_reader_;
  ExcludePatterns exclude_patterns_;
  std::map<const PathChange*, HardLinkTable> hard_links_;
  SourceSurvey survey_;
  StartPackBuilder start_packs_;
};

}  // namespace

StatusOr<CommitReply> PublishChanges(OriginClient& origin, const PublishOptions& options,
                                     PublishStats& stats) {
  ZENITH_RETURN_IF_ERROR(ValidatePublishOptions(options));
  DraftStore draft(origin);
  ReviewOptions review = options.review;
  ZENITH_ASSIGN_OR_RETURN(const bool admits_uploads, AdmitUploads(draft, options, review));
  ObjectUploader uploader(origin, options.dry_run || !admits_uploads, stats);
  ZENITH_ASSIGN_OR_RETURN(
      std::vector<Operation> operations,
      ChangePreparer(draft, options, uploader, stats).PrepareChanges(review.guard));
  for (const std::string& tag : options.removed_tags)
    operations.push_back(Operation::MakeRemoveTag(tag));
  for (const std::string& tag : options.tags) {
    operations.push_back(Operation::MakeSetTag(tag, std::nullopt, options.move_tags));
    operations.back().tag_lifetime_ms = options.tag_lifetime_ms;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<UploadObject> last_objects, uploader.Finish());
  stats.is_committing = true;
  return ReviewAndCommit(draft, std::move(operations), last_objects, review, &stats);
}

bool CanStartOver(const PublishOptions& options, const Status& error) {
  return (absl::IsNotFound(error) || IsDecisionOutdated(error)) &&
         std::ranges::all_of(options.changes, [](const auto& change) {
           if (!change.HasSource() || change.open_source ||
               change.type == PathChange::Type::kRepack)
             return true;
           struct stat attributes {};
           return change.source != "-" && stat(change.source.c_str(), &attributes) == 0 &&
                  (S_ISDIR(attributes.st_mode) || S_ISREG(attributes.st_mode));
         });
}

}  // namespace zenith
