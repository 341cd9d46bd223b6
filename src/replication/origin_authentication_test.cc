#include <gtest/gtest.h>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

// The replica `name` at `url` holds an epoch with `limit`, which binds "b" to `bound_name`.
NodeResponse MakeResponse(const std::string& url, const std::string& name, uint64_t limit,
                          const std::string& bound_name) {
  return {url,
          {.epoch = Epoch{.limit = limit},
           .name = name,
           .replica_names = {{"a", "first"}, {"b", bound_name}},
           .is_signed = true}};
}

size_t CountAccepted(NodeRecord& record, std::vector<NodeResponse> responses) {
  StatusQueryResult query{.responses = std::move(responses)};
  RejectImpostors(record, query);
  record = DecodeNodeRecord(EncodeNodeRecord(record)).value().record;
  return query.responses.size();
}

TEST(OriginAuthenticationTest, StandbyTakesTheBindingsOfTheLatestEpoch) {
  NodeRecord record;
  EXPECT_EQ(CountAccepted(record, {MakeResponse("b", "old", 1000, "old")}), 1);
  EXPECT_EQ(CountAccepted(record, {MakeResponse("b", "new", 3000, "new"),
                                   MakeResponse("a", "first", 1000, "old")}),
            2);
  EXPECT_EQ(CountAccepted(record, {MakeResponse("b", "old", 1000, "old")}), 0);
  EXPECT_EQ(record.replica_names.at("b"), "new");
}

TEST(OriginAuthenticationTest, OriginKeepsTheBindingsOfItsOwnEpoch) {
  NodeRecord record{.epoch = Epoch{.limit = 1000}, .replica_names = {{"b", "new"}}};
  EXPECT_EQ(CountAccepted(record, {MakeResponse("b", "old", 1000, "old")}), 0);
}

}  // namespace
}  // namespace zenith::replication
