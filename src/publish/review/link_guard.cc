#include "publish/review/link_guard.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/thread_pool.h"
#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"
#include "publish/review/link_resolver.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// SearchTopLevels reads this many entries, down to this depth, and beyond that only samples each
// level. Only the publisher runs it, so it delays no other commit.
constexpr uint64_t kMaxSearchedEntryCount = 1'000'000;
constexpr size_t kMaxSearchedDepth = 32;
// It reads each catalog once, and a full cache fragments the heaps of its threads.
constexpr uint64_t kSearchCacheBytes = 8 * kMiB;
// A copy or rollback compares this many differing entries of releases. Each may load two catalogs.
constexpr uint64_t kMaxComparedCopyEntryCount = 256;
// A smaller tree is searched under the commit lock, within about 40 ms.
constexpr uint64_t kMinPresearchedEntryCount = 10'000;

StatusOr<bool> LeadsToFile(const TreeReader& reader, const EntryPtr& root, const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(const LinkTarget target, LinkResolver(reader, root).ResolvePath(path));
  return target >= LinkTarget::kFile;
}

// Returns the links of `top` that lead to no file if the repository holds only `top`, at `path`.
StatusOr<std::vector<TreePath>> ListDependentLinks(const TreeReader& reader, const TreePath& path,
                                                   const Entry& top) {
  Entry root = top;
  for (size_t depth = path.size(); depth-- > 0;) {
    root.name = path[depth];
    Entry parent = MakeDirectoryEntry("");
    parent.listing = Listing::FromEntries({std::move(root)});
    root = std::move(parent);
  }
  const auto shared_root = std::make_shared<const Entry>(std::move(root));
  std::vector<TreePath> links;
  const auto visit = [&](const TreePath& suffix, const Entry* /*before*/,
                         const Entry* entry) -> StatusOr<bool> {
    if (!entry->is_symlink()) return entry->is_directory();
    TreePath link_path = JoinTreePaths(path, suffix);
    ZENITH_ASSIGN_OR_RETURN(const bool is_intact, LeadsToFile(reader, shared_root, link_path));
    if (!is_intact) links.push_back(std::move(link_path));
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, nullptr, &top, visit));
  return links;
}

// Returns null if the source of `copy` is absent.
StatusOr<EntryPtr> LoadCopySource(const TreeReader& reader, const Manifest& head,
                                  const Operation& copy) {
  RevisionRecord record{.root = head.root};
  if (copy.revision) {
    ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
    ZENITH_ASSIGN_OR_RETURN(record, index.GetRevision(*copy.revision));
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(record.root));
  return reader.LookUpPath(std::move(root), copy.source_path);
}

class BrokenLinkFinder {
 public:
  BrokenLinkFinder(const TreeChange& change, LinkSearch search)
      : change_(change), search_(search) {}

  const std::optional<std::string>& description() const { return description_; }

  Status CheckOperation(const Operation& operation) {
    const TreePath& written_path = operation.path;
    const bool descends = search_ == LinkSearch::kWholeChange ||
                          operation.type == Operation::Type::kMerge ||
                          operation.type == Operation::Type::kOverlay;
    ZENITH_ASSIGN_OR_RETURN(const TreeChange subtree, change_.SelectSubtree(written_path));
    const auto visit = [&](const TreePath& suffix, const Entry* before,
                           const Entry* after) -> StatusOr<bool> {
      const bool are_directories = IsDirectory(before) && IsDirectory(after);
      if (description_) return false;
      if (are_directories && descends) {
        if (written_path.empty() && suffix.empty()) return true;
        // SearchAncestors stops at an installation, so only the removals inside one matter.
        ZENITH_ASSIGN_OR_RETURN(const bool is_release, IsInstallation(change_.reader, *after));
        if (!is_release) return true;
        if (search_ == LinkSearch::kWholeChange) {
          ZENITH_RETURN_IF_ERROR(RecordRemovals(JoinTreePaths(written_path, suffix), *before,
                                                *after, /*is_copy=*/!operation.AddsContent()));
        }
      }
      if (before != nullptr && after != nullptr && !are_directories &&
          before->type == after->type && before->symlink_target == after->symlink_target) {
        return false;
      }
      const TreePath path = JoinTreePaths(written_path, suffix);
      if (suffix.empty() && after != nullptr && after->is_symlink()) {
        ZENITH_RETURN_IF_ERROR(CheckLink(path, *after, Scope::kWritten));
      }
      ZENITH_ASSIGN_OR_RETURN(const bool loses_names, MayLoseNames(path, before, after));
      if (loses_names && after != nullptr) redirected_paths_.insert(path);
      if (suffix.empty() && loses_names) {
        removal_scopes_[path.back()].insert(path);
        removed_depth_ = std::max(removed_depth_, path.size());
      }
      if (!suffix.empty() && loses_names) {
        // A transaction's directory may hold many releases, and links between them.
        const bool may_be_release = operation.type == Operation::Type::kMerge && !before->is_file();
        removal_scopes_[path.back()].insert(may_be_release ? path : written_path);
      }
      if (before != nullptr) ZENITH_RETURN_IF_ERROR(SearchAncestors(path, written_path.size()));
      return false;
    };
    return DiffTrees(change_.reader, subtree.before.get(), subtree.after.get(), visit);
  }

