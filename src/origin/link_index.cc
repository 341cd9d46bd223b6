#include "origin/link_index.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "base/text.h"
#include "base/thread_pool.h"
#include "format/variant_target.h"
#include "replication/repository_head.h"

namespace zenith {
namespace {

constexpr size_t kCatalogsPerBatch = 512;
constexpr uint64_t kMaxAnswerBytes = 16 * kMiB;
// Copies multiply the paths of a catalog without limit.
constexpr uint64_t kMaxVisitedNameCount = 4'000'000;
constexpr uint64_t kMaxCheckedLinkCount = 20'000'000;

using KeySet = absl::flat_hash_set<uint32_t>;

// Half of the cores remain for commits and replicas.
int GetThreadCount() { return std::clamp(GetCoreCount() / 2, 1, 16); }

// A lost catalog has no link that a job could follow. Any other failure cuts the search short.
Status IgnoreLostCatalog(const Status& status) {
  return IsAbsentOrCorrupt(status) ? OkStatus() : AddContext(status, "cannot search for symlinks");
}

uint32_t ComputePairKey(std::string_view parent_name, std::string_view name) {
  return ComputeLinkKey(fmt::format("{}/{}", parent_name, name));
}

// Adds the keys of each name and pair that the result of ListLexicalTargets can take from `target`.
void AddTargetKeys(const std::string& target, KeySet& keys) {
  const std::string expanded = ExpandVariantTarget(target);
  std::vector<std::string_view> names;
  for (const std::string_view name : SplitText(expanded, '/')) {
    if (name == "..") {
      if (!names.empty()) names.pop_back();
    } else if (!name.empty() && name != ".") {
      keys.insert(ComputeLinkKey(name));
      if (!names.empty()) keys.insert(ComputePairKey(names.back(), name));
      names.push_back(name);
    }
  }
}

TreePath AppendFormattedPath(TreePath path, std::string_view text) {
  for (const std::string_view name : SplitText(text, '/')) {
    if (!name.empty()) path.emplace_back(name);
  }
  return path;
}

bool HasName(const std::string& target, const KeySet& name_keys) {
  const std::string expanded = ExpandVariantTarget(target);
  return name_keys.empty() ||
         std::ranges::any_of(SplitText(expanded, '/'), [&](std::string_view name) {
           return name_keys.contains(ComputeLinkKey(name));
         });
}

bool HaveCommonKey(const std::vector<uint32_t>& sorted_keys, const KeySet& keys) {
  if (sorted_keys.size() <= keys.size())
    return std::ranges::any_of(sorted_keys, [&](uint32_t key) { return keys.contains(key); });
  return std::ranges::any_of(
      keys, [&](uint32_t key) { return std::ranges::binary_search(sorted_keys, key); });
}

}  // namespace

// What one catalog holds, including its inlined directories. Paths are relative to its directory.
struct LinkIndex::Content {
  struct Link {
    TreePath path;
    std::string target;
  };

  void AddListing(TreePath& directory, const Listing& listing) {
    for (const Shard& shard : listing.shards())
      shards.emplace_back(FormatTreePath(directory), shard.catalog);
    for (const Entry& entry : listing.entries()) {
      const std::string& target = entry.symlink_target;
      if (entry.is_directory()) {
        directory.push_back(entry.name);
        AddListing(directory, *entry.listing);
        directory.pop_back();
      } else if (target.starts_with('/') || HasVariable(target) ||
                 target.find("..") != std::string::npos) {
        links.push_back({JoinTreePaths(directory, {&entry.name, 1}), target});
      }
    }
  }

  std::vector<std::pair<std::string, ObjectRef>> shards;  // With their directories.
  std::vector<Link> links;
};

// A link that enters a path names its last two components, or names the last one and lies below
// the path's parent. So the search follows the first kind of match anywhere, and the second only
// there.
class LinkIndex::Search {
 public:
  struct Candidate {
    const Node* node;
    std::vector<TreePath> directories;
  };

  explicit Search(const std::vector<TreePath>& paths) : paths_(paths.begin(), paths.end()) {
    for (TreePath path : paths) {
      if (path.empty()) continue;
      last_name_keys_.insert(ComputeLinkKey(path.back()));
      if (path.size() > 1) pair_keys_.insert(ComputePairKey(path[path.size() - 2], path.back()));
      path.pop_back();
      parents_.insert(std::move(path));
    }
  }

