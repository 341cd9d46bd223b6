#include "proxy/traces/release_pusher.h"

#include <unistd.h>

#include <future>

#include "base/logging.h"
#include "base/metrics.h"
#include "catalog/tree_reader.h"
#include "format/manifest.h"
#include "http/protocol.h"
#include "proxy/traces/push_plan.h"
#include "proxy/tuning.h"
#include "trace/path_lookup.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

constexpr int64_t kSecondsPerDay = 86'400;
// The cache evicts whole segments in the order of their writing, so a few parts reveal an eviction.
constexpr size_t kMaxWatchedParts = 32;

struct PushMetrics {
  static PushMetrics& Get() {
    static PushMetrics metrics;
    return metrics;
  }

  Counter& pushed_bytes =
      GetCounter("zenith_proxy_pushed_bytes_total", "Objects fetched because traces name them.");
  Counter& read_bytes = GetCounter("zenith_proxy_pushed_read_bytes_total",
                                   "Pushed objects that a worker then requested.");
  Counter& skipped_pushes = GetCounter("zenith_proxy_pushes_over_budget_total",
                                       "Pushes that the daily budget cut short.");
};

StatusOr<std::string> ReadBody(const HttpBody& body) {
  if (!body.is_file()) return std::string(body.bytes());
  std::string bytes(body.size(), '\0');
  if (pread(body.descriptor(), bytes.data(), bytes.size(),
            static_cast<off_t>(body.file_offset())) != std::ssize(bytes)) {
    return UnavailableError("cannot read a cached object of {} bytes", bytes.size());
  }
  return bytes;
}

}  // namespace

struct ReleasePusher::Push {
  bool IsActive() const { return !is_finished; }
  bool IsComplete(uint64_t current_removed_bytes) const {
    return !IsActive() && failure_count == 0 && !is_over_budget &&
           removed_bytes == current_removed_bytes;
  }
  bool CheckEviction(const PartCache& cache, uint64_t current_evicted_bytes) {
    if (is_evicted ||
        std::exchange(evicted_bytes, current_evicted_bytes) != current_evicted_bytes) {
      is_evicted =
          !std::ranges::all_of(watched_parts, std::bind_front(&PartCache::Contains, &cache));
    }
    return is_evicted;
  }

  PushRequest request;
  Duration retry_delay;
  bool has_guesses = false;  // A repeated push keeps them, although the site then lacks less.
  MonotonicTime start_time = GetMonotonicTime();
  bool is_finished = false;
  bool is_being_checked = false;
  bool is_superseded = false;
  bool is_over_budget = false;
  std::vector<ObjectPart> parts;  // Until their presence on the disk is checked.
  std::deque<ObjectPart> remaining;
  int fetch_count = 0;
  int failure_count = 0;
  uint64_t total_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t removed_bytes = 0;             // PartCache::GetRemovedBytes before the check of `parts`.
  std::vector<ObjectPart> watched_parts;  // A sample of `parts`, each with at most one range.
  uint64_t evicted_bytes = 0;  // PartCache::GetEvictedBytes at the last check of `watched_parts`.
  bool is_evicted = false;
};

ReleasePusher::ReleasePusher(PartCache& cache, PartFetcher& fetcher,
                             SharedObjectLog& shared_objects, HttpClient& http,
                             RepositoryIds& repository_ids, uint64_t daily_bytes,
                             const PushedVolume& pushed, std::stop_token stop_token)
    : cache_(cache),
      fetcher_(fetcher),
      shared_objects_(shared_objects),
      http_(http),
      repository_ids_(repository_ids),
      daily_bytes_(daily_bytes),
      stop_token_(std::move(stop_token)),
      pushed_(pushed) {
  PushMetrics::Get();
}

bool ReleasePusher::StartPushes(std::vector<PushRequest> requests, const SiteShard& shard,
                                bool is_urgent) {
  const uint64_t removed_bytes = cache_.GetRemovedBytes();
  const uint64_t evicted_bytes = cache_.GetEvictedBytes();
  const MutexLock lock(mutex_);
  std::erase_if(requests, [&](const PushRequest& request) {
    mutex_.AssumeHeld();
    const auto [begin, end] = pushes_.equal_range(request.entry.release);
    auto position = std::find_if(begin, end, [&](const auto& item) {
      return repository_ids_.MayShareRepository(item.second->request.upstream_url,
                                                request.upstream_url);
    });
    if (position == end) position = pushes_.emplace(request.entry.release, nullptr);
    PushPtr& push = position->second;
    Duration retry_delay = kFirstPushRetryDelay;
    if (push != nullptr && push->request.entry.bundle == request.entry.bundle) {
      if (is_urgent && !push->remaining.empty()) {
        std::erase(queue_, push);
        queue_.push_front(push);
      }
      // Only a job repeats an evicted push, which would otherwise evict what is in use.
      const bool is_needed = !push->IsComplete(removed_bytes) ||
                             (is_urgent && push->CheckEviction(cache_, evicted_bytes));
      if (push->IsActive() || !is_needed ||
          GetMonotonicTime() < push->start_time + push->retry_delay) {
        return true;
      }
      retry_delay = std::min(2 * push->retry_delay, kMaxPushRetryDelay);
    }
    if (push != nullptr) {
      push->is_superseded = true;
      std::erase(queue_, push);
    }
    push = std::make_shared<Push>(Push{request, retry_delay, push != nullptr && push->has_guesses});
    if (!pool_.TrySubmit([=, this] { PlanPush(push, shard, is_urgent); })) {
      pushes_.erase(position);
    }
    return false;
  });
  if (requests.empty()) return false;
  // The worker behind an urgent push has loaded these already.
  if (!is_urgent) pool_.TrySubmit([this, requests] { FetchUpperCatalogs(requests).IgnoreError(); });
  return true;
}