  // Checks the links anywhere in the tree that have the name of a removed entry in their target.
  // Each level is read concurrently. An inlined directory is searched with its catalog, so memory
  // holds only the directories that have catalogs of their own.
  Status SearchTopLevels() {
    if (removal_scopes_.empty()) return OkStatus();
    CatalogCache& cache = *change_.reader.cache();
    cache.SetCapacity(kSearchCacheBytes);
    const absl::Cleanup restore_capacity = [&] {
      cache.SetCapacity(TreeReader::kDefaultCacheBytes);
    };
    std::vector<Directory> level = {{{}, change_.after->listing}};
    std::map<size_t, Level> deeper_levels;  // By the size of their paths.
    size_t directory_count = 0;
    uint64_t remaining_entry_count = kMaxSearchedEntryCount;
    for (size_t depth = 0; (!level.empty() || !deeper_levels.empty()) && !description_; ++depth) {
      directory_count += std::min(level.size(), kMaxLevelDirectoryCount);
      const bool samples_next_level =
          depth + 1 < removed_depth_ || directory_count < kMaxSearchedDirectoryCount;
      ZENITH_RETURN_IF_ERROR(SearchLevel(std::exchange(level, {}), deeper_levels));
      Level next_level = std::move(deeper_levels[depth + 1]);
      deeper_levels.erase(depth + 1);
      remaining_entry_count -= std::min(remaining_entry_count, next_level.inlined_name_count);
      for (Directory& directory : next_level.directories) {
        const uint64_t name_count = directory.listing->name_count();
        if (name_count <= remaining_entry_count && depth < kMaxSearchedDepth) {
          remaining_entry_count -= name_count;
          level.push_back(std::move(directory));
        } else if (samples_next_level && level.size() < kMaxLevelDirectoryCount &&
                   name_count <= kMaxLevelNameCount) {
          level.push_back(std::move(directory));
        } else {
          has_skipped_directory_ = true;
        }
      }
    }
    return OkStatus();
  }

  // If SearchTopLevels has not read the whole tree, checks the links into the trees that lose a
  // name.
  Status SearchSkippedLevels(const IncomingLinkFinder& find_links) {
    if (!has_skipped_directory_ || description_) return OkStatus();
    IncomingLinkQuery query;
    std::set<TreePath> scopes;
    for (const auto& [name, paths] : removal_scopes_) {
      if (removal_scopes_.size() <= kMaxLinkQueryKeyCount)
        query.name_keys.push_back(ComputeLinkKey(name));
      scopes.insert(paths.begin(), paths.end());
    }
    AddAliases(scopes);
    for (auto scope = scopes.begin(); scope != scopes.end() && !description_;) {
      query.paths.clear();
      for (size_t size = 0; scope != scopes.end() && size < kLinkQueryPathBytes; ++scope) {
        query.paths.push_back(*scope);
        size += FormatTreePath(*scope).size();
      }
      const StatusOr<std::vector<TreePath>> paths = find_links(query);
      if (absl::IsFailedPrecondition(paths.status())) {
        description_ = fmt::format("a symlink may lead to a removed path, but {}", paths.status());
        return OkStatus();
      }
      ZENITH_RETURN_IF_ERROR(paths.status());
      for (const TreePath& path : *paths) {
        if (description_) break;
        ZENITH_ASSIGN_OR_RETURN(const EntryPtr link,
                                change_.reader.LookUpPath(change_.after, path));
        if (link != nullptr && link->is_symlink() && HasRemovedName(path, *link))
          ZENITH_RETURN_IF_ERROR(CheckLink(path, *link, Scope::kAbove));
      }
    }
    return OkStatus();
  }

