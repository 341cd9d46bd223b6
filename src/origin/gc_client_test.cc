#include "origin/gc_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zenith {
namespace {

using testing::ElementsAre;

// Revision N is published at `times[N]`. It is time 1000, and the retention period is 100 seconds.
std::vector<uint64_t> SelectExpired(const std::vector<int64_t>& times,
                                    const std::map<std::string, uint64_t>& tags = {},
                                    const std::map<uint64_t, uint64_t>& untagged_by = {}) {
  std::vector<RevisionRecord> records;
  records.reserve(times.size());
  for (const int64_t time : times) {
    records.push_back({.revision = records.size(), .publish_unix_seconds = time});
  }
  for (const auto& [revision, successor] : untagged_by) records[revision].untagged_by = successor;
  return SelectExpiredRevisions(records, tags, 1000, std::chrono::seconds(100));
}

TEST(SelectExpiredRevisionsTest, KeepsTagsAndWhatWasCurrentWithinRetentionPeriod) {
  EXPECT_THAT(SelectExpired({10, 20, 30, 900, 901}, {{"stable", 1}}), ElementsAre(0, 2));
}

TEST(SelectExpiredRevisionsTest, CountsRetentionFromLossOfTag) {
  EXPECT_THAT(SelectExpired({10, 20, 30, 900, 901}, {}, {{0, 4}, {1, 3}}), ElementsAre(1, 2));
  // Revision 4 took the tag while the clock was set back.
  EXPECT_THAT(SelectExpired({10, 20, 30, 990, 5}, {}, {{0, 4}}), ElementsAre(1));
}

TEST(SelectExpiredRevisionsTest, KeepsRecentRevisionsAfterClockWasSetBack) {
  EXPECT_THAT(SelectExpired({10, 20, 990, 5, 6, 7}), ElementsAre(0));
}

TEST(SelectExpiredRevisionsTest, TimeInFutureRetainsOnlyItsPredecessor) {
  EXPECT_THAT(SelectExpired({10, 99999, 30, 40}), ElementsAre(1, 2));
}

}  // namespace
}  // namespace zenith
