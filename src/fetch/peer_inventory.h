// Which parts of which objects a worker has downloaded: its own log, and its copy of a peer's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "fetch/fetcher.h"
#include "http/peer_protocol.h"

namespace zenith {

// The latest kMaxInventoryEntries downloads of the last minutes. No I/O; not thread-safe.
class InventoryLog {
 public:
  static constexpr std::chrono::minutes kEntryLifetime{10};

  // `blocks` are in ascending order.
  void RecordDownload(ObjectKey object, std::span<const BlockRange> blocks, MonotonicTime now);

  // An index that this log has not reached is from before a restart, and counts as zero.
  InventoryUpdate GetUpdate(uint64_t from_index, MonotonicTime now);
  uint64_t end_index() const { return first_index_ + downloads_.size(); }

 private:
  struct Download {
    InventoryEntry entry;
    MonotonicTime time;
  };

  void RemoveOldEntries(MonotonicTime now);

  std::deque<Download> downloads_;
  uint64_t first_index_ = 0;
};

// What a peer claims to have. Starts afresh after twice kMaxInventoryEntries. Not thread-safe.
class PeerInventory {
 public:
  void AddEntries(std::span<const InventoryEntry> entries);

  // Returns the sum of the sizes of the `blocks` of `object` that the peer has.
  uint64_t CountHeldBytes(ObjectKey object, std::span<const BlockRange> blocks) const;

 private:
  // Ascending, and neither overlapping nor adjacent.
  absl::flat_hash_map<ObjectKey, std::vector<ByteRange>> ranges_;
  size_t entry_count_ = 0;
};

}  // namespace zenith