  StatusOr<std::vector<Candidate>> ListCandidates(const Node& root) {
    absl::flat_hash_map<const Node*, std::vector<TreePath>> directories;
    std::vector<std::pair<const Node*, TreePath>> pending = {{&root, {}}};
    uint64_t name_count = 0;
    while (!pending.empty()) {
      auto [node, directory] = std::move(pending.back());
      pending.pop_back();
      for (const auto& [relative_path, child] : node->children) {
        const Matches matches = FindSubtreeMatches(*child);
        if (!matches.has_last_name) continue;
        TreePath child_directory = AppendFormattedPath(directory, relative_path);
        if (!IsSelected(matches, child_directory)) continue;
        if ((name_count += child_directory.size() + 1) > kMaxVisitedNameCount)
          return MakeSearchLimitError();
        pending.emplace_back(child, std::move(child_directory));
      }
      if (IsSelected(FindOwnMatches(*node), directory))
        directories[node].push_back(std::move(directory));
    }
    std::vector<Candidate> candidates;
    candidates.reserve(directories.size());
    for (auto& [node, paths] : directories) candidates.push_back({node, std::move(paths)});
    return candidates;
  }

  bool EntersPath(const TreePath& link_path, const std::string& target) const {
    const TreePath directory(link_path.begin(), link_path.end() - 1);
    for (TreePath& path : ListLexicalTargets(directory, target)) {
      for (; !HasPathPrefix(directory, path); path.pop_back()) {
        if (paths_.contains(path)) return true;
      }
    }
    return false;
  }

  static Status MakeSearchLimitError() {
    return FailedPreconditionError("too many symlinks name it for the origin to check them all");
  }

 private:
  struct Matches {
    bool has_last_name = false;
    bool has_pair = false;
  };

  Matches FindOwnMatches(const Node& node) const {
    const bool has_last_name = HaveCommonKey(node.keys, last_name_keys_);
    return {has_last_name, has_last_name && HaveCommonKey(node.keys, pair_keys_)};
  }

  Matches FindSubtreeMatches(const Node& node) {
    if (const auto known = subtree_matches_.find(&node); known != subtree_matches_.end())
      return known->second;
    Matches matches = FindOwnMatches(node);
    for (const auto& [relative_path, child] : node.children) {
      const Matches child_matches = FindSubtreeMatches(*child);
      matches.has_last_name |= child_matches.has_last_name;
      matches.has_pair |= child_matches.has_pair;
    }
    return subtree_matches_[&node] = matches;
  }

  bool IsSelected(Matches matches, const TreePath& directory) const {
    if (matches.has_pair || !matches.has_last_name) return matches.has_pair;
    // The catalog of a directory above a parent may have that parent inlined.
    const auto next = parents_.lower_bound(directory);
    if (next != parents_.end() && HasPathPrefix(*next, directory)) return true;
    for (TreePath prefix = directory; !prefix.empty();) {
      prefix.pop_back();
      if (parents_.contains(prefix)) return true;
    }
    return false;
  }

  const std::set<TreePath> paths_;
  std::set<TreePath> parents_;
  KeySet last_name_keys_;
  KeySet pair_keys_;
  absl::flat_hash_map<const Node*, Matches> subtree_matches_;
};

StatusOr<LinkIndex::Content> LinkIndex::ReadCatalog(const Node& node) const {
  const TreeReader reader(loader_);
  ListingPtr listing;
  if (node.is_root) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(node.catalog));
    listing = root->listing;
  } else {
    ZENITH_ASSIGN_OR_RETURN(listing, reader.LoadCatalog(node.catalog));
  }
  TreePath directory;
  Content content;
  content.AddListing(directory, *listing);
  return content;
}

uint64_t LinkIndex::EstimateBytes(const Node& node) {
  // With the node's slot in `nodes_` and the allocator's headers.
  uint64_t byte_count = sizeof(Node) + 4 * sizeof(Hash) + node.keys.size() * sizeof(uint32_t);
  for (const auto& child : node.children) byte_count += sizeof(child) + child.first.size();
  return byte_count;
}

LinkIndex::Node* LinkIndex::FindOrAddNode(const ObjectRef& catalog, bool is_root) {
  std::unique_ptr<Node>& node = nodes_[{catalog.hash, is_root}];
  if (node == nullptr) {
    node = std::make_unique<Node>(Node{catalog, is_root});
    byte_count_ += EstimateBytes(*node);
  }
  return node.get();
}