 private:
  struct Directory {
    TreePath path;
    ListingPtr listing;
  };
  struct Level {
    std::vector<Directory> directories;  // Those with catalogs of their own.
    uint64_t inlined_name_count = 0;     // Of the others, which are searched already.
  };
  struct Findings {
    std::map<size_t, Level> levels;
    std::vector<std::pair<TreePath, Entry>> links;
    Status status;
  };

  // Whether a distant link that names `path` may lose its file, because the entry is removed, gets
  // another type, or is a symlink that moves. The comparison of two directories is the caller's.
  StatusOr<bool> MayLoseNames(const TreePath& path, const Entry* before, const Entry* after) const {
    if (search_ != LinkSearch::kWholeChange || before == nullptr) return false;
    if (after == nullptr) return true;
    if (before->type == after->type && before->symlink_target == after->symlink_target)
      return false;
    if (before->is_directory()) return true;
    ZENITH_ASSIGN_OR_RETURN(
        const LinkTarget old_target,
        LinkResolver(change_.reader, change_.before).ResolvePath(path, VariantDefaults::kExpanded));
    if (old_target != LinkTarget::kFile) return old_target == LinkTarget::kDirectory;
    ZENITH_ASSIGN_OR_RETURN(const bool is_intact, LeadsToFile(change_.reader, change_.after, path));
    return !is_intact;
  }

  // Adds the paths that `scopes` have through the links above them, such as `latest`.
  void AddAliases(std::set<TreePath>& scopes) const {
    std::multimap<TreePath, TreePath> links_by_target;
    for (const auto& [path, target] : ancestor_links_) {
      for (TreePath& target_path : ListLexicalTargets({path.begin(), path.end() - 1}, target)) {
        // A link to one of its own ancestors would give infinitely many aliases.
        if (!HasPathPrefix(path, target_path))
          links_by_target.emplace(std::move(target_path), path);
      }
    }
    std::vector<TreePath> added(scopes.begin(), scopes.end());
    const size_t max_scope_count = scopes.size() + kMaxLinkQueryKeyCount;
    for (int hop = 0; hop < kMaxSymlinkCount && !added.empty(); ++hop) {
      for (const TreePath& scope : std::exchange(added, {})) {
        for (TreePath prefix = scope; !prefix.empty(); prefix.pop_back()) {
          const auto [begin, end] = links_by_target.equal_range(prefix);
          for (auto link = begin; link != end && scopes.size() < max_scope_count; ++link) {
            TreePath alias = JoinTreePaths(link->second, std::span(scope).subspan(prefix.size()));
            if (scopes.insert(alias).second) added.push_back(std::move(alias));
          }
        }
      }
    }
  }

  Status SearchLevel(const std::vector<Directory>& level, std::map<size_t, Level>& deeper_levels) {
    std::vector<Findings> findings(level.size());
    RunInParallel(level.size(), kListingThreadCount, [&](size_t index) {
      SearchListing(level[index], findings[index]);
      return OkStatus();
    }).IgnoreError();
    for (auto& [levels, links, status] : findings) {
      ZENITH_RETURN_IF_ERROR(AddContext(status, "cannot search for symlinks"));
      for (const auto& [path, link] : links) {
        ZENITH_RETURN_IF_ERROR(CheckLink(path, link, Scope::kAbove));
      }
      for (auto& [depth, found] : std::exchange(levels, {})) {
        deeper_levels[depth].inlined_name_count += found.inlined_name_count;
        std::ranges::move(found.directories, back_inserter(deeper_levels[depth].directories));
      }
    }
    return OkStatus();
  }

