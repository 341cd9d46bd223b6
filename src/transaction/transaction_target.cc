#include "transaction/transaction_target.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <thread>

#include "catalog/directory_history.h"
#include "format/key_list.h"
#include "publish/review/guard_rules.h"
#include "worker/job/control_client.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr Duration kAdoptionTimeout = std::chrono::seconds(10);
constexpr Duration kAdoptionPollInterval = std::chrono::milliseconds(50);

StatusOr<RevisionIndex> OpenIndex(const DraftStore& store) {
  return RevisionIndex::Open(store.reader(), store.origin().base_manifest().revision_index);
}

StatusOr<uint64_t> WaitForRevision(const std::string& mount_point, uint64_t revision) {
  const MonotonicTime deadline = GetMonotonicTime() + kAdoptionTimeout;
  while (!SelectRevision(mount_point, {.number = revision}).ok()) {
    if (GetMonotonicTime() >= deadline) {
      // A manual or tagged mount gives new jobs an older revision than its newest.
      ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, FetchMountStatus(mount_point));
      const uint64_t adopted_revision = status.value("adopted_revision", revision);
      return SelectRevision(mount_point, {.number = std::min(adopted_revision, revision)});
    }
    std::this_thread::sleep_for(kAdoptionPollInterval);
  }
  return revision;
}

// Returns the outermost absent ancestor of `path` with at least `min_depth` names if the nearest
// existing one is set-group-ID, and otherwise `path`.
StatusOr<TreePath> IncludeInheritingAncestors(const DraftStore& store, const TreePath& path,
                                              size_t min_depth) {
  for (TreePath parent = path; !parent.empty();) {
    parent.pop_back();
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, store.LookUpBase(parent));
    if (entry == nullptr) continue;
    if ((entry->mode & S_ISGID) == 0) break;
    const size_t depth = std::max(parent.size() + 1, min_depth);
    return TreePath(path.begin(), path.begin() + static_cast<ptrdiff_t>(depth));
  }
  return path;
}

StatusOr<bool> HadRootKey(OriginClient& origin, const PublicKey& key) {
  std::optional<ObjectRef> next_list = origin.base_manifest().key_list;
  while (next_list) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, origin.GetObject(*next_list));
    ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(bytes));
    if (list.root_key == key) return true;
    next_list = list.previous;
  }
  return false;
}

}  // namespace

StatusOr<MountedPath> LocateTarget(const std::string& directory) {
  if (directory.empty()) return InvalidArgumentError("the directory is empty");
  if (std::getenv("ZENITH_TRANSACTION") != nullptr) {
    return FailedPreconditionError("ZENITH_TRANSACTION is set, and transactions cannot be nested");
  }
  std::error_code error;
  std::filesystem::path existing = std::filesystem::absolute(directory, error);
  if (error) return ErrnoError(error.value(), Quote(directory));
  std::string missing;
  for (; !std::filesystem::exists(existing, error) && !error; existing = existing.parent_path()) {
    missing.insert(0, '/' + existing.filename().native());
  }
  StatusOr<MountedPath> target = LocateInMount(existing);
  if (absl::IsNotFound(target.status())) {
    return NotFoundError(
        "{} is not in a Zenith mount; mount the repository on this machine, and give the "
        "directory's path in that mount",
        Quote(directory));
  }
  if (!target.ok()) return AddContext(target.status(), "cannot change " + Quote(directory));
  ZENITH_ASSIGN_OR_RETURN(const TreePath missing_path, ParseTreePath(missing));
  target->path = JoinTreePaths(target->path, missing_path);
  return target;
}

TreePath RemoveMountPoint(const MountedPath& target, const TreePath& path) {
  const TreePath prefix = ParseTreePath(target.mount_point).value_or(TreePath());
  const auto [prefix_rest, path_rest] = std::ranges::mismatch(prefix, path);
  if (prefix.empty() || prefix_rest != prefix.end() || path_rest == path.end()) return path;
  std::error_code error;
  const bool is_repository_path =
      (!target.path.empty() && target.path.front() == path.front()) ||
      std::filesystem::exists(target.mount_point + target.mount_point, error) || error;
  return is_repository_path ? path : TreePath(path_rest, path.end());
}

