// Which purge inventories a proxy has applied to its cache.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/mutex.h"

namespace zenith {

// An inventory is applied once, so nothing would erase a pack that a sibling delivered afterwards.
// A proxy therefore states a requirement in each request to a sibling, which refuses the request
// unless its own cache is purged as far. Thread-safe; one thread at a time may change it.
class PurgeRecord {
 public:
  // Reads the record in `cache_directory`. Without one, the proxy only repeats the work.
  explicit PurgeRecord(const std::string& cache_directory);

  bool HasPurge() const;
  // Returns the first revision of the repository that is known to have its latest purge, or 0.
  uint64_t GetPurgeRevision(const Hash& repository_id) const;
  // Does nothing if a higher revision is recorded.
  void SetPurgeRevision(const Hash& repository_id, uint64_t revision);

  bool NeedsInventory(const std::string& inventory_id) const;
  // Call these before and after the cache is changed.
  void BeginInventory(const std::string& inventory_id);
  void FinishInventory();
  // Writes what has changed. Waits for the disk.
  void Save();

  // Returns the latest inventory's ID. Empty if there is no inventory.
  std::string GetRequirement() const;
  // True if that inventory is applied here.
  bool MeetsRequirement(std::string_view requirement) const;

 private:
  struct StoredText {
    std::string path;
    std::string text;
  };

  StoredText inventory_file_;
  StoredText revision_file_;

  mutable Mutex mutex_;
  std::string applied_inventory_ids_ ABSL_GUARDED_BY(mutex_);  // One per line, the latest first.
  std::map<Hash, uint64_t> purge_revisions_ ABSL_GUARDED_BY(mutex_);
  // Between BeginInventory and FinishInventory.
  std::string current_inventory_id_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
