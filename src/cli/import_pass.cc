#include "cli/import_pass.h"

#include <absl/container/flat_hash_set.h>

#include "base/text.h"
#include "base/thread_pool.h"
#include "catalog/purge_list.h"
#include "cli/mount_arguments.h"
#include "cvmfs/checkpoint_planner.h"
#include "cvmfs/import_plan.h"
#include "cvmfs/remote_content.h"
#include "publish/applied_record.h"

namespace zenith::cvmfs {
namespace {

constexpr int kCheckThreadCount = 8;

class ImportPass {
 public:
  ImportPass(const ImportOptions& options, const ObjectClient& client)
      : options_(options), client_(client), cache_(client, options.connection_count) {}

  StatusOr<ImportResult> Run(bool repeats_last_commit) {
    ZENITH_ASSIGN_OR_RETURN(const RepositoryManifest manifest, client_.FetchVerifiedManifest());
    ZENITH_RETURN_IF_ERROR(CheckName(manifest.name));
    ImportPlan plan;
    ZENITH_RETURN_IF_ERROR(ReadRepository([&](const DraftStore& store, ImportBase base) -> Status {
      // This reads the changes since the latest import, which an idle --follow must not repeat.
      if (base.source && (repeats_last_commit || manifest.revision > base.source->revision)) {
        ZENITH_ASSIGN_OR_RETURN(
            restores_files_,
            base.MayLackRestoredFiles(store, GetGuard().Allows(GuardRule::kPurgedContent)));
        base.is_outdated |= restores_files_;
      }
      ZENITH_ASSIGN_OR_RETURN(
          plan, PlanImport(cache_, manifest, store, base, options_.path, options_.has_tags));
      manifest_version_ = std::max(ManifestVersion{manifest.revision, manifest.unix_seconds},
                                   base.manifest_version);
      plan_revision_ = store.origin().base_manifest().revision;
      if (!plan.steps.empty() || !base.source || !repeats_last_commit) return OkStatus();
      fmt::print(stderr, "revision {} of {} is imported already{}\n", base.source->revision,
                 Quote(manifest.name),
                 base.source->revision > manifest.revision
                     ? fmt::format(", and the server has only {}", manifest.revision)
                     : "");
      return plan.tag_operations.empty() && !plan.has_newer_tags ? ConfirmImport(store.origin())
                                                                 : OkStatus();
    }));
    ZENITH_RETURN_IF_ERROR(ImportRevisions(plan));
    if (!plan.tag_operations.empty() || (plan.steps.empty() && plan.has_newer_tags))
      ZENITH_RETURN_IF_ERROR(CommitTags(plan.tag_operations));
    return ImportResult{exit_code_, std::move(plan.problems)};
  }

 private:
  // One master key signs many repositories.
  Status CheckName(const std::string& name) const {
    std::vector<std::string_view> parts = SplitText(options_.client.url, '/');
    std::erase(parts, "");
    if (parts.size() < 4 || parts[parts.size() - 2] != "cvmfs" || name == parts.back() ||
        name.starts_with(std::string(parts.back()) + '.')) {
      return OkStatus();
    }
    return FailedPreconditionError("{} serves the repository {}", options_.client.url, Quote(name));
  }

  Status ReadRepository(
      absl::FunctionRef<Status(const DraftStore&, const ImportBase&)> read) const {
    ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options_.run.commit, {options_.path}));
    ZENITH_RETURN_IF_ERROR(CheckRepositoryPaths(*origin, GetGuard().absolute_paths));
    const DraftStore store(*origin);
    ZENITH_ASSIGN_OR_RETURN(const ImportBase base, LoadBase(store));
    return read(store, base);
  }

  StatusOr<ImportBase> LoadBase(const DraftStore& store) const {
    ZENITH_ASSIGN_OR_RETURN(ImportBase base, ImportBase::Load(store, options_.path));
    base.is_outdated |= restores_files_;
    return base;
  }

