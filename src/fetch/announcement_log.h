// What a worker has fetched, and how long it has waited, since its previous announcement.
#pragma once

#include <deque>
#include <optional>

#include "base/clock.h"
#include "http/claim_protocol.h"

namespace zenith {

// No I/O; not thread-safe.
class AnnouncementLog {
 public:
  // Call both once per fetch, whatever its source. BeginFetch returns true if an announcement is
  // due now. Further ones are due at `interval`.
  bool BeginFetch(ObjectKey object, MonotonicTime now);
  void EndFetch(MonotonicTime now);

  // Returns nullopt, which ends the announcements, if fetches have ceased. The port is not set.
  std::optional<Announcement> TakeAnnouncement(MonotonicTime now);

  // Announcements share the proxies' link with claims, and so are slowed with them.
  void RecordAssignment(const Assignment& assignment) {
    interval_ = std::max(kAnnouncementInterval, 2 * assignment.max_claim_delay);
  }
  std::chrono::milliseconds interval() const { return interval_; }

 private:
  void AccumulateWaitTime(MonotonicTime now);

  bool is_announcing_ = false;
  std::chrono::milliseconds interval_ = kAnnouncementInterval;
  size_t fetch_count_ = 0;
  Duration wait_time_{0};
  MonotonicTime accumulation_time_;
  std::deque<ObjectKey> objects_;  // The latest first.
};

}  // namespace zenith
