#include "proxy/site_reporter.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <climits>

#include "base/version.h"
#include "fetch/server_status.h"
#include "format/wire_fields.h"
#include "proxy/tuning.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kStateFileMagic = "ZGP1";
constexpr Duration kKeyListTimeout = 2s;
constexpr Duration kMinSaveInterval = 1min;
constexpr Duration kMaxSaveInterval = 1h;
// After a longer time without --site, the stored uses no longer cover the period up to now.
constexpr int64_t kMaxPauseSeconds = 86'400;
// Keeps a burst of revisions, or a backlog, from flooding the origin.
constexpr Duration kMinReportSpacing = kMinReportInterval;

struct StoredRepository {
  std::string name;
  std::vector<std::string> urls;
  int64_t usage_begin_unix_seconds = 0;
  UsageTable::UseMap uses;
};

StatusOr<std::vector<StoredRepository>> DecodeStoredRepositories(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kStateFileMagic, bytes));
  ByteReader reader(content);
  const int64_t save_time = reader.ReadSignedVarint();
  const auto read_text = [](ByteReader& input) { return std::string(input.ReadString()); };
  auto repositories = ReadList(reader, UINT32_MAX, [&](ByteReader& input) {
    StoredRepository stored{read_text(input), ReadList(input, UINT32_MAX, read_text),
                            input.ReadSignedVarint(),
                            ReadUses(input, SiteActivity::kMaxUsageKeys, save_time)};
    if (const int64_t now = GetUnixSeconds(); now - save_time > kMaxPauseSeconds)
      stored.usage_begin_unix_seconds = now;
    return stored;
  });
  return FinishDecoding(reader, std::move(repositories), "record of uses");
}

// The cache directory takes the place of port 0, which differs at each start.
std::string MakeProxyName(const ProxyOptions& options) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::string host = host_name.data();
  std::erase_if(host, [](char byte) { return !absl::ascii_isgraph(byte); });
  const HostPort& address = options.listen_address;
  const std::string suffix = ComputeHash(address.host + "\n" + options.cache_directory).ToHex();
  return fmt::format("{}:{}/{}", host, address.port, suffix.substr(0, 4));
}

std::vector<PushReport> SelectPushes(std::vector<PushStatus> statuses,
                                     const std::set<std::string>& urls) {
  std::erase_if(statuses,
                [&](const PushStatus& push) { return !urls.contains(push.upstream_url); });
  std::ranges::sort(statuses, std::greater(), &PushStatus::start_time);
  statuses.resize(std::min(statuses.size(), kMaxPushesPerReport));
  std::vector<PushReport> pushes;
  for (const PushStatus& status : statuses) {
    const size_t index = std::ranges::find(kPushStateNames, status.state) - kPushStateNames.begin();
    const auto state = std::min(PushState(index), PushState::kFailed);
    pushes.push_back(
        {status.release, state, status.cached_bytes, status.total_bytes, status.bundle.hash});
  }
  return pushes;
}

}  // namespace

SiteReporter::SiteReporter(const ProxyOptions& options, HttpClient& http)
    : site_name_(options.site_name),
      proxy_name_(MakeProxyName(options)),
      state_path_(options.cache_directory + "/site-reports"),
      interval_(std::chrono::ceil<std::chrono::milliseconds>(options.report_interval)),
      http_(http) {
  if (!site_name_.empty()) LoadState();
}

void SiteReporter::Start(Sources sources) {
  sources_ = std::move(sources);
  if (!site_name_.empty()) thread_ = std::jthread(std::bind_front(&SiteReporter::RunReports, this));
}

void SiteReporter::Stop() {
  if (!thread_.joinable()) return;
  thread_ = {};
  report_pool_.WaitUntilIdle();
  pool_.WaitUntilIdle();
  SaveState();
}

void SiteReporter::AddResponseHeaders(HttpHeaders& headers) const {
  if (site_name_.empty()) return;
  headers.Add(kReportIntervalHeader,
              std::to_string((kProxyReportsPerWorkerReport * interval_).count()));
}

