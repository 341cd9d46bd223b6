// The proxy's constants that trade speed, memory and time against each other.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::proxy_tuning {

using namespace std::chrono_literals;

// Fetching objects.

inline constexpr std::chrono::seconds kUpstreamStallTimeout{20};
// Bounds the second fetches of slow objects. Each worker of a site has such a budget of its own.
inline constexpr int kComparisonBurstCount = 2;
inline constexpr std::chrono::seconds kComparisonInterval{10};
// A demanded range is fetched beside its pack if the pack is at least this large, and this many
// times its early ranges, and the upstream is this far. journal/early-ranges.md has the
// measurements.
inline constexpr uint64_t kMinEarlyRangePackBytes = 512 * kKiB;
inline constexpr uint64_t kPackBytesPerEarlyByte = 4;
inline constexpr std::chrono::milliseconds kMinEarlyRangeRoundTrip{25};
// Parts of packs. journal/partial-packs.md has the measurements.

// A pack is fetched whole, and so verified, if this much of it is needed and absent.
inline constexpr uint64_t kMinWholePackPercent = 75;
// The rest of a traced pack is fetched after this many misses of readers, and that of any pack
// after this many misses of all priorities.
inline constexpr int kMaxDemandMissesPerPack = 2;
inline constexpr int kMaxMissesPerPack = 6;
// Bounds the work of a lookup. The next miss of a pack with so many cached ranges fetches it whole.
inline constexpr size_t kMaxCachedRangesPerPack = 512;
// A server that sends only one range per request gets one request for ranges this close.
inline constexpr uint64_t kMaxSingleRangeGapBytes = 128 * kKiB;
// After this time, such a server is asked for several ranges again, in case it was upgraded.
inline constexpr std::chrono::minutes kRangeListRetryInterval{10};

// Balancing and queueing.

// How long an upstream gets no fetches that name another one, after it has failed such a fetch, and
// after it has only lacked the object.
inline constexpr std::chrono::seconds kBalancingBackoff{30};
inline constexpr std::chrono::seconds kNotFoundBalancingBackoff{1};
// A balanced fetch of this age moves once, to a replica that has lately delivered as many bytes in
// less time than that age, and than the rest would take divided by kRebalancingGain.
inline constexpr std::chrono::milliseconds kMinRebalancingAge{600};
inline constexpr double kRebalancingGain = 3;
inline constexpr std::chrono::seconds kSlowBalancingBackoff{5};
// Hints are dropped beyond these counts. Requests are bounded by the server's connections.
inline constexpr size_t kMaxPendingObjects = 32768;
inline constexpr size_t kMaxPostedHints = 1 << 20;
// Background fetches are refused while this many fetches are queued for their upstream.
inline constexpr size_t kMaxQueueSizeForBackground = 1024;

// How often the connections to an upstream are used, if its round trip is at least
// kMinWanRoundTrip.
inline constexpr std::chrono::minutes kKeepAliveInterval{2};
inline constexpr std::chrono::milliseconds kMinWanRoundTrip{5};
// On a link too slow to carry the padding in this time, it would only delay the first jobs.
inline constexpr int kMaxPaddingRoundTrips = 15;
inline constexpr std::chrono::milliseconds kMinPaddingTimeout{500};

// Siblings. journal/siblings.md has the measurements.

// The proxies that hold each shared object.
inline constexpr int kCopyCount = 2;
// A sibling is on the LAN, and the upstream can replace it. This is below kStallTime, so a proxy
// has stopped asking a paused sibling by the time that the workers of that sibling arrive.
inline constexpr std::chrono::milliseconds kSiblingStallTimeout{900};
// What a proxy has fetched within this time is lost with it.
inline constexpr std::chrono::milliseconds kSiblingPollInterval{100};
// From one sibling. Each takes a connection, and all must start within kSiblingStallTimeout.
inline constexpr size_t kMaxConcurrentCopies = 32;
inline constexpr std::chrono::seconds kForwardingBackoff{10};
inline constexpr std::chrono::minutes kRelistingInterval{10};

// The window of fetches from one upstream.

// The window's bounds, in bandwidth-delay products.
inline constexpr double kMaxGain = 3;
inline constexpr double kMinGain = 1.25;
// The starts of one window are spread over this many round trips.
inline constexpr double kPacingRoundTrips = 1.25;
// Even a tiny object takes a connection.
inline constexpr uint64_t kMinReservedBytes = 512 * kKiB;
// A fetch waits this many round trips for a connection that has left slow start, because a pack
// takes nine round trips on a new connection.
inline constexpr int kMaxDemandWaitRoundTrips = 4;
inline constexpr int kMaxHintWaitRoundTrips = 9;
// Warm connections that hints leave idle for demand.
inline constexpr int kDemandConnectionCount = 2;
// The minimum round trip expires, because the route can change.
inline constexpr std::chrono::minutes kRoundTripLifetime{10};
// Shorter delays are noise of the two hosts rather than a queue on the path.
inline constexpr std::chrono::milliseconds kMinQueueDelay{5};

// Polling manifests.

