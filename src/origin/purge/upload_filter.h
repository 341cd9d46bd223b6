// Keeps a publish that overlaps a purge from uploading the content after the purge's last search.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <set>

#include "base/mutex.h"
#include "origin/purge/content_scanner.h"

namespace zenith {

// A repack or a delta copies stored bytes into new packs, which the purge list cannot name.
// A new catalog may hold the attributes of a purged file. A purge's fingerprints stay in memory
// until the sessions that overlap it have ended. Thread-safe.
class UploadFilter {
 public:
  // The time until the end of the next purge. Only UploadFilter accesses its members.
  struct Interval {
    struct Purge {
      Fingerprints fingerprints;
      std::set<Hash> content_hashes;
    };

    std::shared_ptr<const Purge> purge;
    std::shared_ptr<Interval> next;
  };

  // A session calls this at its start, before it reads the head.
  std::shared_ptr<const Interval> GetCurrentInterval() const;

  // Calls `store`, or returns kAborted if `bytes` hold the content or attributes of a purge that
  // has not ended before `interval`.
  Status StoreUnlessPurged(const Interval& interval, std::string_view bytes,
                           const std::function<Status()>& store);

  // Returns once every upload is either stored or checked against the arguments. Purges must not
  // overlap each other.
  void BeginPurge(const Fingerprints& fingerprints, const std::set<Hash>& content_hashes);
  // Call after the purge's commit or failure, even without BeginPurge.
  void EndPurge();

 private:
  mutable Mutex mutex_;
  std::condition_variable store_finished_;
  std::shared_ptr<Interval> current_ ABSL_GUARDED_BY(mutex_) = std::make_shared<Interval>();
  uint64_t next_store_number_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<uint64_t> running_stores_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
