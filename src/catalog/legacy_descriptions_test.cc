#include "catalog/legacy_descriptions.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(LegacyDescriptionsTest, ParsesEveryOperation) {
  const std::vector<Operation> operations = {
      Operation::MakePut({"a b", "c"}, {}),
      Operation::MakeOverlay({}, {}),
      Operation::MakeMerge({"m"}, {}),
      Operation::MakeRemove({"tag x"}),
      Operation::MakeCopy({"m", "d"}, {"m", "d"}, std::nullopt, true),
      Operation::MakeCopy({"r"}, {"r"}, 7, true),
      Operation::MakeCopy({"from"}, {"to"}, std::nullopt, true),
      Operation::MakeCopy({"from"}, {"to"}, 8, true),
      Operation::MakeSetTag("new tag", std::nullopt, true),
      Operation::MakeSetTag("old", 9, true),
      Operation::MakeRemoveTag("gone"),
      Operation::MakeSetKeyList(""),
      Operation::MakeExpireRevisions({1, 2, 3})};
  const OperationLog log = ParseLegacyDescription(DescribeChangeSet({.operations = operations}));
  EXPECT_TRUE(log.is_complete);
  EXPECT_EQ(EncodeOperations(log.operations), EncodeOperations(RecordOperations(operations)));
}

TEST(LegacyDescriptionsTest, AmbiguousOrTruncatedDescriptionIsIncomplete) {
  for (const char* description :
       {"publish /a; b", "copy /a to /b to /c", "remove /a; remove /b #0123...", "remove /a..."}) {
    EXPECT_FALSE(ParseLegacyDescription(description).is_complete) << description;
  }
}

TEST(LegacyDescriptionsTest, TruncatedDescriptionWithoutDigestMatchesItsChangeSet) {
  ChangeSet change_set;
  std::string old_description;
  for (int index = 0; index < 100; ++index) {
    change_set.operations.push_back(Operation::MakeRemove({std::to_string(index)}));
    old_description += fmt::format("remove /{}; ", index);
  }
  old_description = old_description.substr(0, 797) + "...";
  const std::string new_description = DescribeChangeSet(change_set);
  EXPECT_TRUE(MatchesLegacyDescription(old_description, change_set));
  EXPECT_TRUE(MatchesLegacyDescription(new_description, change_set));

  change_set.operations.back().path = {"other"};
  EXPECT_FALSE(MatchesLegacyDescription(new_description, change_set));
  change_set.operations.front().path = {"other"};
  EXPECT_FALSE(MatchesLegacyDescription(old_description, change_set));
}

}  // namespace
}  // namespace zenith
