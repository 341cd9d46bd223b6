#pragma once

#include <atomic>

#include "worker/prefetch/heuristics/library_predictor.h"
#include "worker/prefetch/prefetch_batch.h"

namespace zenith {

// What the reads of one job have shown about the files that no trace holds. Thread-safe.
struct ReadPattern {
  // A smaller file has no more than two or three blocks.
  static constexpr uint64_t kMinLargeFileBytes = 256 * kKiB;
  static constexpr uint64_t kMaxWholeFileBytes = 32 * kMiB;

  static bool IsLargeBinary(const Entry& file) {
    return file.size >= kMinLargeFileBytes && MayBeElfFile(file);
  }
  // True if the job, should it open `entry`, is expected to read all of it.
  bool IsReadWhole(const Entry& entry) const { return IsReadWhole(entry, reads_binaries_whole); }
  static bool IsReadWhole(const Entry& entry, bool includes_large_binaries) {
    return entry.is_file() && entry.size > 0 && entry.size <= kMaxWholeFileBytes &&
           (includes_large_binaries || !IsLargeBinary(entry));
  }

  std::atomic<bool> is_dense = false;      // It reads most files of the packages that it enters.
  std::atomic<bool> is_unordered = false;  // It has traces, but follows the order of none.
  std::atomic<bool> reads_binaries_whole = false;  // Most programs map only parts of them.
};

inline PrefetchStep MakeWholeFileStep(PrefetchDirectoryPtr directory, EntryPtr file) {
  const uint64_t size = file->size;
  return {PrefetchStep::Kind::kRange, std::move(directory), std::move(file), 0, size,
          /*is_file_read_whole=*/true};
}

}  // namespace zenith