SiteReporter::RepositoryPtr SiteReporter::FindRepository(const std::string& url) {
  const auto found = std::ranges::find_if(repositories_, [&](const RepositoryPtr& repository) {
    return repository->key_lists_by_url.contains(url);
  });
  return found == repositories_.end() ? nullptr : *found;
}

void SiteReporter::MergeRepositories(const RepositoryPtr& first, const RepositoryPtr& second) {
  auto earlier = std::ranges::find(repositories_, first);
  auto later = std::ranges::find(repositories_, second);
  if (earlier == later || earlier == repositories_.end() || later == repositories_.end()) return;
  if (std::find(earlier, repositories_.end(), second) == repositories_.end())
    std::swap(earlier, later);
  (*earlier)->key_lists_by_url.merge((*later)->key_lists_by_url);
  (*earlier)->activity.RecordUses((*later)->activity.usage().uses());
  repositories_.erase(later);
}

void SiteReporter::MergeLaggingUpstreams() {
  const std::vector<ManifestCache::UpstreamStatus> upstreams = sources_.list_upstreams();
  std::map<RepositoryPtr, const ManifestCache::UpstreamStatus*> samples;
  MutexLock lock(mutex_);
  for (const auto& upstream : upstreams) {
    const RepositoryPtr repository = FindRepository(upstream.url);
    if (repository == nullptr || !upstream.revision) continue;
    if (upstream.last_result.ok() || !samples.contains(repository)) samples[repository] = &upstream;
  }
  lock.unlock();
  for (const auto& [newer, newer_sample] : samples) {
    for (const auto& [older, older_sample] : samples) {
      // Only the upstream with the later key list is asked for its predecessors.
      if (newer_sample->revision <= older_sample->revision || !newer_sample->last_result.ok() ||
          newer_sample->repository_name != older_sample->repository_name ||
          !IsSameRepository(http_, {newer_sample->url, newer_sample->manifest_text},
                            {older_sample->url, older_sample->manifest_text}, kKeyListTimeout)) {
        continue;
      }
      const MutexLock merge_lock(mutex_);
      MergeRepositories(FindRepository(newer_sample->url), FindRepository(older_sample->url));
    }
  }
}

// Names need not be unique, so two upstreams serve one repository once they have had one key list.
void SiteReporter::RecordManifest(const std::string& upstream_url, const Manifest& manifest) {
  if (site_name_.empty()) return;
  const MutexLock lock(mutex_);
  RepositoryPtr current = FindRepository(upstream_url);
  if (current != nullptr && current->name != manifest.repository_name) {
    current->key_lists_by_url.erase(upstream_url);
    if (current->key_lists_by_url.empty()) repositories_.remove(current);
    current = nullptr;
  }
  size_t url_count = 0;
  for (const RepositoryPtr& other : repositories_) url_count += other->key_lists_by_url.size();
  if (current == nullptr) {
    if (url_count >= proxy_tuning::kMaxManifestUpstreams) return;
    current = repositories_.emplace_back(std::make_shared<Repository>(
        Repository{manifest.repository_name, {}, SiteActivity(interval_, GetUnixSeconds())}));
  }
  current->key_lists_by_url[upstream_url] = manifest.key_list;
  for (const RepositoryPtr& other : std::list(repositories_)) {
    const bool is_same = std::ranges::any_of(other->key_lists_by_url, [&](const auto& item) {
      return item.second == manifest.key_list && other->name == manifest.repository_name;
    });
    if (is_same) MergeRepositories(FindRepository(upstream_url), other);
  }
  is_report_needed_ = true;
  report_needed_.notify_one();
}

