#include "fetch/latest_manifest.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <map>
#include <set>

#include "base/logging.h"
#include "base/mutex.h"
#include "fetch/manifest_attempt.h"

namespace zenith {
namespace {

// Only an unresponsive replica makes a search take this long. See journal/freshness.md.
constexpr std::chrono::milliseconds kWaitForHealthyReplica{3000};
constexpr std::chrono::milliseconds kWaitForFailedReplica{250};
// One HTTP cache of a site may hold an older manifest than another has already delivered.
constexpr std::chrono::seconds kMaxAgeAmongProxies{1};
// Age has whole seconds, and each cache on the route may round it up.
constexpr std::chrono::seconds kMaxAgeAfterBypass{2};
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr int kMaxRetryDoublings = 4;

struct Reply {
  ManifestAttempt attempt;
  StatusOr<FetchedManifest> manifest;
  int retry_count = 0;
};

// Outlives the search, since slow replicas answer after it has ended.
struct ReplyQueue {
  Mutex mutex;
  std::condition_variable became_non_empty;
  std::deque<Reply> replies ABSL_GUARDED_BY(mutex);
};

bool IsTransient(const Status& error) {
  return absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) ||
         absl::IsResourceExhausted(error);
}

class ManifestSearch {
 public:
  ManifestSearch(Fetcher& fetcher, const PublicKey& trusted_root,
                 const LatestManifestOptions& options)
      : fetcher_(fetcher), trusted_root_(trusted_root), options_(options) {}

  StatusOr<VerifiedManifest> Run();

 private:
  void SendRequest(const ManifestAttempt& attempt, int retry_count);
  std::optional<Reply> WaitForReply(MonotonicTime deadline);
  void HandleReply(Reply reply);
  bool IsHealthyReplicaPending() const;
  Status CheckCompleteness() const;
  Status VerifyReply(int replica, const std::string& text);

