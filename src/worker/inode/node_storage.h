// The inode table's part of the shared state. Changing a structure in this file requires a new
// kSharedStateVersion.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <vector>

#include "worker/client.h"

namespace zenith {

// The FUSE node ID, which is the offset of the node's record in 8-byte words. 0 is no node.
using NodeId = uint32_t;
inline constexpr NodeId kRootNodeId = 1;

// A digest of what makes an inode distinct.
using NodeKey = std::array<uint64_t, 2>;

static_assert(std::is_trivially_copyable_v<Revision> && sizeof(Revision) == 56,
              "Revision is part of the layout that kSharedStateVersion names");

enum class NodeKind : uint8_t {
  kFree,
  kDirectory,
  kFile,      // A regular file or a symbolic link. Immutable, and shared between revisions.
  kNegative,  // A name that the kernel has cached as absent from a live directory.
  kRevision,  // The root of a pinned tree. Its name holds the bytes of a Revision.
  kVariable,  // No inode. Holds a value of InodeTable::SetVariable as its lookup count.
  // No inode. Its key is the index and the size of the InodeNumberTable in NodeStorage::words.
  // Versions up to 0.5.0 keep it, because its lookup count is 1.
  kNumberTable,
};

// How the inode number that users see is derived from the key. Hashes have 32 bits, for 32-bit
// programs. A file whose hash another file has takes the next value of its range.
enum class InodeNumbering : uint8_t {
  kKey,     // The first word of the key.
  kHashed,  // A hash of that word.
  kNodeId,  // Only for nodes that a version up to 0.5.0 has created.
  // For a hard link: hashes of the second word of the key, which all its names share.
  kFirstShared,
  kFirstRehashed = 128,    // Further hashes of the first word.
  kSharedKey = UINT8_MAX,  // For a hard link: the second word.
};

// Followed by `name_size` bytes of name. Each field is updated by a single store, and every state
// between two stores is valid, so a kill at any instruction leaves a usable table.
struct NodeRecord {
  uint8_t word_count;
  NodeKind kind;
  uint8_t name_size;
  bool is_cached;  // The kernel may hold a dentry for it in the live tree that never expires.
  // A live directory whose old attributes may still be in the kernel's inode, or an absent name
  // that is being evicted.
  bool is_settling;
  bool is_regular_file;  // If set, no path walk continues after this node.
  bool is_held;          // See NodeGraph::HoldNode. Reset by each mount daemon.
  InodeNumbering numbering;
  NodeId parent_id;
  NodeId revision_id;  // The kRevision node that it is read from, or 0 for the live revision.
  // A live directory has the switch sequence numbers since which it has had its last two listings.
  // A file has two hints instead, for which any value is valid.
  union {
    uint32_t listing_version;
    uint32_t layout_digest;  // The ComputeLayoutDigest of all its lookups, or 0 if they differed.
  };
  union {
    uint32_t previous_listing_version;
    uint32_t sent_page_count;  // Pages of content that were sent to the kernel. Saturates.
  };
  // Derived from the fields above, and rebuilt by each mount daemon.
  uint32_t reference_count;
  NodeId first_child_id;
  NodeId next_sibling_id;
  NodeId previous_sibling_id;
  uint64_t lookup_count;
  NodeKey key;

  std::string_view name() const { return {reinterpret_cast<const char*>(this + 1), name_size}; }
};

struct NodeStorage {
  static constexpr size_t kHistorySize = 1024;
  static constexpr size_t kMaxWordCount = size_t{1} << 29;

  // The number of `words` that records may use. No record starts at word 0.
  size_t GetWordLimit() const { return words[0] == 0 ? kMaxWordCount : words[0]; }
  void SetWordLimit(size_t word_count) { words[0] = word_count; }

  // Has number 0 until a daemon has served the mount.
  const Revision& GetLiveRevision() const { return history[sequence % kHistorySize]; }

  // Counts the switches; storing it is the switch. Indexes `history` modulo kHistorySize.
  uint32_t sequence;
  uint32_t end_id;
  std::array<Revision, kHistorySize> history;
  std::array<uint64_t, kMaxWordCount> words;
};

static_assert(sizeof(NodeRecord) == 64, "NodeRecord is part of the shared state's layout");

// Allocates records in a NodeStorage. Adjacent free records form a gap, and a new record takes the
// first gap that fits. So free memory serves names of any length, and collects at the end of the
// storage, where it is returned to the kernel. Not thread-safe.
//
// The storage stays a chain of records of at most kMaxRecordWordCount words, which all versions can
// follow. A free record may be as short as one word.
class NodeAllocator {
 public:
  // Adopts the records that `storage` already holds.
  explicit NodeAllocator(NodeStorage* storage);

  // An ID that was freed may lie inside another record, so check such an ID with HasRecord first.
  NodeRecord& GetRecord(NodeId id) const {
    return *reinterpret_cast<NodeRecord*>(&storage_.words[id]);
  }
  // True if a record in use starts at `id`.
  bool HasRecord(NodeId id) const {
    return id / 64 < record_bitmap_.size() && (record_bitmap_[id / 64] >> id % 64 & 1) != 0;
  }
  // Returns the first record in use from `id` on, or 0.
  NodeId FindNextRecord(NodeId id) const;
  // Returns the IDs of all records in use.
  std::vector<NodeId> ListRecords() const;
  // True if a record with a name of `name_size` bytes needs no new storage.
  bool HasFreeRecord(size_t name_size) const;
  // True if a record with the longest name would go into the last sixteenth of the storage.
  bool IsNearlyFull() const;
  // Stores a copy of `record` and `name` (at most 255 bytes). Returns 0 if the storage is full.
  NodeId AllocateRecord(NodeRecord record, std::string_view name);
  void FreeRecord(NodeId id);

 private:
  static constexpr uint32_t kMaxRecordWordCount = (sizeof(NodeRecord) + 256) / 8;
  using Gaps = absl::btree_map<NodeId, uint32_t>;  // Word counts by first word.

  // Returns the first gap of at least `word_count` words, or 0.
  NodeId FindGap(uint32_t word_count) const;
  // These two return the ID of a free record of `word_count` words, or 0.
  NodeId TakeFromGap(uint32_t word_count);
  NodeId AppendFreeRecord(uint32_t word_count);
  void WriteFreeRecord(NodeId id, uint32_t word_count);
  void SetRecordBit(NodeId id, bool is_used);
  // Merges the words with the adjacent gaps.
  void AddFreeWords(NodeId id, uint32_t word_count);
  void InsertGap(NodeId id, uint32_t word_count);
  uint32_t EraseGap(Gaps::iterator gap);
  void TruncateStorage(NodeId end_id);

  NodeStorage& storage_;
  std::vector<uint64_t> record_bitmap_;  // One bit per word.
  Gaps gaps_;
  // The last element also has the larger gaps.
  std::array<absl::btree_set<NodeId>, kMaxRecordWordCount + 1> gap_ids_by_word_count_;
};

}  // namespace zenith
