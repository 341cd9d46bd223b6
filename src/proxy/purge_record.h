// Which purge inventories a proxy has applied to its cache.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/mutex.h"

namespace zenith {

// An inventory is applied once, so nothing would erase a pack that a sibling delivered afterwards.
// A proxy therefore states a requirement in each request to a sibling, which refuses the request
// unless its own cache is purged as far. Thread-safe; one thread at a time may change it.
class PurgeRecord {
 public:
  // Reads the record in `cache_directory`. Without one, the proxy only repeats the work.
  explicit PurgeRecord(const std::string& cache_directory);

  // A lagging upstream can still deliver purged packs, so the inventory is applied again once that
  // upstream has deleted them.
  void AddLaggingUpstream(const std::string& url);
  bool NeedsInventory(const std::string& inventory_id, const std::string& upstream_url) const;
  // Call before the cache is changed.
  void BeginInventory(const std::string& inventory_id, const std::string& upstream_url);
  // `inventory_id` is empty if the upstream has none.
  void FinishPurge(const std::string& inventory_id, const std::string& upstream_url);
  // Writes what has changed. Waits for the disk.
  void Save();

  // Returns the latest inventory's ID and the hashes of the lagging upstreams' URLs, separated by
  // spaces. Empty if there is no inventory.
  std::string GetRequirement() const;
  // True if that inventory is applied here, and no other upstream is lagging.
  bool MeetsRequirement(std::string_view requirement) const;

 private:
  struct StoredText {
    std::string path;
    std::string text;
  };

  StoredText inventory_file_;
  StoredText lagging_file_;

  mutable Mutex mutex_;
  std::string applied_inventory_ids_ ABSL_GUARDED_BY(mutex_);  // One per line, the latest first.
  std::set<std::string> lagging_urls_ ABSL_GUARDED_BY(mutex_);
  // Between BeginInventory and FinishPurge.
  std::string current_inventory_id_ ABSL_GUARDED_BY(mutex_);
  std::string current_upstream_url_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
