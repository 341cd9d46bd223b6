#include "worker/inode/node_storage.h"

#include <atomic>
#include <cstring>
#include <utility>

namespace zenith {
namespace {

uint8_t CountWords(size_t name_size) { return (sizeof(NodeRecord) + name_size + 7) / 8; }

}  // namespace

NodeAllocator::NodeAllocator(NodeStorage* storage) : storage_(*storage) {
  if (storage_.end_id == 0) storage_.end_id = kRootNodeId;
  for (NodeId id = kRootNodeId; id < storage_.end_id; id += GetRecord(id).word_count) {
    const NodeRecord& record = GetRecord(id);
    if (record.kind == NodeKind::kFree) free_ids_by_word_count_[record.word_count].push_back(id);
  }
}

std::vector<NodeId> NodeAllocator::ListRecords() const {
  std::vector<NodeId> ids;
  for (NodeId id = kRootNodeId; id < storage_.end_id; id += GetRecord(id).word_count) {
    if (GetRecord(id).kind != NodeKind::kFree) ids.push_back(id);
  }
  return ids;
}

bool NodeAllocator::HasFreeRecord(size_t name_size) const {
  return !free_ids_by_word_count_[CountWords(name_size)].empty();
}

NodeId NodeAllocator::AllocateRecord(NodeRecord record, std::string_view name) {
  record.word_count = CountWords(name.size());
  record.name_size = static_cast<uint8_t>(name.size());
  std::vector<NodeId>& free_ids = free_ids_by_word_count_[record.word_count];
  if (free_ids.empty()) {
    const NodeId new_id = storage_.end_id;
    if (new_id + record.word_count > storage_.GetWordLimit()) return 0;
    GetRecord(new_id).word_count = record.word_count;
    std::atomic_ref(storage_.end_id).store(new_id + record.word_count, std::memory_order_release);
    free_ids.push_back(new_id);
  }
  const NodeId id = free_ids.back();
  free_ids.pop_back();
  // The kind is stored last, so that a partly written record is still a free one.
  const NodeKind kind = std::exchange(record.kind, NodeKind::kFree);
  NodeRecord& stored = GetRecord(id);
  stored = record;
  name.copy(reinterpret_cast<char*>(&stored + 1), name.size());
  std::atomic_ref(stored.kind).store(kind, std::memory_order_release);
  return id;
}

void NodeAllocator::FreeRecord(NodeId id) {
  NodeRecord& record = GetRecord(id);
  std::atomic_ref(record.kind).store(NodeKind::kFree, std::memory_order_release);
  free_ids_by_word_count_[record.word_count].push_back(id);
}

}  // namespace zenith