void SiteReporter::RecordTrace(const std::string& upstream_url, const TraceReport& report) {
  if (site_name_.empty()) return;
  std::vector<bool> is_read(report.set.paths.size());
  for (const TraceSet::Step& step : report.set.traces.front().steps) {
    if (step.kind == StepKind::kRead) is_read[step.path_index] = true;
  }
  UsageTable usage(SiteActivity::kMaxUsageKeys / 8);
  const LastUse use{GetUnixSeconds()};
  for (size_t index = 0; index < is_read.size(); ++index) {
    if (!is_read[index]) continue;
    const std::string path = report.set.paths.GetPath(index);
    if (const std::string_view key = GetUsageKey(path); IsValidUsageKey(key))
      usage.RecordUse(key, use);
  }
  const MutexLock lock(mutex_);
  if (const RepositoryPtr repository = FindRepository(upstream_url))
    repository->activity.RecordUses(usage.uses());
}

bool SiteReporter::TryHandleRequest(const std::string& upstream_url, std::string_view resource,
                                    const HttpRequest& request, const HttpResponder& responder) {
  if (request.method == "GET" && IsSitesUrlPath(resource)) {
    relay_.ForwardRequest(request, resource, upstream_url, {}, responder);
    return true;
  }
  if (site_name_.empty()) return false;
  if (resource == kManifestUrlPath) {
    const MutexLock lock(mutex_);
    if (const RepositoryPtr repository = FindRepository(upstream_url))
      repository->activity.RecordManifestRequest(request.client_address, GetUnixSeconds());
  }
  if (request.method != "POST" || resource != kWorkerReportUrlPath) return false;
  const auto accept = [=, this] { responder.Send(AcceptWorkerReport(upstream_url, request)); };
  if (request.body.size() > kMaxReportBytes) {
    responder.Send(MakeTextResponse(413, "the report is too large"));
  } else if (!pool_.TrySubmit(accept)) {
    responder.Send(MakeTextResponse(429, "too many reports are queued"));
  }
  return true;
}

HttpResponse SiteReporter::AcceptWorkerReport(const std::string& upstream_url,
                                              const HttpRequest& request) {
  const int64_t now = GetUnixSeconds();
  const StatusOr<WorkerReport> report = DecodeWorkerReport(request.body, now);
  if (!report.ok()) return MakeTextResponse(400, GetMessage(report.status()));
  const MutexLock lock(mutex_);
  const RepositoryPtr repository = FindRepository(upstream_url);
  if (repository == nullptr) return MakeTextResponse(429, "this proxy has no manifest of it yet");
  repository->activity.AddWorkerReport(*report, request.client_address,
                                       request.headers.Contains(kCopyHeader), now);
  return MakeTextResponse(202, "accepted");
}

void SiteReporter::RunReports(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(kMinReportSpacing, stop_token)) {
    MutexLock lock(mutex_);
    report_needed_.wait_for(lock, stop_token, interval_ - kMinReportSpacing, [this] {
      mutex_.AssumeHeld();
      return is_report_needed_;
    });
    is_report_needed_ = false;
    lock.unlock();
    MergeLaggingUpstreams();
    lock.lock();
    bool has_changed = false;
    for (const RepositoryPtr& repository : repositories_) {
      has_changed |= repository->saved_change_count != repository->activity.usage_change_count();
      repository->is_report_due = true;
      if (!std::exchange(repository->has_report_task, true))
        report_pool_.Submit([=, this] { SendDueReports(repository, stop_token); });
    }
    lock.unlock();
    if (GetMonotonicTime() - save_time_ >= (has_changed ? kMinSaveInterval : kMaxSaveInterval))
      SaveState();
  }
}

void SiteReporter::SendDueReports(const RepositoryPtr& repository,
                                  const std::stop_token& stop_token) {
  MutexLock lock(mutex_);
  while (std::exchange(repository->is_report_due, false)) {
    lock.unlock();
    SendReport(*repository, stop_token);
    lock.lock();
  }
  repository->has_report_task = false;
}

