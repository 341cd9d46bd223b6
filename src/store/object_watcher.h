// Notices changes to the files of an object store, at a cost that follows the number of changes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>

#include "base/file_descriptor.h"
#include "base/hash.h"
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
  // These need mutex_. An empty `bucket_name` stands for the objects directory.
  Status AddWatch(const std::string& bucket_name);
  void ReadEvents();
  void RecordEvent(const inotify_event& event);

  const std::string objects_directory_;

  std::mutex mutex_;  // Guards the members below.
  FileDescriptor inotify_;
  absl::flat_hash_map<int, std::string> bucket_names_;  // By watch descriptor.
  absl::flat_hash_set<Hash> unreported_hashes_;
  Changes changes_;
};

}  // namespace zenith
