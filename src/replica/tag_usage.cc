#include "replica/tag_usage.h"

#include "base/mutex.h"

namespace zenith {
namespace {

// The objects that tags reach, and the current revision does not. Not thread-safe.
class ObjectGraph {
 public:
  void AddReference(const ObjectRef& parent, const ObjectRef& child) {
    const uint32_t child_index = FindOrAddNode(child);
    const uint32_t parent_index = FindOrAddNode(parent);
    nodes_[parent_index].child_indexes.push_back(child_index);
  }

  // Counts what `root` reaches in `usage`, and corrects the exclusive_bytes of earlier calls.
  void CountObjects(const ObjectRef& root, TagUsage& usage) {
    for (std::vector<uint32_t> pending = {FindOrAddNode(root)}; !pending.empty();) {
      Node& node = nodes_[pending.back()];
      pending.pop_back();
      if (node.last_user == &usage) continue;
      usage.retained_bytes += node.size_bytes;
      if (++node.user_count == 1) usage.exclusive_bytes += node.size_bytes;
      if (node.user_count == 2) node.last_user->exclusive_bytes -= node.size_bytes;
      node.last_user = &usage;
      pending.insert(pending.end(), node.child_indexes.begin(), node.child_indexes.end());
    }
  }

 private:
  struct Node {
    uint64_t size_bytes = 0;
    std::vector<uint32_t> child_indexes;
    uint32_t user_count = 0;
    TagUsage* last_user = nullptr;
  };

  uint32_t FindOrAddNode(const ObjectRef& object) {
    const auto [found, is_new] = indexes_.try_emplace(object.hash, nodes_.size());
    if (is_new) nodes_.push_back({.size_bytes = object.size});
    return found->second;
  }

  absl::flat_hash_map<Hash, uint32_t> indexes_;
  std::vector<Node> nodes_;
};

}  // namespace

StatusOr<std::vector<TagUsage>> MeasureTagUsage(const RevisionIndex& index,
                                                const ObjectRef& current_root,
                                                const ObjectWalker::Visitor& read_references,
                                                int max_threads) {
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  std::map<uint64_t, std::vector<std::string>> tags_by_revision;
  for (const auto& [name, revision] : tags) tags_by_revision[revision].push_back(name);
  std::vector<TagUsage> usages;
  std::vector<Reference> roots;
  for (const auto& [revision, names] : tags_by_revision) {
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(revision));
    usages.push_back({.revision = revision, .tags = names});
    roots.push_back({ObjectKind::kCatalog, record.root});
  }
  if (usages.empty()) return usages;

  ObjectWalker current(max_threads);
  const Reference current_reference{ObjectKind::kCatalog, current_root};
  ZENITH_RETURN_IF_ERROR(current.Walk({&current_reference, 1}, read_references));
  const auto is_current = [&](const Reference& reference) { return current.HasVisited(reference); };
  ObjectGraph graph;
  Mutex graph_mutex;
  const auto visit = [&](const Reference& parent) -> StatusOr<std::vector<Reference>> {
    ZENITH_ASSIGN_OR_RETURN(std::vector<Reference> children, read_references(parent));
    std::erase_if(children, is_current);
    const MutexLock lock(graph_mutex);
    for (const Reference& child : children) graph.AddReference(parent.object, child.object);
    return children;
  };
  ZENITH_RETURN_IF_ERROR(ObjectWalker(max_threads).Walk(roots, visit, is_current));
  for (size_t root_index = 0; root_index < roots.size(); ++root_index) {
    if (is_current(roots[root_index])) continue;
    graph.CountObjects(roots[root_index].object, usages[root_index]);
  }
  return usages;
}

}  // namespace zenith
