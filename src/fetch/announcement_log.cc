#include "fetch/announcement_log.h"

#include <algorithm>
#include <utility>

namespace zenith {

bool AnnouncementLog::BeginFetch(ObjectKey object, MonotonicTime now) {
  AccumulateWaitTime(now);
  ++fetch_count_;
  if (std::ranges::find(objects_, object) == objects_.end()) objects_.push_front(object);
  if (objects_.size() > kMaxAnnouncedObjects) objects_.pop_back();
  return !std::exchange(is_announcing_, true);
}

void AnnouncementLog::EndFetch(MonotonicTime now) {
  AccumulateWaitTime(now);
  --fetch_count_;
}

void AnnouncementLog::AccumulateWaitTime(MonotonicTime now) {
  if (fetch_count_ > 0) wait_time_ += now - accumulation_time_;
  accumulation_time_ = now;
}

std::optional<Announcement> AnnouncementLog::TakeAnnouncement(MonotonicTime now) {
  AccumulateWaitTime(now);
  is_announcing_ = fetch_count_ > 0 || wait_time_ > Duration(0);
  if (!is_announcing_) return std::nullopt;
  Announcement announcement{
      .wait_time = std::chrono::round<std::chrono::milliseconds>(std::exchange(wait_time_, {})),
      .objects = {objects_.begin(), objects_.end()}};
  // A worker that is stalled at an overloaded proxy requests nothing new, but needs peers most.
  objects_.resize(1);
  return announcement;
}

}  // namespace zenith
