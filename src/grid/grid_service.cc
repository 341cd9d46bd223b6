#include "grid/grid_service.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "grid/site_relay.h"
#include "trace/release_map.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kStateFileMagic = "ZGO1";
// The server's limit on unanswered bodies also covers publishes.
constexpr uint64_t kMaxQueuedBytes = 16 * kMiB;
constexpr std::chrono::minutes kMaintenanceInterval{1};
constexpr size_t kMaxHistorySize = 24 * 60;
constexpr uint64_t kDefaultUnusedDayCount = 180;
constexpr uint64_t kMaxUnusedDayCount = 36'500;
// Anybody may request the page.
constexpr size_t kMaxSearchedDirectoryCount = 200'000;
constexpr int kSearchThreadCount = 2;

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
                         ManifestGetter get_manifest, ObjectLoader load_object,
                         BundleFinder find_bundle)
    : file_system_(file_system),
      state_path_(std::move(state_path)),
      get_manifest_(std::move(get_manifest)),
      load_object_(std::move(load_object)),
      find_bundle_(std::move(find_bundle)),
      table_(LoadStateFile(file_system_, state_path_, DecodeStoredState), GetUnixSeconds()),
      maintenance_thread_(std::bind_front(&GridService::RunMaintenance, this)) {}

GridService::~GridService() {
  stop_source_.request_stop();
  maintenance_thread_ = {};
  report_pool_.WaitUntilIdle();
  SaveState();
}

bool GridService::TryHandleRequest(HttpRequest& request, const HttpResponder& responder) {
  if (!IsSitesUrlPath(request.path)) return false;
  const HttpResponse overload = MakeTextResponse(429, "too many requests about sites are queued");
  const StatusOr<Manifest> manifest = get_manifest_();
  const uint64_t byte_count = request.body.size();
  if (!manifest.ok()) {
    responder.Send(MakeTextResponse(503, GetMessage(manifest.status())));
  } else if (request.method == "GET") {
    request.body = {};
    const bool is_page = request.path == kSitesUrlPath;
    const auto answer = [=, this] {
      responder.Send(is_page ? RenderPage(request, *manifest)
                             : AnswerQuery(request, manifest->revision));
    };
    if (!(is_page ? page_pool_ : query_pool_).TrySubmit(answer)) responder.Send(overload);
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
  // A proxy learns of a revision before it learns of the bundles that are new in it.
  std::vector<PushReport>& pushes = report->status.pushes;
  for (PushReport& push : pushes) {
    const std::optional<Hash> bundle = find_bundle_(push.release, report->status.revision);
    // A proxy of 0.5.0 names no bundle. While it has provisional entries, it pushes the
    // predecessor's objects under the new release's path.
    const bool is_current =
        push.bundle ? push.bundle == bundle
                    : bundle && std::ranges::count(pushes, MakePushEntryPath(push.release),
                                                   &PushReport::release) == 0;
    if (!is_current) push = {push.release, PushState::kFetching};
  }
  const MutexLock lock(mutex_);
  const StatusOr<uint64_t> record_id = table_.AddReport(*std::move(report), now);
  CountReport(record_id.ok() ? "accepted" : "no_room");
  if (!record_id.ok()) return MakeTextResponse(429, GetMessage(record_id.status()));
  has_unsaved_reports_ = true;
  return MakeTextResponse(202, std::to_string(*record_id));
}

HttpResponse GridService::AnswerQuery(const HttpRequest& request, uint64_t revision) {
  const MutexLock lock(mutex_);
  const GridState& state = table_.GetState(revision, GetUnixSeconds());
  HttpResponse response{
      200, {}, HttpBody::FromString(EncodeGridState(state, request.path == kSiteUsageUrlPath))};
  response.headers.Add("Content-Type", "application/octet-stream");
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

Status GridService::SearchReleases(const Manifest& manifest, int64_t begin_unix_seconds) {
  const TreeReader reader(load_object_);
  if (searched_root_ != manifest.root) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, reader.LoadRoot(manifest.root));
    releases_ = FindReleases(reader, *directory,
                             {.max_directory_count = kMaxSearchedDirectoryCount,
                              .thread_count = kSearchThreadCount,
                              .stop_token = stop_source_.get_token()});
    searched_root_ = manifest.root;
    boundary_.reset();
  }
  ZENITH_RETURN_IF_ERROR(releases_.status());
  ZENITH_ASSIGN_OR_RETURN(const PeriodBoundary boundary,
                          FindPeriodBoundary(reader, manifest, begin_unix_seconds));
  if (boundary_ == boundary) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(ages_, FindReleaseAges(reader, boundary, *releases_, kSearchThreadCount));
  boundary_ = boundary;
  return OkStatus();
}

void GridService::UpdateReleases(const Manifest& manifest, int64_t begin_unix_seconds) {
  const Status status = SearchReleases(manifest, begin_unix_seconds);
  if (status.ok() || (absl::IsResourceExhausted(status) && status == releases_.status())) return;
  LogWarning("cannot list the releases for the page of the sites: {}", status);
  releases_ = UnavailableError("The origin cannot read its catalogs");  // Names no local path.
  searched_root_.reset();
}

HttpResponse GridService::RenderPage(const HttpRequest& request, const Manifest& manifest) {
  const std::optional<std::string_view> days = request.GetQueryParameter("days");
  const uint64_t day_count = days ? ParseUint64(*days).value_or(0) : kDefaultUnusedDayCount;
  if (day_count == 0 || day_count > kMaxUnusedDayCount)
    return MakeTextResponse(400, fmt::format("days must be from 1 to {}", kMaxUnusedDayCount));
  UpdateReleases(manifest, GetUnixSeconds() - static_cast<int64_t>(day_count) * 86'400);
  const MutexLock lock(mutex_);
  const GridState& state = table_.GetState(manifest.revision, GetUnixSeconds());
  HttpResponse response{200,
                        {},
                        HttpBody::FromString(RenderGridPage(
                            {manifest.repository_name, state, history_, releases_, ages_,
                             boundary_.value_or(PeriodBoundary()).after_unix_seconds, day_count}))};
  response.headers.Add("Content-Type", "text/html; charset=utf-8");
  response.headers.Add("Content-Security-Policy", kPageSecurityPolicy);
  response.headers.Add("X-Content-Type-Options", "nosniff");
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

void GridService::RecordTotals() {
  const StatusOr<Manifest> manifest = get_manifest_();
  if (!manifest.ok()) return;
  const MutexLock lock(mutex_);
  const GridState& state = table_.GetState(manifest->revision, GetUnixSeconds());
  history_.push_back(GridTotals::Compute(state, SummarizeSites(state)));
  if (history_.size() > kMaxHistorySize) history_.pop_front();
}

void GridService::RunMaintenance(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(kMaintenanceInterval, stop_token)) {
    RecordTotals();
    SaveState();
  }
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
