#include "publish/review/link_guard.h"

#include "base/testing/status_matchers.h"
#include "catalog/listing_builder.h"
#include "catalog/tree_builder.h"
#include "catalog/tree_operations.h"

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

class OutgoingLinksTest : public testing::Test {
 protected:
  void SetUp() override {
    TreeBuilder builder(writer_);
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
    release_ = builder.Finish().value();
    Entry source = *reader_.LoadRoot(release_).value();
    source.name = "source";
    head_.root = WriteRootCatalog(writer_, *MakeRoot({source})).value();
  }

  // Returns the conflict of `operations`, which were searched in `head_` and apply to that.
  std::string DescribeConflict(std::span<const Operation> operations) {
    const OutgoingLinks links = ListOutgoingLinks(reader_, head_, operations);
    const auto apply_operations = [&](std::span<const Operation> applied) {
      return std::make_shared<const Entry>(
          ApplyTreeOperations({reader_, writer_, head_, 0, head_.root}, applied).value());
    };
    const TreeChange change{reader_, reader_.LoadRoot(head_.root).value(),
                            apply_operations(operations)};
    const auto load_intended_root = [&] { return apply_operations(operations.first(1)); };
    return FindLinkWithLostTarget(change, operations, load_intended_root, links)
        .value()
        .value_or("");
  }

  std::map<ObjectRef, std::string> objects_;
  const ObjectWriter writer_ = [this](const ObjectRef& object, std::string bytes) {
    objects_[object] = std::move(bytes);
    return OkStatus();
  };
  const TreeReader reader_{
      [this](const ObjectRef& object) -> StatusOr<std::string> { return objects_.at(object); }};
  const TreePath path_ = {"app", "v2"};
  ObjectRef release_;
  Manifest head_;
};

TEST_F(OutgoingLinksTest, ListsTheLinksThatDependOnOtherPaths) {
  for (const Operation& operation : {Operation::MakePut(path_, release_),
                                     Operation::MakeCopy({"source"}, path_, std::nullopt, false)}) {
    const OutgoingLinks links = ListOutgoingLinks(reader_, head_, {&operation, 1});
    ASSERT_EQ(links.size(), 1);
    EXPECT_EQ(links.at(path_).links,
              (std::vector<TreePath>{{"app", "v2", "other"}, {"app", "v2", "through"}}));
  }
}

TEST_F(OutgoingLinksTest, TreeThatDiffersFromTheSearchedOneIsSearchedAgain) {
  for (const Operation& operation : {Operation::MakePut(path_, release_),
                                     Operation::MakeCopy({"source"}, path_, std::nullopt, false)}) {
    EXPECT_EQ(DescribeConflict({&operation, 1}), "");
    EXPECT_THAT(
        DescribeConflict(std::array{operation, Operation::MakeRemove({"app", "v2", "00001"})}),
        testing::HasSubstr("/app/v2/absolute"));
  }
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
