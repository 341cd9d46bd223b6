#pragma once

#include <linux/fuse.h>

#include <string_view>

#include "base/clock.h"
#include "worker/fuse/channel.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Manages the names that the kernel caches as absent from the live tree.
//
// A kernel that cannot invalidate negative dentries gets them with a timeout, and a switch waits
// until they have expired. Thread-safe.
class NegativeCache {
 public:
  static constexpr size_t kEvictionBatchCount = 1024;
  static constexpr Duration kEvictionTimeout = std::chrono::seconds(2);

  NegativeCache(InodeTable* table, const Channel* channel, const std::string& kernel_release)
      : table_(*table),
        channel_(*channel),
        needs_timeout_(InvalidatesOnlyPositiveEntries(kernel_release)) {}

  // Returns the reply to a LOOKUP of `name`, which `parent` lacks, and records it if it is cached.
  fuse_entry_out AddLookup(const Node& parent, std::string_view name, const NodeKey& key);

  // Call after invalidating negative dentries. Returns once the kernel no longer uses them.
  void WaitUntilExpired() const;

  // The kernel does not report the negative dentries that it drops, so their records are reclaimed
  // by dropping them all once the table is half full. EvictEntries waits for requests in flight,
  // and must run between InodeTable::BeginSwitch and EndSwitch.
  bool HasExcessEntries() const;
  // Each name waits for the lookups in its directory, and a switch waits for the eviction. So this
  // starts no further batch after `timeout`, and leaves the remaining names cached.
  Status EvictEntries(Duration timeout = kEvictionTimeout);

 private:
  InodeTable& table_;
  const Channel& channel_;
  const bool needs_timeout_;
};

}  // namespace zenith
