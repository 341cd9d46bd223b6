#include "origin/gc_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zenith {
namespace {

using testing::ElementsAre;

// Revision N is committed at run time `times[N]`. It is now 1000, and the retention period is 100.
std::vector<uint64_t> SelectExpired(const std::vector<uint64_t>& times,
                                    const std::map<std::string, uint64_t>& tags = {},
                                    const std::map<uint64_t, uint64_t>& untagged_by = {}) {
  std::vector<RevisionRecord> records;
  records.reserve(times.size());
  for (const uint64_t time : times) {
    records.push_back({.revision = records.size(), .run_time_ms = time});
  }
  for (const auto& [revision, successor] : untagged_by) records[revision].untagged_by = successor;
  return SelectExpiredRevisions(records, tags, 1000, std::chrono::milliseconds(100));
}

TEST(SelectExpiredRevisionsTest, KeepsTagsAndWhatWasCurrentWithinRetentionPeriod) {
  EXPECT_THAT(SelectExpired({10, 20, 30, 900, 901}, {{"stable", 1}}), ElementsAre(0, 2));
}

TEST(SelectExpiredRevisionsTest, CountsRetentionFromLossOfTag) {
  EXPECT_THAT(SelectExpired({10, 20, 30, 900, 901}, {}, {{0, 4}, {1, 3}}), ElementsAre(1, 2));
  // An origin of 0.4.0 committed revision 4, and the run time has counted from there.
  EXPECT_THAT(SelectExpired({10, 20, 30, 990, 0, 901}, {}, {{0, 4}, {1, 5}}), ElementsAre(0, 2, 3));
}

TEST(SelectExpiredRevisionsTest, RecordsWithoutRunTimeWaitForWholeRetentionPeriod) {
  const std::vector<RevisionRecord> records = {
      {.revision = 0, .run_time_ms = 5000}, {.revision = 1}, {.revision = 2}};
  const std::chrono::milliseconds retention_period(100);
  EXPECT_THAT(SelectExpiredRevisions(records, {}, 99, retention_period), ElementsAre());
  EXPECT_THAT(SelectExpiredRevisions(records, {}, 100, retention_period), ElementsAre(0, 1));
  EXPECT_THAT(SelectExpiredRevisions(records, {}, 0, Duration::zero()), ElementsAre(0, 1));
}

}  // namespace
}  // namespace zenith
