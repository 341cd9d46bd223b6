#include "worker/inode/node_graph.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

namespace zenith {
namespace {

// The index by key shrinks once it is larger than this and at most an eighth full.
constexpr size_t kMinShrunkIndexCapacity = 1 << 16;

}  // namespace

NodeGraph::NodeGraph(NodeStorage* storage, size_t number_word_count)
    : allocator_(storage), ids_by_key_(0, KeyTraits{&allocator_}, KeyTraits{&allocator_}) {
  if (!HasRecord(kRootNodeId)) {
    NodeRecord root = {};
    root.kind = NodeKind::kDirectory;
    root.lookup_count = 1;
    root.key = kRootNodeKey;
    allocator_.AllocateRecord(root, "");
  }
  std::vector<NodeId> ids = allocator_.ListRecords();
  numbers_ = InodeNumberTable(ReserveNumberWords(*storage, number_word_count, ids));
  numbers_.AdoptNumbers(allocator_, ids);
  for (const NodeId id : ids) {
    GetRecord(id).reference_count = 0;
    GetRecord(id).first_child_id = 0;
    GetRecord(id).is_held = false;
  }
  ids_by_key_.reserve(ids.size());
  for (const NodeId id : ids) IndexNode(id);
  for (const NodeId id : ids) FreeIfUnused(id);
}

std::span<uint64_t> NodeGraph::ReserveNumberWords(NodeStorage& storage, size_t max_word_count,
                                                  std::vector<NodeId>& ids) {
  const auto found =
      std::ranges::find(ids, NodeKind::kNumberTable, [&](NodeId id) { return GetRecord(id).kind; });
  NodeRecord table = {};
  if (found != ids.end()) {
    table = GetRecord(*found);
    ids.erase(found);
  } else {
    // Under `ulimit -f` or `-v`, the records keep most of the storage.
    const size_t word_count =
        std::min(max_word_count, (storage.GetWordLimit() - storage.end_id) / 8);
    table.kind = NodeKind::kNumberTable;
    table.lookup_count = 1;
    table.key = {storage.GetWordLimit() - word_count, word_count};
    if (allocator_.AllocateRecord(table, "") == 0) return {};
  }
  storage.SetWordLimit(table.key[0]);
  return std::span(storage.words).subspan(table.key[0], table.key[1]);
}

uint64_t NodeGraph::GetInodeNumber(NodeId id) const {
  return ComputeInodeNumber(GetRecord(id).key, GetRecord(id).numbering, id);
}

uint64_t NodeGraph::AssignInodeNumber(const NodeKey& key, bool is_hard_link) {
  if (const NodeId id = FindNode(key)) return GetInodeNumber(id);
  return ComputeInodeNumber(key, numbers_.AssignNumbering(key, is_hard_link));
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

NodeId NodeGraph::FindOrAddNode(NodeRecord record, std::string_view name, bool is_hard_link) {
  if (const NodeId id = FindNode(record.key)) return GetRecord(id).kind == record.kind ? id : 0;
  if (record.kind != NodeKind::kNegative && record.kind != NodeKind::kVariable)
    record.numbering = numbers_.AssignNumbering(record.key, is_hard_link);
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
    if (id <= kRootNodeId || !HasRecord(id)) continue;
    const NodeRecord& record = GetRecord(id);
    if (record.lookup_count > 0 || record.reference_count > 0 || record.is_held) continue;
    // The kernel counts no lookups of absent names.
    if (record.kind == NodeKind::kNegative && record.is_cached) continue;
    if (record.kind == NodeKind::kNegative) {
      --negative_count_;
    } else if (!record.is_regular_file && record.parent_id != 0) {
      const NodeRecord& parent = GetRecord(record.parent_id);
      has_freed_path_node_ |= parent.kind == NodeKind::kDirectory && parent.revision_id == 0;
    }
    if (record.kind == NodeKind::kRevision) revision_ids_.erase(id);
    ids_by_key_.erase(id);
    record_bytes_ -= record.word_count * sizeof(uint64_t);
    DetachFromParent(id);
    if (record.revision_id != 0) --GetRecord(record.revision_id).reference_count;
    candidate_ids.push_back(record.parent_id);
    candidate_ids.push_back(record.revision_id);
    allocator_.FreeRecord(id);
  }
  if (ids_by_key_.capacity() > std::max(kMinShrunkIndexCapacity, 8 * ids_by_key_.size()))
    ids_by_key_.rehash(0);
}

void NodeGraph::HoldNode(NodeId id) {
  if (!std::exchange(GetRecord(id).is_held, true)) held_ids_.push_back(id);
}

bool NodeGraph::ReleaseHeldNodes(size_t max_count) {
  for (; max_count > 0 && !held_ids_.empty(); --max_count) {
    const NodeId id = held_ids_.front();
    held_ids_.pop_front();
    GetRecord(id).is_held = false;
    FreeIfUnused(id);
  }
  return held_ids_.empty();
}

void NodeGraph::IndexNode(NodeId id) {
  const NodeRecord& record = GetRecord(id);
  ids_by_key_.insert(id);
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
