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
// A READ is active once it may have started loads. Beyond half of the background requests that the
// other users leave, READs are queued without an attempt. Beyond a quarter as many queued ones,
// read-ahead is refused, which no program notices: the kernel asks again for a page that is needed.
class UserBacklog {
 public:
  // Half of the background requests that the kernel grants. The first call reads /sys.
  static size_t GetMaxActiveReadCount();

  // A user may hold a quarter as many slots as are free, so that some are left for dozens more.
  bool IsFull(size_t all_users_request_count) const {
    return 4 * request_count_ + all_users_request_count >= kMaxDeferredRequestCount;
  }
  bool IsEmpty() const { return request_count_ == 0; }
  bool MustQueueReads(size_t all_users_request_count) const {
    return active_read_count_ >= GetActiveReadLimit(all_users_request_count);
  }

  void AddActiveRequest(const fuse_in_header& header);
  // Returns the `unique` of a queued READ to refuse, which may be `request`.
  std::optional<uint64_t> AddQueuedRead(const Request& request, size_t all_users_request_count);
  void RemoveRequest(const fuse_in_header& header);
  // Makes the oldest queued READ active and returns its `unique`, if the limit allows that.
  std::optional<uint64_t> ActivateRead(size_t all_users_request_count);

 private:
  size_t GetActiveReadLimit(size_t all_users_request_count) const;
  bool RemoveQueuedRead(uint64_t unique);

  size_t request_count_ = 0;
  size_t active_read_count_ = 0;
  std::map<uint64_t, uint32_t> queued_reads_;  // Thread IDs by `unique`, which ascends.
  absl::flat_hash_map<uint32_t, uint64_t> last_uniques_by_thread_;  // Of `queued_reads_`.
};

}  // namespace zenith