StatusOr<std::string> ReleasePusher::LoadObject(const std::string& upstream_url,
                                                const ObjectRef& object) {
  if (stop_token_.stop_requested()) return CancelledError("the proxy is stopping");
  if (const std::optional<HttpBody> body = cache_.FindObject(object.hash)) return ReadBody(*body);
  const auto promise = std::make_shared<std::promise<StatusOr<MissResult>>>();
  std::future<StatusOr<MissResult>> future = promise->get_future();
  fetcher_.Fetch({{object}, {upstream_url}, FetchPriority::kSpeculative},
                 {[promise](const StatusOr<MissResult>& result) { promise->set_value(result); }});
  while (future.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
    if (stop_token_.stop_requested()) return CancelledError("the proxy is stopping");
  }
  ZENITH_ASSIGN_OR_RETURN(const MissResult result, future.get());
  return ReadBody(result.body);
}

// The catalogs above a release change with every publish, so no bundle lists them.
Status ReleasePusher::FetchUpperCatalogs(const std::vector<PushRequest>& requests) {
  if (daily_bytes_ == 0) return OkStatus();
  const std::string& upstream_url = requests.front().upstream_url;
  ZENITH_ASSIGN_OR_RETURN(const std::string text,
                          http_.FetchBody({.url = upstream_url + std::string(kManifestUrlPath),
                                           .max_response_bytes = kMaxManifestBytes},
                                          stop_token_));
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
  const TreeReader reader(std::bind_front(&ReleasePusher::LoadObject, this, upstream_url));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.root));
  PathLookup lookup(reader, root);
  for (const PushRequest& request : requests) {
    ZENITH_RETURN_IF_ERROR(lookup.FindEntry(request.entry.release).status());
  }
  return OkStatus();
}

void ReleasePusher::PlanPush(const PushPtr& push, const SiteShard& shard, bool is_urgent) {
  const auto& [entry, upstream_url] = push->request;
  const StatusOr<std::string> bytes = LoadObject(upstream_url, entry.bundle);
  const StatusOr<TraceBundle> bundle = bytes.ok() ? DecodeTraceBundle(*bytes) : bytes.status();
  const auto estimate_fetch_bytes = std::bind_front(&PartFetcher::EstimateFetchBytes, &fetcher_);
  PushPlan plan = bundle.ok() ? MakePushPlan(*bundle, shard, estimate_fetch_bytes) : PushPlan();
  // While the disk refuses what an earlier attempt has left in memory, more would be lost too.
  const bool is_disk_failing = std::ranges::any_of(plan.traced_parts, [&](const ObjectPart& part) {
    return cache_.Contains(part) && !cache_.EnsureOnDisk(part);
  });
  const MutexLock lock(mutex_);
  if (!bundle.ok() || is_disk_failing) {
    ++push->failure_count;
    push->is_finished = true;
    return LogDebug("cannot push {}: {}", Quote("/" + entry.release),
                    bundle.ok() ? "the cache disk takes no data" : GetMessage(bundle.status()));
  }
  if (push->is_superseded) return;
  // A job that already runs sends its own guesses as hints.
  push->has_guesses |= plan.needs_guesses && !is_urgent;
  std::vector<ObjectPart>& parts = push->parts = std::move(plan.traced_parts);
  if (push->has_guesses) parts.insert(parts.end(), plan.guesses.begin(), plan.guesses.end());
  for (const ObjectPart& part : parts) {
    shared_objects_.RecordSharing(part.object);
    push->total_bytes += part.CountBytes();
    if (cache_.Contains(part)) {
      push->cached_bytes += part.CountBytes();
    } else {
      push->remaining.push_back(part);
    }
  }
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), push);
  StartPresenceCheck(push);
  StartFetches();
}

