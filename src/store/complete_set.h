// The persistent set of objects that are durable together with everything that they reach.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/file_system.h"
#include "base/mutex.h"
#include "format/references.h"

namespace zenith {

// A walk of a Merkle tree stops at members of this set, so it costs in proportion to the change.
//
// Forgetting a member only costs a longer walk. Additions are therefore appended to a log without a
// flush, and a torn or corrupt record is skipped. Removals are durable. Holds about 60 bytes of
// memory per member, and packs are never members. Thread-safe.
class CompleteSet {
 public:
  static StatusOr<std::unique_ptr<CompleteSet>> Open(FileSystem* file_system, std::string path);

  bool Contains(const ObjectRef& object) const;
  std::optional<Reference> Find(const Hash& hash) const;

  // Every object that `references` reach must already be durable.
  void Add(std::span<const Reference> references);

  // Durably removes the members that `should_retain` rejects. Call it before deleting anything that
  // they reach. It succeeds on a full disk too.
  Status RetainOnly(const std::function<bool(const Reference&)>& should_retain);

 private:
  struct Member {
    uint32_t size = 0;
    ObjectKind kind = ObjectKind::kCatalog;
  };

  CompleteSet(FileSystem* file_system, std::string path)
      : file_system_(*file_system), path_(std::move(path)) {}

  Status Load() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status Append(std::string_view records);

  FileSystem& file_system_;
  const std::string path_;

  mutable Mutex mutex_;  // Also guards the log file.
  absl::flat_hash_map<Hash, Member> members_ ABSL_GUARDED_BY(mutex_);
  bool has_unsaved_removal_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace zenith
