#include "worker/fuse/user_backlog.h"

#include <algorithm>
#include <fstream>

namespace zenith {
namespace {

// Of the free background requests, a user may always have one in this many active.
constexpr size_t kReserveDivisor = 64;

// Returns what `read_count` READs leave of `quarter_count` quarters of the background requests.
size_t CountFreeRequests(size_t quarter_count, size_t read_count) {
  const size_t request_count = UserBacklog::GetMaxActiveReadCount() * quarter_count / 2;
  return request_count - std::min(read_count, request_count);
}

}  // namespace

size_t UserBacklog::GetMaxActiveReadCount() {
  static const size_t kCount = [] {
    // The daemon answers INIT without CAP_SYS_ADMIN, so this limit applies. It is about 330 per GiB
    // of memory.
    size_t kernel_limit = kMaxBackgroundRequestCount;
    std::ifstream("/sys/module/fuse/parameters/max_user_bgreq") >> kernel_limit;
    return std::clamp<size_t>(kernel_limit, 2, kMaxBackgroundRequestCount) / 2;
  }();
  return kCount;
}

// An activation does not change the number of READs, so this user's queue does not count.
bool UserBacklog::CanActivateRead(size_t all_users_read_count) const {
  const size_t read_count = all_users_read_count - queued_reads_.size();
  return active_read_count_ <
         std::max({2 * CountFreeRequests(3, read_count),
                   CountFreeRequests(4, read_count) / kReserveDivisor, size_t{1}});
}

void UserBacklog::AddActiveRequest(const fuse_in_header& header) {
  ++request_count_;
  if (header.opcode == FUSE_READ) ++active_read_count_;
}

std::optional<uint64_t> UserBacklog::AddQueuedRead(const Request& request,
                                                   size_t all_users_read_count) {
  const fuse_in_header& header = request.header();
  ++request_count_;
  queued_reads_[header.unique] = header.pid;
  const bool is_too_long = queued_reads_.size() > CountFreeRequests(3, all_users_read_count);
  if (is_too_long && IsReadAhead(request.GetArgument<fuse_read_in>())) return header.unique;
  // A thread blocks on a synchronous READ, so all of its queued READs but the last are read-ahead.
  // That does not hold for thread ID 0, which all callers outside the PID namespace share.
  if (header.pid == 0) return std::nullopt;
  uint64_t& last_unique = last_uniques_by_thread_[header.pid];
  const uint64_t earlier_unique = std::min<uint64_t>(last_unique, header.unique);
  last_unique = std::max<uint64_t>(last_unique, header.unique);
  if (!is_too_long || earlier_unique == 0) return std::nullopt;
  return earlier_unique;
}

void UserBacklog::RemoveRequest(const fuse_in_header& header) {
  --request_count_;
  if (header.opcode == FUSE_READ && !RemoveQueuedRead(header.unique)) --active_read_count_;
}

std::optional<uint64_t> UserBacklog::ActivateRead(size_t all_users_read_count) {
  if (queued_reads_.empty() || !CanActivateRead(all_users_read_count)) return std::nullopt;
  const uint64_t unique = queued_reads_.begin()->first;
  RemoveQueuedRead(unique);
  ++active_read_count_;
  return unique;
}

bool UserBacklog::RemoveQueuedRead(uint64_t unique) {
  const auto read = queued_reads_.extract(unique);
  if (read.empty()) return false;
  const auto last = last_uniques_by_thread_.find(read.mapped());
  if (last != last_uniques_by_thread_.end() && last->second == unique)
    last_uniques_by_thread_.erase(last);
  return true;
}

}  // namespace zenith
