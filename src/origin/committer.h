// Turns change sets into signed, durable revisions, one at a time.
#pragma once

#include <atomic>
#include <future>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "format/publish_messages.h"
#include "origin/authorization.h"
#include "origin/commit_history.h"
#include "origin/head_age_clock.h"
#include "origin/purge/purge_builder.h"
#include "origin/purge/upload_filter.h"
#include "origin/replication.h"
#include "origin/signing_keys.h"
#include "origin/upload_copier.h"

namespace zenith {

struct CommitRequest {
  PublicKey signer;
  std::string publish_id;
  ChangeSet change_set;
  bool dry_run = false;
  uint64_t session_revision = 0;  // The current one when the session began.
  uint64_t start_revision = 0;    // Likewise for the publisher's command.
  uint64_t arguments_hash = 0;
  CheckedCatalogs checked_catalogs;
  OutgoingLinks outgoing_links;
  std::optional<ConcurrentLinks> concurrent_links;
};

// Thread-safe. The references must outlive it.
class Committer {
 public:
  // `lifetime_seconds`, if set, replaces the lifetime of the current manifest in the next ones.
  // `replication` is a future because it may call CommitEmptyRevision before its start has
  // returned.
  Committer(Repository& repository, SigningKeys& signing_keys,
            std::shared_future<Replication*> replication, std::optional<uint64_t> lifetime_seconds);

  // Makes the checks that need none of the uploaded content. Returns the earlier result if the
  // publish id has been applied.
  StatusOr<std::optional<CommitReply>> CheckRequest(const CommitRequest& request);

  // Repeats those checks and commits `request`, whose content is verified and leased. The result is
  // kCommitted or kDryRun. After kUnknown, a restart may find the revision committed; after any
  // other error it will not.
  StatusOr<CommitReply> Commit(const CommitRequest& request);

  // Commits a revision with the current tree, on behalf of the origin itself.
  Status CommitEmptyRevision();

  // Commits one revision that takes the content out of all retained ones, unless it is in none and
  // in no pack. `signer` is authorized. Other commits wait only for its last step, before which
  // `copier` has given the replicas most of the new objects.
  StatusOr<PurgeReport> Purge(const PublicKey& signer, const PurgeRequest& request,
                              StoredCopies copies, UploadFilter& upload_filter,
                              UploadCopier& copier, const std::stop_token& stop_token);

  // Returns a conflict after a purge without fingerprints that followed `revision`. Nothing shows
  // whether the uploads of a session from before it hold the purged content. Never blocks.
  Status CheckNoQuickPurgeSince(uint64_t revision) const;

  HeadAgeClock& head_age_clock() { return head_age_clock_; }

 private:
  // Fetches a committed object from the replicas if it is absent or corrupt here.
  StatusOr<std::string> LoadObject(const ObjectRef& object);

  // Returns the commit of the request's publish id by `principal`, also under a former name.
  StatusOr<std::optional<AppliedPublish>> FindAppliedPublish(const CommitRequest& request,
                                                             const Principal& principal)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  StatusOr<std::optional<CommitReply>> CheckAgainstHead(const CommitRequest& request,
                                                        const Principal& principal)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  StatusOr<CommitReply> ApplyChangeSet(const CommitRequest& request, const Principal& principal,
                                       const PurgeDraft* purge = nullptr)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Repository& repository_;
  SigningKeys& signing_keys_;
  const std::shared_future<Replication*> replication_;
  const std::optional<uint64_t> lifetime_seconds_;
  // Not shared with verification, where a large publish would evict the catalogs near the root.
  const TreeReader reader_;
  HeadAgeClock head_age_clock_{repository_};
  std::atomic<uint64_t> quick_purge_revision_ =
      0;  // Of the latest one. No session survives a restart.

  Mutex mutex_;  // The commit lock. After recovery, it also guards the head.
  CommitHistory history_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
