// What the execution of prefetches needs from a mount in order to fill the kernel's caches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/shared_bytes.h"
#include "catalog/tree_reader.h"
#include "worker/prefetch/prefetch_batch.h"

namespace zenith {

class BlockCache;

struct PreloadFile {
  PrefetchDirectoryPtr directory;
  EntryPtr entry;
  std::array<uint64_t, 2> node_key{};
  bool is_read_whole = false;  // See PrefetchStep.
};

// Whole pages of a file. Only the file's last page may be partial.
struct PageRange {
  std::shared_ptr<const PreloadFile> file;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  absl::InlinedVector<FileExtent, 1> extents;  // Those that overlap the range.
  // If set, the range is one page that the job must request. StorePages passes its bytes to this
  // cache instead of the kernel, so that its blocks are decompressed only once.
  BlockCache* checkpoint_cache = nullptr;
};

// The verified stored bytes of blocks.
using BlockBytesMap = absl::flat_hash_map<Hash, SharedBytes>;

struct PreloadRequest {
  MountedTree tree;
  bool is_urgent = false;  // Its tasks overtake the others.
};

// Results of Hash::GetPrefix.
using BlockKeys = absl::InlinedVector<uint64_t, 2>;

// The steps whose use the kernel is to report.
struct WatchRequest {
  struct Item {
    const PrefetchStep* step = nullptr;
    BlockKeys proven_blocks;  // Those that every read of the file needs, and their packs.
  };
  // Gets the first access of each item, and `proven_blocks` after its first read.
  using Callback = std::function<void(const PrefetchDirectory&, std::span<const HiddenAccess>,
                                      std::span<const uint64_t> proven_blocks)>;

  std::vector<Item> items;  // In the order of their steps.
  bool includes_opens = false;
  Callback on_accesses;
};

// Whether a process other than the preload process has mapped a cached page.
enum class PageState : char { kUnknown, kUnmapped, kMapped };

// Asks which stored pages other processes have mapped.
struct MappingProbe {
  struct File {
    PrefetchDirectoryPtr directory;
    std::string name;
    uint64_t key = 0;  // Of PreloadFile::node_key.
  };
  struct Range {
    std::shared_ptr<const File> file;
    uint64_t first_page_index = 0;
    uint64_t page_count = 0;
  };

  MountedTree tree;
  std::vector<Range> ranges;  // Those of one file are adjacent.
};

// Best effort. Thread-safe; no method blocks. `on_done` runs once, on any thread.
class PreloadTarget {
 public:
  virtual ~PreloadTarget() = default;

  virtual bool IsAvailable() const = 0;
  // False if a WatchRequest would have no effect.
  virtual bool CanWatchAccesses() = 0;

  // Makes the kernel cache the names, listings and symlinks of `steps`, which must stay valid until
  // `on_done`, and starts `watches`.
  virtual void LookUpSteps(const PreloadRequest& request, std::span<const PrefetchStep> steps,
                           WatchRequest watches, std::function<void()> on_done) = 0;

  // Returns the parts of a range of the file of `step` that are neither cached nor claimed, without
  // extents, and claims them. The caller must pass them to StorePages.
  virtual std::vector<PageRange> ClaimPages(const PrefetchStep& step, uint64_t offset,
                                            uint64_t end_offset) = 0;

  // Stores `ranges` in the page cache, except where `blocks` lacks a block or the kernel the inode.
  virtual void StorePages(const PreloadRequest& request, std::vector<PageRange> ranges,
                          BlockBytesMap blocks, std::function<void()> on_done) = 0;

  // `on_done` gets the state of each page of `probe`, or after a failure none. Concurrent probes
  // would find each other's mappings, so wait for `on_done` before the next call.
  virtual void ProbeMappings(const MappingProbe& probe,
                             std::function<void(std::vector<PageState>)> on_done) = 0;
};

}  // namespace zenith
