// The client's side of `zenith purge`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "origin/purge/purge_messages.h"
#include "publish/origin_client.h"

namespace zenith {

struct PurgeSelection {
  std::vector<std::string> paths;       // Files in `revision`.
  std::optional<std::string> revision;  // A number or a tag. Unset: the current one.
  std::vector<std::string> local_paths;
  bool skips_scan = false;  // Leaves PurgeRequest::fingerprints empty.
};

// Refuses a path that is absent, no regular file, or empty.
StatusOr<PurgeRequest> MakePurgeRequest(OriginClient& origin, const PurgeSelection& selection);

// Fails unless the base revision of `origin` descends from `revision`, that of a PurgeReport.
Status CheckPurgeIsRetained(OriginClient& origin, uint64_t revision);

struct ServerPurgeState {
  std::string url;
  std::string problem;  // Empty if the server has completed the purge.
};

struct PurgeProgress {
  uint64_t purge_revision = 0;  // That of the origin's manifest; 0 if nothing was ever purged.
  std::vector<ServerPurgeState> servers;
};

// Asks the origin, its confirming and published replicas, and `other_urls`, until all that can have
// completed the origin's latest purge, or for `timeout`. The answers are not authenticated.
StatusOr<PurgeProgress> WaitForPurge(const OriginClientOptions& options, OriginClient& origin,
                                     const std::vector<std::string>& other_urls, Duration timeout);

}  // namespace zenith
