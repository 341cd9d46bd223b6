#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <string_view>

#include "worker/fuse/channel.h"
#include "worker/vfs/inode_table.h"

namespace zenith {

// Manages the names that the kernel caches as absent from the live tree.
//
// Linux 6.19 to 7.1 ignore the invalidation of a negative dentry. Such a kernel, which is detected
// by its behaviour, gets negative dentries with a timeout, and a switch waits until they have
// expired. Thread-safe.
class NegativeCache {
 public:
  NegativeCache(InodeTable* table, const Channel* channel) : table_(*table), channel_(*channel) {}

  // Tests the kernel; until then, negative dentries have a timeout. Waits for requests in flight.
  void ProbeKernel();
  // Call for each LOOKUP of a name over kMaxNameBytes.
  void ObserveOverlongName(std::string_view name);

  // Returns the reply to a LOOKUP of `name`, which `parent` lacks, and records it if it is cached.
  fuse_entry_out AddLookup(const Node& parent, std::string_view name, const NodeKey& key);

  // Call after invalidating negative dentries. Returns once the kernel no longer uses them.
  void WaitUntilExpired() const;

  // The kernel does not report the negative dentries that it drops, so their records are reclaimed
  // by dropping them all once the table is half full. EvictEntries waits for requests in flight,
  // and must run between InodeTable::BeginSwitch and EndSwitch.
  bool HasExcessEntries() const;
  Status EvictEntries();

 private:
  InodeTable& table_;
  const Channel& channel_;
  std::atomic<bool> has_seen_barrier_lookup_ = false;
  std::atomic<bool> needs_timeout_ = true;
};

}  // namespace zenith
