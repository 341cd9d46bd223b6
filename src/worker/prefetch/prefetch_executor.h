// The interface between the code that plans prefetching and the code that performs its I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "format/entry.h"
#include "worker/revision/revision.h"

namespace zenith {

// How far the data of a batch travels.
enum class PrefetchDepth {
  kProxyWhenIdle,  // Hints that wait for idle WAN capacity. Does nothing without a Zenith proxy.
  kProxy,          // Hints. Does nothing without a Zenith proxy.
  kSite,           // Hints to a Zenith proxy; from any other source, whole packs are fetched.
  kWorker,         // Into this worker's memory window and disk cache.
  kPageCache,      // Into the kernel's caches. Equals kWorker where preloading is unavailable.
};

struct PrefetchStep {
  enum class Kind {
    kLookup,   // Of a present or an absent name. If `entry` is a symlink, its target is read too.
    kListing,  // Of a whole directory.
    kRange,    // Of a regular file. Implies the lookup of `path`.
  };

  Kind kind = Kind::kLookup;
  // From the root, without a leading slash or a symlink before the last name. Only
  // PrefetchDepth::kPageCache uses it, so other depths ignore lookups and listings.
  std::string path;
  EntryPtr entry;  // The entry at `path`. Required for kRange, and otherwise optional.
  // For kRange. The range is clamped to the file and, for the page cache, extended to whole pages.
  uint64_t offset = 0;
  uint64_t length = 0;
  // The range is looked up and fetched but not stored, so that the job's read of it is observed.
  bool is_checkpoint = false;
};

// Steps start roughly in order. A block that several ranges of one batch share is decompressed
// once, and adjacent blocks share a request, so a batch should hold several MiB if it can.
struct PrefetchBatch {
  MountedTree tree;
  PrefetchDepth depth = PrefetchDepth::kWorker;
  std::vector<PrefetchStep> steps;
  // Whole objects, which start before `steps`: packs, or from kWorker on, catalogs and extent
  // pages.
  std::vector<ObjectRef> objects;
  // Optional. Unless the client stops first, runs once, when the batch has reached its depth, has
  // failed or was cancelled. It runs on the executor's thread, never inside Submit or Cancel. It
  // may call them, and must not block.
  std::function<void(const Status&)> on_done;
};

// Chosen by the caller. The executor keeps state only for jobs with unfinished batches.
using JobId = uint64_t;

// Runs the batches of each job and depth in order, and takes turns among the jobs. It skips what is
// already at the requested depth, and bounds its own memory: a batch may be of any size, and waits
// while the memory window is full. A failed fetch cancels the job's other batches, so that
// prefetching adds no load to an outage. Thread-safe; no method blocks.
class PrefetchExecutor {
 public:
  // The limit on the steps and objects of all unfinished batches.
  static constexpr size_t kMaxQueuedSteps = 1 << 17;

  virtual ~PrefetchExecutor() = default;

  // Returns false, and drops `batch` without calling on_done, if it would exceed kMaxQueuedSteps or
  // the executor has stopped.
  virtual bool Submit(JobId job, PrefetchBatch batch) = 0;

  // Drops the steps of `job` that have not started. Their batches end with kCancelled.
  virtual void Cancel(JobId job) = 0;

  // False if PrefetchDepth::kPageCache currently equals kWorker, so that no read is hidden.
  virtual bool CanFillPageCache() const = 0;
};

}  // namespace zenith
