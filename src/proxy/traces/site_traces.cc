#include "proxy/traces/site_traces.h"

#include <absl/container/flat_hash_set.h>

#include "base/json.h"
#include "base/thread_shortage.h"
#include "http/fetch_protocol.h"
#include "http/protocol.h"
#include "proxy/tuning.h"
#include "trace/path_lookup.h"
#include "trace/service/index_follower.h"
#include "trace/service/report_forwarding.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

size_t HashDirectory(std::string_view repository_id, std::string_view path) {
  return absl::HashOf(repository_id, path);
}

// Returns the entries to push when a job requests a bundle. A new release that still has its
// predecessor's bundle is the likely reason for a request, and needs other objects than that lists.
auto IndexByBundle(const ReleaseMap& releases) {
  std::unordered_multimap<Hash, TraceIndexEntry, absl::Hash<Hash>> entries;
  for (const auto& [release, entry] : releases) {
    const auto push_entry = releases.find(MakePushEntryPath(release));
    if (push_entry != releases.end()) entries.emplace(entry.bundle.hash, push_entry->second);
  }
  const auto provisional_entries = entries;
  for (const auto& [release, entry] : releases) {
    if (!provisional_entries.contains(entry.bundle.hash)) entries.emplace(entry.bundle.hash, entry);
  }
  return entries;
}

}  // namespace

using namespace proxy_tuning;

SiteTraces::SiteTraces(const ProxyOptions& options, PartCache& cache, PartFetcher& fetcher,
                       SharedObjectLog& shared_objects, std::unique_ptr<HttpClient> http,
                       ReportObserver on_report)
    : on_report_(std::move(on_report)),
      usage_path_(options.cache_directory + "/site-usage"),
      siblings_(options.siblings),
      http_(std::move(http)),
      usage_(LoadStateFile(GetRealFileSystem(), usage_path_, DecodeSiteUsage)),
      saved_usage_(usage_),
      shard_(usage_.shard),
      pusher_(cache, fetcher, shared_objects, *http_, repository_ids_,
              options.daily_push_bytes.value_or(options.cache_bytes / 4), usage_.pushed,
              stop_source_.get_token()),
      intake_(std::in_place, std::bind_front(&SiteTraces::ConsumeReport, this)) {
  for (const Url& url : options.allowed_upstreams) AddConfiguredUpstream(url.ToString(), {});
}

void SiteTraces::FollowRepository(const std::string& url, const std::stop_token& stop_token) {
  if (stop_token.stop_possible()) return AddConfiguredUpstream(url, stop_token);
  FindOrAddUpstream(url, /*is_configured=*/false);
}

void SiteTraces::AddConfiguredUpstream(const std::string& url, const std::stop_token& stop_token) {
  if (stop_token.stop_requested() || FindOrAddUpstream(url, /*is_configured=*/true, stop_token))
    return;
  http_->Schedule(std::chrono::seconds(1), [=, this] { AddConfiguredUpstream(url, stop_token); });
}

void SiteTraces::Stop() {
  stop_source_.request_stop();
  intake_.reset();
  const auto upstreams = [this] {
    const ReaderLock lock(upstreams_mutex_);  // Not held while joining, since the threads take it.
    return upstreams_;
  }();
  for (const auto& [url, upstream] : upstreams) upstream->thread.join();
  pusher_.WaitUntilStopped();
  http_->Stop();
  const MutexLock lock(usage_mutex_);
  SaveUsage();
}

std::shared_ptr<SiteTraces::Upstream> SiteTraces::FindUpstream(const std::string& url) {
  const ReaderLock lock(upstreams_mutex_);
  const auto found = upstreams_.find(url);
  return found == upstreams_.end() || found->second->has_ended ? nullptr : found->second;
}

std::shared_ptr<SiteTraces::Upstream> SiteTraces::FindOrAddUpstream(
    const std::string& url, bool is_configured, const std::stop_token& stop_token) {
  if (auto upstream = FindUpstream(url)) return upstream;
  const WriterLock lock(upstreams_mutex_);
  if (stop_source_.stop_requested()) return nullptr;
  // An ended upstream is safe to remove after kUnusedTraceUpstreamTimeout without a request, since
  // all its long polls have been answered by then.
  std::erase_if(upstreams_, [](const auto& item) {
    return item.second->has_ended &&
           GetMonotonicTime() - item.second->last_request_time.load() > kUnusedTraceUpstreamTimeout;
  });
  if (const auto found = upstreams_.find(url); found != upstreams_.end()) return found->second;
  if (!is_configured && upstreams_.size() >= kMaxTraceUpstreams) return nullptr;
  const auto upstream = std::make_shared<Upstream>();
  upstream->url = url;
  upstream->is_configured = is_configured;
  upstream->stop_token = stop_token;
  const auto follow = [this, &followed = *upstream] { FollowUpstream(followed); };
  upstream->thread = TryStartThread(follow);  // Every event loop takes `upstreams_mutex_`.
  if (!upstream->thread.joinable()) return nullptr;
  return upstreams_[url] = upstream;
}

