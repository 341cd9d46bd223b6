// Gives each file of a mount an inode number that no other file ever gets, although programs
// remember numbers after the kernel has dropped their inodes (journal/inode-numbers.md).
#pragma once

#include <cstdint>
#include <span>

#include "worker/inode/node_storage.h"

namespace zenith {

// `id` is used only for InodeNumbering::kNodeId.
uint64_t ComputeInodeNumber(const NodeKey& key, InodeNumbering numbering, NodeId id = 0);

// Records each 32-bit number that the mount has assigned, with a fingerprint of its file. Once it
// is full, further files get 64-bit numbers. It uses 11 to 22 bytes for each number, and survives a
// kill at any instruction. Not thread-safe.
class InodeNumberTable {
 public:
  // `words` are zeros, or those of an earlier instance. They may be empty.
  explicit InodeNumberTable(std::span<uint64_t> words = {}) : words_(words) {}

  // Returns the same result for the life of `words`, and for all names of a hard link.
  InodeNumbering AssignNumbering(const NodeKey& key, bool is_hard_link);
  // Reserves the numbers of the nodes `ids`, which a version without this table may have created.
  void AdoptNumbers(const NodeAllocator& nodes, std::span<const NodeId> ids);

 private:
  enum class Claim { kOwned, kTaken, kFull };

  Claim ClaimNumber(uint32_t number, uint32_t fingerprint);

  // The number of entries, and then hash tables of doubling sizes, which fill up in turn. So only
  // the pages of the used tables cost memory, and no entry ever moves.
  std::span<uint64_t> words_;
  bool has_logged_full_ = false;
};

}  // namespace zenith