Status CheckSameRepository(const DraftStore& store, const MountedPath& target,
                           const nlohmann::json& mount_status) {
  const Manifest& head = store.origin().base_manifest();
  ZENITH_ASSIGN_OR_RETURN(const bool has_root_key,
                          HadRootKey(store.origin(), target.options.trusted_root));
  if (!has_root_key || mount_status.value("repository", "") != head.repository_name) {
    return FailedPreconditionError("{} is not a mount of the origin's repository {}",
                                   Quote(target.mount_point), head.repository_name);
  }
  // A copy of a repository has its name and keys, but other revisions under the same numbers.
  const uint64_t revision = mount_status.value("revision", uint64_t{0});
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex(store));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(revision));
  if (record
          ? FormatUnixTime(record->publish_unix_seconds) == mount_status.value("publish_time", "")
          : revision < head.revision) {
    return OkStatus();
  }
  return FailedPreconditionError(
      "{} is not a mount of the origin's repository {}, but of a copy: its revision {} is not the "
      "origin's",
      Quote(target.mount_point), head.repository_name, revision);
}

Status CheckSourceIsOutside(const MountedPath& target, const std::string& source) {
  std::error_code error;
  const std::filesystem::path absolute_source = std::filesystem::absolute(source, error);
  const TreePath directory =
      JoinTreePaths(ParseTreePath(target.mount_point).value_or(TreePath()), target.path);
  for (const std::filesystem::path& path :
       {absolute_source.lexically_normal(),
        std::filesystem::weakly_canonical(absolute_source, error)}) {
    const StatusOr<TreePath> names = ParseTreePath(path.native());
    if (path.empty() || !names.ok()) continue;
    if (HasPathPrefix(*names, directory) || HasPathPrefix(directory, *names)) {
      return InvalidArgumentError(
          "the source {} of --add overlaps the transaction's directory, but would be read without "
          "the command's changes; let the command copy it to a path outside the mount",
          Quote(source));
    }
  }
  return OkStatus();
}

Status CheckExcludePattern(const MountedPath& target, const std::string& directory,
                           const std::string& pattern) {
  if (!pattern.starts_with('/')) return OkStatus();
  const TreePath names = ParseTreePath(pattern).value_or(TreePath());
  for (const std::string& local_path : {target.mount_point, directory}) {
    const TreePath prefix = ParseTreePath(local_path).value_or(TreePath());
    if (local_path.starts_with('/') && !prefix.empty() && names.size() > prefix.size() &&
        HasPathPrefix(names, prefix)) {
      return InvalidArgumentError(
          "--exclude {} starts with the local path {}, but a pattern starts at the transaction's "
          "directory; write it as ./PATH",
          Quote(pattern), Quote(local_path));
    }
  }
  return OkStatus();
}

StatusOr<std::vector<TreePath>> SelectWritablePaths(const DraftStore& store, const TreePath& path) {
  OriginClient& origin = store.origin();
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                          origin.GetObject(origin.base_manifest().key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(bytes));
  const PublisherKey* publisher = list.FindPublisher(origin.GetSigner());
  std::vector<TreePath> prefixes =
      publisher == nullptr ? std::vector<TreePath>() : publisher->prefixes;
  std::ranges::sort(prefixes);
  std::vector<TreePath> paths;
  for (const TreePath& prefix : prefixes) {
    if (HasPathPrefix(path, prefix)) {
      ZENITH_ASSIGN_OR_RETURN(const TreePath top,
                              IncludeInheritingAncestors(store, path, prefix.size()));
      return std::vector<TreePath>(1, top);
    }
    if (!HasPathPrefix(prefix, path) || (!paths.empty() && HasPathPrefix(prefix, paths.back()))) {
      continue;
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, store.LookUpBase(prefix));
    if (entry == nullptr || entry->is_directory()) paths.push_back(prefix);
  }
  if (paths.empty()) paths.push_back(path);
  return paths;
}

