#include "worker/inode/node_graph.h"

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstring>
#include <utility>

namespace zenith {
namespace {

bool IsShared(InodeNumbering numbering) { return numbering >= InodeNumbering::kFirstShared; }

uint32_t ComputeSharedInodeNumber(const NodeKey& key, InodeNumbering numbering) {
  return ComputeInodeNumber({MixBits(key[1] + static_cast<uint8_t>(numbering))});
}

}  // namespace

NodeGraph::NodeGraph(NodeStorage* storage)
    : allocator_(storage), ids_by_key_(0, KeyTraits{&allocator_}, KeyTraits{&allocator_}) {
  if (allocator_.GetRecord(kRootNodeId).kind == NodeKind::kFree) {
    NodeRecord root = {};
    root.kind = NodeKind::kDirectory;
    root.lookup_count = 1;
    root.key = kRootNodeKey;
    allocator_.AllocateRecord(root, "");
  }
  const std::vector<NodeId> ids = allocator_.ListRecords();
  for (const NodeId id : ids) {
    GetRecord(id).reference_count = 0;
    GetRecord(id).first_child_id = 0;
    GetRecord(id).is_free_deferred = false;
  }
  ids_by_key_.reserve(ids.size());
  for (const NodeId id : ids) IndexNode(id);
  for (const NodeId id : ids) FreeIfUnused(id);
}

uint64_t NodeGraph::GetInodeNumber(NodeId id) const {
  const NodeRecord& record = GetRecord(id);
  if (record.numbering == InodeNumbering::kHashed) return ComputeInodeNumber(record.key);
  if (IsShared(record.numbering)) return ComputeSharedInodeNumber(record.key, record.numbering);
  return record.numbering == InodeNumbering::kNodeId ? id : record.key[0];
}

uint64_t NodeGraph::FindSharedInodeNumber(const NodeKey& key) const {
  return ComputeSharedInodeNumber(key, ChooseSharedNumbering(key));
}

bool NodeGraph::IsInodeNumberUsed(uint32_t number) const {
  return ids_by_key_.contains(HashedInodeNumber{number}) || shared_inode_numbers_.contains(number);
}

InodeNumbering NodeGraph::ChooseSharedNumbering(const NodeKey& key) const {
  if (const auto found = link_groups_.find(key[1]); found != link_groups_.end()) {
    return found->second.numbering;
  }
  // A full table uses under 4% of the numbers, so the limit is never reached.
  auto value = static_cast<uint8_t>(InodeNumbering::kFirstShared);
  while (value < UINT8_MAX &&
         IsInodeNumberUsed(ComputeSharedInodeNumber(key, InodeNumbering{value}))) {
    ++value;
  }
  return InodeNumbering{value};
}

void NodeGraph::RemoveFromLinkGroup(const NodeRecord& record) {
  if (--link_groups_.at(record.key[1]).node_count > 0) return;
  link_groups_.erase(record.key[1]);
  shared_inode_numbers_.erase(ComputeSharedInodeNumber(record.key, record.numbering));
}

std::string NodeGraph::BuildPath(NodeId id) const {
  absl::InlinedVector<std::string_view, 16> names;
  size_t size = 0;
  for (; GetRecord(id).parent_id != 0; id = GetRecord(id).parent_id) {
    size += names.emplace_back(GetRecord(id).name()).size() + 1;
  }
  std::string path;
  path.reserve(size);
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    if (!path.empty()) path += '/';
    path += *name;
  }
  return path;
}

std::vector<NodeId> NodeGraph::ListChildren(NodeId id) const {
  std::vector<NodeId> child_ids;
  for (id = GetRecord(id).first_child_id; id != 0; id = GetRecord(id).next_sibling_id) {
    child_ids.push_back(id);
  }
  return child_ids;
}

std::vector<NodeId> NodeGraph::ListNodes(NodeKind kind) const {
  std::vector<NodeId> ids = allocator_.ListRecords();
  std::erase_if(ids, [&](NodeId id) { return GetRecord(id).kind != kind; });
  return ids;
}

NodeId NodeGraph::FindNode(const NodeKey& key) const {
  const auto found = ids_by_key_.find(key);
  return found == ids_by_key_.end() ? 0 : *found;
}

NodeId NodeGraph::FindOrAddNode(NodeRecord record, std::string_view name) {
  if (const NodeId id = FindNode(record.key)) return GetRecord(id).kind == record.kind ? id : 0;
  if (IsShared(record.numbering)) {
    record.numbering = ChooseSharedNumbering(record.key);
  } else {
    const bool is_collision = IsInodeNumberUsed(ComputeInodeNumber(record.key));
    record.numbering = is_collision ? InodeNumbering::kNodeId : InodeNumbering::kHashed;
  }
  const NodeId id = allocator_.AllocateRecord(record, name);
  if (id != 0) IndexNode(id);
  return id;
}

