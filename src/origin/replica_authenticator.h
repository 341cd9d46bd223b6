// Decides which statuses the origin accepts as those of its replicas. See docs/replication.md.
#pragma once

#include <atomic>
#include <map>
#include <string>

#include "base/mutex.h"
#include "origin/replication.h"
#include "replica/replica_names.h"
#include "replica/status_query.h"

namespace zenith {

// Signatures are optional only in a repository that predates them, until every confirming replica
// has signed. Thread-safe; the getters never wait for the disk.
class ReplicaAuthenticator {
 public:
  // Both arguments must outlive this object. Construct it before recovery changes `repository`.
  ReplicaAuthenticator(const Repository* repository, const ReplicationOptions* options);

  StatusSignaturePolicy GetPolicy() const;

  // Records the latest status of the confirming replica at `url`, and binds an unbound `url` to its
  // name. Fails if the status must be ignored.
  Status RecordStatus(const std::string& url, const NodeStatus& status);

  // For recovery. Learns the bindings that the responses of `query` report, and then moves each
  // response that contradicts a binding to the errors.
  void RejectImpostors(StatusQueryResult& query);
  // Deletes the bindings of the URLs that are no longer listed.
  void RemoveUnlistedNames();
  ReplicaNames GetNames() const { return names_.GetNames(); }

  // Names the replicas whose unsigned statuses are accepted. Empty if there is none.
  std::string GetWarning() const;

 private:
  void RequireSignatures();
  Status CheckName(const std::string& url, const NodeStatus& status) const;

  const Repository& repository_;
  const ReplicationOptions& options_;
  ReplicaNameStore names_;
  std::atomic<bool> is_required_;
  std::atomic<bool> needs_marker_write_;
  mutable Mutex mutex_;
  std::map<std::string, bool> is_signed_by_url_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