StatusOr<TransactionBase> SelectBase(const DraftStore& store, const MountedPath& target,
                                     std::vector<TreePath> writable_paths) {
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t revision,
      WaitForRevision(target.mount_point, store.origin().base_manifest().revision));
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex(store));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(revision));
  return TransactionBase{target.path, revision, record.root.hash.ToHex(),
                         std::move(writable_paths)};
}

StatusOr<std::optional<RevisionRecord>> FindCommittedRevision(const DraftStore& store,
                                                              const WorkState& state) {
  if (state.publish_ids.empty()) return std::nullopt;
  const uint64_t base_revision = state.base.revision;
  const uint64_t head_revision = store.origin().base_manifest().revision;
  const uint64_t later_count = head_revision - std::min(head_revision, base_revision);
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex(store));
  ZENITH_ASSIGN_OR_RETURN(std::vector<RevisionRecord> records, index.ListRevisions(later_count));
  std::erase_if(records, [&](const auto& record) { return record.revision <= base_revision; });
  const RevisionRecord* foreign_record = nullptr;
  bool has_expired_revisions =
      records.size() != later_count && !LoadBaseRoot(store, state.base).ok();
  uint64_t previous_revision = base_revision;
  for (std::span remaining(records); !remaining.empty(); remaining = remaining.subspan(1)) {
    const RevisionRecord& record = remaining.front();
    ZENITH_ASSIGN_OR_RETURN(const bool may_follow_expiry,
                            MayFollowExpiredRevisions(index, previous_revision, remaining));
    has_expired_revisions |= may_follow_expiry;
    previous_revision = record.revision;
    if (std::ranges::count(state.publish_ids, record.publish_id) == 0) continue;
    ZENITH_ASSIGN_OR_RETURN(
        const bool is_own,
        HadPublisherName(std::bind_front(&OriginClient::GetObject, &store.origin()),
                         store.origin().base_manifest().key_list, store.origin().GetSigner(),
                         record.publisher, record.key_list_number));
    if (is_own) return record;
    foreign_record = &record;
  }
  const std::string advice =
      fmt::format("if the repository lacks its changes, add {} and a new --publish-id",
                  FormatAllowOption(GuardRule::kRepeatWork));
  // The origin keeps the ids of publishers apart, and the work does not record its publisher.
  if (foreign_record != nullptr) {
    return FailedPreconditionError(
        "this work may be committed already, as revision {} of publisher {}, which has its publish "
        "id {}; resume it with that publisher's key; {}",
        foreign_record->revision, Quote(foreign_record->publisher), foreign_record->publish_id,
        advice);
  }
  if (!has_expired_revisions) return std::nullopt;
  return FailedPreconditionError(
      "this work may be committed already, as publish id {}, and the revisions after {} that would "
      "tell have expired; {}",
      state.publish_ids.back(), base_revision, advice);
}

StatusOr<EntryPtr> FindRevisionRoot(const DraftStore& store, uint64_t revision) {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex(store));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(revision));
  if (!record) return nullptr;
  return store.reader().LoadRoot(record->root);
}

StatusOr<EntryPtr> LoadBaseRoot(const DraftStore& store, const TransactionBase& base) {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex(store));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(base.revision));
  if (record && record->root.hash.ToHex() == base.root_hash) {
    return store.reader().LoadRoot(record->root);
  }
  const bool may_be_purged =
      record && store.origin().base_manifest().purge_revision > base.revision;
  return AbortedError(
      "conflict: this transaction began at revision {}, which {}; resume it with --rebase",
      base.revision, may_be_purged ? "a purge has changed" : "the origin no longer has");
}

}  // namespace zenith