void SiteReporter::SendReport(Repository& repository, const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return;
  std::vector<ManifestCache::UpstreamStatus> upstreams = sources_.list_upstreams();
  std::vector<PushStatus> pushes = sources_.list_pushes();
  MutexLock lock(mutex_);
  std::set<std::string> urls;
  for (const auto& [url, key_list] : repository.key_lists_by_url) urls.insert(url);
  std::erase_if(upstreams, [&](const auto& upstream) { return !urls.contains(upstream.url); });
  if (std::ranges::none_of(upstreams, [](const auto& item) { return item.revision.has_value(); }))
    return;
  const int64_t now = GetUnixSeconds();
  SiteReport report = repository.activity.BeginReport(now);
  lock.unlock();

  std::ranges::sort(upstreams, {}, [](const ManifestCache::UpstreamStatus& upstream) {
    return std::tuple(!upstream.last_result.ok(), ~upstream.revision.value_or(0), upstream.latency);
  });
  report.site_name = site_name_;
  ProxyStatus& status = report.status;
  status.name = proxy_name_;
  status.version = GetVersion();
  status.interval_ms = interval_.count();
  status.problem = GetMessage(upstreams.back().last_result);
  status.pushes = SelectPushes(std::move(pushes), urls);
  for (const auto& upstream : upstreams)
    status.revision = std::max(status.revision, upstream.revision.value_or(0));
  HttpClientRequest request{.method = "POST",
                            .body = EncodeSiteReport(report, now),
                            .max_response_bytes = kKiB,
                            .connect_timeout = 2s,
                            .stall_timeout = 10s,
                            .total_timeout = 60s};
  std::optional<uint64_t> record_id;
  std::string error;
  for (size_t index = 0; index < upstreams.size() && !record_id; ++index) {
    request.url = upstreams[index].url + std::string(kSitesUrlPath);
    const StatusOr<std::string> answer = http_.FetchBody(request, stop_token);
    if (answer.ok()) record_id = ParseUint64(std::string(absl::StripAsciiWhitespace(*answer)));
    if (index == 0) error = answer.ok() ? "the answer is malformed" : GetMessage(answer.status());
  }

  lock.lock();
  repository.activity.FinishReport(report, record_id);
  is_report_needed_ |= repository.activity.HasBacklog();
  report_needed_.notify_one();
  if (record_id || stop_token.stop_requested()) error.clear();
  if (std::exchange(repository.last_error, error).empty() && !error.empty())
    LogWarning("cannot report this site for {}: {}", Quote(repository.name), error);
}

void SiteReporter::LoadState() {
  const MutexLock lock(mutex_);
  for (const StoredRepository& stored :
       LoadStateFile(GetRealFileSystem(), state_path_, DecodeStoredRepositories)) {
    Repository repository{stored.name, {}, {interval_, stored.usage_begin_unix_seconds}};
    for (const std::string& url : stored.urls) repository.key_lists_by_url[url] = std::nullopt;
    repository.activity.RecordUses(stored.uses);
    repositories_.push_back(std::make_shared<Repository>(std::move(repository)));
  }
}

void SiteReporter::SaveState() {
  save_time_ = GetMonotonicTime();
  const int64_t now = GetUnixSeconds();
  ByteWriter writer;
  writer.WriteSignedVarint(now);
  MutexLock lock(mutex_);
  writer.WriteVarint(repositories_.size());
  for (const RepositoryPtr& repository : repositories_) {
    writer.WriteString(repository->name);
    writer.WriteVarint(repository->key_lists_by_url.size());
    for (const auto& [url, key_list] : repository->key_lists_by_url) writer.WriteString(url);
    writer.WriteSignedVarint(repository->activity.usage_begin_unix_seconds());
    WriteUses(writer, repository->activity.usage().uses(), now);
    repository->saved_change_count = repository->activity.usage_change_count();
  }
  lock.unlock();
  state_writer_.SubmitWrite([this, content = EncodeStateFile(kStateFileMagic, writer.bytes())] {
    return WriteFileDurably(GetRealFileSystem(), state_path_, content);
  });
}

}  // namespace zenith
