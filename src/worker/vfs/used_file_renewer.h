#pragma once

#include <atomic>
#include <vector>

#include "worker/vfs/mount_context.h"
#include "worker/vfs/use_watches.h"

namespace zenith {

// The disk cache sees no read that the page cache answers, so it would evict the most used files
// first. While it fills, this class sets a one-shot inotify watch on each file with cached pages.
// After the next eighth of the bytes or entries, it renews the blocks of the files whose watch has
// fired (journal/disk-cache.md). No program waits for it. All methods but IsRoundDue block, and
// belong to one thread.
class UsedFileRenewer {
 public:
  explicit UsedFileRenewer(MountContext* context) : context_(*context) {}

  // Thread-safe.
  bool IsRoundDue() const;
  // Renews the used files and removes all watches, each of which keeps an inode in the kernel.
  // Returns false if no round was running.
  bool EndRound();
  // Call EndRound first. See UseWatches::AddWatches.
  Status BeginRound(const StatusOr<FileDescriptor>& mount_root, std::vector<HeldFile> files,
                    FileHolder& holder);

 private:
  // True if `zenith prefetch` has read during this round. Copies would evict what it has stored.
  bool IsCacheBeingWarmed() const;
  // Returns the bytes that the disk cache has copied.
  uint64_t RenewFile(const NodeKey& key, const std::vector<Revision>& kept_revisions,
                     uint64_t max_bytes) const;

  MountContext& context_;
  std::atomic<uint64_t> round_start_bytes_ = 0;        // Of DiskCacheUsage::written_bytes.
  std::atomic<uint64_t> round_start_entry_count_ = 0;  // Of its added_entry_count.
  uint64_t round_start_warming_count_ = 0;             // Of MountContext::warming_read_count.
  UseWatches watches_;
};

}  // namespace zenith