void NodeGraph::SetParent(NodeId id, NodeId parent_id) {
  if (GetRecord(id).parent_id == parent_id) return;
  DetachFromParent(id);
  const NodeId old_parent_id = std::exchange(GetRecord(id).parent_id, parent_id);
  AttachToParent(id);
  FreeIfUnused(old_parent_id);
}

void NodeGraph::SetRevision(NodeId id, NodeId revision_id) {
  if (revision_id != 0) ++GetRecord(revision_id).reference_count;
  const NodeId old_revision_id = std::exchange(GetRecord(id).revision_id, revision_id);
  if (old_revision_id == 0) return;
  --GetRecord(old_revision_id).reference_count;
  FreeIfUnused(old_revision_id);
}

Revision NodeGraph::GetStoredRevision(NodeId id) const {
  Revision revision;
  std::memcpy(&revision, GetRecord(id).name().data(), sizeof(revision));
  return revision;
}

void NodeGraph::StoreRevision(NodeId id, const Revision& revision) {
  auto& stored = *reinterpret_cast<Revision*>(&GetRecord(id) + 1);
  stored.root.hash = revision.root.hash;
  stored.publish_unix_seconds = revision.publish_unix_seconds;
  // The size is stored last, so that a partly written revision is still unresolved.
  std::atomic_ref(stored.root.size).store(revision.root.size, std::memory_order_release);
  revision_ids_.insert(id);
}

void NodeGraph::FreeIfUnused(NodeId id) {
  absl::InlinedVector<NodeId, 8> candidate_ids = {id};
  while (!candidate_ids.empty()) {
    id = candidate_ids.back();
    candidate_ids.pop_back();
    NodeRecord& record = GetRecord(id);
    if (id <= kRootNodeId || record.kind == NodeKind::kFree) continue;
    if (record.lookup_count > 0 || record.reference_count > 0) continue;
    // The kernel counts no lookups of absent names.
    if (record.kind == NodeKind::kNegative && record.is_cached) continue;
    if (frees_deferred_) {
      if (!std::exchange(record.is_free_deferred, true)) deferred_ids_.push_back(id);
      continue;
    }
    if (record.kind == NodeKind::kNegative) {
      --negative_count_;
    } else if (!record.is_regular_file && record.parent_id != 0) {
      const NodeRecord& parent = GetRecord(record.parent_id);
      has_freed_path_node_ |= parent.kind == NodeKind::kDirectory && parent.revision_id == 0;
    }
    if (record.kind == NodeKind::kRevision) revision_ids_.erase(id);
    if (IsShared(record.numbering)) RemoveFromLinkGroup(record);
    ids_by_key_.erase(id);
    record_bytes_ -= record.word_count * sizeof(uint64_t);
    DetachFromParent(id);
    if (record.revision_id != 0) --GetRecord(record.revision_id).reference_count;
    candidate_ids.push_back(record.parent_id);
    candidate_ids.push_back(record.revision_id);
    allocator_.FreeRecord(id);
  }
}

bool NodeGraph::FreeDeferredNodes(size_t max_count) {
  for (; max_count > 0 && !deferred_ids_.empty(); --max_count) {
    const NodeId id = deferred_ids_.front();
    deferred_ids_.pop_front();
    GetRecord(id).is_free_deferred = false;
    FreeIfUnused(id);
  }
  return deferred_ids_.empty();
}

void NodeGraph::IndexNode(NodeId id) {
  const NodeRecord& record = GetRecord(id);
  ids_by_key_.insert(id);
  if (IsShared(record.numbering)) {
    ++link_groups_.try_emplace(record.key[1], LinkGroup{record.numbering}).first->second.node_count;
    shared_inode_numbers_.insert(ComputeSharedInodeNumber(record.key, record.numbering));
  }
  record_bytes_ += record.word_count * sizeof(uint64_t);
  AttachToParent(id);
  if (record.revision_id != 0) ++GetRecord(record.revision_id).reference_count;
  if (record.kind == NodeKind::kNegative) ++negative_count_;
  if (record.kind == NodeKind::kRevision && IsResolved(GetStoredRevision(id)))
    revision_ids_.insert(id);
}

void NodeGraph::AttachToParent(NodeId id) {
  NodeRecord& record = GetRecord(id);
  if (record.parent_id == 0) return;
  NodeRecord& parent = GetRecord(record.parent_id);
  ++parent.reference_count;
  record.previous_sibling_id = 0;
  record.next_sibling_id = std::exchange(parent.first_child_id, id);
  if (record.next_sibling_id != 0) GetRecord(record.next_sibling_id).previous_sibling_id = id;
}

void NodeGraph::DetachFromParent(NodeId id) {
  const NodeRecord& record = GetRecord(id);
  if (record.parent_id == 0) return;
  NodeRecord& parent = GetRecord(record.parent_id);
  --parent.reference_count;
  const NodeId next_id = record.next_sibling_id;
  const NodeId previous_id = record.previous_sibling_id;
  (previous_id == 0 ? parent.first_child_id : GetRecord(previous_id).next_sibling_id) = next_id;
  if (next_id != 0) GetRecord(next_id).previous_sibling_id = previous_id;
}

}  // namespace zenith
