// Gives a new release a usable trace at once, while its inherited traces are still being computed.
#pragma once

#include <thread>

#include "replica/trace_store.h"
#include "trace/predecessor_finder.h"

namespace zenith {

// Serves the learned index together with provisional entries. Such an entry lists the predecessor's
// own bundle for a new release. Replicas and proxies have that bundle already, and a worker
// resolves its steps by path. The entry names no predecessor, so that no proxy pushes it before a
// job. It is never written to the origin's disk.
//
// A thread of its own follows the head, since learning one report can take seconds. Thread-safe.
// The references must outlive it.
class ProvisionalIndex {
 public:
  ProvisionalIndex(Repository& repository, TraceStore& store, const TreeReader& reader,
                   PredecessorFinder& finder);

  // Writes `index`, whose bundles are stored, with the next version, and serves it even if that
  // fails.
  Status StoreLearnedIndex(VersionedIndex index);

  // Ends the entries of the commits up to `revision`, whose inheritance has finished or failed.
  void CompleteRevision(uint64_t revision);

 private:
  void RunUntilStopped(const std::stop_token& stop_token);
  Status AddEntries(const ObjectRef& old_catalog, const Manifest& manifest);
  uint64_t GetNextVersion() const;
  void ServeIndex(VersionedIndex index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Repository& repository_;
  TraceStore& store_;
  const TreeReader& reader_;
  PredecessorFinder& finder_;

  Mutex mutex_;
  // Unset while the origin may still replace its index with that of a replica.
  std::optional<uint64_t> completed_revision_ ABSL_GUARDED_BY(mutex_);
  // The revision that created each release whose served entry is provisional.
  std::map<std::string, uint64_t> revisions_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace zenith
