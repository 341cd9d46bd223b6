#include "proxy/traces/live_table.h"

#include "base/metrics.h"
#include "http/protocol.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxMemoryBytes = 128 * kMiB;
// By then the origin has learned the trace.
constexpr std::chrono::minutes kTraceLifetime{2};
// Another order of the same files scores about 0.5.
constexpr double kMinMatchScore = 0.7;
constexpr size_t kMinQueryFiles = 8;
// A worker records the files that it has preloaded together in any order.
constexpr uint32_t kMaxReorderedFiles = 256;
// Each further package of another order is out of order with a probability of a half.
constexpr size_t kMaxReorderedCount = 3;
constexpr uint64_t kBytesPerFile = 32;

}  // namespace

void LiveTraceTable::HandleRequest(std::string repository_id, HttpRequest request,
                                   const HttpResponder& responder) {
  const StatusOr<LiveQuery> query = ParseLiveQuery(request);
  if (!query.ok()) return responder.Send(MakeErrorResponse(query.status()));
  const bool is_query = request.method == "GET";
  auto answer = [this, is_query, query = *query, responder, id = std::move(repository_id),
                 body = std::move(request.body)]() mutable {
    if (is_query) return responder.Send(AnswerQuery(id, query));
    const Status status = AppendSegment(id, query.job_id, std::move(body));
    responder.Send(status.ok() ? MakeTextResponse(202, "accepted")
                               : MakeTextResponse(absl::IsInvalidArgument(status) ? 400 : 429,
                                                  GetMessage(status)));
  };
  if (!(is_query ? query_pool_ : upload_pool_).TrySubmit(std::move(answer))) {
    responder.Send(MakeTextResponse(429, "too many requests for live traces"));
  }
}

LiveTraceTable::Match LiveTraceTable::MatchFiles(const LiveTrace& trace,
                                                 std::span<const uint64_t> file_hashes) {
  Match match;
  if (file_hashes.size() < kMinQueryFiles) return match;
  uint32_t last_index = 0;
  for (const uint64_t hash : file_hashes) {
    const auto found = trace.first_reads.find(hash);
    if (found == trace.first_reads.end()) continue;
    const auto [segment_index, file_index] = found->second;
    if (std::exchange(last_index, file_index) <= file_index + kMaxReorderedFiles)
      match.score += 1 / static_cast<double>(file_hashes.size());
    else
      ++match.reordered_count;
    match.segment_index = segment_index;
  }
  if (match.reordered_count > kMaxReorderedCount) match.score = 0;
  return match;
}

HttpResponse LiveTraceTable::AnswerQuery(const std::string& repository_id, const LiveQuery& query) {
  static Counter& sent_count = GetCounter("zenith_proxy_live_segments_total",
                                          "Parts of running jobs' traces sent to other jobs.");
  const MutexLock lock(mutex_);
  EvictTraces();
  // A job keeps its source unless that has another order, or only another trace matches. A job that
  // has caught up with its source matches none.
  uint64_t cursor = query.cursor;
  auto source = traces_.end();
  auto best = traces_.end();
  Match best_match{kMinMatchScore};
  for (auto trace = traces_.begin(); trace != traces_.end(); ++trace) {
    if (trace->repository_id != repository_id || trace->job_id == query.job_id) continue;
    Match match = MatchFiles(*trace, query.file_hashes);
    if (query.cursor - trace->first_cursor <= trace->segments.size()) {
      if (match.reordered_count > kMaxReorderedCount) {
        cursor = 0;
        continue;
      }
      source = trace;
      if (match.score >= kMinMatchScore) match.score = 2;
    }
    if (match.score < best_match.score) continue;
    best = trace;
    best_match = match;
  }
  HttpResponse response;
  if (best == traces_.end()) {
    if (new_trace_tokens_.HasToken(GetMonotonicTime()))
      response.headers.Add(kLiveUploadHeader, "1");
  } else if (best != source) {
    source = best;
    cursor = best->first_cursor + best_match.segment_index;
  }
  std::string body;
  if (source != traces_.end()) {
    for (; cursor - source->first_cursor < source->segments.size() &&
           body.size() < kMaxTraceMessageBytes / 2;
         ++cursor) {
      AppendLiveSegment(source->segments[cursor - source->first_cursor], body);
      sent_count.Increment();
    }
    traces_.splice(traces_.begin(), traces_, source);
  }
  response.headers.Add("Cache-Control", "no-store");
  response.headers.Add(kLiveCursorHeader, std::to_string(cursor));
  response.body = HttpBody::FromString(std::move(body));
  return response;
}

LiveTraceTable::LiveTrace* LiveTraceTable::FindOrAddTrace(const std::string& repository_id,
                                                          uint64_t job_id) {
  const auto found = std::ranges::find_if(traces_, [&](const LiveTrace& trace) {
    return trace.job_id == job_id && trace.repository_id == repository_id;
  });
  const MonotonicTime now = GetMonotonicTime();
  if (found != traces_.end()) {
    traces_.splice(traces_.begin(), traces_, found);
  } else if (new_trace_tokens_.HasToken(now)) {
    new_trace_tokens_.TakeToken(now);
    traces_.push_front({repository_id, job_id, next_cursor_ += kMaxLiveSegments + 1});
  } else {
    return nullptr;
  }
  traces_.front().update_time = now;
  return &traces_.front();
}

Status LiveTraceTable::AppendSegment(const std::string& repository_id, uint64_t job_id,
                                     std::string segment) {
  static Counter& received_count = GetCounter("zenith_proxy_live_uploads_total",
                                              "Parts of their traces that running jobs have sent.");
  ZENITH_ASSIGN_OR_RETURN(const TraceReport report, DecodeTraceReport(segment));
  std::vector<uint64_t> file_hashes;
  for (const TraceSet::Step& step : report.set.traces.front().steps) {
    if (step.kind == StepKind::kRead)
      file_hashes.push_back(HashLivePath(report.set.paths.GetPath(step.path_index)));
  }
  const MutexLock lock(mutex_);
  LiveTrace* const trace = FindOrAddTrace(repository_id, job_id);
  if (trace == nullptr) return ResourceExhaustedError("too many jobs have begun a live trace");
  const uint64_t added_bytes = segment.size() + kBytesPerFile * file_hashes.size();
  if (trace->segments.size() == kMaxLiveSegments ||
      trace->memory_bytes + added_bytes > kMaxMemoryBytes / 2) {
    return ResourceExhaustedError("a live trace may have at most {} segments and {} bytes",
                                  kMaxLiveSegments, kMaxMemoryBytes / 2);
  }
  for (const uint64_t hash : file_hashes) {
    trace->first_reads.try_emplace(hash,
                                   Position{static_cast<uint32_t>(trace->segments.size()),
                                            static_cast<uint32_t>(trace->first_reads.size())});
  }
  trace->segments.push_back(std::move(segment));
  trace->memory_bytes += added_bytes;
  received_count.Increment();
  EvictTraces();
  return OkStatus();
}

void LiveTraceTable::EvictTraces() {
  size_t trace_count = 0;
  uint64_t memory_bytes = 0;
  traces_.remove_if([&, now = GetMonotonicTime()](const LiveTrace& trace) {
    return now - trace.update_time > kTraceLifetime || ++trace_count > kMaxTraceCount ||
           (memory_bytes += trace.memory_bytes) > kMaxMemoryBytes;
  });
}

}  // namespace zenith
