// Decides whether the origin requires signed statuses from its replicas. See docs/replication.md.
#pragma once

#include <atomic>
#include <map>
#include <string>

#include "base/mutex.h"
#include "origin/replication.h"
#include "replica/status_signature.h"

namespace zenith {

// Signatures are optional only in a repository that predates them, until every confirming replica
// has signed. Thread-safe; the getters never wait for the disk.
class ReplicaAuthenticator {
 public:
  // Both arguments must outlive this object. Construct it before recovery changes `repository`.
  ReplicaAuthenticator(const Repository* repository, const ReplicationOptions* options);

  StatusSignaturePolicy GetPolicy() const;

  // Records the latest status of the confirming replica at `url`. Fails if it must be ignored.
  Status RecordStatus(const std::string& url, bool is_signed);

  // Names the replicas whose unsigned statuses are accepted. Empty if there is none.
  std::string GetWarning() const;

 private:
  void RequireSignatures();

  const Repository& repository_;
  const ReplicationOptions& options_;
  std::atomic<bool> is_required_;
  std::atomic<bool> needs_marker_write_;
  mutable Mutex mutex_;
  std::map<std::string, bool> is_signed_by_url_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