// An upstream that is cut off sends no reset, so workers may keep preferring it until a poll times
// out: for up to kMaxPollWait + kManifestFetchTimeout. See journal/grid-scale.md.
inline constexpr std::chrono::seconds kMaxPollWait{2};
inline constexpr std::chrono::seconds kManifestFetchTimeout{5};
// No worker waits for a poll, so its timeout doubles up to this while the upstream is slower.
inline constexpr std::chrono::seconds kMaxPollTimeout{40};
// An upstream counts as unresponsive if a probe takes this much longer than two round trips, of
// which one may open a connection.
inline constexpr std::chrono::milliseconds kProbeMargin{200};
// How long a request waits for an upstream whose last fetch timed out. A starting mount waits for
// every replica, so this bounds its delay.
inline constexpr std::chrono::milliseconds kWaitAfterTimeout{500};
// For a static server, which answers a long poll at once.
inline constexpr std::chrono::seconds kMinPollInterval{1};
// The first value of `poll_interval`. A stopping server also answers long polls at once; the next
// poll must fail, and invalidate the copy, before that server restarts with a newer revision.
inline constexpr std::chrono::milliseconds kFirstPollInterval{4};
// After a failure. An allowed URL need not be a repository, so status 404 is repeated less often.
inline constexpr std::chrono::seconds kManifestRetryInterval{3};
inline constexpr std::chrono::seconds kNotFoundRetryInterval{60};
// Polling lasts this long after a worker's request, and kFollowingPeriod for up to
// kMaxFollowedUpstreams repositories below the allowed URLs.
inline constexpr std::chrono::seconds kMinPollingPeriod{120};
inline constexpr std::chrono::seconds kFollowingPeriod = std::chrono::days(14);
inline constexpr size_t kMaxFollowedUpstreams = 128;
// Bounds the memory that requests for arbitrary URLs below an allowed one can occupy.
inline constexpr size_t kMaxManifestUpstreams = 1024;

// Following the published replicas.

// How often the cached manifests are checked for a new key list. The check sends no request.
inline constexpr std::chrono::milliseconds kReplicaUpdateInterval{100};
inline constexpr std::chrono::seconds kKeyListTimeout{5};
inline constexpr std::chrono::seconds kKeyListRetryInterval{1};
// Normally the manifest is of another repository.
inline constexpr std::chrono::seconds kUntrustedRetryInterval{60};

// Introducing peers.

// Enough that most holders have finished with an object, even at 100 arrivals per second.
inline constexpr size_t kMaxHoldersPerObject = 512;
inline constexpr size_t kMaxHoldersPerRack = 24;
inline constexpr size_t kNearPeersPerResponse = 6;
// Without --rack, the IPv4 addresses with this common prefix count as a rack. Its 32 addresses lie
// in one or two racks of 40 whether each rack has a subnet or all are numbered in sequence.
inline constexpr int kRackPrefixBits = 27;
// A worker that has not announced itself for this long is no longer introduced.
inline constexpr std::chrono::minutes kAnnouncementLifetime{10};
// The time constant of the load average. Introductions lower that load, which would end them at
// once, so they last at least kMinIntroductionTime.
inline constexpr double kLoadAverageSeconds = 1;
inline constexpr std::chrono::seconds kMinIntroductionTime{10};

// Granting blocks. journal/block-claims.md has the measurements.

// Covers a lost renewal, and the time in which a block reaches 5,000 workers.
inline constexpr Duration kLeaseTime = 500ms;
// A grantee that never finishes delays the others by this much.
inline constexpr Duration kMaxRenewedLeaseTime = 1500ms;
// A worker that finds no holder this long after the lease's last renewal need not wait for one.
inline constexpr Duration kLeaseMemoryTime = 3s;
// Those three times grow with the pause between claims and with the proxies' response time, which
// counts up to this much. Otherwise slow responses would be fetched again, and slow each other
// further.
inline constexpr Duration kMaxReportedResponseTime = 2s;
inline constexpr int kDelaysPerRenewedLease = 4;
inline constexpr int kDelaysPerLeaseMemory = 16;
inline constexpr Duration kResponseReportLifetime = 5s;
// The grant window grows while responses are faster.
inline constexpr Duration kTargetResponseTime = 100ms;
// About one core of a proxy. It falls with the grant window, since claims share the proxies' link.
inline constexpr size_t kMaxClaimsPerSecond = 20'000;
// A worker counts as active for this long after a claim.
inline constexpr Duration kClaimActivityTime = 1s;
// Twice the queue that a worker's own window builds.
inline constexpr Duration kSlowResponseTime = 50ms;
// Two slow reports in a row exceed it. One slow worker among eight fast ones does not.
inline constexpr double kMaxCongestionScore = 0.7;
inline constexpr Duration kMinCongestionTime = 2s;
inline constexpr double kMaxLoadPerDirectWorker = 4;

// Traces and pushes.

// For repositories below an allowed URL: how many are followed, and how long after the last request
// if they have traces and if they have none.
inline constexpr size_t kMaxTraceUpstreams = 128;
inline constexpr Duration kIdleTraceUpstreamTimeout = std::chrono::days(14);
inline constexpr Duration kUnusedTraceUpstreamTimeout = 2min;
// How long a job counts as a use of its release. Its time is rounded, so that few jobs cause a
// save.
inline constexpr int64_t kUsageLifetimeSeconds =
    std::chrono::seconds(std::chrono::days(14)).count();
inline constexpr int64_t kUsageResolutionSeconds = 3600;
// Of the directories in which one job has read, the proxy records the first so many.
inline constexpr size_t kMaxDirectoriesPerReport = 65'536;
// Successors are followed for this many generations, since a site may skip releases.
inline constexpr int kMaxGenerationCount = 3;
inline constexpr int kMaxSuccessorsPerRelease = 2;
// A push includes guesses if the site lacks this much of what the predicted traces read.
inline constexpr uint64_t kMinChangedPercentForGuesses = 60;
// Enough packs to fill 10 Gbit/s at 200 ms.
inline constexpr size_t kMaxPushFetchCount = 128;
// A push ends after this many failed fetches, and is retried with exponential backoff.
inline constexpr int kMaxFailuresPerPush = 32;
inline constexpr Duration kFirstPushRetryDelay = 2s;
inline constexpr Duration kMaxPushRetryDelay = 1h;

}  // namespace zenith::proxy_tuning
