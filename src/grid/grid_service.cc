#include "grid/grid_service.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "grid/site_relay.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kStateFileMagic = "ZGO1";
// The server's limit on unanswered bodies also covers publishes.
constexpr uint64_t kMaxQueuedBytes = 16 * kMiB;
constexpr std::chrono::minutes kMaintenanceInterval{1};

StatusOr<GridState> DecodeStoredState(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kStateFileMagic, bytes));
  return DecodeGridState(content);
}

void CountReport(const char* result) {
  GetCounter("zenith_origin_site_reports_total", "Reports of proxies, by result.",
             {{"result", result}})
      .Increment();
}

}  // namespace

GridService::GridService(FileSystem& file_system, std::string state_path,
                         RevisionGetter get_revision)
    : file_system_(file_system),
      state_path_(std::move(state_path)),
      get_revision_(std::move(get_revision)),
      table_(LoadStateFile(file_system_, state_path_, DecodeStoredState), GetUnixSeconds()),
      maintenance_thread_(std::bind_front(&GridService::RunMaintenance, this)) {}

GridService::~GridService() {
  maintenance_thread_ = {};
  report_pool_.WaitUntilIdle();
  SaveState();
}

bool GridService::TryHandleRequest(HttpRequest& request, const HttpResponder& responder) {
  if (!IsSitesUrlPath(request.path)) return false;
  const HttpResponse overload = MakeTextResponse(429, "too many requests about sites are queued");
  const StatusOr<uint64_t> revision = get_revision_();
  const uint64_t byte_count = request.body.size();
  if (!revision.ok()) {
    responder.Send(MakeTextResponse(503, GetMessage(revision.status())));
  } else if (request.method == "GET") {
    request.body = {};
    const auto answer = [=, this] { responder.Send(AnswerQuery(request, *revision)); };
    if (!query_pool_.TrySubmit(answer)) responder.Send(overload);
  } else if (request.method != "POST" || request.path != kSitesUrlPath) {
    responder.Send(MakeTextResponse(405, "only GET is allowed, and POST of a report"));
  } else if (byte_count > kMaxReportBytes) {
    responder.Send(MakeTextResponse(413, "the report is too large"));
  } else if ((queued_bytes_ += byte_count) > kMaxQueuedBytes ||
             !report_pool_.TrySubmit([this, responder, body = std::move(request.body)] {
               responder.Send(AcceptReport(body));
               queued_bytes_ -= body.size();
             })) {
    queued_bytes_ -= byte_count;
    CountReport("overloaded");
    responder.Send(overload);
  }
  return true;
}

HttpResponse GridService::AcceptReport(const std::string& body) {
  const int64_t now = GetUnixSeconds();
  StatusOr<SiteReport> report = DecodeSiteReport(body, now);
  if (!report.ok()) {
    CountReport("malformed");
    return MakeTextResponse(400, GetMessage(report.status()));
  }
  const MutexLock lock(mutex_);
  const StatusOr<uint64_t> record_id = table_.AddReport(*std::move(report), now);
  CountReport(record_id.ok() ? "accepted" : "no_room");
  if (!record_id.ok()) return MakeTextResponse(429, GetMessage(record_id.status()));
  has_unsaved_reports_ = true;
  return MakeTextResponse(202, std::to_string(*record_id));
}

HttpResponse GridService::AnswerQuery(const HttpRequest& request, uint64_t revision) {
  if (request.path == kSitesUrlPath) return MakeTextResponse(405, "only POST is allowed");
  const MutexLock lock(mutex_);
  const GridState& state = table_.GetState(revision, GetUnixSeconds());
  HttpResponse response{
      200, {}, HttpBody::FromString(EncodeGridState(state, request.path == kSiteUsageUrlPath))};
  response.headers.Add("Content-Type", "application/octet-stream");
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

void GridService::RunMaintenance(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(kMaintenanceInterval, stop_token)) SaveState();
}

void GridService::SaveState() {
  MutexLock lock(mutex_);
  const int64_t now = GetUnixSeconds();
  table_.RemoveOldRecords(now);
  if (!std::exchange(has_unsaved_reports_, false)) return;
  const std::string content = EncodeGridState(table_.GetState(0, now), /*includes_usage=*/true);
  lock.unlock();
  const Status status =
      WriteFileDurably(file_system_, state_path_, EncodeStateFile(kStateFileMagic, content));
  if (!status.ok()) LogWarning("cannot store the reports of the sites: {}", status);
}

}  // namespace zenith
