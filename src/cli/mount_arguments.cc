#include "cli/mount_arguments.h"

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "pin/mount_info.h"
#include "publish/review/draft_store.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

// The shortest prefix of a local path that leads into a Zenith mount.
struct MountPrefix {
  TreePath local_path;
  std::string mount_point;
  TreePath repository_path;  // What the mount shows at `local_path`.
};

std::optional<MountPrefix> FindMountPrefix(const TreePath& path) {
  TreePath prefix;
  for (const std::string& name : path) {
    prefix.push_back(name);
    const std::string text = FormatTreePath(prefix);
    std::error_code error;
    // The final dot triggers an automount. A mount without its daemon gives an error.
    if (!std::filesystem::exists(text + "/.", error) && !error) break;
    std::string resolved = std::filesystem::canonical(text, error);
    if (error) resolved = text;
    const MountTable table = ReadMountTable().value_or(MountTable());
    const MountInfo* mount = FindEnclosingMount(table, resolved);
    // In a container whose root is a published image, every path is in a mount.
    if (mount == nullptr || !mount->is_zenith() || mount->mount_point == "/") continue;
    const std::string shown_path = GetLivePath(table, *mount).value_or("") + '/' +
                                   GetRelativePath(resolved, mount->mount_point).value_or("");
    return MountPrefix{prefix, mount->mount_point, ParseTreePath(shown_path).value_or(TreePath())};
  }
  return std::nullopt;
}

Status CheckRepositoryPath(OriginClient& origin, const TreePath& path) {
  const std::optional<MountPrefix> prefix = FindMountPrefix(path);
  if (!prefix || prefix->repository_path == prefix->local_path) return OkStatus();
  const StatusOr<nlohmann::json> status = FetchMountStatus(prefix->mount_point);
  const std::string& repository_name = origin.base_manifest().repository_name;
  if (status.ok() && status->value("repository", repository_name) != repository_name)
    return OkStatus();
  const TreePath intended_path =
      JoinTreePaths(prefix->repository_path, std::span(path).subspan(prefix->local_path.size()));
  // A repository that is mounted at /sw may also have a directory /sw. Then /sw/app is ambiguous
  // only if it has an /app too.
  const DraftStore store(origin);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr literal_top, store.LookUpBase(prefix->local_path));
  EntryPtr intended_top;
  if (!intended_path.empty()) {
    ZENITH_ASSIGN_OR_RETURN(intended_top, store.LookUpBase(TreePath{intended_path.front()}));
  }
  if (IsDirectory(literal_top.get()) && intended_top == nullptr) return OkStatus();
  return InvalidArgumentError(
      "{} starts with {}, where this machine mounts the repository, but paths start at the "
      "repository's root; nothing was changed; write {}, or {} if the repository itself should "
      "have that path",
      Quote(FormatTreePath(path)), Quote(FormatTreePath(prefix->local_path)),
      Quote(FormatTreePath(intended_path)), Quote(FormatTreePath(path).substr(1)));
}

// This machine need not mount the repository where the workers do. A path that creates a top
// directory, and later names an existing one, probably starts with their mount point.
Status CheckNewTopDirectories(OriginClient& origin, const std::vector<TreePath>& absolute_paths) {
  const DraftStore store(origin);
  Status refusal;
  for (const TreePath& path : absolute_paths) {
    for (size_t index = 0; index < path.size(); ++index) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, store.LookUpBase(TreePath{path[index]}));
      // The command uses the repository's own paths.
      if (index == 0 && top != nullptr) return OkStatus();
      if (!IsDirectory(top.get())) continue;
      const auto split = path.begin() + static_cast<ptrdiff_t>(index);
      refusal.Update(InvalidArgumentError(
          "{} starts with {}, which the repository lacks and which may be its mount point, but "
          "paths "
          "start at the repository's root; nothing was changed; write {}, or {} if the repository "
          "itself "
          "should have that path",
          Quote(FormatTreePath(path)), Quote(FormatTreePath(TreePath(path.begin(), split))),
          Quote(FormatTreePath(TreePath(split, path.end()))),
          Quote(FormatTreePath(path).substr(1))));
    }
  }
  return refusal;
}

}  // namespace

Status CheckRepositoryPaths(OriginClient& origin, const std::vector<TreePath>& absolute_paths,
                            std::span<const Operation> operations) {
  for (const TreePath& path : absolute_paths) {
    ZENITH_RETURN_IF_ERROR(CheckRepositoryPath(origin, path));
  }
  // A copy fails unless its source exists, if only in an earlier revision.
  const bool has_absolute_source = std::ranges::any_of(operations, [&](const Operation& operation) {
    return operation.type == Operation::Type::kCopy &&
           std::ranges::count(absolute_paths, operation.source_path) > 0;
  });
  return has_absolute_source ? OkStatus() : CheckNewTopDirectories(origin, absolute_paths);
}

Status CheckSourceHasRawSymlinks(const std::string& source) {
  std::error_code error;
  if (!std::filesystem::is_directory(source, error)) return OkStatus();
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount =
      FindEnclosingMount(table, std::filesystem::canonical(source, error).native());
  if (mount == nullptr || !mount->is_zenith()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, FetchMountStatus(source));
  if (!status.contains("variants")) return OkStatus();
  return FailedPreconditionError(
      "the source {} is in a mount that expands variant symlinks, so all workers would get this "
      "machine's targets; nothing was changed; use `zenith cp`, or a mount without --variant and "
      "--variant-symlinks",
      Quote(source));
}

}  // namespace zenith