void SiteTraces::HandleRequest(const std::string& upstream_url, HttpRequest request,
                               const HttpResponder& responder) {
  const std::shared_ptr<Upstream> upstream = FindOrAddUpstream(upstream_url, false);
  if (upstream == nullptr) {
    return responder.Send(MakeTextResponse(
        429, "this proxy follows too many repositories, or cannot start a thread"));
  }
  if (!upstream->has_ended) upstream->last_request_time = GetMonotonicTime();
  RecordShard(request);
  request.origin = upstream_url;  // For ConsumeReport.
  request.path = kTracesUrlPath;
  if (!intake_->TryHandleRequest(request, responder)) {
    upstream->index_server.HandleRequest(request, responder);
  }
}

void SiteTraces::RecordShard(const HttpRequest& request) {
  if (request.method != "POST" && !request.headers.Contains(kShardHeader)) return;
  SiteShard shard(request.headers.Get(kShardHeader).value_or(""));
  const WriterLock lock(upstreams_mutex_);
  shard_ = std::move(shard);
}

SiteShard SiteTraces::GetShard() {
  const ReaderLock lock(upstreams_mutex_);
  return shard_;
}

void SiteTraces::RecordObjectRequest(const std::string& upstream_url, const Hash& object,
                                     const HttpRequest& request) {
  pusher_.RecordRequest(object);
  if (request.headers.Contains("Range")) return;
  const std::shared_ptr<Upstream> upstream = FindUpstream(upstream_url);
  if (upstream == nullptr) return;
  std::vector<PushRequest> requests;
  {
    const ReaderLock lock(upstreams_mutex_);
    for (auto [item, end] = upstream->releases_by_bundle.equal_range(object); item != end; ++item) {
      requests.push_back({item->second, upstream_url});
    }
  }
  if (requests.empty() || ParseFetchHeader(request.headers).is_inspection) return;
  RecordShard(request);
  const SiteShard shard = GetShard();
  if (!pusher_.StartPushes(std::move(requests), shard, true) ||
      request.headers.Contains(kCopyHeader)) {
    return;
  }
  // Workers ask only the bundle's owner for it.
  for (const Url& sibling : siblings_) {
    HttpClientRequest copy{.method = "HEAD",
                           .url = upstream_url + MakeObjectUrlPath(object),
                           .proxy_url = sibling.ToString()};
    copy.headers.Add(kCopyHeader, "1");
    shard.AddHeaderForProxy(copy.proxy_url, copy.headers);
    http_->Start(std::move(copy), [](const StatusOr<HttpClientResponse>& /*ignored*/) {});
  }
}

void SiteTraces::FollowUpstream(Upstream& upstream) {
  TraceIndexFollower follower(*http_, upstream.url, stop_source_.get_token());
  const auto is_needed = [&] {
    if (upstream.stop_token.stop_requested()) return false;
    return upstream.is_configured ||
           GetMonotonicTime() - upstream.last_request_time.load() <
               (follower.index().releases.empty() ? kUnusedTraceUpstreamTimeout
                                                  : kIdleTraceUpstreamTimeout);
  };
  for (bool has_index = false; is_needed();) {
    const Status status = follower.Poll();
    upstream.is_healthy = status.ok();
    if (stop_source_.stop_requested()) return;
    if (!status.ok() && !absl::IsNotFound(status)) {
      upstream.index_server.StopWaitingForIndex();
      continue;
    }
    const std::shared_ptr<const VersionedIndex> previous = upstream.index_server.GetIndex();
    if (!std::exchange(has_index, true) || previous->version != follower.index().version) {
      auto releases = IndexByBundle(follower.index().releases);
      {
        const WriterLock lock(upstreams_mutex_);
        upstream.releases_by_bundle.swap(releases);
      }
      upstream.index_server.SetIndex(follower.index());
    }
    if (upstream.is_healthy) UpdatePushes(upstream, previous->releases);
  }
  upstream.has_ended = true;
}

