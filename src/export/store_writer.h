// Adds objects to a store of `zenith export`. See docs/format.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/file_system.h"
#include "base/mutex.h"
#include "format/export_index.h"

namespace zenith {

// The numbers of retained revisions, each with a root catalog that it had before a purge. A mount
// keeps the root with which it has first shown a revision.
using EarlierRoots = std::set<std::pair<uint64_t, Hash>>;

// It appends only to new segments, so readers notice nothing before Commit. The objects of a writer
// that did not commit are available to the next one. Find, ReadRange and Add are thread-safe.
class StoreWriter {
 public:
  // Creates and locks `store`. Refuses a directory that holds anything else.
  static StatusOr<std::unique_ptr<StoreWriter>> Open(const std::string& store);

  // Has no revision if the store is new. Its `objects` are empty.
  const ExportIndex& previous_index() const { return previous_index_; }

  // Returns those of the last SaveEarlierRoots that had any.
  StatusOr<EarlierRoots> LoadEarlierRoots() const;
  // Call before Commit. Only exports read them, so they are not part of the index.
  Status SaveEarlierRoots(const EarlierRoots& roots) const;

  // Returns the verified bytes, or nullopt if they are absent or corrupt.
  std::optional<std::string> Find(const ObjectRef& object);
  // Returns `size` unverified bytes at `offset` of `object`.
  StatusOr<std::string> ReadRange(const ObjectRef& object, uint64_t offset, uint64_t size);
  // `bytes` are verified.
  Status Add(const ObjectRef& object, std::string_view bytes);

  // Makes `index` durable and visible, with the store's objects. With `should_prune`, it then
  // deletes those that this writer has neither found nor added.
  Status Commit(ExportIndex index, bool should_prune);

 private:
  struct Location {
    ExportedObject exported;
    bool is_committed = false;
    bool is_used = false;
  };

  StoreWriter(std::string store, FileDescriptor lock)
      : store_(std::move(store)), lock_(std::move(lock)) {}

  Status LoadLocations();
  Status RecoverSegment(uint64_t segment_number);
  // Copies the used objects out of the segments that hold anything else.
  Status CompactSegments();
  std::vector<Location> ListLocations();
  StatusOr<std::vector<uint64_t>> ListSegmentNumbers() const;

  const std::string store_;
  const FileDescriptor lock_;
  ExportIndex previous_index_;

  Mutex mutex_;
  absl::flat_hash_map<Hash, Location> locations_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_segment_number_ ABSL_GUARDED_BY(mutex_) = 0;
  std::unique_ptr<File> segment_ ABSL_GUARDED_BY(mutex_);  // Null until it has an object.
  uint64_t segment_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
