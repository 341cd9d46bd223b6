#include "worker/inode/node_storage.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <utility>

namespace zenith {
namespace {

// A smaller gap at the end of the storage stays, which saves system calls and page faults.
constexpr uint32_t kMinTruncatedWordCount = 1 << 15;

uint8_t CountWords(size_t name_size) { return (sizeof(NodeRecord) + name_size + 7) / 8; }

}  // namespace

NodeAllocator::NodeAllocator(NodeStorage* storage) : storage_(*storage) {
  if (storage_.end_id == 0) storage_.end_id = kRootNodeId;
  NodeId gap_id = kRootNodeId;
  for (NodeId id = kRootNodeId; id < storage_.end_id; id += GetRecord(id).word_count) {
    if (GetRecord(id).kind == NodeKind::kFree) continue;
    if (gap_id < id) InsertGap(gap_id, id - gap_id);
    SetRecordBit(id, true);
    gap_id = id + GetRecord(id).word_count;
  }
  if (gap_id < storage_.end_id) AddFreeWords(gap_id, storage_.end_id - gap_id);
}

NodeId NodeAllocator::FindNextRecord(NodeId id) const {
  for (; id / 64 < record_bitmap_.size(); id += 64 - id % 64) {
    if (const uint64_t bits = record_bitmap_[id / 64] >> id % 64)
      return id + std::countr_zero(bits);
  }
  return 0;
}

std::vector<NodeId> NodeAllocator::ListRecords() const {
  std::vector<NodeId> ids;
  for (NodeId id = FindNextRecord(0); id != 0; id = FindNextRecord(id + 1)) ids.push_back(id);
  return ids;
}

bool NodeAllocator::HasFreeRecord(size_t name_size) const {
  return FindGap(CountWords(name_size)) != 0;
}

bool NodeAllocator::IsNearlyFull() const {
  return storage_.end_id > storage_.GetWordLimit() / 16 * 15 && FindGap(kMaxRecordWordCount) == 0;
}

NodeId NodeAllocator::AllocateRecord(NodeRecord record, std::string_view name) {
  record.word_count = CountWords(name.size());
  record.name_size = static_cast<uint8_t>(name.size());
  NodeId id = TakeFromGap(record.word_count);
  if (id == 0) id = AppendFreeRecord(record.word_count);
  if (id == 0) return 0;
  // The kind is stored last, so that a partly written record is still a free one.
  const NodeKind kind = std::exchange(record.kind, NodeKind::kFree);
  NodeRecord& stored = GetRecord(id);
  stored = record;
  name.copy(reinterpret_cast<char*>(&stored + 1), name.size());
  std::atomic_ref(stored.kind).store(kind, std::memory_order_release);
  SetRecordBit(id, true);
  return id;
}

void NodeAllocator::FreeRecord(NodeId id) {
  NodeRecord& record = GetRecord(id);
  std::atomic_ref(record.kind).store(NodeKind::kFree, std::memory_order_release);
  SetRecordBit(id, false);
  AddFreeWords(id, record.word_count);
}

NodeId NodeAllocator::FindGap(uint32_t word_count) const {
  if (gaps_.empty()) return 0;
  NodeId first_id = 0;
  for (; word_count <= kMaxRecordWordCount; ++word_count) {
    const absl::btree_set<NodeId>& ids = gap_ids_by_word_count_[word_count];
    if (!ids.empty() && (first_id == 0 || *ids.begin() < first_id)) first_id = *ids.begin();
  }
  return first_id;
}

NodeId NodeAllocator::TakeFromGap(uint32_t word_count) {
  const NodeId id = FindGap(word_count);
  if (id == 0) return 0;
  const NodeId end_id = id + word_count;
  if (const uint32_t gap_word_count = EraseGap(gaps_.find(id)); gap_word_count > word_count)
    InsertGap(end_id, gap_word_count - word_count);
  NodeId next_id = id;
  while (next_id < end_id) next_id += GetRecord(next_id).word_count;
  // The remainder lies inside a free record, so the chain changes only with the second write.
  if (next_id > end_id) WriteFreeRecord(end_id, next_id - end_id);
  WriteFreeRecord(id, word_count);
  return id;
}

NodeId NodeAllocator::AppendFreeRecord(uint32_t word_count) {
  const NodeId id = storage_.end_id;
  if (id + word_count > storage_.GetWordLimit()) return 0;
  WriteFreeRecord(id, word_count);
  std::atomic_ref(storage_.end_id).store(id + word_count, std::memory_order_release);
  return id;
}

void NodeAllocator::WriteFreeRecord(NodeId id, uint32_t word_count) {
  GetRecord(id).kind = NodeKind::kFree;
  std::atomic_ref(GetRecord(id).word_count).store(word_count, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Later stores rely on the new chain.
}

void NodeAllocator::SetRecordBit(NodeId id, bool is_used) {
  if (id / 64 >= record_bitmap_.size()) record_bitmap_.resize(id / 64 + 1);
  const uint64_t mask = uint64_t{1} << id % 64;
  uint64_t& bits = record_bitmap_[id / 64];
  bits = is_used ? bits | mask : bits & ~mask;
}

void NodeAllocator::AddFreeWords(NodeId id, uint32_t word_count) {
  if (const auto next = gaps_.find(id + word_count); next != gaps_.end())
    word_count += EraseGap(next);
  if (auto previous = gaps_.lower_bound(id); previous != gaps_.begin()) {
    if (--previous; previous->first + previous->second == id) {
      id = previous->first;
      word_count += EraseGap(previous);
    }
  }
  if (id + word_count == storage_.end_id && word_count >= kMinTruncatedWordCount)
    return TruncateStorage(id);
  InsertGap(id, word_count);
}

void NodeAllocator::InsertGap(NodeId id, uint32_t word_count) {
  gaps_.emplace(id, word_count);
  gap_ids_by_word_count_[std::min(word_count, kMaxRecordWordCount)].insert(id);
}

uint32_t NodeAllocator::EraseGap(Gaps::iterator gap) {
  const uint32_t word_count = gap->second;
  gap_ids_by_word_count_[std::min(word_count, kMaxRecordWordCount)].erase(gap->first);
  gaps_.erase(gap);
  return word_count;
}

// Versions up to 0.5.0 expect zeros after the last record.
void NodeAllocator::TruncateStorage(NodeId end_id) {
  char* const begin = reinterpret_cast<char*>(storage_.words.data() + end_id);
  char* const end = reinterpret_cast<char*>(storage_.words.data() + storage_.end_id);
  std::atomic_ref(storage_.end_id).store(end_id, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const uintptr_t page_mask = getpagesize() - 1;
  char* const first_page = begin + (-reinterpret_cast<uintptr_t>(begin) & page_mask);
  char* const end_page = end - (reinterpret_cast<uintptr_t>(end) & page_mask);
  std::fill(begin, first_page, 0);
  std::fill(end_page, end, 0);
  if (madvise(first_page, end_page - first_page, MADV_REMOVE) != 0)
    std::fill(first_page, end_page, 0);
  record_bitmap_.resize(end_id / 64 + 1);
}

}  // namespace zenith
