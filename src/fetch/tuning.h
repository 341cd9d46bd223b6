// The constants of timeouts, retries, hedges, demotion and peer exchange. journal/failure-model.md
// has the measurements. Those that a proxy must agree on, such as kStallTime, are in
// http/fetch_protocol.h.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::fetch_tuning {

using namespace std::chrono_literals;

// The resolution of hedges and timeouts: small against kMinHedgeDelay and kStallTime.
inline constexpr Duration kCheckInterval = 100ms;

// The kernel repeats a failed read, and a program often tries further files. So for
// kOutageLifetime after a timeout, new calls wait for one round and at most kOutageTimeout.
inline constexpr Duration kOutageTimeout = 3s;
inline constexpr Duration kOutageLifetime = 60s;
// Failed requests whose bytes count as progress. A source that always fails after some bytes would
// otherwise postpone the timeout forever.
inline constexpr size_t kMaxFailedProgressCount = 4;
// For this long, a replica's answers to lock probes count as progress of a request that a cache
// holds behind another worker's download.
inline constexpr Duration kMaxCacheLockTime = 5min;
// Of probes and hints, for which no reader waits.
inline constexpr std::chrono::seconds kProbeTimeout = 5s;

// Rounds end up 0.4 to 1.2 s apart, so that a read resumes within 2 s of a source's return.
inline constexpr Duration kFirstRetryDelay = 100ms;
inline constexpr size_t kMaxRetryDoublings = 3;
// Routes per round. Bounds the requests of a site with many proxies during an outage.
inline constexpr size_t kMaxRoundSize = 12;

// A healthy route delivers most objects in this time, and a hedge may cost a second WAN fetch.
inline constexpr Duration kMinHedgeDelay = 300ms;
// A proxy answers an auxiliary request from memory, and a job's prefetching waits for it.
inline constexpr Duration kAuxiliaryHedgeDelay = 200ms;
// A proxy that has never responded to this node is demoted after this time if another one has. A
// paused proxy adds it to each new mount.
inline constexpr Duration kFirstResponseTimeout = 100ms;
// After a stall, the other primary routes get this long before a backup proxy is asked. With
// kStallTime, it stays below the shortest timeout of a manifest poll.
inline constexpr Duration kBackupProxyDelay = 600ms;
// Concurrent requests of one transfer. Speculation gets one hedge per hop.
inline constexpr size_t kMaxDemandAttempts = 8;
inline constexpr size_t kMaxSpeculativeAttempts = 3;
// Round trips to the replica that are added to kStallTime: TCP and TLS handshakes and the request.
inline constexpr int kStallRoundTrips = 3;
// Round trips in which a rate is too low to judge, because of handshakes and TCP slow start.
inline constexpr int kSlowStartRoundTrips = 6;

// How long other routes run beside a slow one: enough for TCP slow start between continents.
inline constexpr Duration kComparisonTime = 2500ms;
// A route that shares the bottleneck cannot reach this multiple of the slow route's total rate.
inline constexpr double kFasterRouteRatio = 2;
// A comparison wastes bytes if the routes share a bottleneck. So readers must first have waited
// for kMinSlowWaitTime in total, and the interval grows while no faster route is found.
inline constexpr Duration kMinSlowWaitTime = 800ms;
inline constexpr Duration kFirstComparisonInterval = 5s;
inline constexpr int kComparisonIntervalFactor = 5;
inline constexpr Duration kMaxComparisonInterval = 5min;

// How long a demotion lasts at least. A probe shows that a proxy works again. A manifest shows less
// about a replica, which may still stall on objects. Neither shows that a slow source is faster.
inline constexpr Duration kFirstProxyBackoff = 500ms;
inline constexpr Duration kFirstReplicaBackoff = 10s;
inline constexpr Duration kFirstSlowSourceBackoff = 1min;
inline constexpr int kMaxBackoffDoublings = 5;
// For a primary proxy with backups, whose load lies on another site until it is probed.
inline constexpr int kMaxPrimaryBackoffDoublings = 2;

// Peer exchange. journal/peer-sets.md has the measurements.

// Bounds the speculative requests in flight. Each request needs a connection of its own.
struct WindowLimits {
  size_t max_requests = 0;
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
};
inline constexpr WindowLimits kSinglePeerWindow{16, 2 * kMiB, 8 * kMiB};
inline constexpr WindowLimits kAllPeersWindow{64, 8 * kMiB, 32 * kMiB};
// Bounds the requests to peers that ignore that window, such as demand and hedges.
inline constexpr size_t kMaxPeerRequests = 96;
inline constexpr WindowLimits kProxyWindow{48, 2 * kMiB, 16 * kMiB};
// A window's excess over the round trips. It covers a busy source's scheduling delays.
inline constexpr Duration kTargetQueueTime = 25ms;
// The fixed cost of a request, as the bytes that a LAN moves in that time.
inline constexpr uint64_t kRequestOverheadBytes = 256 * kKiB;
inline constexpr double kSamplesPerAverage = 8;
// Response times are noisy, so one source counts as faster than another only by this factor.
inline constexpr double kSignificantSpeedRatio = 2;
// A speculative fetch that has queued for this long ignores the windows.
inline constexpr Duration kMaxPeerQueueTime = 1s;
// For this long after a peer's delivery, fetches queue for the proxies' window.
inline constexpr Duration kDeliveryLifetime = 1s;

