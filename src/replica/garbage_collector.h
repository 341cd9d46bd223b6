// Deletes the objects that a repository's manifest no longer reaches.
#pragma once

#include <stop_token>
#include <string>
#include <string_view>

#include "replica/collect_messages.h"
#include "replica/repository.h"

namespace zenith {

// Marks without a lock, and then sweeps one bucket at a time under the lock of ObjectLeases, each
// time after marking what was committed or leased meanwhile. Commits and syncs continue throughout.
// If a catalog cannot be read, nothing more is deleted. Fails at once if another collection runs.
StatusOr<CollectReport> CollectGarbage(Repository* repository, const CollectOptions& options,
                                       const std::stop_token& stop_token = {});

// For a replica whose disk is too full to adopt `next_manifest`.
struct ExpiryPlan {
  std::shared_ptr<const RepositoryHead> head;
  std::vector<uint64_t> expired_revisions;  // Those of `head` that `next_manifest` does not retain.
  Manifest next_manifest;
  ObjectLoader load_next_object;
  std::function<void()> on_deletion;  // Called once, before `head` becomes incomplete.
};

// CollectGarbage without a grace period, which also deletes what only the expired revisions reach.
// That leaves the head incomplete, and the complete set says so. Fails with kResourceExhausted, and
// deletes nothing, if the next manifest would not fit even then. Fails with kAborted as soon as the
// repository stores another manifest.
StatusOr<CollectReport> CollectExpiredRevisions(Repository* repository, const ExpiryPlan& plan,
                                                const std::stop_token& stop_token);

// CollectGarbage with encoded options and an encoded report.
StatusOr<std::string> RunCollectRequest(Repository* repository, std::string_view request,
                                        const std::stop_token& stop_token);

}  // namespace zenith