Status LinkIndex::LoadNodes(std::span<Node* const> nodes) {
  for (const Node* node : nodes) byte_count_ -= EstimateBytes(*node);
  std::vector<std::vector<std::pair<std::string, ObjectRef>>> shards(nodes.size());
  const Status status = RunInParallel(nodes.size(), GetThreadCount(), [&](size_t index) {
    Node& node = *nodes[index];
    StatusOr<Content> content = ReadCatalog(node);
    if (!content.ok()) return IgnoreLostCatalog(content.status());
    KeySet keys;
    for (const Content::Link& link : content->links) AddTargetKeys(link.target, keys);
    node.keys.assign(keys.begin(), keys.end());
    std::ranges::sort(node.keys);
    node.is_loaded = true;
    shards[index] = std::move(content->shards);
    return OkStatus();
  });
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (auto& [directory, catalog] : shards[index])
      nodes[index]->children.emplace_back(std::move(directory), FindOrAddNode(catalog, false));
    byte_count_ += EstimateBytes(*nodes[index]);
  }
  if (byte_count_ <= max_bytes_) return status;
  nodes_ = {};
  byte_count_ = 0;
  return FailedPreconditionError("the origin's index of symlinks would exceed {}",
                                 FormatByteSize(max_bytes_));
}

StatusOr<bool> LinkIndex::UpdateNodes(const ObjectRef& root_catalog, MonotonicTime deadline) {
  ++walk_number_;
  std::vector<Node*> pending = {FindOrAddNode(root_catalog, /*is_root=*/true)};
  const auto add_children = [&](const Node& node) {
    for (const auto& [directory, child] : node.children) pending.push_back(child);
  };
  bool has_progressed = false;
  while (!pending.empty()) {
    std::vector<Node*> batch;
    while (!pending.empty() && batch.size() < kCatalogsPerBatch) {
      Node* const node = pending.back();
      pending.pop_back();
      if (std::exchange(node->walk_number, walk_number_) == walk_number_) continue;
      if (!node->is_loaded) batch.push_back(node);
      add_children(*node);
    }
    if (has_progressed && !batch.empty() && GetMonotonicTime() >= deadline) return false;
    ZENITH_RETURN_IF_ERROR(LoadNodes(batch));
    for (const Node* node : batch) {
      has_progressed |= node->is_loaded;
      add_children(*node);
    }
  }
  absl::erase_if(nodes_, [&](const auto& item) {
    mutex_.AssumeHeld();
    if (item.second->walk_number == walk_number_) return false;
    byte_count_ -= EstimateBytes(*item.second);
    return true;
  });
  return true;
}

StatusOr<std::optional<std::vector<TreePath>>> LinkIndex::FindIncomingLinks(
    const ObjectRef& root_catalog, const IncomingLinkQuery& query, MonotonicTime deadline) {
  const MutexLock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock()) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const bool is_complete, UpdateNodes(root_catalog, deadline));
  if (!is_complete) return std::nullopt;
  const KeySet name_keys(query.name_keys.begin(), query.name_keys.end());
  Search search(query.paths);
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Search::Candidate> candidates,
                          search.ListCandidates(*FindOrAddNode(root_catalog, /*is_root=*/true)));
  Mutex paths_mutex;
  std::vector<TreePath> paths;
  uint64_t answer_bytes = 0;
  std::atomic<uint64_t> checked_link_count = 0;
  ZENITH_RETURN_IF_ERROR(RunInParallel(candidates.size(), GetThreadCount(), [&](size_t index) {
    const Search::Candidate& candidate = candidates[index];
    const StatusOr<Content> content = ReadCatalog(*candidate.node);
    if (!content.ok()) return IgnoreLostCatalog(content.status());
    for (const Content::Link& link : content->links) {
      if (!HasName(link.target, name_keys)) continue;
      if ((checked_link_count += candidate.directories.size()) > kMaxCheckedLinkCount)
        return Search::MakeSearchLimitError();
      for (const TreePath& directory : candidate.directories) {
        TreePath path = JoinTreePaths(directory, link.path);
        if (!search.EntersPath(path, link.target)) continue;
        const MutexLock paths_lock(paths_mutex);
        if ((answer_bytes += FormatTreePath(path).size()) > kMaxAnswerBytes) {
          return FailedPreconditionError("the paths of the symlinks that lead there exceed {}",
                                         FormatByteSize(kMaxAnswerBytes));
        }
        paths.push_back(std::move(path));
      }
    }
    return OkStatus();
  }));
  std::ranges::sort(paths);
  return paths;
}

}  // namespace zenith
