// Binds each URL of the confirming replicas to one server. See docs/replication.md.
#pragma once

#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "base/mutex.h"
#include "replica/repository.h"
#include "replication/node_status.h"

namespace zenith {

// Returns the name of a replica without --url: the host name and `port` with which it first
// confirmed on `repository`. An empty or restored directory (`is_stale`) gets a new one. The
// directory's path takes the place of port 0, which differs at each start.
std::string LoadDefaultReplicaName(const Repository& repository, bool is_stale, uint16_t port);
// A container gets a new host name whenever it is recreated, but keeps its directory.
Status StoreDefaultReplicaName(const Repository& repository, const std::string& name);

// The file state/replica-names. Thread-safe; GetNames never waits for the disk.
class ReplicaNameStore {
 public:
  // A corrupt file counts as none, like an old disk.
  explicit ReplicaNameStore(const Repository* repository);

  ReplicaNames GetNames() const;
  // Durably applies `update` to the names, unless it changes nothing.
  Status UpdateNames(absl::FunctionRef<void(ReplicaNames&)> update);

 private:
  FileSystem& file_system_;
  const std::string path_;
  Mutex write_mutex_;
  mutable Mutex mutex_;
  ReplicaNames names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
