// The constants of the replication protocol. No safety property depends on a duration.
#pragma once

#include <chrono>

#include "base/clock.h"

namespace zenith::replication {

using namespace std::chrono_literals;

// How many revision numbers an epoch reserves ahead. A crash of the origin skips up to this many,
// and at least half as many publishes can be committed while no quorum is reachable.
inline constexpr uint64_t kReservedRevisionCount = 1000;
// An origin that cannot learn which revision numbers were issued skips this many.
inline constexpr uint64_t kUnknownRevisionCount = 100 * kReservedRevisionCount;

inline constexpr std::chrono::milliseconds kStatusTimeout = 5s;
// How long a query waits for the remaining servers once it has enough responses.
inline constexpr std::chrono::milliseconds kLateStatusTimeout = 500ms;
// Between two attempts to write the node record.
inline constexpr Duration kRecordRetryDelay = 200ms;

// An origin.

// How often the origin queries a replica while nothing waits for it.
inline constexpr Duration kIdleReplicaPollInterval = 1s;
// The backoff while a replica makes no progress. It is short, because a publish waits.
inline constexpr Duration kFirstReplicaRetryDelay = 5ms;
inline constexpr Duration kMaxReplicaRetryDelay = 250ms;
// An epoch that follows a gap commits an empty revision unless a publish arrives within this time,
// as it does if a publisher is still retrying.
inline constexpr Duration kGapRevisionDelay = 10s;
// Between two attempts to recover from the replicas or to commit an empty revision.
inline constexpr Duration kRecoveryRetryDelay = 200ms;
// Between two searches for a lost object, while the replicas lag.
inline constexpr Duration kLossDetectionInterval = 1s;
// How long a shutdown waits for a recovery that has proposed an epoch.
inline constexpr Duration kRecoveryStopTimeout = 5s;
// How long an unreachable replica can delay the origin's shutdown.
inline constexpr std::chrono::milliseconds kEpochCloseTimeout = 1s;
// An origin sends heartbeats while its latest quorum is at most this old.
inline constexpr Duration kMaxHeartbeatQuorumAge = 4s;

// A standby.

// Half of the timeout must exceed kIdleReplicaPollInterval, the interval of the heartbeats.
inline constexpr Duration kMinTakeoverTimeout = 3s;
inline constexpr Duration kMaxHeartbeatGap = kMinTakeoverTimeout / 2;
inline constexpr Duration kDefaultTakeoverTimeout = 10s;
// Each standby adds a random part of it, so that two do not keep proposing at the same time.
inline constexpr std::chrono::milliseconds kStandbyPollInterval = 400ms;

// A replica.

inline constexpr std::chrono::milliseconds kMaxOriginSilence = 24h;
// Between two rounds of status queries by a replica that has not caught up since its start.
inline constexpr Duration kCatchUpRetryDelay = 250ms;
// How often a replica that has an epoch and is no voter checks whether it has become a mirror.
inline constexpr Duration kMembershipCheckInterval = 2s;
// How often a mirror that knows the confirming replicas asks its upstreams for them again.
inline constexpr Duration kDiscoveryInterval = 1min;
inline constexpr size_t kMaxQueuedOfferCount = 64;

}  // namespace zenith::replication