  const LossGuardOptions& GetGuard() const { return options_.run.publish.review.guard; }

  // Skips a tagged revision that the server lacks, as a mirror of a collected repository may.
  Status ImportRevisions(ImportPlan& plan) {
    if (plan.steps.empty()) return OkStatus();
    // A restriction of the newest revision also covers the content that the tagged ones share.
    const SourceRevision& newest = plan.steps.back().source;
    ZENITH_ASSIGN_OR_RETURN(const auto newest_root, Catalog::Open(cache_, {newest.root_catalog}));
    ZENITH_RETURN_IF_ERROR(CheckIsPublic(*newest_root, newest));
    for (const ImportStep& step : plan.steps) {
      ZENITH_ASSIGN_OR_RETURN(const auto catalog,
                              &step.source == &newest
                                  ? newest_root
                                  : OpenOldCatalog(cache_, {step.source.root_catalog}));
      if (catalog != nullptr) {
        ZENITH_RETURN_IF_ERROR(CheckIsPublic(*catalog, step.source));
        ZENITH_RETURN_IF_ERROR(ImportRevision(step));
        restores_files_ = false;
        continue;
      }
      for (const std::string& tag : step.tags)
        plan.AddProblem(tag, step.source.revision, "the server lacks that revision");
    }
    return OkStatus();
  }