void ReleasePusher::StartFetches() {
  if (const int64_t day = GetUnixSeconds() / kSecondsPerDay; day != pushed_.day) pushed_ = {day};
  while (!queue_.empty() && running_fetches_.size() < kMaxPushFetchCount &&
         !stop_token_.stop_requested()) {
    const PushPtr push = queue_.front();
    if (push->remaining.empty() || push->is_over_budget ||
        push->failure_count >= kMaxFailuresPerPush) {
      push->remaining = {};
      queue_.pop_front();
      StartPresenceCheck(push);
      continue;
    }
    const ObjectPart part = std::move(push->remaining.front());
    push->remaining.pop_front();
    const uint64_t fetch_bytes = fetcher_.EstimateFetchBytes(part);
    if (fetch_bytes == 0) {
      push->cached_bytes += part.CountBytes();
      continue;
    }
    if (!running_fetches_.contains(part)) {
      push->is_over_budget = pushed_.byte_count + fetch_bytes > daily_bytes_;
      if (push->is_over_budget) {
        PushMetrics::Get().skipped_pushes.Increment();
        continue;
      }
      pushed_.byte_count += running_fetches_[part].charged_bytes = fetch_bytes;
      const WriterLock unread_lock(unread_mutex_);
      unread_sizes_.Insert(part.object.hash);
      *unread_sizes_.Find(part.object.hash) += fetch_bytes;
    }
    ++running_fetches_[part].push_count;
    ++push->fetch_count;
    fetcher_.Fetch({part, {push->request.upstream_url}, FetchPriority::kBackground},
                   {[this, push, part](const StatusOr<MissResult>& result) {
                     FinishFetch(push, part, result.ok());
                   }});
  }
}

void ReleasePusher::StartPresenceCheck(const PushPtr& push) {
  if (push->fetch_count > 0 || !push->remaining.empty() || push->is_finished ||
      std::exchange(push->is_being_checked, true)) {
    return;
  }
  const auto check = [this, push, parts = std::exchange(push->parts, {})] {
    const uint64_t removed_bytes = cache_.GetRemovedBytes();
    uint64_t cached_bytes = 0;
    for (const ObjectPart& part : parts) {
      if (!stop_token_.stop_requested() && cache_.EnsureOnDisk(part))
        cached_bytes += part.CountBytes();
    }
    const MutexLock lock(mutex_);
    for (size_t index = 0; index < parts.size(); index += parts.size() / kMaxWatchedParts + 1) {
      const auto& [object, ranges] = parts[index];
      push->watched_parts.push_back({object, ranges.empty() ? ranges : RangeList{ranges.front()}});
    }
    push->cached_bytes = cached_bytes;
    push->removed_bytes = removed_bytes;
    push->failure_count = cached_bytes < push->total_bytes ? 1 : 0;
    push->is_finished = true;
  };
  if (pool_.TrySubmit(check)) return;
  ++push->failure_count;
  push->is_finished = true;
}

void ReleasePusher::FinishFetch(const PushPtr& push, const ObjectPart& part, bool is_stored) {
  const MutexLock lock(mutex_);
  --push->fetch_count;
  if (is_stored) {
    push->cached_bytes += part.CountBytes();
  } else {
    ++push->failure_count;
  }
  if (const auto fetch = running_fetches_.find(part); --fetch->second.push_count == 0) {
    const uint64_t charged_bytes = running_fetches_.extract(fetch).mapped().charged_bytes;
    if (is_stored) {
      PushMetrics::Get().pushed_bytes.Increment(static_cast<double>(charged_bytes));
    } else {
      pushed_.byte_count -= std::min(pushed_.byte_count, charged_bytes);
      const WriterLock unread_lock(unread_mutex_);
      unread_sizes_.Erase(part.object.hash);
    }
  }
  StartPresenceCheck(push);
  StartFetches();
}

void ReleasePusher::RecordRequest(const Hash& object) {
  if (const ReaderLock lock(unread_mutex_); !unread_sizes_.Contains(object)) return;
  const WriterLock lock(unread_mutex_);
  if (const uint64_t* size = unread_sizes_.Find(object)) {
    PushMetrics::Get().read_bytes.Increment(static_cast<double>(*size));
    unread_sizes_.Erase(object);
  }
}

void ReleasePusher::ForgetRemovedReleases(const std::string& upstream_url,
                                          const ReleaseMap& releases) {
  const MutexLock lock(mutex_);
  std::erase_if(pushes_, [&](const auto& item) {
    return !item.second->IsActive() && item.second->request.upstream_url == upstream_url &&
           !releases.contains(item.first);
  });
}

std::vector<PushStatus> ReleasePusher::ListStatuses() const {
  std::vector<PushStatus> statuses;
  const uint64_t removed_bytes = cache_.GetRemovedBytes();
  const uint64_t evicted_bytes = cache_.GetEvictedBytes();
  const MutexLock lock(mutex_);
  for (const auto& [release, push] : pushes_) {
    std::string_view state = push->is_over_budget ? "over-budget" : "failed";
    if (push->IsActive()) state = "fetching";
    if (push->IsComplete(removed_bytes))
      state = push->CheckEviction(cache_, evicted_bytes) ? "evicted" : "complete";
    statuses.push_back({release, push->request.entry.bundle, state, push->total_bytes,
                        push->cached_bytes, push->request.upstream_url, push->start_time});
  }
  return statuses;
}

PushedVolume ReleasePusher::GetPushedVolume() const {
  const MutexLock lock(mutex_);
  return pushed_;
}

}  // namespace zenith
