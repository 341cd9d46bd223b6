#include "worker/inode/inode_numbers.h"

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <utility>

#include "base/logging.h"

namespace zenith {
namespace {

using enum InodeNumbering;

constexpr size_t kFirstSlotCount = 4096;

bool IsShared(InodeNumbering numbering) {
  return (numbering >= kFirstShared && numbering < kFirstRehashed) || numbering == kSharedKey;
}

InodeNumbering GetNextNumbering(InodeNumbering numbering) {
  if (numbering == kHashed) return kFirstRehashed;
  const InodeNumbering next{static_cast<uint8_t>(static_cast<uint8_t>(numbering) + 1)};
  return next == kFirstRehashed ? kSharedKey : next == kSharedKey ? kKey : next;
}

bool IsRecorded(InodeNumbering numbering) {
  return numbering != kKey && numbering != kSharedKey && numbering != kNodeId;
}

uint64_t GetIdentity(const NodeKey& key, InodeNumbering numbering) {
  return key[IsShared(numbering) ? 1 : 0];
}

uint32_t ComputeFingerprint(const NodeKey& key, InodeNumbering numbering) {
  return MixBits(GetIdentity(key, numbering)) >> 32;
}

size_t GetFirstIndex(std::span<const uint64_t> slots, uint32_t number) {
  return (MixBits(number) >> 32) * slots.size() >> 32;
}

// Returns the slot that has `number`, or else the empty one that it would get.
uint64_t& FindSlot(std::span<uint64_t> slots, uint32_t number) {
  size_t index = GetFirstIndex(slots, number);
  while (slots[index] != 0 && slots[index] >> 32 != number) {
    if (++index == slots.size()) index = 0;
  }
  return slots[index];
}

}  // namespace

uint64_t ComputeInodeNumber(const NodeKey& key, InodeNumbering numbering, NodeId id) {
  if (numbering == kNodeId) return id;
  uint64_t hash = GetIdentity(key, numbering);
  if (!IsRecorded(numbering)) return hash;
  if (numbering != kHashed) hash = MixBits(hash + static_cast<uint8_t>(numbering));
  // The result is above every node ID.
  return NodeStorage::kMaxWordCount + hash % (UINT32_MAX - NodeStorage::kMaxWordCount);
}

InodeNumbering InodeNumberTable::AssignNumbering(const NodeKey& key, bool is_hard_link) {
  for (InodeNumbering numbering = is_hard_link ? kFirstShared : kHashed; IsRecorded(numbering);
       numbering = GetNextNumbering(numbering)) {
    const Claim claim =
        ClaimNumber(ComputeInodeNumber(key, numbering), ComputeFingerprint(key, numbering));
    if (claim == Claim::kOwned) return numbering;
    if (claim == Claim::kFull) break;
  }
  if (!std::exchange(has_logged_full_, true)) {
    LogInfo(
        "the table of 32-bit inode numbers is full, so further files get 64-bit ones; a 32-bit "
        "program without large-file support needs a new mount to use those files");
  }
  return is_hard_link ? kSharedKey : kKey;
}

void InodeNumberTable::AdoptNumbers(const NodeAllocator& nodes, std::span<const NodeId> ids) {
  for (const NodeId id : ids) {
    const NodeRecord& record = nodes.GetRecord(id);
    if (!IsRecorded(record.numbering) || record.kind == NodeKind::kNegative) continue;
    ClaimNumber(ComputeInodeNumber(record.key, record.numbering),
                ComputeFingerprint(record.key, record.numbering));
  }
  // The numbers that a hard link has skipped stay taken, so that its other names skip them too.
  for (const NodeId id : ids) {
    const NodeRecord& record = nodes.GetRecord(id);
    if (!IsShared(record.numbering) || !IsRecorded(record.numbering)) continue;
    for (auto skipped = kFirstShared; skipped < record.numbering;
         skipped = GetNextNumbering(skipped)) {
      ClaimNumber(ComputeInodeNumber(record.key, skipped),
                  ~ComputeFingerprint(record.key, skipped));
    }
  }
}

InodeNumberTable::Claim InodeNumberTable::ClaimNumber(uint32_t number, uint32_t fingerprint) {
  if (words_.empty()) return Claim::kFull;
  absl::InlinedVector<std::span<uint64_t>, 16> tables;
  std::span<uint64_t> unused_words = words_.subspan(1);
  uint64_t capacity = 0;
  for (size_t size = kFirstSlotCount; capacity <= words_[0] && !unused_words.empty(); size *= 2) {
    tables.push_back(unused_words.first(std::min(size, unused_words.size())));
    unused_words = unused_words.subspan(tables.back().size());
    capacity += tables.back().size() * 3 / 4;
    // A new number misses the processor's cache in each table, so overlap those loads.
    __builtin_prefetch(&tables.back()[GetFirstIndex(tables.back(), number)]);
  }
  const uint64_t entry = uint64_t{number} << 32 | fingerprint;
  for (auto slots = tables.rbegin(); slots != tables.rend(); ++slots) {
    if (const uint64_t found = FindSlot(*slots, number); found != 0)
      return found == entry ? Claim::kOwned : Claim::kTaken;
  }
  if (capacity <= words_[0]) return Claim::kFull;
  // The count is stored first, so that no table ever has more entries than its capacity.
  ++words_[0];
  std::atomic_ref(FindSlot(tables.back(), number)).store(entry, std::memory_order_release);
  return Claim::kOwned;
}

}  // namespace zenith
