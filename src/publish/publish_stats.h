#pragma once

#include <atomic>
#include <cstdint>

namespace zenith {

// Counters that the stages of a publish increase. Any thread may read them at any time.
struct PublishStats {
  using Counter = std::atomic<uint64_t>;

  // What the sources hold.
  Counter file_count = 0;
  Counter directory_count = 0;
  Counter symlink_count = 0;
  Counter content_bytes = 0;

  // Entries, compared with the revision on which the publish started.
  Counter added_count = 0;
  Counter modified_count = 0;
  Counter removed_count = 0;

  // Content before compression. The rest of content_bytes is deduplicated or zero.
  Counter new_bytes = 0;
  Counter rewritten_bytes = 0;  // Known to the origin, and stored again for locality.

  // Objects that the origin lacked. A dry run counts them without sending them.
  Counter uploaded_object_count = 0;
  Counter uploaded_pack_bytes = 0;
  Counter uploaded_metadata_bytes = 0;
  std::atomic<bool> is_committing = false;  // Everything is read, and the commit is requested.
};

}  // namespace zenith
