// The read protocol that origins, replicas, proxies and workers share. See docs/protocol.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "format/object_part.h"
#include "http/fetch_protocol.h"
#include "http/message.h"

namespace zenith {

// Paths below a repository's base URL.
inline constexpr std::string_view kManifestUrlPath = "/manifest";
inline constexpr std::string_view kStatusUrlPath = "/status";
inline constexpr std::string_view kHealthUrlPath = "/health";
// kPaddingBytes of zeros, with which a proxy takes a new connection through TCP slow start.
inline constexpr std::string_view kPaddingUrlPath = "/padding";
inline constexpr uint64_t kPaddingBytes = kMiB;

// GET returns a TraceIndex, and POST takes a TraceReport.
inline constexpr std::string_view kTracesUrlPath = "/traces";
// POST, through a Zenith proxy only, with a body from EncodePrefetchHints. The proxy answers 202 at
// once and fetches the objects from that base URL, in order, after all demand.
inline constexpr std::string_view kPrefetchUrlPath = "/prefetch";
// POST hashes to a proxy itself, which answers how many of those objects its disk lacks. It first
// writes those that it holds only in memory and, with the parameter "renew", would evict soon.
// With "sync", it makes its cache durable.
inline constexpr std::string_view kAbsentObjectsUrlPath = "/absent-objects";
inline constexpr size_t kMaxPresenceQueryCount = 256;
inline constexpr std::string_view kWorkerReportUrlPath = "/worker-report";  // See grid/reports.h.
// "1" on a prefetch request with HintPriority::kBackground: all other hints go first. A proxy also
// sets it on a speculative request that it forwards to a sibling.
inline constexpr std::string_view kBackgroundHeader = "Zenith-Background";
// "1" on a prefetch request: speculative requests that wait for these objects have become demand.
inline constexpr std::string_view kPromoteHeader = "Zenith-Promote";
enum class HintPriority { kNormal, kBackground };

// "1" on every response of a Zenith proxy. With it, 502 and 504 mean that the upstream failed, 404
// that the upstream lacks the object, 403 that the upstream is not allowed, and 503 that the proxy
// is overloaded.
inline constexpr std::string_view kProxyHeader = "Zenith-Proxy";

// On a proxy's object responses: kCacheMiss if the request waited for an upstream, else kCacheHit.
inline constexpr std::string_view kCacheHeader = "Zenith-Cache";
inline constexpr std::string_view kCacheHit = "hit";
inline constexpr std::string_view kCacheMiss = "miss";

// "1" on an object response: the object is hot, so spread further requests over more proxies.
inline constexpr std::string_view kHotHeader = "Zenith-Hot";

// "1" on an object request: if the object is hot, the proxy may answer with kSpreadStatus instead.
// The worker then repeats the request, without this header, at the proxy that it uses for hot
// objects.
inline constexpr std::string_view kMaySpreadHeader = "Zenith-May-Spread";
inline constexpr int kSpreadStatus = 421;

// On a proxy's manifest responses: its shortest recent response time from that upstream.
inline constexpr std::string_view kUpstreamLatencyHeader = "Zenith-Upstream-Latency-Ms";

// On the responses of a proxy with --site: the milliseconds between a worker's reports to it.
inline constexpr std::string_view kReportIntervalHeader = "Zenith-Report-Ms";

// Returns "/objects/ab/cdef...".
std::string MakeObjectUrlPath(const Hash& hash);

struct ObjectUrlPath {
  std::string_view prefix;  // What precedes "/objects/": the path of the base URL.
  Hash hash;
};
std::optional<ObjectUrlPath> ParseObjectUrlPath(std::string_view path);

// Returns an object, or the requested range of it, marked as cacheable forever.
HttpResponse MakeObjectResponse(const HttpHeaders& request_headers, const HttpBody& object);

// "1" on a response that holds only the ranges that the query of MakePartUrlPath names.
inline constexpr std::string_view kPartHeader = "Zenith-Part";

// Returns the path of the object, with a query such as "?ranges=0-99,500-999" unless `part` is
// whole. A server that ignores the query sends the whole object.
std::string MakePartUrlPath(const ObjectPart& part);

// Returns the ranges that the query of `request` names, or none if they are malformed.
RangeList ParseRangeQuery(const HttpRequest& request);

// `part` is the concatenation of the ranges that the request's query names.
HttpResponse MakePartResponse(const HttpHeaders& request_headers, const HttpBody& part);

// Returns a manifest, marked as cacheable for `lifetime`.
HttpResponse MakeManifestResponse(HttpBody manifest, std::chrono::seconds lifetime);

// A request for the manifest that is answered once the revision exceeds `after_revision`, or with
// the current manifest after `wait`.
struct LongPoll {
  uint64_t after_revision = 0;
  std::chrono::seconds wait{0};
};
inline constexpr std::chrono::seconds kMaxLongPollWait{60};

// Returns "/manifest?after=REVISION&wait=SECONDS".
std::string MakeLongPollUrlPath(const LongPoll& poll);

// Returns std::nullopt unless both parameters are valid. Limits `wait` to kMaxLongPollWait.
std::optional<LongPoll> ParseLongPoll(const HttpRequest& request);

using PrefetchHint = ObjectRef;
inline constexpr size_t kMaxHintsPerRequest = 4096;

// One line per object: its hash in hexadecimal, a space, and its size.
std::string EncodePrefetchHints(std::span<const PrefetchHint> hints);
absl::StatusOr<std::vector<PrefetchHint>> DecodePrefetchHints(std::string_view text);
// The same, with a space and a list such as "0-99,500-999" after the size of a part that is not
// whole. Proxies up to 0.4.0 answer such a line with status 400.
std::string EncodePartHints(std::span<const ObjectPart> hints);
absl::StatusOr<std::vector<ObjectPart>> DecodePartHints(std::string_view text);

}  // namespace zenith
