// Replaces a node's own absent or damaged objects with copies from other nodes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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

// A reader's request names only a hash, so this downloads by hash, with no known size. Thread-safe.
class ObjectRepairer {
 public:
  using SourceLister = std::function<std::vector<std::string>()>;
  using Callback = std::function<void(const Status&)>;

  // Request a stop through `stop_token` before destroying this.
  ObjectRepairer(ObjectStore* objects, HttpClient* http, SourceLister list_source_urls,
                 std::stop_token stop_token)
      : objects_(*objects),
        http_(*http),
        list_source_urls_(std::move(list_source_urls)),
        stop_token_(std::move(stop_token)) {}

  // Durably stores a verified copy. Returns kNotFound only if every source denies having one.
  Status Repair(const Hash& hash);

  // Calls `callback` with the result of Repair, on another thread unless too many are queued.
  // Concurrent calls for one hash share a download.
  void StartRepair(const Hash& hash, Callback callback);

  // Records an object that this node must hold. It counts as damaged until a repair succeeds.
  void ReportDamage(const Hash& hash, const Status& error);
  void RetryRepairs();
  uint64_t GetDamagedCount() const;

  // For the start of a scrub, which reports again whatever is still reachable.
  void ClearDamageRecords();

 private:
  StatusOr<std::string> Download(const std::string& url, const Hash& hash);
  void FinishRepair(const Hash& hash, const Status& status);

  ObjectStore& objects_;
  HttpClient& http_;
  const SourceLister list_source_urls_;
  const std::stop_token stop_token_;

  mutable std::mutex mutex_;  // Guards the two members below.
  absl::flat_hash_map<Hash, std::vector<Callback>> callbacks_;
  absl::flat_hash_set<Hash> damaged_objects_;
  ThreadPool pool_{"repair", /*max_threads=*/16, /*max_queued_tasks=*/256};
};

}  // namespace zenith
