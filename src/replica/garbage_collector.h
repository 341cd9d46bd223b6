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

// For a replica whose disk is too full to adopt the manifest in which `revisions` have expired.
// CollectGarbage without a grace period, which also deletes what only those revisions of `head`
// reach. That leaves `head` incomplete, and the complete set says so. Fails with kAborted as soon
// as the repository stores another manifest.
StatusOr<CollectReport> CollectExpiredRevisions(Repository* repository,
                                                std::shared_ptr<const RepositoryHead> head,
                                                std::vector<uint64_t> revisions,
                                                const std::stop_token& stop_token);

// CollectGarbage with encoded options and an encoded report.
StatusOr<std::string> RunCollectRequest(Repository* repository, std::string_view request,
                                        const std::stop_token& stop_token);

}  // namespace zenith
