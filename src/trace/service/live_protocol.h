// How running jobs share their traces through the proxies of a site. See docs/trace-protocol.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/trace.h"
#include "http/message.h"

namespace zenith {

// POST appends a segment, an encoded TraceReport, to the live trace of a job. GET is a LiveQuery.
inline constexpr std::string_view kLiveTracesUrlPath = "/live-traces";
// In the response to a query: the next LiveQuery::cursor.
inline constexpr std::string_view kLiveCursorHeader = "Zenith-Live-Cursor";
// "1" if no live trace matches the query, and the proxy has room for that of its job.
inline constexpr std::string_view kLiveUploadHeader = "Zenith-Live-Upload";

inline constexpr size_t kMaxLiveQueryFiles = 32;
inline constexpr size_t kMaxLiveSegments = 512;  // Of one job.
inline constexpr uint64_t kMaxLiveResponseBytes = 2 * kMaxTraceMessageBytes;

struct LiveQuery {
  uint64_t job_id = 0;  // Random. Whoever knows it can append to the job's live trace.
  uint64_t cursor = 0;  // Stands for the segments that the job has received. 0 at first.
  std::vector<uint64_t> file_hashes;  // Of a sample of the job's files, in its order.

  friend bool operator==(const LiveQuery&, const LiveQuery&) = default;
};

// `path` starts at the root. All nodes get the same result.
uint64_t HashLivePath(std::string_view path);

// The URL of an upload has a query without files.
std::string MakeLiveUrlPath(const LiveQuery& query);
StatusOr<LiveQuery> ParseLiveQuery(const HttpRequest& request);

// The body of a response is a sequence of these.
void AppendLiveSegment(std::string_view segment, std::string& body);
// Returns the steps of all segments as one trace.
StatusOr<TraceSet> DecodeLiveSegments(std::string_view body);

}  // namespace zenith
