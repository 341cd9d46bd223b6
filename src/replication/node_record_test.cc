#include "replication/node_record.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith::replication {
namespace {

NodeRecord MakeFullRecord() {
  return {.role = Role::kReplica,
          .phase = SyncPhase::kUnverified,
          .epoch = Epoch{.id = 7, .first_revision = 1, .limit = 1000, .last_revision = 5},
          .replica_urls = {"http://a", "http://b"},
          .key_list = ComputeHash("key list"),
          .repository = RepositoryIdentity{"test", ComputeHash("first key list")},
          .replica_names = {{"http://a", "a:80"}},
          .confirmed_revision = 4,
          .requires_signatures = true,
          .review = PendingReview{2, 3},
          .default_name = "a:80",
          .discovered_urls = {"http://c"}};
}

TEST(NodeRecordTest, ReadsGoldenRecord) {
  const std::string text = LoadGoldenFile("node-record.v1", EncodeNodeRecord(MakeFullRecord()));
  const DecodedNodeRecord decoded = DecodeNodeRecord(text).value();
  EXPECT_EQ(decoded.record, MakeFullRecord());
  EXPECT_FALSE(decoded.has_only_epoch);
}

TEST(NodeRecordTest, KeepsTheAbsenceOfAnEpoch) {
  for (const NodeRecord& record : {NodeRecord(), MakeLostRecord()}) {
    EXPECT_EQ(DecodeNodeRecord(EncodeNodeRecord(record)).value().record, record);
  }
}

TEST(NodeRecordTest, KeepsTheStandbyCauseAndOwnLifetime) {
  for (const StandbyCause cause : {StandbyCause::kOption, StandbyCause::kReplacement}) {
    const NodeRecord record{.own_lifetime_seconds = 5, .standby_cause = cause};
    EXPECT_EQ(DecodeNodeRecord(EncodeNodeRecord(record)).value().record, record);
  }
}

TEST(NodeRecordTest, RefusesEveryChangedByte) {
  const std::string text = EncodeNodeRecord(MakeFullRecord());
  for (size_t index = 0; index < text.size(); ++index) {
    std::string corrupt = text;
    corrupt[index] ^= 1;
    EXPECT_FALSE(DecodeNodeRecord(corrupt).ok()) << index;
  }
}

}  // namespace
}  // namespace zenith::replication
