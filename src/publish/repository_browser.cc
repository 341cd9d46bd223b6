#include "publish/repository_browser.h"

#include <vector>

#include "fetch/export_fetcher.h"
#include "fetch/latest_manifest.h"
#include "publish/content_streamer.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

// Adds the components of `path` to `names`, whose last element is the next to look up.
void PushComponents(std::string_view path, std::vector<std::string>& names) {
  const std::vector<std::string_view> components = SplitText(path, '/');
  names.insert(names.end(), components.rbegin(), components.rend());
}

std::optional<std::string> KeepRelativeTarget(const std::string& target) {
  if (target.starts_with('/')) return std::nullopt;
  return target;
}

}  // namespace

RepositoryBrowser::RepositoryBrowser(std::unique_ptr<Fetcher> fetcher, Manifest manifest)
    : fetcher_(std::move(fetcher)),
      manifest_(std::move(manifest)),
      reader_([this](const ObjectRef& ref) { return fetcher_->GetObject(ref); }) {}

StatusOr<std::unique_ptr<RepositoryBrowser>> RepositoryBrowser::Open(
    FetcherOptions options, const PublicKey& trusted_root) {
  const LatestManifestOptions manifest_options{.bypass_cache = true,
                                               .timeout = options.timeout / 4};
  ZENITH_ASSIGN_OR_RETURN(auto fetcher, CreateReaderFetcher(std::move(options)));
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest verified,
                          FetchLatestManifest(*fetcher, trusted_root, manifest_options));
  return std::unique_ptr<RepositoryBrowser>(
      new RepositoryBrowser(std::move(fetcher), std::move(verified.manifest)));
}

StatusOr<RevisionIndex> RepositoryBrowser::OpenRevisionIndex() const {
  return RevisionIndex::Open(reader_, manifest_.revision_index);
}

StatusOr<uint64_t> RepositoryBrowser::ResolveRevision(
    const std::optional<std::string>& name) const {
  if (!name) return manifest_.revision;
  return ResolveRevisionName(reader_, manifest_.revision_index, *name);
}

StatusOr<EntryPtr> RepositoryBrowser::LoadRevisionRoot(uint64_t revision) const {
  if (revision == manifest_.revision) return reader_.LoadRoot(manifest_.root);
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenRevisionIndex());
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(revision));
  if (!record) {
    return NotFoundError("revision {} does not exist or has expired; the current one is {}",
                         revision, manifest_.revision);
  }
  return reader_.LoadRoot(record->root);
}

StatusOr<EntryPtr> ResolveTreePath(const TreeReader& reader, const EntryPtr& root,
                                   std::string_view path, bool follow_last, UsedPaths* used_paths,
                                   const SymlinkMapper& map_symlink) {
  const SymlinkMapper map_target = map_symlink ? map_symlink : KeepRelativeTarget;
  std::vector<EntryPtr> ancestors = {root};
  const auto record_path = [&](std::vector<TreePath> UsedPaths::*paths, const EntryPtr& link) {
    if (used_paths == nullptr) return;
    TreePath& used = (used_paths->*paths).emplace_back();
    for (const EntryPtr& ancestor : std::span(ancestors).subspan(1)) used.push_back(ancestor->name);
    if (link != nullptr) used.push_back(link->name);
  };
  std::vector<std::string> names;
  PushComponents(path, names);
  int symlink_count = 0;
  while (!names.empty()) {
    const std::string name = std::move(names.back());
    names.pop_back();
    if (!ancestors.back()->is_directory()) {
      return NotFoundError("{}: {} is not a directory", Quote(path), Quote(ancestors.back()->name));
    }
    if (name.empty() || name == ".") continue;
    if (name == "..") {
      if (ancestors.size() == 1)
        return NotFoundError("{} leads out of the repository", Quote(path));
      record_path(&UsedPaths::passed_directories, nullptr);
      ancestors.pop_back();
      continue;
    }
    ZENITH_ASSIGN_OR_RETURN(EntryPtr child, reader.LookUp(*ancestors.back(), name));
    if (child == nullptr) return NotFoundError("{}: no such file or directory", Quote(path));
    if (!child->is_symlink() || (names.empty() && !follow_last)) {
      ancestors.push_back(std::move(child));
    } else if (const auto target = map_target(child->symlink_target); !target) {
      return NotFoundError("{} leads out of the repository, to {}", Quote(path),
                           Quote(child->symlink_target));
    } else if (++symlink_count > publish_tuning::kMaxSymlinkCount) {
      return NotFoundError("{} passes more than {} symlinks", Quote(path),
                           publish_tuning::kMaxSymlinkCount);
    } else {
      record_path(&UsedPaths::entries, child);
      if (target->starts_with('/')) ancestors.resize(1);
      PushComponents(*target, names);
    }
  }
  record_path(&UsedPaths::entries, nullptr);
  return ancestors.back();
}

Status RepositoryBrowser::ReadFiles(const EntryPtr& root, std::span<const std::string> paths,
                                    absl::FunctionRef<Status(std::string_view)> write) const {
  std::vector<StreamedFile> files;
  const auto resolve_paths = [&]() -> Status {
    for (const std::string& path : paths) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, ResolvePath(root, path, /*follow_last=*/true));
      if (!file->is_file()) return InvalidArgumentError("{} is a directory", Quote(path));
      files.push_back({path, *file});
    }
    return OkStatus();
  };
  Status resolution_status = resolve_paths();
  ZENITH_RETURN_IF_ERROR(StreamContent(MakeBlockLoader(*fetcher_), reader_, files, write));
  return resolution_status;
}

}  // namespace zenith
