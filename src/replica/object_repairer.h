// Replaces a node's own absent or corrupt objects with copies from other nodes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "http/client.h"
#include "http/message.h"
#include "replica/repository.h"

namespace zenith {

// "1" on an object request that is itself a repair. The server answers from its own disk, so that
// two nodes that lack an object do not ask each other in a cycle.
inline constexpr std::string_view kRepairHeader = "Zenith-Repair";
// A revision number on a request for an object that the sender is not known to need. A server
// answers 404 unless it has a higher revision, since the object would otherwise be garbage.
inline constexpr std::string_view kAfterRevisionHeader = "Zenith-After-Revision";
// "1" on the error response for an object that the origin and all its confirming replicas lack.
inline constexpr std::string_view kIrreparableHeader = "Zenith-Irreparable";

// A reader's request names only a hash, so this downloads by hash, with no known size. Thread-safe.
class ObjectRepairer {
 public:
  using SourceLister = std::function<std::vector<std::string>()>;
  using Callback = std::function<void(const StatusOr<HttpBody>&)>;

  // While `is_origin`, the sources are all confirming replicas. While a source fails, a repair
  // also tries `list_fallback_urls`. These may be unreachable for good, so their errors are
  // ignored. Request a stop through `stop_token` before destroying this.
  ObjectRepairer(Repository* repository, HttpClient* http, SourceLister list_source_urls,
                 std::function<bool()> is_origin, std::stop_token stop_token,
                 SourceLister list_fallback_urls = nullptr)
      : repository_(*repository),
        objects_(repository->objects()),
        http_(*http),
        list_source_urls_(std::move(list_source_urls)),
        list_fallback_urls_(std::move(list_fallback_urls)),
        is_origin_(std::move(is_origin)),
        stop_token_(std::move(stop_token)) {}

  // Durably stores a verified copy. Returns kNotFound only if every source denies having one.
  // Returns kAborted if Repository::StoreFetchedObject refuses it.
  // After a failure, the store knows whether a corrupt object is irreparable.
  Status Repair(const Hash& hash);
  // Like Repair, for a caller that does not know whether the object is still needed. Stores nothing
  // if a sweep has cleared its corruption mark meanwhile.
  Status RepairMarked(const Hash& hash);
  // Returns a verified copy, and stores nothing. Returns kNotFound like Repair.
  StatusOr<std::string> Fetch(const Hash& hash);
  // Whether a source that holds at least `revision` reports the object as irreparable. Any other
  // cannot know whether a publish up to `revision` has uploaded it again.
  bool IsIrreparableAt(const Hash& hash, uint64_t revision);

  // Downloads an object for a reader, and calls `callback` on another thread unless too many are
  // queued. Concurrent calls for one hash share a download. Anybody can cause these calls, so the
  // sources are asked for absent objects only at a limited rate, and only an object with a
  // corruption mark is stored. Any other may have been collected. It is relayed from a source whose
  // revision is above `head_revision` or, until FinishStartupCheck, from any source. That source
  // must have completed this node's purges, since no list names a purged pack that was collected.
  void StartDownload(const Hash& hash, std::optional<uint64_t> head_revision, Callback callback);
  // Declares that each absent object of the stored manifest now has a corruption mark.
  void FinishStartupCheck() { is_startup_check_finished_ = true; }

  // Whether, since the previous call, StartDownload has failed for an object without a corruption
  // mark. Only a walk of the catalogs can tell whether this node must hold it.
  bool TakeUnexplainedAbsence() { return has_unexplained_absence_.exchange(false); }

 private:
  enum class StorePolicy { kNever, kIfMarked, kAlways };
  struct SourceCondition {
    std::optional<uint64_t> after_revision;  // See kAfterRevisionHeader.
    uint64_t purge_revision = 0;             // See kPurgeRevisionHeader.
  };

  // Puts the sources last that have recently timed out.
  std::vector<std::string> ListSourcesInOrder(const SourceLister& list_urls);
  StatusOr<std::string> Download(const std::string& url, const Hash& hash,
                                 const SourceCondition& condition, bool& is_irreparable);
  // Like Download, but demotes `url` if it fails after kRepairConnectTimeout or later.
  StatusOr<std::string> DownloadOrDemoteSource(const std::string& url, const Hash& hash,
                                               const SourceCondition& condition,
                                               bool& is_irreparable);
  StatusOr<HttpBody> FetchObject(const Hash& hash, StorePolicy policy,
                                 const SourceCondition& condition);
  StatusOr<HttpBody> StoreCopy(const Hash& hash, std::string bytes, StorePolicy policy,
                               const ObjectRef& purge_list, const std::string& source_url);
  bool ShouldAskSources(const Hash& hash) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void FinishDownload(const Hash& hash, const StatusOr<HttpBody>& body);

  Repository& repository_;
  ObjectStore& objects_;
  HttpClient& http_;
  const SourceLister list_source_urls_;
  const SourceLister list_fallback_urls_;
  const std::function<bool()> is_origin_;
  const std::stop_token stop_token_;
  std::atomic<bool> has_unexplained_absence_ = false;
  std::atomic<bool> is_startup_check_finished_ = false;

  mutable Mutex mutex_;
  absl::flat_hash_map<Hash, std::vector<Callback>> callbacks_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> absent_objects_
      ABSL_GUARDED_BY(mutex_);  // Those that every source denied in this period.
  absl::flat_hash_map<std::string, MonotonicTime> demotion_end_times_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime absence_period_end_ ABSL_GUARDED_BY(mutex_);
  ThreadPool pool_{"repair", /*max_threads=*/16, /*max_queued_tasks=*/256};
};

}  // namespace zenith
