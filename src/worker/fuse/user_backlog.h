#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>

#include "worker/fuse/request.h"
#include "worker/fuse/request_journal.h"

namespace zenith {

// The kernel sends at most this many read-ahead requests at a time, for all users together.
inline constexpr uint16_t kMaxBackgroundRequestCount = 4096;

// The pending requests of one user. Its limits keep that user from using up the journal, the
// kernel's background requests, or the daemon's memory for loads. Not thread-safe.
//
// A READ is active once it may have started loads. Beyond its user's limit, a READ is queued
// without an attempt, and beyond a second limit, read-ahead is refused. No program notices that:
// the kernel asks again for a page that is needed, and that request is no background request.
//
// Both limits follow what the READs of all users leave of three quarters of the background
// requests, so no order of arrival makes their sum larger. Of the last quarter, a user gets a small
// part of what is free. A user alone has half of the background requests active, and an eighth
// queued.
class UserBacklog {
 public:
  // Half of the background requests that the kernel grants. The first call reads /sys.
  static size_t GetMaxActiveReadCount();

  // A user may hold a quarter as many slots as are free, so that some are left for dozens more.
  bool IsFull(size_t all_users_request_count) const {
    return 4 * request_count_ + all_users_request_count >= kMaxDeferredRequestCount;
  }
  bool IsEmpty() const { return request_count_ == 0; }
  // Each `all_users_read_count` counts the active and queued READs, including this user's.
  bool MustQueueReads(size_t all_users_read_count) const {
    return !queued_reads_.empty() || !CanActivateRead(all_users_read_count);
  }

  void AddActiveRequest(const fuse_in_header& header);
  // Returns the `unique` of a queued READ to refuse, which may be `request`. `all_users_read_count`
  // includes `request`.
  std::optional<uint64_t> AddQueuedRead(const Request& request, size_t all_users_read_count);
  void RemoveRequest(const fuse_in_header& header);
  // Makes the oldest queued READ active and returns its `unique`, if the limit allows that.
  std::optional<uint64_t> ActivateRead(size_t all_users_read_count);

 private:
  bool CanActivateRead(size_t all_users_read_count) const;
  bool RemoveQueuedRead(uint64_t unique);

  size_t request_count_ = 0;
  size_t active_read_count_ = 0;
  std::map<uint64_t, uint32_t> queued_reads_;  // Thread IDs by `unique`, which ascends.
  absl::flat_hash_map<uint32_t, uint64_t> last_uniques_by_thread_;  // Of `queued_reads_`.
};

}  // namespace zenith