  Fetcher& fetcher_;
  const PublicKey& trusted_root_;
  const LatestManifestOptions& options_;
  const std::shared_ptr<ReplyQueue> queue_ = std::make_shared<ReplyQueue>();
  MonotonicTime deadline_ = GetMonotonicTime() + options_.timeout;
  const std::vector<int> replicas_ = fetcher_.sources().ListReplicasInUse();
  const std::vector<SourceStatus> initial_statuses_ = fetcher_.sources().GetReplicaStatuses();
  int pending_request_count_ = 0;
  std::multimap<MonotonicTime, Reply> retries_;
  std::set<int> verified_replicas_;
  std::set<int> current_replicas_;  // Omits those for which a cache has ignored the bypass.
  std::set<int> failed_replicas_;
  std::map<int, Status> rejections_;  // By replica, if its last reply has failed verification.
  std::optional<VerifiedManifest> newest_;
  Status error_;
};

StatusOr<VerifiedManifest> ManifestSearch::Run() {
  const SourceSelector& sources = fetcher_.sources();
  // A request through every proxy tells which of them serve ranges, and opens their connections.
  for (size_t index = 0; index < std::max<size_t>(replicas_.size(), sources.proxy_count());
       ++index) {
    ManifestRequest request{.replica = replicas_[index % replicas_.size()],
                            .bypass_cache = options_.bypass_cache};
    if (sources.proxy_count() > 1) request.max_age = kMaxAgeAmongProxies;
    SendRequest(ManifestAttempt(request), 0);
  }
  while (pending_request_count_ > 0 || (!newest_ && !retries_.empty())) {
    const bool is_retry_next = !retries_.empty() && retries_.begin()->first < deadline_;
    if (auto reply = WaitForReply(is_retry_next ? retries_.begin()->first : deadline_)) {
      HandleReply(*std::move(reply));
    } else if (is_retry_next) {
      const Reply failed = std::move(retries_.extract(retries_.begin()).mapped());
      SendRequest(failed.attempt, failed.retry_count + 1);
    } else {
      break;
    }
    const auto is_awaited = [&](int replica) {
      return !initial_statuses_[replica].is_removed && !verified_replicas_.contains(replica) &&
             !failed_replicas_.contains(replica);
    };
    if (newest_ && std::ranges::none_of(replicas_, is_awaited)) break;
  }
  if (newest_) {
    if (const Status status = CheckCompleteness(); !status.ok() && options_.on_incomplete)
      options_.on_incomplete(status);
    if (!options_.on_incomplete && !rejections_.empty()) {
      LogWarning("revision {} may not be the newest: {}", newest_->manifest.revision,
                 rejections_.begin()->second);
    }
    return *std::move(newest_);
  }
  if (!error_.ok()) return error_;
  return DeadlineExceededError("{}{}: no response within {:g} s", sources.replica_url(0),
                               kManifestUrlPath, ToSeconds(options_.timeout));
}

void ManifestSearch::SendRequest(const ManifestAttempt& attempt, int retry_count) {
  ++pending_request_count_;
  fetcher_.FetchManifest(attempt.request(),
                         [queue = queue_, attempt, retry_count](StatusOr<FetchedManifest> result) {
                           const MutexLock lock(queue->mutex);
                           queue->replies.push_back({attempt, std::move(result), retry_count});
                           queue->became_non_empty.notify_one();
                         });
}

std::optional<Reply> ManifestSearch::WaitForReply(MonotonicTime deadline) {
  MutexLock lock(queue_->mutex);
  if (!queue_->became_non_empty.wait_until(lock, deadline,
                                           [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_->mutex) {
                                             return !queue_->replies.empty();
                                           })) {
    return std::nullopt;
  }
  Reply reply = std::move(queue_->replies.front());
  queue_->replies.pop_front();
  --pending_request_count_;
  return reply;
}

void ManifestSearch::HandleReply(Reply reply) {
  ManifestRequest& request = reply.attempt.request();
  const int replica = request.replica;
  const MonotonicTime arrival_time = GetMonotonicTime();
  const Status status =
      reply.manifest.ok() ? VerifyReply(replica, reply.manifest->text) : reply.manifest.status();
  if (status.ok()) reply.attempt.RecordSuccess(fetcher_.sources(), reply.manifest->proxy);
  if (status.ok() && !request.bypass_cache && !request.allow_stale &&
      reply.manifest->age >= std::chrono::seconds(newest_->manifest.lifetime_seconds)) {
    // A cache may keep a manifest for days if a static server sent no max-age (RFC 9111, 4.2.2).
    deadline_ = std::min(deadline_, arrival_time + kWaitForHealthyReplica);
    return SendRequest(ManifestAttempt({.replica = replica, .bypass_cache = true}),
                       reply.retry_count);
  }
  if (status.ok()) {
    verified_replicas_.insert(replica);
    failed_replicas_.erase(replica);
    rejections_.erase(replica);
    if (options_.on_timestamp) options_.on_timestamp(reply.manifest->evidence.timestamp);
    if (!options_.bypass_cache || reply.manifest->age <= kMaxAgeAfterBypass) {
      current_replicas_.insert(replica);
    }
    deadline_ =
        std::min(deadline_, arrival_time + (IsHealthyReplicaPending() ? kWaitForHealthyReplica
                                                                      : kWaitForFailedReplica));
    return;
  }
  // A refusal to trust explains more than the outage of another replica.
  if (!absl::IsUnauthenticated(error_)) error_ = status;
  if (reply.manifest.ok()) {
    rejections_[replica] = status;
    if (reply.attempt.RecordRejection(fetcher_.sources(), reply.manifest->proxy, status))
      return SendRequest(reply.attempt, reply.retry_count);
  }
  if (!verified_replicas_.contains(replica)) failed_replicas_.insert(replica);
  if (!IsTransient(status) || options_.previous != nullptr) return;
  // With no revision at all, a proxy's expired copy is better than none.
  request.allow_stale = true;
  request.excluded_proxies.clear();
  const auto delay = kFirstRetryDelay * (1 << std::min(reply.retry_count, kMaxRetryDoublings));
  retries_.emplace(GetMonotonicTime() + delay, std::move(reply));
}

// No number of votes ends the wait, because a replica may not know that it has been removed.
bool ManifestSearch::IsHealthyReplicaPending() const {
  return std::ranges::any_of(replicas_, [&](int replica) {
    const SourceStatus& status = initial_statuses_[replica];
    return status.is_healthy && !status.is_removed && !verified_replicas_.contains(replica);
  });
}

Status ManifestSearch::CheckCompleteness() const {
  for (const auto& [replica, error] : rejections_) {
    if (!initial_statuses_[replica].is_removed && !current_replicas_.contains(replica))
      return error;
  }
  for (const int replica : replicas_) {
    if (initial_statuses_[replica].is_removed || current_replicas_.contains(replica)) continue;
    return UnavailableError("no current manifest arrived from {}",
                            fetcher_.sources().replica_url(replica));
  }
  return OkStatus();
}

Status ManifestSearch::VerifyReply(int replica, const std::string& text) {
  // Rank `replica` above the replicas with an unknown revision, so that it serves the key list and
  // the root catalog. Those replicas may be down even if a proxy still has their manifests.
  SourceSelector& sources = fetcher_.sources();
  if (!sources.GetReplicaStatuses()[replica].revision) sources.ReportReplicaRevision(replica, 0);
  if (options_.on_unverified_manifest && !newest_) {
    if (const auto manifest = DecodeManifest(text); manifest.ok()) {
      options_.on_unverified_manifest(*manifest);
    }
  }
  const VerifiedManifest* current = newest_ ? &*newest_ : options_.previous;
  ZENITH_ASSIGN_OR_RETURN(std::optional<VerifiedManifest> newer,
                          CheckReplicaManifest(fetcher_, replica, text, trusted_root_, current));
  if (newer && newest_ && CompareManifests(*newer, *newest_) == ManifestOrder::kVoidsCurrent) {
    for (const int other : std::exchange(current_replicas_, {})) {
      rejections_[other] =
          UnauthenticatedError("{}: the signing key of revision {} is revoked",
                               sources.replica_url(other), newest_->manifest.revision);
    }
  }
  if (newer) {
    newest_ = std::move(newer);
  } else if (!newest_) {
    newest_ = *options_.previous;
  }
  return OkStatus();
}

}  // namespace

