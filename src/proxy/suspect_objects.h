// The cached objects that came from an upstream which may not have completed a purge.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/status.h"
#include "format/object_ref.h"
#include "store/hash_prefix.h"

namespace zenith {

// No purge list names a pack that the origin had already collected, and an inventory is applied
// only once. So what such an upstream delivers afterwards is recorded before it is stored, and
// stays
// **suspect** until an upstream that has purged confirms or denies that it has the object.
// Thread-safe. Only the methods that say so wait for the disk.
class SuspectObjects {
 public:
  struct Suspect {
    Hash hash;
    std::string upstream_url;
    MonotonicTime delivery_time;
    bool is_saved = false;
    uint64_t size = 0;  // Unknown after a restart.
  };

  // Reads the records below `cache_directory`.
  explicit SuspectObjects(const std::string& cache_directory);

  // From the first call on, all other upstreams deliver suspect objects.
  void SetPurgedUpstreams(const std::set<std::string>& urls);

  // Call one of these before a downloaded object is stored. They return whether it may be.
  // `bytes` are the object, or empty if only ranges have arrived.
  bool AdmitFromUpstream(const ObjectRef& object, std::string_view bytes, const std::string& url,
                         MonotonicTime start_time);
  bool AdmitFromSibling(const Hash& hash, bool is_suspect);
  // Makes the record of an admitted object durable, if it has one. Waits for the disk.
  Status Save(HashPrefix prefix);

  bool IsRejected(HashPrefix prefix) { return unstored_objects_.Find(prefix).value_or(false); }
  // Includes the objects that were delivered without being stored.
  bool IsSuspect(const Hash& hash) const;
  bool IsEmpty() const;
  std::vector<Suspect> ListSuspects() const;

  // Refuses `hash` until an upstream that has purged delivers it. Erase it afterwards.
  void Reject(const Hash& hash) { unstored_objects_.Insert(GetHashPrefix(hash), true, 1); }
  // Ends the suspicion, unless the object was delivered after `max_delivery_time`. Waits for the
  // disk.
  void Remove(const Hash& hash, MonotonicTime max_delivery_time = MonotonicTime::max());

 private:
  static constexpr size_t kMaxObjectCount = 65'536;

  bool HasPurged(const std::string& url, MonotonicTime time) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::string GetRecordPath(const Hash& hash) const { return directory_ + "/" + hash.ToHex(); }

  const std::string directory_;
  LruCache<HashPrefix, bool> unstored_objects_{kMaxObjectCount};  // True if it is rejected.
  Mutex file_mutex_;
  mutable Mutex mutex_ ABSL_ACQUIRED_AFTER(file_mutex_);
  std::map<HashPrefix, Suspect> suspects_ ABSL_GUARDED_BY(mutex_);
  // Since when each upstream is known to have purged. Unset while there is no purge.
  std::optional<std::map<std::string, MonotonicTime>> purge_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
