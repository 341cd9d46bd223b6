#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "worker/inode/inode_numbers.h"
#include "worker/inode/node_storage.h"

namespace zenith {

inline constexpr NodeKey kRootNodeKey = {kRootNodeId, 0};

// The records of a NodeStorage, indexed by key and by parent. A record lives while the kernel or
// another record refers to it. Costs about 90 bytes per node. Not thread-safe.
class NodeGraph {
 public:
  // Rebuilds the indexes of the records that `storage` holds, and creates the root if it is absent.
  // A new InodeNumberTable gets up to `number_word_count` words of `storage`.
  NodeGraph(NodeStorage* storage, size_t number_word_count);

  NodeRecord& GetRecord(NodeId id) const { return allocator_.GetRecord(id); }
  bool HasRecord(NodeId id) const { return allocator_.HasRecord(id); }
  NodeId FindNextRecord(NodeId id) const { return allocator_.FindNextRecord(id); }
  bool IsNearlyFull() const { return allocator_.IsNearlyFull(); }
  bool HasFreeRecord(size_t name_size) const { return allocator_.HasFreeRecord(name_size); }
  uint64_t GetInodeNumber(NodeId id) const;
  // Returns the inode number of `key`, which needs no node.
  uint64_t AssignInodeNumber(const NodeKey& key, bool is_hard_link);
  // Returns the path from the root of the node's tree, without a leading slash.
  std::string BuildPath(NodeId id) const;
  std::vector<NodeId> ListChildren(NodeId id) const;
  std::vector<NodeId> ListNodes(NodeKind kind) const;

  // Returns 0 if there is no such node.
  NodeId FindNode(const NodeKey& key) const;
  // Returns the node with the key of `record`, which is added if there is none. Returns 0 if the
  // storage is full, or a node of another kind has that key.
  NodeId FindOrAddNode(NodeRecord record, std::string_view name, bool is_hard_link = false);
  void SetParent(NodeId id, NodeId parent_id);
  void SetRevision(NodeId id, NodeId revision_id);
  // These two take a kRevision node. Only an unresolved revision may be replaced.
  Revision GetStoredRevision(NodeId id) const;
  void StoreRevision(NodeId id, const Revision& revision);

  // Frees the node if nothing refers to it, and then the nodes that only it referred to.
  void FreeIfUnused(NodeId id);
  // Keeps the node and its ancestors until ReleaseHeldNodes, so that `id` keeps its meaning.
  void HoldNode(NodeId id);
  // Releases up to `max_count` of the held nodes. Returns true if none is left.
  bool ReleaseHeldNodes(size_t max_count);

  // Returns true if a directory or link of the live tree was freed since the last call.
  bool TakeFreedPathNodeFlag() { return std::exchange(has_freed_path_node_, false); }

  // The kRevision nodes that are resolved.
  const absl::flat_hash_set<NodeId>& revision_ids() const { return revision_ids_; }
  size_t node_count() const { return ids_by_key_.size(); }
  size_t record_bytes() const { return record_bytes_; }
  size_t negative_count() const { return negative_count_; }

 private:
  // Finds node IDs by the keys of their records.
  struct KeyTraits {
    using is_transparent = void;
    const NodeKey& GetKey(NodeId id) const { return allocator->GetRecord(id).key; }
    static const NodeKey& GetKey(const NodeKey& key) { return key; }
    size_t operator()(const auto& node) const { return MixBits(GetKey(node)[0]); }
    bool operator()(const auto& left, const auto& right) const {
      return GetKey(left) == GetKey(right);
    }
    const NodeAllocator* allocator;
  };

  // Returns the words of the InodeNumberTable, and removes its record from `ids`.
  std::span<uint64_t> ReserveNumberWords(NodeStorage& storage, size_t max_word_count,
                                         std::vector<NodeId>& ids);
  void IndexNode(NodeId id);
  void AttachToParent(NodeId id);
  void DetachFromParent(NodeId id);

  NodeAllocator allocator_;
  absl::flat_hash_set<NodeId, KeyTraits, KeyTraits> ids_by_key_;
  absl::flat_hash_set<NodeId> revision_ids_;
  InodeNumberTable numbers_;
  size_t record_bytes_ = 0;
  size_t negative_count_ = 0;
  bool has_freed_path_node_ = false;
  std::deque<NodeId> held_ids_;
};

}  // namespace zenith
