#include "origin/link_index.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/text.h"
#include "base/thread_pool.h"
#include "format/variant_target.h"

namespace zenith {
namespace {

constexpr size_t kCatalogsPerBatch = 512;
constexpr uint64_t kMaxAnswerBytes = 16 * kMiB;

using KeySet = absl::flat_hash_set<uint32_t>;

// Half of the cores remain for commits and replicas.
int GetThreadCount() { return std::clamp(GetCoreCount() / 2, 1, 16); }

// Returns the keys of the paths that the link enters from outside them.
std::vector<uint32_t> ListEnteredKeys(const TreePath& directory, const std::string& target) {
  std::vector<uint32_t> keys;
  for (TreePath& path : ListLexicalTargets(directory, target)) {
    for (; !HasPathPrefix(directory, path); path.pop_back())
      keys.push_back(ComputeLinkKey(FormatTreePath(path)));
  }
  return keys;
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

// What one catalog holds, including its inlined directories.
struct LinkIndex::Content {
  struct Link {
    TreePath path;
    std::string target;
    std::vector<uint32_t> keys;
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
        links.push_back({JoinTreePaths(directory, {&entry.name, 1}), target,
                         ListEnteredKeys(directory, target)});
      }
    }
  }

  std::vector<std::pair<std::string, ObjectRef>> shards;  // With their directories.
  std::vector<Link> links;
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
  for (const std::string_view name : SplitText(node.directory, '/')) {
    if (!name.empty()) directory.emplace_back(name);
  }
  Content content;
  content.AddListing(directory, *listing);
  return content;
}

uint64_t LinkIndex::EstimateBytes(const Node& node) {
  // With the node's slot in `nodes_`, its parent's pointer and the allocator's headers.
  return sizeof(Node) + 4 * sizeof(Hash) + node.directory.size() +
         node.keys.size() * sizeof(uint32_t);
}

LinkIndex::Node* LinkIndex::FindOrAddNode(std::string directory, const ObjectRef& catalog,
                                          bool is_root) {
  std::unique_ptr<Node>& node =
      nodes_[ComputeHash(fmt::format("{}{}{}", catalog.hash, is_root, directory))];
  if (node == nullptr) {
    node = std::make_unique<Node>(Node{std::move(directory), catalog, is_root});
    byte_count_ += EstimateBytes(*node);
  }
  return node.get();
}

Status LinkIndex::LoadNodes(std::span<Node* const> nodes) {
  std::vector<std::vector<std::pair<std::string, ObjectRef>>> shards(nodes.size());
  ZENITH_RETURN_IF_ERROR(RunInParallel(nodes.size(), GetThreadCount(), [&](size_t index) {
    Node& node = *nodes[index];
    StatusOr<Content> content = ReadCatalog(node);
    if (!content.ok()) return OkStatus();
    KeySet keys;
    for (const Content::Link& link : content->links)
      keys.insert(link.keys.begin(), link.keys.end());
    node.keys.assign(keys.begin(), keys.end());
    std::ranges::sort(node.keys);
    node.is_loaded = true;
    shards[index] = std::move(content->shards);
    return OkStatus();
  }));
  for (size_t index = 0; index < nodes.size(); ++index) {
    byte_count_ += nodes[index]->keys.size() * sizeof(uint32_t);
    for (auto& [directory, catalog] : shards[index])
      nodes[index]->children.push_back(FindOrAddNode(std::move(directory), catalog, false));
  }
  if (byte_count_ <= max_bytes_) return OkStatus();
  nodes_ = {};
  byte_count_ = 0;
  return FailedPreconditionError("the origin's index of symlinks would exceed {}",
                                 FormatByteSize(max_bytes_));
}

StatusOr<bool> LinkIndex::UpdateNodes(const ObjectRef& root_catalog, MonotonicTime deadline) {
  ++walk_number_;
  std::vector<Node*> pending = {FindOrAddNode("/", root_catalog, /*is_root=*/true)};
  bool has_progressed = false;
  while (!pending.empty()) {
    std::vector<Node*> batch;
    while (!pending.empty() && batch.size() < kCatalogsPerBatch) {
      Node* const node = pending.back();
      pending.pop_back();
      node->walk_number = walk_number_;
      if (!node->is_loaded) batch.push_back(node);
      pending.insert(pending.end(), node->children.begin(), node->children.end());
    }
    if (has_progressed && !batch.empty() && GetMonotonicTime() >= deadline) return false;
    ZENITH_RETURN_IF_ERROR(LoadNodes(batch));
    for (const Node* node : batch) {
      has_progressed |= node->is_loaded;
      pending.insert(pending.end(), node->children.begin(), node->children.end());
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
  const KeySet path_keys(query.path_keys.begin(), query.path_keys.end());
  const KeySet name_keys(query.name_keys.begin(), query.name_keys.end());
  std::vector<const Node*> matches;
  for (const auto& [hash, node] : nodes_) {
    if (HaveCommonKey(node->keys, path_keys)) matches.push_back(node.get());
  }
  Mutex paths_mutex;
  std::vector<TreePath> paths;
  uint64_t answer_bytes = 0;
  ZENITH_RETURN_IF_ERROR(RunInParallel(matches.size(), GetThreadCount(), [&](size_t index) {
    Content content = ReadCatalog(*matches[index]).value_or(Content());
    for (Content::Link& link : content.links) {
      if (std::ranges::none_of(link.keys, [&](uint32_t key) { return path_keys.contains(key); }) ||
          !HasName(link.target, name_keys))
        continue;
      const MutexLock paths_lock(paths_mutex);
      if ((answer_bytes += FormatTreePath(link.path).size()) > kMaxAnswerBytes) {
        return FailedPreconditionError("the paths of the symlinks that lead there exceed {}",
                                       FormatByteSize(kMaxAnswerBytes));
      }
      paths.push_back(std::move(link.path));
    }
    return OkStatus();
  }));
  std::ranges::sort(paths);
  return paths;
}

}  // namespace zenith
