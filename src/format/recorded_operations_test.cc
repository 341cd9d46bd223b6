#include "format/recorded_operations.h"

#include <gtest/gtest.h>

#include "base/testing/golden.h"

namespace zenith {
namespace {

TEST(RecordedOperationsTest, DecodesGoldenFile) {
  const std::vector<RecordedOperation> operations = RecordOperations(
      std::vector{Operation::MakePut({"a; b\n", "\xff"}, {}), Operation::MakeOverlay({}, {}),
                  Operation::MakeMerge({"m"}, {}), Operation::MakeRemove({"old"}),
                  Operation::MakeCopy({"from"}, {"to"}, 8, true),
                  Operation::MakeCopy({"m", "d"}, {"m", "d"}, std::nullopt, true),
                  Operation::MakeSetTag("new tag", std::nullopt, true),
                  Operation::MakeSetTag("old", 9, true), Operation::MakeRemoveTag("gone"),
                  Operation::MakeSetKeyList(""), Operation::MakeExpireRevisions({1, 2, 3})});
  const OperationLog log =
      DecodeOperations(LoadGoldenFile("operations.v1", EncodeOperations(operations)));
  EXPECT_TRUE(log.is_complete);
  EXPECT_TRUE(log.operations == operations);
}

TEST(RecordedOperationsTest, UnreadableLineMakesTheLogIncomplete) {
  for (const std::string line : {"rename %2Fa", "put", "put %2F..", "put %zz", "set-tag a b"}) {
    const OperationLog log = DecodeOperations(line + "\nremove %2Fa\n");
    EXPECT_FALSE(log.is_complete) << line;
    EXPECT_EQ(log.operations.size(), 1) << line;
  }
}

}  // namespace
}  // namespace zenith
