// What predictors pass to the executor.

#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "format/entry.h"
#include "http/protocol.h"
#include "worker/prefetch/waste_budget.h"
#include "worker/revision/revision.h"

namespace zenith {

// How far the data of a prediction travels.
enum class PrefetchTarget {
  kSite,       // Hints to a Zenith proxy; for other sources, see RequestPacks.
  kWorker,     // Into this worker's memory window and disk cache.
  kPageCache,  // Into the kernel's caches. Equals kWorker where preloading is unavailable.
};

// One predictor's predictions for one job. The executor drops the batches of a destroyed stream.
struct PrefetchStream {
  uint64_t GetAvailableBytes() const { return budget->GetAvailableBytes(limits); }
  bool HasSpareBudget() const { return GetAvailableBytes() > limits.initial_bytes / 2; }

  PrefetchTarget target = PrefetchTarget::kWorker;
  // The executor spends it, and confirms what the job reads. Streams may share it.
  std::shared_ptr<WasteBudget> budget = std::make_shared<WasteBudget>();
  WasteBudget::Limits limits;  // Without limits, a stream is not charged and has no checkpoints.
  // The job is about to read these bytes, so they overtake those of other streams.
  bool is_urgent = false;
  // For kWorker: the blocks of a guess are also decompressed, and read from the disk cache for
  // that.
  bool should_decode = false;
  HintPriority hint_priority = HintPriority::kNormal;  // For guesses to kSite.
  // For kSite: hints name only the predicted blocks. A stream that reaches each pack in many small
  // batches would split it into as many WAN requests.
  bool hints_ranges = false;
};
using PrefetchStreamPtr = std::shared_ptr<const PrefetchStream>;

inline PrefetchStreamPtr MakeStream(PrefetchStream stream) {
  return std::make_shared<const PrefetchStream>(std::move(stream));
}

struct PrefetchDirectory {
  std::string path;         // From the root, without a leading slash or a symlink.
  uint64_t name_count = 0;  // Of its listing.
};
using PrefetchDirectoryPtr = std::shared_ptr<const PrefetchDirectory>;

// Only PrefetchTarget::kPageCache uses names, so other targets ignore lookups and listings.
struct PrefetchStep {
  enum class Kind {
    kLookup,   // Of a present or an absent name. If `entry` is a symlink, its target is read too.
    kListing,  // Of all of `directory`.
    kRange,    // Of a regular file. Implies its lookup.
  };
  static constexpr uint32_t kNoTraceUnit = UINT32_MAX;

  // Empty for kListing.
  std::string_view GetName() const { return entry != nullptr ? entry->name : absent_name; }

  Kind kind = Kind::kLookup;
  // Consecutive steps with the same pointer share one path walk, and at most one listing.
  PrefetchDirectoryPtr directory;
  EntryPtr entry;  // Null for kListing and for an absent name.
  // For kRange. The range is clamped to the file. For the page cache, it is extended to whole
  // pages, and then to the other pages of its blocks, which are decompressed anyway.
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_file_read_whole = false;     // The job is expected to read every page of the file.
  uint32_t trace_unit = kNoTraceUnit;  // See HiddenAccess.
  std::string absent_name;
};

// A process has used a preloaded file or listing, for which the kernel sent no request.
struct HiddenAccess {
  std::string_view name;  // Empty for a listing. Valid during the callback only.
  uint64_t file_size = 0;
  uint32_t trace_unit = PrefetchStep::kNoTraceUnit;  // Of the step that preloaded the file.
  // This is no access. The mount has stopped watching files of the directory that may yet be read.
  bool is_lost = false;
};
// Receives consecutive accesses in one directory. Must not block.
using HiddenAccessCallback =
    std::function<void(const PrefetchDirectory& directory, std::span<const HiddenAccess> accesses)>;

// Steps start roughly in order. A block that several ranges of one batch share is decompressed
// once, and adjacent blocks share a request, so a batch should hold several MiB if it can.
struct PrefetchBatch {
  MountedTree tree;
  std::vector<PrefetchStep> steps;
  // These start before `steps`. MakeWholeObjectBlock turns a pack, a catalog or an extent page into
  // a block.
  std::vector<BlockRef> blocks;
  // Both are optional, and run on the executor's thread. They may call Submit, and must not block.
  // Runs when the last step has started, unless the batch fails or is dropped before.
  std::function<void()> on_started;
  // Unless the client stops first, runs once, when the batch has reached its target, has failed or
  // was dropped.
  std::function<void(const Status&)> on_done;
  // Optional. Runs on any thread, a few milliseconds after the first read(2) of a preloaded file.
  // It also runs without accesses when mapped pages have increased the budget.
  HiddenAccessCallback on_hidden_accesses;
  // The job's order is unknown, so that only a growing budget gets ahead of it.
  // `on_hidden_accesses` also gets listings.
  bool is_unordered = false;
  // No trace holds these steps, so `on_hidden_accesses` also gets files that are only
  // opened, as for mmap. Where that is impossible, the target is kWorker.
  bool is_untraced = false;
};

}  // namespace zenith
