#include "worker/fuse/user_backlog.h"

#include <gtest/gtest.h>

#include <vector>

namespace zenith {
namespace {

// Admits read-ahead as PendingRequests does, during an outage in which no READ ends.
class UserBacklogTest : public testing::Test {
 protected:
  void SendReadAhead(UserBacklog& backlog, size_t request_count) {
    for (; request_count > 0; --request_count) {
      const struct {
        fuse_in_header header;
        fuse_read_in read;
      } message = {{.opcode = FUSE_READ, .unique = ++last_unique_, .pid = 1}, {.size = 1 << 17}};
      if (!backlog.MustQueueReads(read_count_++)) {
        backlog.AddActiveRequest(message.header);
      } else if (backlog.AddQueuedRead(Request(GetStructureBytes(message)), read_count_)) {
        backlog.RemoveRequest(message.header);
        --read_count_;
      }
    }
  }

  const size_t background_request_count_ = 2 * UserBacklog::GetMaxActiveReadCount();
  size_t read_count_ = 0;
  uint64_t last_unique_ = 0;
};

TEST_F(UserBacklogTest, OneUserGetsFiveEighthsOfTheBackgroundRequests) {
  UserBacklog backlog;
  SendReadAhead(backlog, background_request_count_);
  EXPECT_NEAR(read_count_, background_request_count_ * 5 / 8.0, 2);
}

TEST_F(UserBacklogTest, UsersLeaveBackgroundRequestsFreeInAnyOrderOfArrival) {
  for (const size_t user_count : {2, 4, 9, 64}) {
    for (const size_t burst_size : {1, 100, 1024, 4096}) {
      read_count_ = 0;
      std::vector<UserBacklog> backlogs(user_count);
      for (size_t sent_count = 0; sent_count < background_request_count_;
           sent_count += burst_size) {
        for (UserBacklog& backlog : backlogs) SendReadAhead(backlog, burst_size);
      }
      EXPECT_LT(read_count_, background_request_count_ * 15 / 16)
          << user_count << " users, bursts of " << burst_size;
    }
  }
}

}  // namespace
}  // namespace zenith
