#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "base/file_system.h"
#include "base/mutex.h"
#include "catalog/tree_reader.h"
#include "publish/origin_client.h"

namespace zenith {

// The origin's catalogs, plus those of a change that is not committed yet. Beyond 32 MiB, these
// spill to an unnamed file in $TMPDIR. Thread-safe. `origin` must outlive it.
class DraftStore {
 public:
  explicit DraftStore(OriginClient& origin);
  DraftStore(const DraftStore&) = delete;
  DraftStore& operator=(const DraftStore&) = delete;

  OriginClient& origin() const { return origin_; }
  const TreeReader& reader() const { return reader_; }
  // Keeps an object for reader(), and does not upload it.
  const ObjectWriter& writer() const { return writer_; }

  // Returns the entry at `path` in the origin's base revision, or null.
  StatusOr<EntryPtr> LookUpBase(const TreePath& path) const;

 private:
  std::optional<Manifest> GetLaterManifest();
  Status KeepObject(const ObjectRef& object, std::string bytes);
  StatusOr<std::string> LoadObject(const ObjectRef& object);

  OriginClient& origin_;
  const TreeReader reader_;
  const ObjectWriter writer_;

  Mutex mutex_;
  absl::flat_hash_map<ObjectRef, std::string> memory_objects_ ABSL_GUARDED_BY(mutex_);
  uint64_t memory_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::unique_ptr<File> spool_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<ObjectRef, uint64_t> spool_offsets_ ABSL_GUARDED_BY(mutex_);
  uint64_t spool_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // One with a purge after the base revision, once a load has needed it.
  std::optional<Manifest> later_manifest_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
