// The one budget that sizes every cache, window and queue of a mount.

#pragma once

#include <cstdint>

namespace zenith {

struct MemoryShare {
  uint64_t max_mib = 0;  // The size on a mount that has enough memory.
  // Below max_mib, the size is proportional to this and to the limit.
  uint64_t weight_mib = max_mib;
};
inline constexpr MemoryShare kCatalogMemory{48};        // Decoded catalogs and extent pages.
inline constexpr MemoryShare kDecodedBlockMemory{32};   // Plus what catalogs leave unused.
inline constexpr MemoryShare kFetchedBlockMemory{24};   // Verified blocks, still compressed.
inline constexpr MemoryShare kWriteBacklogMemory{40};   // Blocks on their way to the disk cache.
inline constexpr MemoryShare kDownloadMemory{40, 16};   // Blocks on their way to waiting reads.
inline constexpr MemoryShare kRecorderMemory{128, 64};  // The traces that jobs record.
inline constexpr MemoryShare kPeerUploadMemory{32};     // Blocks on their way to other workers.
inline constexpr MemoryShare kPageMapMemory{8};         // The model of the page cache.
inline constexpr MemoryShare kWatchMemory{32, 8};       // Preloaded files that are not read yet.
inline constexpr MemoryShare kNameFilterMemory{8, 2};   // Names of listed directories.
inline constexpr MemoryShare kCacheIndexMemory{128};    // The index of the disk cache.
inline constexpr MemoryShare kHistoryMemory{128, 16};   // The reads that heuristics remember.
// These shrink last, because without them a job sends a request for every file.
inline constexpr MemoryShare kPrefetchWindowMemory{24, 48};  // Blocks waiting to be preloaded.
inline constexpr MemoryShare kPreloadBlockMemory{12, 24};    // Decoded, in the preload process.
inline constexpr MemoryShare kTraceMemory{64, 112};          // The traces that jobs replay.

// Returns the bytes of `share` for a mount that may use `limit_bytes`. The shares together leave
// room for the kernel's caches and the allocator's overhead.
uint64_t ComputeShareBytes(MemoryShare share, uint64_t limit_bytes);

// Like ComputeShareBytes, for the limit that this process had at its first call. Thread-safe.
uint64_t GetShareBytes(MemoryShare share);

// Returns the sum of the shares whose blocks lie in response buffers. See SetResponseMemoryLimit.
uint64_t GetResponseMemoryBytes();

// True if the limit of GetShareBytes is so low that the kernel reclaims the mount's pages and
// inodes while a job starts.
bool IsMemoryScarce();

// Returns how many inodes a mount with `limit_bytes` lets the kernel keep.
uint64_t ComputeMaxInodeCount(uint64_t limit_bytes);
// Likewise, for the limit of GetShareBytes.
uint64_t GetMaxInodeCount();

// Returns how much page cache may be filled ahead of jobs. Those pages count against the mount's
// cgroup, which also holds the pages that jobs have read, their inodes and the disk cache's writes.
// Its reclaim would evict a longer lookahead before its use.
uint64_t GetPageCacheLookaheadBytes();

// True while over an eighth of the cgroup's limit is locked. A job that locks preloaded pages makes
// them unreclaimable in the mount's cgroup, so none may be added. Pages that a job reads itself
// count against its own. Reads /sys at most every 20 ms. Thread-safe.
bool HasExcessLockedMemory();

}  // namespace zenith
