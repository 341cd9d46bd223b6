// Finds the current revision of a repository.
#pragma once

#include <functional>

#include "fetch/fetcher.h"
#include "format/trust.h"

namespace zenith {

struct LatestManifestOptions {
  // The last manifest that this node accepted, or null. The result is never older.
  const VerifiedManifest* previous = nullptr;
  bool bypass_cache = false;
  // For how long to wait and retry while no replica answers.
  Duration timeout = std::chrono::seconds(10);
  // Until one is trusted, called with each manifest before its key list is fetched. It lets the
  // caller fetch the root catalog in the same round trip.
  std::function<void(const Manifest&)> on_unverified_manifest;
  // Called with the unverified timestamp of each trusted manifest. It may be empty.
  std::function<void(const std::string&)> on_timestamp;
  // Called with the cause if the search succeeds although a replica has not answered.
  std::function<void(const Status&)> on_incomplete;
};

// Asks every replica at once, using every proxy, and returns the newest manifest that verifies. Any
// replica may lag, so it waits for all: for a few seconds after the first answer, but only briefly
// if the remaining replicas are known to fail. Fails only if no replica gave a trusted manifest.
// Blocks.
StatusOr<VerifiedManifest> FetchLatestManifest(Fetcher& fetcher, const PublicKey& trusted_root,
                                               const LatestManifestOptions& options = {});

// Verifies the manifest `text` that `replica` sent, and tells the source selector its revision.
// Returns it if it replaces `current`, which may be null, and std::nullopt if it is no newer.
// Pass an error to ManifestAttempt. Blocks while it fetches a new key list.
StatusOr<std::optional<VerifiedManifest>> CheckReplicaManifest(Fetcher& fetcher, int replica,
                                                               std::string_view text,
                                                               const PublicKey& trusted_root,
                                                               const VerifiedManifest* current);

}  // namespace zenith
