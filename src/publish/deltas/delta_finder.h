// Compares new content with its predecessors, whose blocks it downloads from the origin.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "publish/deltas/delta.h"
#include "publish/origin_client.h"

namespace zenith {

// A range of a new file.
struct DeltaTarget {
  const Entry* base = nullptr;  // A published file that is not empty.
  uint64_t file_size = 0;
  uint64_t offset = 0;
  std::string_view content;
  Matches* matches = nullptr;  // Receives the result.
};

// Whether `entry`, which may be null, can be the base of a DeltaTarget.
inline bool CanBeDeltaBase(const Entry* entry) {
  return entry != nullptr && entry->is_file() && entry->size > 0;
}

// Returns the stored extents of a range of `file`, cut to that range. A corrupt file has none.
Matches ListStoredExtents(const TreeReader& reader, const Entry& file, uint64_t offset,
                          uint64_t size);

// With kSampleFirst, many targets are compared only if one of a sample is similar.
enum class Sampling : uint8_t { kCompareAll, kSampleFirst };

// Thread-safe. The arguments must outlive it.
class DeltaFinder {
 public:
  DeltaFinder(OriginClient& origin, const TreeReader& reader, bool is_disabled)
      : origin_(origin), reader_(reader), is_enabled_(!is_disabled) {}

  // Whether the publish may write new deltas. The first call asks the origin.
  bool IsEnabled();
  // Must precede every other call.
  void Disable() { is_enabled_ = false; }

  // Sets the matches of `targets`, which then satisfy PreserveScanWindows. The targets of one file
  // must be adjacent, in ascending order, and within kSegmentBytes. If a predecessor cannot be
  // read, it logs one warning and finds fewer matches. Leases the packs of the matches.
  Status FindMatches(std::span<const DeltaTarget> targets, Sampling sampling);

  // Removes from each of `lists` the extents in packs that the origin has lost, and leases the
  // other packs. Sends no request if all of them are leased already.
  Status RemoveLostExtents(std::span<Matches* const> lists);
  // Records that the origin has named `copies`, and thus leased their packs.
  void AddLeasedCopies(std::span<const Extent> copies);

 private:
  Status CompareTargets(std::span<const DeltaTarget> targets, Sampling sampling);

  OriginClient& origin_;
  const TreeReader& reader_;
  std::once_flag origin_check_;
  bool is_enabled_;
  std::atomic<bool> has_warned_ = false;
  Mutex mutex_;
  RecentMap<ObjectRef, bool> leased_packs_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace zenith