  Status CheckIsPublic(const Catalog& root_catalog, const SourceRevision& source) const {
    constexpr GuardRule kRule = GuardRule::kRestrictedRepository;
    if (GetGuard().Allows(kRule)) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const std::string membership, root_catalog.LoadRequiredMembership());
    if (membership.empty()) return OkStatus();
    return FailedPreconditionError(
        "revision {} of {} is restricted to {}, but everybody who reaches a replica could read the "
        "import (rule {}); if that is intended, add {}",
        source.revision, Quote(source.repository_name), Quote(membership), GetRuleName(kRule),
        FormatAllowOption(kRule));
  }

  Status CheckIsNewest(const ImportBase& base) const {
    if (base.manifest_version <= manifest_version_) return OkStatus();
    return AbortedError("conflict: another import has applied a later manifest, of revision {}",
                        base.manifest_version.revision);
  }

  Status CheckBase(const ImportBase& base, const SourceRevision& source) const {
    if (base.source &&
        (base.source->revision > source.revision ||
         (base.source->revision == source.revision && !base.is_changed && !base.is_outdated))) {
      return AbortedError("conflict: another import has committed revision {}",
                          base.source->revision);
    }
    ZENITH_RETURN_IF_ERROR(CheckIsNewest(base));
    if (!base.changed_path || GetGuard().Allows(GuardRule::kOverwrite)) return OkStatus();
    return FailedPreconditionError(
        "the import would overwrite {}, which another command has changed (rule {}); if that is "
        "intended, add {}",
        Quote(FormatTreePath(*base.changed_path)), GetRuleName(GuardRule::kOverwrite),
        FormatAllowOption(GuardRule::kOverwrite));
  }

  Status ConfirmImport(OriginClient& origin) {
    const CommitOptions& commit = options_.run.commit;
    ZENITH_RETURN_IF_ERROR(
        RecordExitCode(ConfirmAndPrintUnchanged(origin, commit, {{"already_applied", true}})));
    if (exit_code_ == 0 && !commit.json && !commit.client.dry_run) {
      fmt::print("revision {} confirmed\n", origin.base_manifest().revision);
    }
    return OkStatus();
  }

  Status HandleDefect(const std::string& path, const std::string& defect) {
    constexpr GuardRule kRule = GuardRule::kUnsupportedEntry;
    if (!GetGuard().Allows(kRule)) {
      return FailedPreconditionError(
          "{} is {}, which cannot be imported (rule {}); to omit such entries, add {}", Quote(path),
          defect, GetRuleName(kRule), FormatAllowOption(kRule));
    }
    ReportOmission(defect, path);
    return OkStatus();
  }

  void ReportOmission(const std::string& reason, const std::string& path) {
    // Each source is walked several times.
    if (omitted_path_hashes_.insert(ComputeHash(path).GetPrefix()).second) {
      fmt::print(stderr, "warning: omitting {}, which is {}\n", Quote(path), reason);
    }
  }

  StatusOr<SourceContext> MakeContext(const DraftStore& store, const SourceRevision& source) {
    ZENITH_ASSIGN_OR_RETURN(ImportBase base, LoadBase(store));
    ZENITH_RETURN_IF_ERROR(CheckBase(base, source));
    if (!GetGuard().Allows(GuardRule::kPurgedContent)) {
      const Manifest& manifest = store.origin().base_manifest();
      ZENITH_ASSIGN_OR_RETURN(std::set<Hash> purged_ids,
                              ListPurgedContentIds(store.reader(), manifest, 0));
      // Only the source of this context reads files, and `store` outlives it.
      purge_filter_.SetContentIds(
          manifest.purge_revision, std::move(purged_ids),
          [&store, manifest] { return ListRestoredContentIds(store.reader(), manifest); });
    }
    return SourceContext{
        cache_,          store.reader(),
        std::move(base), std::bind_front(&ImportPass::HandleDefect, this),
        purge_filter_,   std::bind_front(&ImportPass::ReportOmission, this, "purged")};
  }

  PublishRunOptions MakeRunOptions() const {
    PublishRunOptions run = options_.run;
    run.commit.client.publish_id = GeneratePublishId(options_.path, manifest_version_);
    // The source is signed and complete, and public already.
    run.publish.review.guard.allowed_rules = GuardRuleSet::MakeAll();
    run.publish.filter.keeps_modes = true;
    run.publish.move_tags = true;
    return run;
  }

  // A later confirmation does not clear kExitUnconfirmed: the origin may have lost that revision.
  Status RecordExitCode(const StatusOr<int>& exit_code) {
    ZENITH_RETURN_IF_ERROR(exit_code.status());
    exit_code_ = std::max(exit_code_, *exit_code);
    return OkStatus();
  }

  // Downloads the new files of `source`, after which `purge_filter_` knows the purged ones.
  Status FindPurgedFiles(Source& source) const {
    constexpr size_t kBatchFileCount = 1024;
    std::vector<std::shared_ptr<const RemoteContent>> batch;
    for (bool has_ended = false; !has_ended;) {
      ZENITH_ASSIGN_OR_RETURN(const std::optional<SourceItem> item, source.ReadNextItem());
      has_ended = !item;
      if (item && item->content != nullptr && item->entry.size > 0)
        batch.push_back(std::static_pointer_cast<const RemoteContent>(item->content));
      if (!has_ended && batch.size() < kBatchFileCount) continue;
      ZENITH_RETURN_IF_ERROR(RunInParallel(batch.size(), kCheckThreadCount, [&](size_t index) {
        return std::exchange(batch[index], nullptr)->IsPurged().status();
      }));
      batch.clear();
    }
    return OkStatus();
  }

  // An attempt fails at the first read of a purged file, which the next one omits. After two such
  // failures, one more download finds all the others.
  StatusOr<int> PublishWithoutPurgedFiles(const PublishRunOptions& run, const PathChange& change) {
    for (int failure_count = 0;; ++failure_count) {
      if (failure_count == 2) {
        ZENITH_RETURN_IF_ERROR(
            ReadRepository([&](const DraftStore& store, const ImportBase&) -> Status {
              ZENITH_ASSIGN_OR_RETURN(const auto source, change.open_source(store));
              return FindPurgedFiles(*source);
            }));
      }
      const size_t purged_file_count = purge_filter_.GetPurgedFileCount();
      PublishRunOptions attempt = run;
      StatusOr<int> exit_code = RunPublish(attempt, change);
      if (exit_code.ok() || purge_filter_.GetPurgedFileCount() == purged_file_count)
        return exit_code;
    }
  }

  Status WriteCheckpoint(const SourceRevision& source,
                         const std::function<std::unique_ptr<Source>(SourceContext)>& open) {
    PublishRunOptions run = MakeRunOptions();
    run.publish.start_packs.is_disabled = true;
    run.publish.tags = {GetCheckpointTag(options_.path)};
    run.publish.review.message = FormatCheckpointMessage(source.format_version);
    bool has_checkpoints = false;
    ZENITH_RETURN_IF_ERROR(ReadRepository([&](const DraftStore&, const ImportBase& base) {
      has_checkpoints = base.checkpoints != nullptr;
      return OkStatus();
    }));
    const auto open_source = [&](const DraftStore& store) -> StatusOr<std::unique_ptr<Source>> {
      ZENITH_ASSIGN_OR_RETURN(SourceContext context, MakeContext(store, source));
      if (has_checkpoints && context.base.checkpoints == nullptr)
        return AbortedError("conflict: another command has changed {}", kCheckpointDirectory);
      return open(std::move(context));
    };
    // The first one replaces whatever has that name. A later one conflicts with any change in it,
    // since the tag vouches for all of it.
    PathChange change{.path = JoinTreePaths(options_.path, TreePath{kCheckpointDirectory}),
                      .open_source = open_source};
    if (has_checkpoints) {
      change.type = PathChange::Type::kOverlay;
      change.list_replaced_paths = [path = change.path](auto&) { return std::set{path}; };
    }
    // A checkpoint needs no confirmation, because its loss costs only downloads.
    return PublishWithoutPurgedFiles(run, change).status();
  }

  Status WriteCatalogs(const SourceRevision& source, const std::vector<NestedCatalog>& catalogs) {
    fmt::print(stderr, "checkpoint: {} nested catalogs up to {}\n", catalogs.size(),
               Quote(catalogs.back().path));
    return WriteCheckpoint(source, [&](SourceContext context) {
      return OpenCheckpointSource(std::move(context), catalogs);
    });
  }

  Status WriteFiles(const SourceRevision& source, std::vector<CheckpointFile> files) {
    ZENITH_RETURN_IF_ERROR(ReadRepository([&](const DraftStore& store, const ImportBase& base) {
      std::erase_if(files, [&](const CheckpointFile& file) {
        return store.reader().LookUpPath(base.checkpoints, file.path).value_or(nullptr) != nullptr;
      });
      return OkStatus();
    }));
    if (files.empty()) return OkStatus();
    fmt::print(stderr, "checkpoint: {} files up to {}\n", files.size(),
               Quote(files.back().source_path));
    return WriteCheckpoint(
        source, [&](const auto&) { return OpenFileSource(cache_, purge_filter_, files); });
  }

  Status ImportRevision(const ImportStep& step) {
    SourceRevision source = step.source;
    fmt::print(stderr, "importing revision {} of {}\n", source.revision,
               Quote(source.repository_name));
    std::optional<CatalogRef> old_root;
    std::set<std::string> stored_names;
    bool has_outdated_checkpoints = false;
    ZENITH_RETURN_IF_ERROR(
        ReadRepository([&](const DraftStore& store, const ImportBase& base) -> Status {
          ZENITH_RETURN_IF_ERROR(CheckBase(base, source));
          source.format_version = store.origin().base_manifest().format_version;
          ZENITH_ASSIGN_OR_RETURN(
              const std::set<Hash> purged_ids,
              ListPurgedContentIds(store.reader(), store.origin().base_manifest(), 0));
          source.has_purged_content =
              GetGuard().Allows(GuardRule::kPurgedContent) && !purged_ids.empty();
          // An earlier command may have omitted files, or a later purge may have removed them.
          has_outdated_checkpoints = !purged_ids.empty() && base.checkpoints != nullptr;
          if (base.source) old_root = {base.source->root_catalog};
          if (!IsDirectory(base.checkpoints.get())) return OkStatus();
          return store.reader().ListDirectory(*base.checkpoints, 0, [&](const Entry& entry) {
            return stored_names.insert(entry.name).second;
          });
        }));
    if (!options_.run.commit.client.dry_run) {
      ZENITH_RETURN_IF_ERROR(WriteCheckpoints(
          cache_, {source.root_catalog}, old_root, stored_names, options_.checkpoint_bytes,
          {std::bind_front(&ImportPass::WriteCatalogs, this, source),
           std::bind_front(&ImportPass::WriteFiles, this, source)}));
    }
    PublishRunOptions run = MakeRunOptions();
    run.publish.tags = step.tags;
    run.publish.tags.push_back(GetImportTag(options_.path));
    run.publish.review.message = source.FormatMessage();
    ZENITH_RETURN_IF_ERROR(ReadRepository([&](const DraftStore&, const ImportBase& base) {
      if (base.has_checkpoint_tag) run.publish.removed_tags = {GetCheckpointTag(options_.path)};
      // A directory that replaces another could get the commit's time instead of its source's.
      if (base.has_path)
        run.further_changes = {{.type = PathChange::Type::kRemove, .path = options_.path}};
      return OkStatus();
    }));
    const auto open_source = [&](const DraftStore& store) -> StatusOr<std::unique_ptr<Source>> {
      ZENITH_ASSIGN_OR_RETURN(SourceContext context, MakeContext(store, source));
      context.base.has_outdated_checkpoints = has_outdated_checkpoints;
      for (const std::string& tag : step.tags)
        ZENITH_RETURN_IF_ERROR(CheckTagIsUnchanged(store.origin(), tag, plan_revision_));
      return OpenRevisionSource(std::move(context), {source.root_catalog});
    };
    return RecordExitCode(PublishWithoutPurgedFiles(
        run, PathChange{.path = options_.path, .open_source = open_source}));
  }

  // Each commit also sets the import's tag again, whose history then records the manifest.
  Status CommitTags(std::span<const Operation> operations) {
    const std::string import_tag = GetImportTag(options_.path);
    do {
      const auto batch = operations.first(std::min(operations.size(), kMaxOperationCount - 2));
      operations = operations.subspan(batch.size());
      CommitOptions commit = MakeRunOptions().commit;
      ZENITH_RETURN_IF_ERROR(RecordExitCode(RunAttempts(commit, [&]() -> StatusOr<int> {
        ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(commit));
        for (const Operation& next : batch)
          ZENITH_RETURN_IF_ERROR(CheckTagIsUnchanged(*origin, next.tag, plan_revision_));
        ZENITH_ASSIGN_OR_RETURN(const auto base,
                                ImportBase::Load(DraftStore(*origin), options_.path));
        ZENITH_RETURN_IF_ERROR(CheckIsNewest(base));
        std::vector<Operation> committed(batch.begin(), batch.end());
        if (base.source) {
          committed.push_back(Operation::MakeRemoveTag(import_tag));
          committed.push_back(Operation::MakeSetTag(import_tag, base.imported_revision, true));
        }
        return CommitAndPrint(*origin, std::move(committed), commit.json);
      })));
    } while (!operations.empty());
    return OkStatus();
  }

  const ImportOptions& options_;
  const ObjectClient& client_;
  ObjectCache cache_;
  PurgeFilter purge_filter_;
  absl::flat_hash_set<uint64_t> omitted_path_hashes_;
  // Each commit has a later start revision, since when alone the origin detects changes of tags.
  uint64_t plan_revision_ = 0;
  ManifestVersion manifest_version_;
  bool restores_files_ = false;  // See ImportBase::MayLackRestoredFiles.
  int exit_code_ = 0;
};

}  // namespace

StatusOr<ImportResult> RunImportPass(const ImportOptions& options, const ObjectClient& client,
                                     bool repeats_last_commit) {
  return ImportPass(options, client).Run(repeats_last_commit);
}

}  // namespace zenith::cvmfs
