#pragma once

#include <atomic>
#include <cstdint>

#include "publish/path_sample.h"
#include "publish/review/change_summary.h"

namespace zenith {

// Counters that the stages of a publish increase. Any thread may read them at any time,
// except for the ChangeSummary, which is complete only once the publish has returned.
struct PublishStats : ChangeSummary {
  using Counter = std::atomic<uint64_t>;

  // What the sources hold.
  Counter file_count = 0;
  Counter directory_count = 0;
  Counter symlink_count = 0;
  Counter content_bytes = 0;

  // What the sources hold, but a repository cannot.
  PathSample skipped_special_files;
  PathSample owner_only_tops;          // Top directories of sources that only their owner can read.
  PathSample dropped_attributes;       // Entries that had extended attributes or ACLs.
  PathSample separated_hard_links;     // Names that format version 1 stores as separate files.
  PathSample omitted_private_entries;  // Of an image.

  // Content before compression. The rest of content_bytes is deduplicated or zero.
  Counter new_bytes = 0;
  Counter rewritten_bytes = 0;    // Known to the origin, and stored again for locality.
  Counter traced_bytes = 0;       // Laid out by traces, in new start blocks or existing ones.
  Counter start_block_bytes = 0;  // Stored in new start blocks.
  Counter matched_bytes = 0;      // Of deltas, and kept in the blocks of their predecessors.

  Counter compacted_pack_bytes = 0;  // The size of the packs that a compaction replaces.

  // Objects that the origin lacked. A dry run counts them without sending them.
  Counter uploaded_object_count = 0;
  Counter uploaded_pack_bytes = 0;
  Counter uploaded_metadata_bytes = 0;
  std::atomic<bool> is_committing = false;  // Everything is read, and the commit is requested.
};

}  // namespace zenith
