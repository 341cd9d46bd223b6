// The durable store of immutable objects behind a repository's objects/ directory.
#pragma once

#include <array>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "format/object_ref.h"

namespace zenith {

// Put writes a staging file and returns. Background threads flush many staging files at once and
// then rename them, so a file under objects/ is never torn, whether by a crash, a power loss or a
// full disk. An object is readable as soon as Put returns, and durable after the next Sync.
//
// NotFound always means that the object is absent; an I/O error never has that code. Thread-safe.
class ObjectStore {
 public:
  // Both directories must exist on one filesystem. Files left in `staging_directory` are removed.
  static absl::StatusOr<std::unique_ptr<ObjectStore>> Open(FileSystem* file_system,
                                                           std::string objects_directory,
                                                           std::string staging_directory);
  ~ObjectStore();

  // `hash` must be the SHA-256 of `bytes`. Replaces a damaged copy and leaves an intact one alone.
  // Blocks while too many objects wait to be flushed.
  absl::Status Put(const Hash& hash, std::string_view bytes);

  // Makes every present object durable in two rounds of parallel flushes, however many there are.
  // An object whose flush fails becomes absent again; the next Sync reports that once.
  absl::Status Sync();

  // Whether a file of the right size is present. Does not read it.
  absl::StatusOr<bool> Contains(const ObjectRef& object);

  // Returns the verified bytes, or DataLoss if they are damaged.
  absl::StatusOr<std::string> Get(const ObjectRef& object);

  // Returns `size` bytes at `offset`, unverified.
  absl::StatusOr<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size);
};

}  // namespace zenith