StatusOr<VerifiedManifest> FetchLatestManifest(Fetcher& fetcher, const PublicKey& trusted_root,
                                               const LatestManifestOptions& options) {
  return ManifestSearch(fetcher, trusted_root, options).Run();
}

StatusOr<std::optional<VerifiedManifest>> CheckReplicaManifest(Fetcher& fetcher, int replica,
                                                               std::string_view text,
                                                               const PublicKey& trusted_root,
                                                               const VerifiedManifest* current) {
  SourceSelector& sources = fetcher.sources();
  if (current != nullptr && text == current->bytes) {
    sources.ReportReplicaRevision(replica, current->manifest.revision);
    return std::nullopt;
  }
  StatusOr<VerifiedManifest> candidate = VerifyNextManifest(
      text, trusted_root, current, [&](const ObjectRef& list) { return fetcher.GetObject(list); });
  if (current != nullptr && absl::IsFailedPrecondition(candidate.status())) {
    // Its key list is outdated, so its revision number is not to be believed either.
    sources.ReportReplicaRevision(replica, 0);
    // Only a lower revision can be that of a replica that lags.
    if (DecodeManifest(text).value_or(Manifest()).revision < current->manifest.revision)
      return std::nullopt;
    candidate = UnauthenticatedError(
        "{}, which does not permit its signing key; if the origin has lost that key change, repeat "
        "it",
        candidate.status());
  }
  const ManifestOrder order = candidate.ok() && current != nullptr
                                  ? CompareManifests(*candidate, *current)
                                  : ManifestOrder::kNewer;
  if (order == ManifestOrder::kConflicting) {
    candidate = UnauthenticatedError("a second, different manifest has revision number {}",
                                     current->manifest.revision);
  }
  if (!candidate.ok()) {
    return AddContext(candidate.status(),
                      sources.replica_url(replica) + std::string(kManifestUrlPath));
  }
  if (order == ManifestOrder::kVoidsCurrent) {
    for (int other = 0; other < sources.replica_count(); ++other) {
      sources.ReportReplicaRevision(other, 0);
    }
  }
  sources.ReportReplicaRevision(replica, candidate->manifest.revision);
  if (order != ManifestOrder::kNewer && order != ManifestOrder::kVoidsCurrent) return std::nullopt;
  return *std::move(candidate);
}

}  // namespace zenith
