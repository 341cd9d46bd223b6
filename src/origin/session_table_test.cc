#include "origin/session_table.h"

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

class SessionTableTest : public testing::Test {
 protected:
  std::string AddSession() {
    return table_.AddSession({"", key_}, GenerateRandomBytes(kSessionIdBytes), now_).value()->id;
  }

  Status SendRequest(const std::string& session_id, uint64_t sequence_number) {
    return table_
        .AcceptRequest({key_, {PublishRequest::Type::kQuery, session_id, sequence_number}}, now_)
        .status();
  }

  PublicKey key_ = PrivateKey::Generate().public_key();
  MonotonicTime now_;
  SessionTable table_;
};

TEST_F(SessionTableTest, AcceptsEachSequenceNumberOnceInAnyOrder) {
  const std::string id = AddSession();
  for (uint64_t number = 0; number < 5000; ++number) ASSERT_OK(SendRequest(id, number ^ 63));
  for (uint64_t number = 0; number < 5000; ++number) {
    ASSERT_THAT(SendRequest(id, number ^ 63), HasError(StatusCode::kUnavailable, "replay"));
  }
}

TEST_F(SessionTableTest, RefusesAnotherKey) {
  const std::string id = AddSession();
  key_ = PrivateKey::Generate().public_key();
  EXPECT_THAT(SendRequest(id, 1), HasError(StatusCode::kPermissionDenied, "another key"));
}

TEST_F(SessionTableTest, ExpiresOnlyIdleSessions) {
  const std::string idle = AddSession();
  const std::string active = AddSession();
  now_ += SessionTable::kIdleTimeout / 2;
  ASSERT_OK(SendRequest(active, 1));
  now_ += SessionTable::kIdleTimeout / 2;
  table_.RemoveExpiredSessions(now_);
  EXPECT_EQ(SendRequest(idle, 1).code(), kUnknownSessionCode);
  EXPECT_OK(SendRequest(active, 2));
}

TEST_F(SessionTableTest, EvictsTheLeastRecentlyUsedSessionWhenFull) {
  const std::string oldest = AddSession();
  now_ += std::chrono::seconds(1);
  const std::string second = AddSession();
  for (size_t i = 1; i < SessionTable::kMaxSessionCount; ++i) AddSession();
  EXPECT_EQ(SendRequest(oldest, 1).code(), kUnknownSessionCode);
  EXPECT_OK(SendRequest(second, 1));
}

}  // namespace
}  // namespace zenith