  void SearchListing(const Directory& directory, Findings& findings) const {
    const auto visit = [&](const Entry& child) {
      if (child.is_file()) return true;
      TreePath path = JoinTreePaths(directory.path, {&child.name, 1});
      if (uncompared_releases_.contains(path)) return true;
      if (child.is_symlink()) {
        if (HasRemovedName(path, child)) findings.links.emplace_back(std::move(path), child);
      } else if (Level& level = findings.levels[path.size()]; child.listing->shards().empty()) {
        level.inlined_name_count += child.listing->name_count();
        SearchListing({std::move(path), child.listing}, findings);
      } else {
        level.directories.push_back({std::move(path), child.listing});
      }
      return true;
    };
    const Status status = change_.reader.ListDirectory(
        {.type = EntryType::kDirectory, .listing = directory.listing}, 0, visit);
    // A lost catalog has no link that a job could follow, and must not prevent the removal.
    if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) findings.status.Update(status);
  }

  // The cost of a copy or rollback must not grow with the release. If its difference is large, the
  // release's name counts as removed, so that the links into the release are checked.
  Status RecordRemovals(const TreePath& release_path, const Entry& before, const Entry& after,
                        bool is_copy) {
    const auto visit = [&](const TreePath& suffix, const Entry* old_entry,
                           const Entry* entry) -> StatusOr<bool> {
      if (is_copy && ++compared_copy_entry_count_ > kMaxComparedCopyEntryCount)
        return CancelledError("the difference is too large");
      ZENITH_ASSIGN_OR_RETURN(const bool loses_names,
                              MayLoseNames(JoinTreePaths(release_path, suffix), old_entry, entry));
      if (loses_names) removal_scopes_[suffix.back()].insert(release_path);
      return IsDirectory(old_entry) && entry != nullptr;
    };
    const Status status = DiffTrees(change_.reader, &before, &after, visit);
    // A rollback must be able to replace a release that has lost a catalog.
    if (status.ok() || !is_copy) return status;
    removal_scopes_[release_path.back()].insert(release_path);
    uncompared_releases_.insert(release_path);
    removed_depth_ = std::max(removed_depth_, release_path.size());
    return OkStatus();
  }

  bool HasRemovedName(const TreePath& path, const Entry& link) const {
    const std::string target = ExpandVariantTarget(link.symlink_target);
    return std::ranges::any_of(SplitText(target, '/'), [&](std::string_view name) {
      const auto found = removal_scopes_.find(name);
      return found != removal_scopes_.end() &&
             std::ranges::any_of(
                 found->second, [&](const TreePath& scope) { return !HasPathPrefix(path, scope); });
    });
  }

  // Where a link is, relative to the written path.
  enum class Scope { kAbove, kWritten, kBelow };

  // Checks the links in the directories above `path`. The first `written_depth` names of `path`
  // are the written path.
  Status SearchAncestors(const TreePath& path, size_t written_depth) {
    EntryPtr directory = change_.after;
    TreePath prefix;
    for (const std::string& name : path) {
      if (!IsDirectory(directory.get()) || installations_.contains(prefix)) break;
      if (directory->listing->name_count() <= kMaxSearchedNameCount &&
          searched_paths_.insert(prefix).second) {
        ZENITH_RETURN_IF_ERROR(SearchDirectory(prefix, directory, written_depth));
        if (installations_.contains(prefix)) break;
      }
      ZENITH_ASSIGN_OR_RETURN(directory, change_.reader.LookUp(*directory, name));
      prefix.push_back(name);
    }
    return OkStatus();
  }

  Status SearchDirectory(const TreePath& path, const EntryPtr& directory, size_t written_depth) {
    // The links inside a written release or image are whatever its build made them.
    if (path.size() >= written_depth && !path.empty()) {
      ZENITH_ASSIGN_OR_RETURN(const auto parts, CountSubdirectories(change_.reader, directory));
      if (parts.IsOneInstallation()) {
        installations_.insert(path);
        return OkStatus();
      }
    }
    const Scope scope = path.size() > written_depth ? Scope::kBelow : Scope::kAbove;
    Status status;
    ZENITH_RETURN_IF_ERROR(change_.reader.ListDirectory(*directory, 0, [&](const Entry& child) {
      status = SearchChild(JoinTreePaths(path, {&child.name, 1}), child, scope);
      return status.ok() && !description_;
    }));
    return status;
  }

  // Checks a link, or those in a directory without file content, such as a view of releases.
  Status SearchChild(const TreePath& path, const Entry& child, Scope scope) {
    if (child.is_symlink()) {
      if (search_ == LinkSearch::kWholeChange) ancestor_links_.emplace(path, child.symlink_target);
      // A distant link may enter the release through this one, as through `latest`.
      if ((!redirected_paths_.empty() || !uncompared_releases_.empty()) &&
          HasRemovedName(path, child))
        removal_scopes_[child.name].insert(path);
      return CheckLink(path, child, scope);
    }
    const SubtreeCounts counts = GetSubtreeCounts(child);
    if (!child.is_directory() || counts.byte_count > 0 ||
        counts.entry_count > remaining_view_entry_count_) {
      return OkStatus();
    }
    remaining_view_entry_count_ -= counts.entry_count;
    const auto visit = [&](const TreePath& suffix, const Entry*,
                           const Entry* entry) -> StatusOr<bool> {
      if (entry->is_symlink())
        ZENITH_RETURN_IF_ERROR(CheckLink(JoinTreePaths(path, suffix), *entry, scope));
      return entry->is_directory();
    };
    return DiffTrees(change_.reader, nullptr, &child, visit);
  }

  Status CheckLink(const TreePath& path, const Entry& link, Scope scope) {
    ZENITH_RETURN_IF_ERROR(CheckTarget(path, link, scope, VariantDefaults::kIgnored));
    // A new link may have a default that leads nowhere, but no change may break an intact one.
    if (scope == Scope::kWritten || !HasVariable(link.symlink_target)) return OkStatus();
    return CheckTarget(path, link, scope, VariantDefaults::kExpanded);
  }

  Status CheckTarget(const TreePath& path, const Entry& link, Scope scope,
                     VariantDefaults defaults) {
    LinkResolver resolver(change_.reader, change_.after);
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget after, resolver.ResolvePath(path, defaults));
    if (description_ || (after >= LinkTarget::kFile && !resolver.HasAbsoluteMatch()))
      return OkStatus();
    LinkResolver old_resolver(change_.reader, change_.before);
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget before, old_resolver.ResolvePath(path, defaults));
    if (after >= LinkTarget::kFile && !resolver.HasShorterMatch(old_resolver)) return OkStatus();
    const bool was_intact =
        before >= (scope == Scope::kBelow ? LinkTarget::kDirectory : LinkTarget::kFile);
    if (!was_intact && (scope != Scope::kWritten || after != LinkTarget::kNothing))
      return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const bool names_own_release, NamesOwnRelease(path, link));
    if (!names_own_release) description_ = DescribeBrokenLink(path, link);
    return OkStatus();
  }

  // A release that is installed with a prefix such as /sw/app/latest names its own files through
  // that symlink. Returns whether `link` is one of those, and this change moves that symlink.
  StatusOr<bool> NamesOwnRelease(const TreePath& path, const Entry& link) const {
    if (!link.symlink_target.starts_with('/')) return false;
    for (const TreePath& target : ListLexicalTargets(path, link.symlink_target)) {
      for (size_t size = 1; size < std::min(path.size(), target.size()); ++size) {
        if (!redirected_paths_.contains({target.begin(), target.begin() + size})) continue;
        TreePath own_path = target;
        own_path[size - 1] = path[size - 1];
        if (!std::equal(path.begin(), path.begin() + size, own_path.begin())) continue;
        ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                                change_.reader.LookUpPath(change_.after, own_path));
        if (entry != nullptr && own_path != path) return true;
      }
    }
    return false;
  }

  const TreeChange& change_;
  const LinkSearch search_;
  uint64_t remaining_view_entry_count_ = kMaxViewEntryCount;
  std::set<TreePath> searched_paths_;
  std::set<TreePath> installations_;
  // For each removed name, the trees that lose it. Their own links are whatever the build made
  // them.
  std::map<std::string, std::set<TreePath>, std::less<>> removal_scopes_;
  std::set<TreePath> uncompared_releases_;  // See RecordRemovals.
  uint64_t compared_copy_entry_count_ = 0;
  size_t removed_depth_ = 0;
  std::map<TreePath, std::string> ancestor_links_;  // The targets of those of SearchAncestors.
  bool has_skipped_directory_ = false;
  std::set<TreePath> redirected_paths_;  // They lose names, but remain with other content.
  std::optional<std::string> description_;
};

}  // namespace

