// The timing and fairness constants of the HTTP client and server. journal/http-transport.md and
// journal/wan-connections.md have the measurements. Buffer sizes are beside their parsers.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::http_tuning {

using namespace std::chrono_literals;

// The client.

// The resolution of a call's timeouts and of its reconnect_delay.
inline constexpr std::chrono::milliseconds kProgressCheckInterval = 100ms;
// Each reconnection doubles a call's reconnect_delay, so a slow server is not flooded with copies.
inline constexpr int kMaxReconnectDoublings = 8;
// After a poll without a response, the loop is not woken in advance for this long: no core is idle,
// or the server is distant.
inline constexpr Duration kPollBackoff = 20ms;
// An exchange yields to the other connections of the loop after this many reads.
inline constexpr int kMaxReadsPerTurn = 16;

// The delay before a handshake with the next address, from RFC 8305.
inline constexpr Duration kNextAddressDelay = 250ms;
// A new handshake with the same address replaces TCP's exponential backoff.
inline constexpr Duration kSameAddressDelay = 1s;
// The oldest handshake is abandoned beyond this count, which bounds descriptors during an outage.
inline constexpr size_t kMaxHandshakes = 4;
// A host name is resolved again at these ages: routinely, after a failed request, since the server
// may have moved, and while no handshake succeeds.
inline constexpr Duration kMaxAddressAge = 30s;
inline constexpr Duration kMaxAddressAgeAfterFailure = 1s;
inline constexpr Duration kMinLookupInterval = 500ms;

// Just under HttpServerOptions::idle_timeout, so that the client closes a connection first.
inline constexpr Duration kMaxIdleTime = 280s;
// Keepalive probes hold a firewall's state for an idle connection, and detect its loss.
inline constexpr int kKeepaliveIdleSeconds = 25;
inline constexpr int kKeepaliveIntervalSeconds = 5;
// A connection that has received this much counts as past TCP slow start, and is preferred.
inline constexpr uint64_t kWarmConnectionBytes = kMiB;

// The server.

// The resolution of a connection's timeouts.
inline constexpr std::chrono::milliseconds kSweepInterval = 500ms;
// The idle timeout beyond three quarters of the connection limit, so that accepting rarely pauses.
inline constexpr std::chrono::milliseconds kCrowdedIdleTimeout = 1s;
// That timeout also applies for this long after the process was short of descriptors.
inline constexpr Duration kDescriptorShortageLifetime = 5s;
// The pause in accepting while descriptors or connection slots have run out.
inline constexpr std::chrono::milliseconds kAcceptRetryInterval = 20ms;
// Bounds the memory of the requests that wait for a thread of a blocking handler.
inline constexpr size_t kMaxQueuedRequests = 1024;
// A connection yields to the others of its loop after sending this much.
inline constexpr uint64_t kMaxBytesPerTurn = kMiB;
// How long input is discarded before a close, whose reset could otherwise destroy the response.
inline constexpr std::chrono::seconds kDrainTimeout = 2s;
// RestartBandwidthProbing acts only on a response this large, over a path with this round trip.
// Otherwise BBR's pacing adds little time.
inline constexpr uint64_t kMinProbingResponseBytes = 256 * kKiB;
inline constexpr Duration kMinProbingRoundTripTime = 5ms;

}  // namespace zenith::http_tuning
