#include "trace/service/report_intake.h"

#include <cmath>

#include "base/metrics.h"
#include "http/protocol.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

using std::chrono::milliseconds;
using std::chrono::seconds;

// kClientLimit is high because a proxy or a replica forwards the reports of many workers.
const TokenBucket kClientLimit(128, milliseconds(200));
const TokenBucket kSizeClassLimit(32, seconds(1));
const TokenBucket kGroupLimit(4, seconds(60));

template <typename Key>
TokenBucket& GetTokens(RecentMap<Key, TokenBucket>& buckets, const Key& key,
                       const TokenBucket& limit) {
  buckets.Insert(key, limit);
  return *buckets.Find(key);
}

void RefuseOverload(const HttpResponder& responder) {
  CountTraceReport("rate_limited");
  responder.Send(MakeTextResponse(429, "too many trace reports; this one was dropped"));
}

}  // namespace

void CountTraceReport(const char* result) {
  GetCounter("zenith_trace_reports_total", "Received trace reports by result.",
             {{"result", result}})
      .Increment();
}

bool ReportIntake::AdmitRequest(const HttpRequest& request) {
  const auto size_class = static_cast<int>(kSizeClassesPerDoubling *
                                           std::log2(static_cast<double>(request.body.size() + 1)));
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  TokenBucket& client = GetTokens(client_tokens_, request.client_address, kClientLimit);
  TokenBucket& size = GetTokens(size_class_tokens_, size_class, kSizeClassLimit);
  if (!client.HasToken(now) || !size.HasToken(now) ||
      queued_bytes_ + request.body.size() > kMaxQueuedReportBytes) {
    return false;
  }
  client.TakeToken(now);
  size.TakeToken(now);
  queued_bytes_ += request.body.size();
  return true;
}

bool ReportIntake::TryHandleRequest(HttpRequest& request, const HttpResponder& responder) {
  if (request.method != "POST" || request.path != kTracesUrlPath) return false;
  QueueReport(std::move(request), responder);
  return true;
}

void ReportIntake::QueueReport(HttpRequest request, const HttpResponder& responder) {
  if (request.body.size() > kMaxTraceMessageBytes) {
    CountTraceReport("malformed");
    return responder.Send(MakeTextResponse(
        413, fmt::format("a trace report may have at most {} bytes", kMaxTraceMessageBytes)));
  }
  if (!AdmitRequest(request)) return RefuseOverload(responder);
  const std::shared_ptr<HttpRequest> queued(new HttpRequest(std::move(request)),
                                            [this](const HttpRequest* finished) {
                                              queued_bytes_ -= finished->body.size();
                                              delete finished;
                                            });
  if (!decoding_pool_.TrySubmit([=, this] { DecodeReport(queued, responder); })) {
    RefuseOverload(responder);
  }
}

bool ReportIntake::AdmitReport(const std::string& body, const TraceReport& report) {
  // Drop a repeated `body`. That also ends a forwarding loop between replicas that are each other's
  // upstream.
  if (!body_hashes_.Insert(absl::HashOf(body))) return false;
  const TraceSet::Member& trace = report.set.traces.front();
  Footprint footprint = Footprint(report.set.paths, trace.steps).BuildSketch(kGroupSketchSize);
  const bool is_exact = trace.attributes.is_exact;
  auto group = std::ranges::find_if(groups_, [&](const ReportGroup& candidate) {
    return candidate.is_exact == is_exact && candidate.root == report.root &&
           footprint.EstimateSimilarity(candidate.footprint, kGroupSketchSize) >=
               kMinGroupSimilarity;
  });
  if (group == groups_.end()) {
    if (groups_.size() == kMaxReportGroupCount) groups_.pop_front();
    group =
        groups_.insert(groups_.end(), {std::move(footprint), is_exact, report.root, kGroupLimit});
  }
  const int* found = admission_counts_.Find(report.report_id);
  const int admission_count = found == nullptr ? 0 : *found;
  if (const MonotonicTime now = GetMonotonicTime(); group->tokens.HasToken(now)) {
    group->tokens.TakeToken(now);
  } else if (admission_count == 0 || admission_count >= kMaxAdmissionsPerJob) {
    return false;
  }
  admission_counts_.InsertOrAssign(report.report_id,
                                   std::min(admission_count + 1, kMaxAdmissionsPerJob));
  return true;
}

void ReportIntake::DecodeReport(const std::shared_ptr<HttpRequest>& request,
                                const HttpResponder& responder) {
  if (is_stopping_) return;
  const StatusOr<TraceReport> report = DecodeTraceReport(request->body);
  if (!report.ok()) {
    CountTraceReport("malformed");
    return responder.Send(MakeTextResponse(400, GetMessage(report.status())));
  }
  // The queue holds the encoded form, which is up to a thousand times smaller.
  const auto consume = [this, request] {
    if (!is_stopping_) consumer_(*request, DecodeTraceReport(request->body).value());
  };
  const bool is_admitted = AdmitReport(request->body, *report);
  if (is_admitted && !consumer_pool_.TrySubmit(consume)) return RefuseOverload(responder);
  CountTraceReport(is_admitted ? "accepted" : "duplicate");
  responder.Send(MakeTextResponse(202, "accepted"));
}

}  // namespace zenith
