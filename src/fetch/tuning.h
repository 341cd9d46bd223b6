// The constants of timeouts, retries, hedges and demotion. journal/failure-model.md has the
// measurements. Those that a proxy must agree on, such as kStallTime, are in http/fetch_protocol.h.
#pragma once

#include <chrono>

#include "base/clock.h"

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

}  // namespace zenith::fetch_tuning
