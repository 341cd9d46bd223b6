// Lets jobs and pushes start on a new release while its inherited traces are still being computed.
#pragma once

#include <thread>

#include "replica/trace_store.h"
#include "trace/predecessor_finder.h"

namespace zenith {

// Serves the learned index together with two provisional entries for each new release. They are
// never written to the origin's disk.
//
// The first lists the predecessor's own bundle. Replicas and proxies have that already, and a
// worker resolves its steps by path. It names no predecessor, so that no proxy pushes the old
// objects. The second, at MakePushEntryPath, has a small bundle with only the new release's
// objects.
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

  // Returns once the entries of the repository's head are served.
  void FollowHead();

  // Ends the entries of the commits up to `revision`, whose inheritance has finished or failed.
  void CompleteRevision(uint64_t revision);

 private:
  void RunUntilStopped(const std::stop_token& stop_token);
  Status AddEntries(const ObjectRef& old_catalog, const Manifest& manifest);
  Status AddPushEntry(const EntryPtr& root, uint64_t revision, const std::string& release,
                      const TraceIndexEntry& predecessor);
  // `object_revision` is the earliest that has the objects of the bundles.
  void ServeEntries(const TraceIndex& entries, uint64_t revision, uint64_t object_revision);
  ReleaseMap GetLearnedReleases();
  uint64_t GetNextVersion() const;
  void ServeIndex(VersionedIndex index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Repository& repository_;
  TraceStore& store_;
  const TreeReader& reader_;
  PredecessorFinder& finder_;

  Mutex head_mutex_;  // Taken before `mutex_`.
  std::shared_ptr<const RepositoryHead> head_ ABSL_GUARDED_BY(head_mutex_);

  Mutex mutex_;
  // Unset while the origin may still replace its index with that of a replica.
  std::optional<uint64_t> completed_revision_ ABSL_GUARDED_BY(mutex_);
  // The revision whose commit has caused each provisional entry.
  std::map<std::string, uint64_t> revisions_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace zenith
