#include "publish/review/link_guard.h"

#include "base/testing/status_matchers.h"
#include "catalog/listing_builder.h"
#include "catalog/tree_builder.h"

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

TEST(LinkGuardTest, ListsTheLinksThatDependOnOtherPaths) {
  std::map<ObjectRef, std::string> objects;
  const ObjectWriter writer = [&](const ObjectRef& object, std::string bytes) {
    objects[object] = std::move(bytes);
    return OkStatus();
  };
  const TreeReader reader(
      [&](const ObjectRef& object) -> StatusOr<std::string> { return objects.at(object); });
  TreeBuilder builder(writer);
  ASSERT_OK(builder.BeginDirectory(MakeDirectoryEntry("")));
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_OK(
        builder.AddEntry({.name = fmt::format("{:05}", index), .content_hash = ComputeHash("")}));
  }
  for (const auto& [name, target] :
       std::map<std::string, std::string>{{"absolute", "/sw/app/v2/00001"},
                                          {"inner", "00001"},
                                          {"other", "../v1"},
                                          {"returning", "../v2/00001"},
                                          {"through", "other/tool"}}) {
    ASSERT_OK(builder.AddEntry(MakeSymlinkEntry(name, target)));
  }
  ASSERT_OK(builder.EndDirectory());
  const TreePath path = {"app", "v2"};
  std::vector operations = {Operation::MakePut(path, builder.Finish().value())};
  const ObjectRef head_root = WriteRootCatalog(writer, *MakeRoot({})).value();
  EXPECT_EQ(ListOutgoingLinks(reader, head_root, operations),
            (OutgoingLinks{{path, {{"app", "v2", "other"}, {"app", "v2", "through"}}}}));
  operations.push_back(Operation::MakeRemove({"app", "v2", "00001"}));
  EXPECT_EQ(ListOutgoingLinks(reader, head_root, operations), OutgoingLinks());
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