std::string DescribeBrokenLink(const TreePath& path, const Entry& link) {
  return fmt::format("symlink {} with target {} would lead to no file of the repository",
                     Quote(FormatTreePath(path)), Quote(link.symlink_target));
}

StatusOr<std::optional<std::string>> FindBrokenLink(const TreeChange& change,
                                                    std::span<const Operation> operations,
                                                    LinkSearch search,
                                                    const IncomingLinkFinder& find_incoming_links) {
  BrokenLinkFinder finder(change, search);
  for (const Operation& operation : operations) {
    if (operation.EditsTree()) ZENITH_RETURN_IF_ERROR(finder.CheckOperation(operation));
  }
  ZENITH_RETURN_IF_ERROR(finder.SearchTopLevels());
  if (find_incoming_links) ZENITH_RETURN_IF_ERROR(finder.SearchSkippedLevels(find_incoming_links));
  return finder.description();
}

OutgoingLinks ListOutgoingLinks(const TreeReader& reader, const Manifest& head,
                                std::span<const Operation> operations) {
  OutgoingLinks outgoing_links;
  uint64_t remaining_copied_count = kMaxCopiedLinkSearchEntryCount;
  const auto search_tree = [&](const Operation& operation) -> Status {
    const bool is_copy = operation.type == Operation::Type::kCopy;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, is_copy ? LoadCopySource(reader, head, operation)
                                                        : reader.LoadRoot(operation.root_catalog));
    const uint64_t entry_count = IsDirectory(top.get()) ? GetSubtreeCounts(*top).entry_count : 0;
    if (entry_count < kMinPresearchedEntryCount ||
        (is_copy && entry_count > remaining_copied_count)) {
      return OkStatus();
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(head.root));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced, reader.LookUpPath(root, operation.path));
    if (replaced != nullptr) return OkStatus();
    if (is_copy) remaining_copied_count -= entry_count;
    ZENITH_ASSIGN_OR_RETURN(auto links, ListDependentLinks(reader, operation.path, *top));
    outgoing_links[operation.path] = {top->listing, std::move(links)};
    return OkStatus();
  };
  for (const Operation& operation : operations) {
    if (operation.type == Operation::Type::kPut || operation.type == Operation::Type::kCopy)
      search_tree(operation).IgnoreError();
  }
  return outgoing_links;
}

