#include "worker/prefetch/trace/trace_search.h"

#include "trace/path_lookup.h"
#include "trace/release_splitter.h"
#include "worker/prefetch/prefetch_activity.h"

namespace zenith {
namespace {

// Lookups precede a job's first read by several round trips, in which its traces can load. These
// limits keep a walk of the tree from loading more.
constexpr size_t kMaxReleasesBeforeJob = 2;
constexpr size_t kMaxPageRequestsBeforeJob = 32;
constexpr size_t kMaxPageRequests = 4 * kMaxReleasesPerTrace;
constexpr size_t kMaxPendingPages = 8;
constexpr size_t kMaxWaitingVisits = 64;
constexpr size_t kMaxDeferringReleases = 4;
// The delay doubles with each retry.
constexpr std::chrono::seconds kFirstRetryDelay{2};
constexpr int kMaxRetryDoublingCount = 4;
// The first refresh starts at once, since the page may be older than the job's revision. The delay
// of the others doubles, so they end after a minute.
constexpr std::chrono::milliseconds kRefreshDelayUnit{125};
constexpr int kMaxRefreshCount = 9;

}  // namespace

void TraceSearch::ObserveAccess(const Access& access, bool is_running_job) {
  const std::string_view directory =
      IsDirectory(access.entry.get()) ? access.path : GetDirectoryPath(access.path);
  const bool is_job_read = is_running_job && access.kind == Access::Kind::kRead;
  Tasks tasks;
  MutexLock lock(mutex_);
  if (is_job_read) SearchProfiles(directory, tasks);
  const size_t key = absl::HashOf(directory, directory == access.path, is_job_read);
  if (!IsKnownToTree(access.path) && visited_directories_.Insert(key)) {
    Visit visit{std::string(access.path), std::string(directory), is_job_read, key};
    if (!SearchBundles(visit, tasks)) waiting_visits_.push_back(std::move(visit));
  }
  if (waiting_visits_.size() > kMaxWaitingVisits) {
    visited_directories_.Erase(waiting_visits_.front().key);
    waiting_visits_.pop_front();
  }
  lock.unlock();
  for (const auto& task : tasks) task();
}

bool TraceSearch::IsLoading() const {
  const MutexLock lock(mutex_);
  return load_count_ > 0;
}

bool TraceSearch::ShouldDeferHeuristics() const {
  const MutexLock lock(mutex_);
  return load_count_ > 0 && retry_count_ == 0 && tree_traces_.empty() &&
         requested_releases_.size() <= kMaxDeferringReleases &&
         page_request_count_ <= kMaxPageRequestsBeforeJob;
}

bool TraceSearch::IsKnownToTree(std::string_view path) const {
  return std::ranges::any_of(tree_traces_, [&](const ReleaseTracesPtr& traces) {
    return traces->FindPath(path).has_value();
  });
}

void TraceSearch::SearchProfiles(std::string_view directory, Tasks& tasks) {
  // Every ancestor of a searched directory was searched with it.
  while (profile_directories_.Insert(absl::HashOf(directory))) {
    tasks.emplace_back(
        [this, release = std::string(directory), callback = BeginLoad(LoadKind::kProfiles, "")] {
          source_.LoadProfiles(revision_.root, release, callback);
        });
    directory = GetDirectoryPath(directory);
  }
}

bool TraceSearch::SearchBundles(const Visit& visit, Tasks& tasks) {
  if (IsKnownToTree(visit.path)) return true;
  const auto is_above = [&](const std::string& tree) { return IsAtOrBelow(visit.path, tree); };
  if (std::ranges::any_of(pending_trees_, is_above)) return false;
  const auto page = source_.index().FindPage(visit.directory, min_expiry_time_);
  if (page == nullptr) {
    if (page_request_count_ >= (visit.is_job_read ? kMaxPageRequests : kMaxPageRequestsBeforeJob))
      return true;
    RequestPage(visit, tasks);
    return false;
  }
  if (page->is_provisional) ScheduleRetry(visit, tasks);
  if (requested_releases_.size() >=
      (visit.is_job_read ? kMaxReleasesPerTrace : kMaxReleasesBeforeJob))
    return true;
  // The lookup of a release's own directory, as by `ls -l`, fetches its page but not its bundle.
  std::vector<const TraceIndexEntry*> packages;  // Innermost first.
  for (std::string_view path = GetDirectoryPath(visit.path);; path = GetDirectoryPath(path)) {
    const auto found = page->releases.find(path);
    const bool is_release = found != page->releases.end();
    if (is_release && !page->IsPackageTree(found->first)) {
      packages.push_back(&found->second);
    } else if (is_release && (visit.is_job_read || !packages.empty())) {
      const std::string_view package =
          packages.empty() ? visit.directory : packages.back()->release;
      const size_t first_package =
          first_packages_.emplace(absl::HashOf(path), absl::HashOf(package)).first->second;
      if ((package == path || absl::HashOf(package) != first_package) &&
          RequestBundle(found->second, LoadKind::kTreeBundle, tasks)) {
        return false;
      }
    }
    if (path.empty()) break;
  }
  for (const TraceIndexEntry* entry : packages) RequestBundle(*entry, LoadKind::kBundle, tasks);
  // An empty index, as of a static server, has no traces that a release could inherit.
  const bool is_index_empty = page->releases.empty() && page->scope.empty() && !page->is_partial;
  if (packages.empty() && visit.is_job_read && !page->is_provisional && !is_index_empty)
    ScheduleRefresh(visit, tasks);
  return true;
}

void TraceSearch::ScheduleRefresh(const Visit& visit, Tasks& tasks) {
  if (std::exchange(untraced_visit_, visit) || refresh_count_ == kMaxRefreshCount) return;
  const Duration delay = kRefreshDelayUnit * ((1 << refresh_count_++) - 1);
  tasks.emplace_back([this, delay, weak = weak_from_this()] {
    source_.index().Schedule(delay, [weak] {
      if (const auto self = weak.lock()) self->StartRefresh();
    });
  });
}

void TraceSearch::StartRefresh() {
  MutexLock lock(mutex_);
  const Visit visit = *untraced_visit_;
  lock.unlock();
  source_.index().RefreshPage(visit.directory, revision_.number, [weak = weak_from_this(), visit] {
    if (const auto self = weak.lock()) self->FinishRefresh(visit);
  });
}

void TraceSearch::FinishRefresh(const Visit& visit) {
  Tasks tasks;
  MutexLock lock(mutex_);
  const Visit latest_visit = *std::exchange(untraced_visit_, std::nullopt);
  for (const Visit* item : {&visit, &latest_visit}) {
    if (!SearchBundles(*item, tasks)) waiting_visits_.push_back(*item);
  }
  lock.unlock();
  for (const auto& task : tasks) task();
}

void TraceSearch::ScheduleRetry(const Visit& visit, Tasks& tasks) {
  retried_visits_.push_back(visit);
  if (retried_visits_.size() > kMaxWaitingVisits) {
    visited_directories_.Erase(retried_visits_.front().key);
    retried_visits_.pop_front();
  }
  if (retried_visits_.size() > 1) return;
  const Duration delay = kFirstRetryDelay * (1 << std::min(retry_count_++, kMaxRetryDoublingCount));
  tasks.emplace_back([this, delay, weak = weak_from_this()] {
    source_.index().Schedule(delay, [weak] {
      if (const auto self = weak.lock()) self->RetryVisits();
    });
  });
}

void TraceSearch::RetryVisits() {
  Tasks tasks;
  MutexLock lock(mutex_);
  min_expiry_time_ = GetMonotonicTime();
  for (Visit& visit : std::exchange(retried_visits_, {})) {
    if (!SearchBundles(visit, tasks)) waiting_visits_.push_back(std::move(visit));
  }
  lock.unlock();
  for (const auto& task : tasks) task();
}

void TraceSearch::RequestPage(const Visit& visit, Tasks& tasks) {
  std::string scope = source_.index().SelectScope(visit.directory);
  if (pending_scopes_.size() == kMaxPendingPages || !pending_scopes_.insert(scope).second) return;
  ++page_request_count_;
  tasks.emplace_back([this, scope, callback = BeginLoad(LoadKind::kPage, scope)] {
    source_.index().FetchPage(scope, [callback] { callback(nullptr); });
  });
}

// Returns false if the bundle was requested before.
bool TraceSearch::RequestBundle(const TraceIndexEntry& entry, LoadKind kind, Tasks& tasks) {
  if (!requested_releases_.insert(absl::HashOf(entry.release)).second) return false;
  if (kind == LoadKind::kTreeBundle) pending_trees_.insert(entry.release);
  ++bundle_load_count_;
  tasks.emplace_back([this, entry, callback = BeginLoad(kind, entry.release)] {
    source_.LoadBundle(entry.release, entry.bundle, callback);
  });
  return true;
}

TraceSource::LoadCallback TraceSearch::BeginLoad(LoadKind kind, std::string key) {
  ++load_count_;
  return [weak = weak_from_this(), kind, key = std::move(key),
          activity = PrefetchActivity()](const ReleaseTracesPtr& traces) {
    if (const auto self = weak.lock()) self->FinishLoad(kind, key, traces);
  };
}

void TraceSearch::FinishLoad(LoadKind kind, const std::string& key,
                             const ReleaseTracesPtr& traces) {
  if (traces != nullptr) on_progress_(traces);
  Tasks tasks;
  MutexLock lock(mutex_);
  --load_count_;
  if (kind == LoadKind::kBundle || kind == LoadKind::kTreeBundle) --bundle_load_count_;
  if (kind == LoadKind::kPage) pending_scopes_.erase(key);
  if (kind == LoadKind::kTreeBundle) pending_trees_.erase(key);
  if (kind == LoadKind::kTreeBundle && traces != nullptr) tree_traces_.push_back(traces);
  if (kind == LoadKind::kPage || kind == LoadKind::kTreeBundle) {
    for (Visit& visit : std::exchange(waiting_visits_, {})) {
      if (!SearchBundles(visit, tasks)) waiting_visits_.push_back(std::move(visit));
    }
  }
  lock.unlock();
  for (const auto& task : tasks) task();
  on_progress_(nullptr);
}

}  // namespace zenith