// A request is hedged after a multiple of the peers' mean response time for its size.
inline constexpr int kResponseTimesPerHedge = 4;
inline constexpr Duration kMinPeerHedgeDelay = 50ms;
inline constexpr Duration kMaxPeerHedgeDelay = 500ms;
// A reader waits for a demand request, and those are a small part of a storm's bytes.
inline constexpr int kResponseTimesPerDemandHedge = 2;
inline constexpr int kRoundTripsPerDemandHedge = 3;
inline constexpr Duration kMinDemandHedgeDelay = 5ms;

// Concurrent requests of one fetch.
inline constexpr size_t kMaxRequestsPerFetch = 3;
// A speculative fetch waits for a random part of this time before it leaves the rack. The first
// worker that does so passes the blocks on to the others.
inline constexpr Duration kMaxFarDelay = 60ms;
// Each block is uploaded at most this often, so that no block takes the budget of another. A fetch
// that is still unfinished kRequiredDelay after a refusal sends kRequiredHeader.
inline constexpr int kMaxUploadsPerBlock = 3;
inline constexpr Duration kRequiredDelay = 200ms;
// After the proxies have failed a fetch, it fails if peers deliver none of its blocks for this
// long. It exceeds the longest suspension of a peer.
inline constexpr Duration kLastPeerTimeout = 2s;

inline constexpr size_t kMaxPeers = 10;
// Near peers do not replace the last of these many others.
inline constexpr size_t kMinFarPeers = 2;
// Replaces kPeerReplacementTime while a block is overdue.
inline constexpr Duration kOverdueReplacementTime = 200ms;
// Times without a delivery, after which a peer gives way to a new one, and is dropped in any case.
inline constexpr Duration kPeerReplacementTime = 2s;
inline constexpr Duration kPeerExpiryTime = 10s;
inline constexpr Duration kPeerFailureLifetime = 2min;
// Between requests for a peer's inventory: usually, and while it may be getting a missing block.
inline constexpr Duration kRefreshInterval = 1s;
inline constexpr Duration kUrgentRefreshInterval = 50ms;
// Replaces kUrgentRefreshInterval for a peer that holds the request until it has a new block.
inline constexpr Duration kLongPollInterval = 4ms;
// The same for a peer that was late or has refused. It doubles until the peer delivers.
inline constexpr Duration kFirstRecoveryInterval = 30ms;
inline constexpr int kMaxRecoveryDoublings = 5;

// Claims. journal/block-claims.md has the measurements.

// A worker claims the oldest missing blocks that fit Assignment::window_bytes, and at least one
// fetch of each of this many packs, which are likely to be on different proxies.
inline constexpr size_t kMinClaimedObjects = 3;
// Replaces that window while the proxies wait for the WAN with this fraction of their bytes.
inline constexpr double kMinMissFraction = 0.125;
inline constexpr uint64_t kWanClaimWindowBytes = 64 * kMiB;
// A worker that has sent no claim for this long does not know whether it needs grants. For one that
// has needed them, that time is kPeerExpiryTime.
inline constexpr Duration kDirectAssignmentLifetime = 2s;
// Until its first assignment, a worker estimates the storm's size from its introductions.
inline constexpr int64_t kWorkersPerIntroduction = 8;
// The site's workers share this many speculative requests to the proxies equally, within the limits
// below. A worker may have as many again for demand.
inline constexpr uint64_t kMaxSiteProxyRequests = 4096;
inline constexpr uint64_t kMinProxyRequestLimit = 4;
inline constexpr uint64_t kMaxProxyRequestLimit = 2048;
// Between the claims of a worker that needs no grants. They tell the tracker the proxies' speed.
inline constexpr Duration kDirectClaimInterval = 50ms;
// After a claim without a grant. It doubles up to Assignment::max_claim_delay.
inline constexpr Duration kFirstClaimDelay = 2ms;
// After the second claim in a row without an answer. It doubles up to kMaxClaimDelay.
inline constexpr Duration kFirstClaimRetryDelay = 250ms;
// A denied block is overdue after this time, and is then claimed again at this interval.
inline constexpr Duration kOverdueTime = 200ms;
// The longest that a fetch waits for a grant or a holder. Also the total of such waiting without a
// delivery from any peer, after which a worker waits no more until the next delivery. It grows with
// the storm, because a thousand workers that stop waiting together block the proxies for minutes.
inline constexpr Duration kMinClaimWaitTimeout = 2s;
inline constexpr Duration kMaxClaimWaitTimeout = 30s;
inline constexpr Duration kClaimWaitTimeoutPerWorker = 100ms;
// A worker that has no responsive peer waits this long for the first that it is introduced to.
// For the same reason, it grows with the storm.
inline constexpr Duration kMinFirstInventoryTimeout = 30ms;
inline constexpr Duration kMaxFirstInventoryTimeout = 2s;
inline constexpr Duration kFirstInventoryTimeoutPerWorker = 5ms;
// If a tracker answers nothing in this time, the next is asked until it does. It grows with the
// interval of the announcements, one of which it must include.
inline constexpr std::chrono::milliseconds kClaimTimeout = 700ms;
// The same for a tracker that has not answered within kPeerExpiryTime, as for a new mount.
inline constexpr std::chrono::milliseconds kFirstClaimTimeout = 300ms;
// A tracker that refuses a claim gets none for this long.
inline constexpr Duration kTrackerFailureLifetime = 5s;

}  // namespace zenith::fetch_tuning