StatusOr<std::optional<std::string>> FindLinkWithLostTarget(
    const TreeChange& change, std::span<const Operation> operations,
    absl::FunctionRef<EntryPtr()> load_intended_root, const OutgoingLinks& outgoing_links) {
  std::optional<std::string> description;
  std::optional<EntryPtr> intended_root;
  const auto check_link = [&](const TreePath& path) -> Status {
    if (description) return OkStatus();
    LinkResolver resolver(change.reader, change.after);
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget target, resolver.ResolvePath(path));
    if (target >= LinkTarget::kFile && !resolver.HasAbsoluteMatch()) return OkStatus();
    if (!intended_root) intended_root = load_intended_root();
    if (*intended_root == nullptr) return OkStatus();
    LinkResolver intended_resolver(change.reader, *intended_root);
    ZENITH_ASSIGN_OR_RETURN(const LinkTarget intended_target, intended_resolver.ResolvePath(path));
    if (intended_target < LinkTarget::kFile ||
        (target >= LinkTarget::kFile && !resolver.HasShorterMatch(intended_resolver))) {
      return OkStatus();
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr link, change.reader.LookUpPath(change.after, path));
    description = DescribeBrokenLink(path, *link);
    return OkStatus();
  };
  uint64_t remaining_entry_count = kMaxCopiedLinkSearchEntryCount;
  for (const Operation& operation : operations) {
    const bool is_copy = operation.type == Operation::Type::kCopy;
    const bool is_guard = is_copy && !operation.revision && operation.source_path == operation.path;
    if (!operation.EditsTree() || is_guard) continue;
    const auto visit = [&](const TreePath& suffix, const Entry* /*before*/,
                           const Entry* after) -> StatusOr<bool> {
      if (!description && is_copy && remaining_entry_count-- == 0) {
        description = fmt::format(
            "{} changes in over {} entries, too many to search for symlinks without a target",
            Quote(FormatTreePath(operation.path)), kMaxCopiedLinkSearchEntryCount);
      }
      if (description || after == nullptr || after->is_file()) return false;
      if (after->is_directory()) return true;
      ZENITH_RETURN_IF_ERROR(check_link(JoinTreePaths(operation.path, suffix)));
      return false;
    };
    ZENITH_ASSIGN_OR_RETURN(const TreeChange subtree, change.SelectSubtree(operation.path));
    if (const auto found = outgoing_links.find(operation.path);
        found != outgoing_links.end() && subtree.before == nullptr &&
        IsDirectory(subtree.after.get()) && *subtree.after->listing == *found->second.listing) {
      for (const TreePath& path : found->second.links) ZENITH_RETURN_IF_ERROR(check_link(path));
      continue;
    }
    ZENITH_RETURN_IF_ERROR(
        DiffTrees(change.reader, subtree.before.get(), subtree.after.get(), visit));
  }
  return description;
}

}  // namespace zenith
