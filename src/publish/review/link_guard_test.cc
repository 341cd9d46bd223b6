#include "publish/review/link_guard.h"

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

Entry MakeDirectory(std::string name, std::vector<Entry> children) {
  Entry directory = MakeDirectoryEntry(std::move(name));
  directory.listing = Listing::FromEntries(std::move(children));
  return directory;
}

EntryPtr MakeRoot(std::vector<Entry> children) {
  return std::make_shared<const Entry>(MakeDirectory("", std::move(children)));
}

// Returns the conflict of a rollback that fills the empty "/view" while "/tool" is removed.
std::string DescribeRollbackConflict(std::vector<Entry> children) {
  const TreeReader reader(
      [](const ObjectRef&) -> StatusOr<std::string> { return NotFoundError("no catalog"); });
  const Entry view = MakeDirectory("view", std::move(children));
  const std::vector operations = {Operation::MakeCopy({"view"}, {"view"}, 1, /*overwrite=*/true)};
  const auto description = FindLinkWithLostTarget(
      {reader, MakeRoot({MakeDirectory("view", {})}), MakeRoot({view})}, operations, [&] {
        return MakeRoot({Entry{.name = "tool"}, view});
      });
  EXPECT_TRUE(description.ok());
  return description.value_or(std::nullopt).value_or("");
}

TEST(LinkGuardTest, RestoredLinkConflictsWithRemovalOfItsTarget) {
  EXPECT_THAT(DescribeRollbackConflict({MakeSymlinkEntry("link", "../tool")}),
              testing::HasSubstr("/view/link"));
  EXPECT_EQ(DescribeRollbackConflict({MakeSymlinkEntry("link", "../absent")}), "");
}

TEST(LinkGuardTest, CopyThatIsTooLargeToSearchIsAConflict) {
  std::vector<Entry> children;
  children.reserve(1000);
  for (int index = 0; index < 1000; ++index)
    children.push_back({.name = fmt::format("{:03}", index)});
  for (int depth = 0; depth < 20; ++depth) {
    children = {MakeDirectory("a", children), MakeDirectory("b", children)};
  }
  EXPECT_THAT(DescribeRollbackConflict(children), testing::HasSubstr("too many to search"));
}

}  // namespace
}  // namespace zenith