void SiteTraces::ConsumeReport(const HttpRequest& request, const TraceReport& report) {
  on_report_(request.origin, report);
  absl::flat_hash_set<std::string_view> directories;
  for (const TraceSet::Step& step : report.set.traces.front().steps) {
    if (directories.size() >= kMaxDirectoriesPerReport) break;
    std::string_view path = GetDirectoryPath(report.set.paths.GetSplitPath(step.path_index).prefix);
    while (step.kind == StepKind::kRead && directories.insert(path).second) {
      path = GetDirectoryPath(path);
    }
  }
  const auto job = std::make_shared<SiteUsage::Release>(SiteUsage::Release{
      GetUnixSeconds() / kUsageResolutionSeconds * kUsageResolutionSeconds, request.origin});
  const std::string repository_id = repository_ids_.GetId(request.origin);
  {
    const MutexLock lock(usage_mutex_);
    for (const std::string_view path : directories) {
      used_directories_.InsertOrAssign(HashDirectory(repository_id, path), job);
    }
  }
  if (const auto upstream = FindUpstream(request.origin)) UpdatePushes(*upstream, {});
  if (!request.headers.Contains(kCopyHeader)) {
    ForwardTraceReport(*http_, {&request.origin, 1}, request.body, stop_source_.get_token());
  }
}

void SiteTraces::UpdateUsage(const std::string& upstream_url, const ReleaseMap& releases) {
  const std::string repository_id = repository_ids_.GetId(upstream_url);
  for (const auto& [release, entry] : releases) {
    const auto* job = used_directories_.Find(HashDirectory(repository_id, release));
    // A report may have arrived before its upstream's first manifest.
    if (job == nullptr) job = used_directories_.Find(HashDirectory("", release));
    if (job == nullptr || !repository_ids_.MayShareRepository((*job)->upstream_url, upstream_url))
      continue;
    const auto [begin, end] = usage_.releases.equal_range(release);
    const auto used = std::find_if(begin, end, [&](const auto& item) {
      return repository_ids_.MayShareRepository(item.second.upstream_url, upstream_url);
    });
    if (used != end) {
      used->second = **job;
    } else if (usage_.releases.size() < 2 * kMaxTracedReleases) {
      usage_.releases.emplace(release, **job);
    }
  }
  std::erase_if(usage_.releases, [now = GetUnixSeconds()](const auto& item) {
    return item.second.last_job_unix_seconds < now - kUsageLifetimeSeconds;
  });
}

void SiteTraces::UpdatePushes(const Upstream& upstream, const ReleaseMap& previous) {
  const MutexLock lock(usage_mutex_);
  const std::shared_ptr<const VersionedIndex> index = upstream.index_server.GetIndex();
  UpdateUsage(upstream.url, index->releases);
  const auto is_healthy = [&](const std::string& url) {
    const auto other = FindUpstream(url);
    return other != nullptr && other->is_healthy;
  };
  SiteUsage repository_usage = usage_;
  // An upstream that is down may have missed a key change, so its ID proves no other repository.
  std::erase_if(repository_usage.releases, [&](const auto& item) {
    const std::string& url = item.second.upstream_url;
    return !repository_ids_.MayShareRepository(url, upstream.url) && is_healthy(url);
  });
  std::vector<PushRequest> requests;
  for (PushRequest& request : SelectReleasesToPush(repository_usage, previous, index->releases)) {
    // Leave the push to the workers' preferred upstream while that is healthy, since `upstream` may
    // be much farther away.
    if (request.upstream_url != upstream.url && is_healthy(request.upstream_url)) continue;
    requests.push_back({std::move(request.entry), upstream.url});
  }
  pusher_.StartPushes(std::move(requests), GetShard(), false);
  pusher_.ForgetRemovedReleases(upstream.url, index->releases);
  SaveUsage();
}

void SiteTraces::SaveUsage() {
  usage_.shard = GetShard().ToString();
  usage_.pushed = pusher_.GetPushedVolume();
  if (usage_ == saved_usage_) return;
  saved_usage_ = usage_;
  usage_writer_.SubmitWrite([this, content = EncodeSiteUsage(usage_)] {
    return WriteFileDurably(GetRealFileSystem(), usage_path_, content);
  });
}

nlohmann::json SiteTraces::DescribePushes() const {
  nlohmann::json pushes = nlohmann::json::array();
  for (const PushStatus& status : pusher_.ListStatuses()) {
    pushes.push_back({{"release", "/" + status.release},
                      {"bundle", status.bundle.hash.ToHex()},
                      {"state", status.state},
                      {"total_bytes", status.total_bytes},
                      {"cached_bytes", status.cached_bytes}});
  }
  return pushes;
}

}  // namespace zenith
