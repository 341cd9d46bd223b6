// How a worker describes a fetch to its proxy, and how the proxy shows that it is making progress.
// docs/failures.md explains the times.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "http/headers.h"

namespace zenith {

// Without progress for this long, a request for an object is repeated on a new connection.
inline constexpr std::chrono::milliseconds kReconnectDelay{1000};
// Without progress for this long, plus a few round trips, other routes are tried beside it.
inline constexpr std::chrono::milliseconds kStallTime{1200};
// Below this rate, a route is compared with others now and then.
inline constexpr double kSlowSourceBytesPerSecond = 4e6;

// While a request that asks for it waits, the proxy sends status 102 at once and at this interval.
inline constexpr std::chrono::milliseconds kProgressReportInterval{400};
// In such a report: the bytes per second from the upstream, or 0 if the request does not advance.
inline constexpr std::string_view kUpstreamRateHeader = "Zenith-Upstream-Rate";
// In the response to a miss: the base URL of the upstream that has delivered the object.
inline constexpr std::string_view kUpstreamHeader = "Zenith-Upstream";

// In a response: this cache holds requests behind a lock without sending a byte, as nginx does. In
// a HEAD request for an object: answer it from the named replica, past that lock.
inline constexpr std::string_view kLockProbeHeader = "Zenith-Lock-Probe";

// In an error response of that cache: this request has held the lock for at least a second.
inline constexpr std::string_view kHeldLockHeader = "Zenith-Held-Lock";

// What a client that requests a range expects the proxy to hold afterwards.
enum class PackNeed {
  kUnstated,  // Mounts and `zenith prefetch` up to 0.4.0, which expect the whole pack.
  kRange,
  kWhole,
};

// The Zenith-Fetch header of an object request. Every part is optional.
struct FetchHeader {
  uint64_t object_bytes = 0;
  uint64_t worker_id = 0;  // Tells apart the workers behind one address.
  bool is_speculative = false;
  bool needs_progress_reports = false;
  PackNeed pack_need = PackNeed::kUnstated;
  bool is_inspection = false;  // See FetcherOptions.
};

void AddFetchHeader(const FetchHeader& fetch, HttpHeaders& headers);
FetchHeader ParseFetchHeader(const HttpHeaders& headers);

// False also for the response of another cache whose parent is a Zenith proxy.
bool IsFromZenithProxy(const HttpHeaders& response_headers);

}  // namespace zenith
