// Empty files in state/ that record facts about a repository's directory across restarts.
#pragma once

#include <string_view>

#include "replica/repository.h"

namespace zenith {

// The directory has its revisions from other nodes, so it may lack some that an origin has issued,
// like a restored backup. A replica stores this, and so does an origin that starts without a
// manifest. An origin removes it once it knows its next revision number.
inline constexpr std::string_view kFollowerMarker = "follower";
// A replica has started here without a manifest, and has not caught up since.
inline constexpr std::string_view kFirstSyncMarker = "first-sync";
// A replica has started here with a lost or possibly old epoch record, and no origin has admitted
// it since.
inline constexpr std::string_view kUnverifiedEpochMarker = "unverified-epoch";
// Every URL in the list of confirming replicas leads to another process than this replica.
inline constexpr std::string_view kMirrorMarker = "mirror";
// A quorum of the confirming replicas has answered this node, so no firewall separates them.
inline constexpr std::string_view kReachedQuorumMarker = "reached-quorum";
// The origin ignores the statuses that no replica key has signed.
inline constexpr std::string_view kSignedStatusMarker = "signed-statuses";
// A full replica has deleted the expired revisions of its manifest.
inline constexpr std::string_view kReducedHeadMarker = "reduced-head";

// Both are durable.
Status StoreMarker(const Repository& repository, std::string_view name);
Status RemoveMarker(const Repository& repository, std::string_view name);

// Also true if the file cannot be examined.
bool HasMarker(const Repository& repository, std::string_view name);

}  // namespace zenith
