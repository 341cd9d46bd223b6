#include "worker/prefetch/trace/index_cache.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "trace/path_lookup.h"

namespace zenith {
namespace {

// The bounds of a page's max-age. Only the whole index of an older server exceeds the lower one.
constexpr uint64_t kMinLifetimeSeconds = 2;
constexpr uint64_t kMaxPageLifetimeSeconds = 60;
// The first request ends early, since a mount sends it before it knows which replicas work.
constexpr std::chrono::seconds kFirstStallTimeout{2};
constexpr std::chrono::seconds kMaxStallTimeout{8};
// For one page and revision, however many jobs ask.
constexpr std::chrono::milliseconds kMinRefreshInterval{250};
constexpr uint64_t kEntryOverheadBytes = 192;

uint64_t EstimateMemoryBytes(const IndexPage& page) {
  uint64_t byte_count = 2 * (kEntryOverheadBytes + page.scope.size());
  for (const auto& [release, entry] : page.releases) {
    byte_count += kEntryOverheadBytes + 2 * release.size() + entry.predecessor.value_or("").size();
  }
  return byte_count;
}

}  // namespace

std::shared_ptr<const IndexPage> TraceIndexCache::FindPage(std::string_view directory,
                                                           MonotonicTime min_expiry_time) {
  for (std::string_view scope = directory;; scope = GetDirectoryPath(scope)) {
    const std::optional<CachedPage> cached = pages_.Find(std::string(scope));
    if (cached && cached->expiry_time > min_expiry_time && cached->page->CoversDirectory(directory))
      return cached->page;
    if (scope.empty()) return nullptr;
  }
}

std::string TraceIndexCache::SelectScope(std::string_view directory) {
  if (const auto expired = FindPage(directory, MonotonicTime::min())) return expired->scope;
  // Until `has_page_` shows that the server sends pages, request the root, so that all jobs share
  // one copy of a whole index.
  return std::string(has_page_ ? directory : "");
}

void TraceIndexCache::RefreshPage(std::string_view directory, uint64_t revision,
                                  std::function<void()> on_done) {
  if (FindPage(directory, GetMonotonicTime() + std::chrono::seconds(kMinLifetimeSeconds)))
    return on_done();
  const std::string scope = SelectScope(directory);
  // Servers ignore the parameter, which only changes the cache key.
  const std::string url = fmt::format("{}&revision={}", MakePageUrlPath(scope), revision);
  if (!TryAdmitRefresh(scope, url)) return on_done();
  StartFetch(scope, url, std::move(on_done));
}

bool TraceIndexCache::TryAdmitRefresh(const std::string& scope, const std::string& url) {
  const MutexLock lock(mutex_);
  if (callbacks_.contains(scope)) return true;  // The refresh shares that request.
  const size_t key = absl::HashOf(url);
  const MonotonicTime now = GetMonotonicTime();
  const MonotonicTime* last_time = refresh_times_.Find(key);
  if (last_time != nullptr && now < *last_time + kMinRefreshInterval) return false;
  refresh_times_.InsertOrAssign(key, now);
  return true;
}

void TraceIndexCache::StartFetch(const std::string& scope, const std::string& url,
                                 std::function<void()> on_done) {
  MutexLock lock(mutex_);
  std::vector<std::function<void()>>& callbacks = callbacks_[scope];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  lock.unlock();
  SendRequest(scope, url, kFirstStallTimeout);
}

void TraceIndexCache::SendRequest(const std::string& scope, const std::string& url,
                                  std::chrono::seconds stall_timeout) {
  const HttpClientRequest request{
      .url = url, .max_response_bytes = kMaxTraceMessageBytes, .stall_timeout = stall_timeout};
  context_.fetcher().SendRequest(request, [=, this](StatusOr<HttpClientResponse> response) {
    if (absl::IsDeadlineExceeded(response.status()) && stall_timeout < kMaxStallTimeout)
      return SendRequest(scope, url, 2 * stall_timeout);
    const bool has_response = response.ok();
    const auto finish = [this, scope, response = std::move(response)] {
      FinishFetch(scope, response);
    };
    if (!has_response || !context_.TrySubmitTask(finish)) finish();
  });
}

void TraceIndexCache::FinishFetch(const std::string& scope,
                                  const StatusOr<HttpClientResponse>& response) {
  static Counter& failure_count = GetCounter("zenith_client_trace_index_failures_total",
                                             "Requests for the trace index that jobs will repeat.");
  StatusOr<IndexPage> decoded =
      response.ok() ? DecodeIndexPage(scope, *response) : response.status();
  std::shared_ptr<const IndexPage> page;
  uint64_t lifetime_seconds = kMinLifetimeSeconds;
  if (decoded.ok()) {
    page = std::make_shared<IndexPage>(*std::move(decoded));
    const auto max_age = ParseUint64(response->headers.GetCacheDirective("max-age").value_or(""));
    lifetime_seconds =
        std::clamp(max_age.value_or(0), kMinLifetimeSeconds, kMaxPageLifetimeSeconds);
    if (page->scope != scope) pages_.Erase(scope);
  } else {
    LogDebug("no trace index for {}: {}", Quote("/" + scope), decoded.status());
    const auto expired = FindPage(scope, MonotonicTime::min());
    IndexPage substitute = expired != nullptr ? *expired : IndexPage{scope};
    // A server without traces, such as a static one, would give the same answer again.
    substitute.is_provisional =
        !absl::IsNotFound(decoded.status()) && !absl::IsInvalidArgument(decoded.status());
    if (substitute.is_provisional) failure_count.Increment();
    page = std::make_shared<IndexPage>(std::move(substitute));
  }
  pages_.Insert(page->scope, {page, GetMonotonicTime() + std::chrono::seconds(lifetime_seconds)},
                EstimateMemoryBytes(*page));
  has_page_ = true;
  MutexLock lock(mutex_);
  const auto callbacks = std::move(callbacks_.extract(scope).mapped());
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

}  // namespace zenith
