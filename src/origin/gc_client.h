// What `zenith gc` does: expire tags and old revisions at an origin, and have a node delete what is
// unreachable.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/revision_index.h"
#include "publish/origin_client.h"
#include "replica/collect_messages.h"

namespace zenith {

struct GcOptions {
  OriginClientOptions client;  // Its url may also name a replica, which expires nothing.
  // Every revision that was current or tagged during this much run time of the origin stays, for
  // pinned jobs.
  Duration retention_period = std::chrono::days(14);
  bool has_explicit_retention = false;  // The user has given `retention_period`.
  Duration grace_period = kDefaultGracePeriod;
};

struct GcResult {
  uint64_t revision = 0;  // The node's revision afterwards.
  std::vector<uint64_t> expired_revisions;
  std::vector<std::string> expired_tags;
  bool is_confirmed = true;  // False if too few replicas serve the revision that expired them.
  std::string warning;       // Why no revision could expire.
  CollectReport report;
};

// Returns the revisions of `records`, which ascend, that were neither current nor tagged within
// `retention_period` before the origin's cumulative run time reached `run_time_ms`.
std::vector<uint64_t> SelectExpiredRevisions(std::span<const RevisionRecord> records,
                                             const std::map<std::string, uint64_t>& tags,
                                             uint64_t run_time_ms, Duration retention_period);

// `key` is a publisher key for the whole tree. Blocks until the node has finished.
StatusOr<GcResult> RunRemoteGc(const GcOptions& options, const PrivateKey& key);

// Sweeps a repository that no server has open. Expires no revision.
StatusOr<GcResult> RunLocalGc(const std::string& directory, const GcOptions& options);

}  // namespace zenith
