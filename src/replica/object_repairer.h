// Replaces a node's own absent or corrupt objects with copies from other nodes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/thread_pool.h"
#include "http/client.h"
#include "store/object_store.h"

namespace zenith {

// "1" on an object request that is itself a repair. The server answers from its own disk, so that
// two nodes that lack an object do not ask each other in a cycle.
inline constexpr std::string_view kRepairHeader = "Zenith-Repair";
// "1" on the error response for an object that the origin and all its confirming replicas lack.
inline constexpr std::string_view kIrreparableHeader = "Zenith-Irreparable";

// A reader's request names only a hash, so this downloads by hash, with no known size. Thread-safe.
class ObjectRepairer {
 public:
  using SourceLister = std::function<std::vector<std::string>()>;
  using Callback = std::function<void(const Status&)>;

  // With `is_origin`, the sources are all confirming replicas.
  // Request a stop through `stop_token` before destroying this.
  ObjectRepairer(ObjectStore* objects, HttpClient* http, SourceLister list_source_urls,
                 bool is_origin, std::stop_token stop_token)
      : objects_(*objects),
        http_(*http),
        list_source_urls_(std::move(list_source_urls)),
        is_origin_(is_origin),
        stop_token_(std::move(stop_token)) {}

  // Durably stores a verified copy. Returns kNotFound only if every source denies having one.
  // After a failure, the store knows whether a corrupt object is irreparable.
  Status Repair(const Hash& hash);

  // Calls `callback` with the result of Repair, on another thread unless too many are queued.
  // Concurrent calls for one hash share a download. Anybody can cause these calls, so the sources
  // are asked for absent objects only at a limited rate.
  void StartRepair(const Hash& hash, Callback callback);

  // Whether, since the previous call, StartRepair has failed for an object without a corruption
  // mark. Only a walk of the catalogs can tell whether this node must hold it.
  bool TakeUnexplainedAbsence() { return has_unexplained_absence_.exchange(false); }

 private:
  StatusOr<std::string> Download(const std::string& url, const Hash& hash, bool& is_irreparable);
  bool ShouldAskSources(const Hash& hash);  // Needs mutex_.
  void FinishRepair(const Hash& hash, const Status& status);

  ObjectStore& objects_;
  HttpClient& http_;
  const SourceLister list_source_urls_;
  const bool is_origin_;
  const std::stop_token stop_token_;
  std::atomic<bool> has_unexplained_absence_ = false;

  mutable std::mutex mutex_;  // Guards the three members below.
  absl::flat_hash_map<Hash, std::vector<Callback>> callbacks_;
  absl::flat_hash_set<Hash> absent_objects_;  // Those that every source denied in this period.
  MonotonicTime absence_period_end_;
  ThreadPool pool_{"repair", /*max_threads=*/16, /*max_queued_tasks=*/256};
};

}  // namespace zenith
