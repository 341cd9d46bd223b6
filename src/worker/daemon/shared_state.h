#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "worker/fuse/request_journal.h"
#include "worker/inode/node_storage.h"
#include "worker/revision/shared_trust_record.h"
#include "worker/revision/signer_history.h"

namespace zenith {

// Versions the layout below, the node keys and the listing cookies. A running mount can be handed
// only to a program with the same version.
inline constexpr uint64_t kSharedStateVersion = 2;

// The state of a mount that outlives its daemon processes. It starts as all zeros.
struct SharedState {
  uint64_t version;
  uint64_t device_number;  // The st_dev of the mount.
  uint64_t restart_count;  // Daemons that replaced another.
  uint64_t failed_reload_count;
  bool has_started;                     // A daemon has served the mount.
  std::array<char, 2048> start_error;   // Why the last daemon did not start; NUL-terminated.
  uint8_t reload_marker;                // See TryBeginReload.
  bool omits_live_tree;                 // Fixed by the first daemon.
  bool checks_callers;                  // See LiveTreeGuard.
  uint32_t variant_digest;              // Of the VariantLinks that the kernel has cached.
  SignerHistory signers;                // Version 0.3.0 and older leave it unchanged.
  std::atomic<bool> hides_set_id_bits;  // See AttributeEncoder.
  // In either case, the kernel may have stopped asking for extended attributes for good.
  bool has_served_format_1;
  bool omits_attributes;
  JournalStorage journal;
  SharedTrustRecord trust_record;  // Unused journal slots in version 0.3.0 and older.
  NodeStorage nodes;
};

static_assert(offsetof(SharedState, variant_digest) == 2084, "a new layout needs a new version");
static_assert(offsetof(SharedState, journal) == 4096, "a new layout needs a new version");
static_assert(offsetof(SharedState, nodes) == 69476352, "a new layout needs a new version");

// Marks a reload as in progress, and returns false if one already is. The mark ends with EndReload,
// or atomically with an increment of `failed_reload_count`. Any thread or process may call these.
bool TryBeginReload(SharedState& state);
void EndReload(SharedState& state);

// A SharedState mapped from an anonymous, sparse memory file: only the pages in use cost memory.
// Under `ulimit -v` or `-f`, the file ends early and the inode table is that much smaller.
class SharedStateFile {
 public:
  static StatusOr<SharedStateFile> Create();
  // Fails if `descriptor` holds a state of another version.
  static StatusOr<SharedStateFile> Open(FileDescriptor descriptor);

  SharedState& state() const { return *state_; }
  int descriptor() const { return descriptor_.get(); }

 private:
  struct Unmapper {
    void operator()(SharedState* state) const;
    size_t size_bytes;
  };

  SharedStateFile(FileDescriptor descriptor, SharedState* state, size_t size_bytes)
      : descriptor_(std::move(descriptor)), state_(state, {size_bytes}) {}

  FileDescriptor descriptor_;
  std::unique_ptr<SharedState, Unmapper> state_;
};

}  // namespace zenith
