// Notices changes to the files of an object store, at a cost that follows the number of changes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <string>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "base/status.h"

struct inotify_event;

namespace zenith {

// Uses inotify, so it sees what any process of this machine does, but neither decay of the medium
// nor another client of a network file system. It has no thread: the kernel queues the events until
// a method reads them. Before Start it reports nothing. Thread-safe.
class ObjectWatcher {
 public:
  struct Changes {
    absl::flat_hash_set<Hash> hashes;  // Of the files that were written, replaced or removed.
    bool is_incomplete = false;        // Any other file may have changed too.
  };

  explicit ObjectWatcher(std::string objects_directory)
      : objects_directory_(std::move(objects_directory)) {}

  Status Start();

  // Returns the changes since the previous call.
  Changes TakeChanges();
  bool HasChanged(const Hash& hash);

  // Runs `change`, which replaces or removes the file of `hash`, without reporting it.
  Status RunUnreported(const Hash& hash, absl::FunctionRef<Status()> change);

 private:
  // An empty `bucket_name` stands for the objects directory.
  Status AddWatch(const std::string& bucket_name) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReadEvents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordEvent(const inotify_event& event) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string objects_directory_;

  Mutex mutex_;
  FileDescriptor inotify_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<int, std::string> bucket_names_
      ABSL_GUARDED_BY(mutex_);  // By watch descriptor.
  absl::flat_hash_set<Hash> unreported_hashes_ ABSL_GUARDED_BY(mutex_);
  Changes changes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
