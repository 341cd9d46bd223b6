#include "origin/link_index.h"

#include <map>

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "catalog/tree_builder.h"

namespace zenith {
namespace {

using testing::ElementsAre;

constexpr int kViewCount = 20;

class LinkIndexTest : public testing::Test {
 protected:
  // Each /views/N has catalogs of its own, and the link `tool`. `first_target` is that of view 10.
  ObjectRef BuildTree(const std::string& first_target) {
    TreeBuilder builder([this](const ObjectRef& object, std::string bytes) {
      objects_[object] = std::move(bytes);
      return OkStatus();
    });
    EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry("")));
    EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry("views")));
    for (int view = 10; view < 10 + kViewCount; ++view) {
      EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry(std::to_string(view))));
      for (int index = 0; index < 3000; ++index) {
        EXPECT_OK(builder.AddEntry(
            MakeSymlinkEntry(fmt::format("{:04}", index), fmt::format("{:0100}", index * view))));
      }
      EXPECT_OK(builder.AddEntry(MakeSymlinkEntry(
          "tool", view == 10 ? first_target : fmt::format("../../app/v{}/bin/tool", view))));
      EXPECT_OK(builder.EndDirectory());
    }
    EXPECT_OK(builder.EndDirectory());
    EXPECT_OK(builder.EndDirectory());
    return builder.Finish().value();
  }

  StatusOr<std::string> LoadObject(const ObjectRef& object) {
    ++load_count_;
    if (is_disk_failing_ && load_count_ > 1) return disk_error_;
    return objects_.at(object);
  }

  std::vector<std::string> FindLinks(const ObjectRef& root, const std::string& path,
                                     std::vector<uint32_t> name_keys = {}) {
    const auto paths = index_.FindIncomingLinks(
        root, {{ParseTreePath(path).value()}, std::move(name_keys)}, MonotonicTime::max());
    std::vector<std::string> texts;
    for (const TreePath& link : paths.value().value_or(std::vector<TreePath>{{"unfinished"}}))
      texts.push_back(FormatTreePath(link));
    return texts;
  }

  std::map<ObjectRef, std::string> objects_;
  std::atomic<int> load_count_ = 0;
  bool is_disk_failing_ = false;
  Status disk_error_ = DataLossError("the catalog is corrupt");
  const ObjectLoader loader_ = std::bind_front(&LinkIndexTest::LoadObject, this);
  LinkIndex index_{loader_};
};

TEST_F(LinkIndexTest, FindsTheLinksThatEnterAPathFromOutside) {
  const ObjectRef root = BuildTree("/mnt/sw/views/11/$(NAME:-tool)");
  EXPECT_THAT(FindLinks(root, "/app/v12"), ElementsAre("/views/12/tool"));
  EXPECT_THAT(FindLinks(root, "/app/v12/bin/tool"), ElementsAre("/views/12/tool"));
  EXPECT_THAT(FindLinks(root, "/app", {ComputeLinkKey("v13")}), ElementsAre("/views/13/tool"));
  EXPECT_THAT(FindLinks(root, "/views/11/tool"), ElementsAre("/views/10/tool"));
  EXPECT_THAT(FindLinks(root, "/views"), ElementsAre());
  EXPECT_THAT(FindLinks(root, "/app/v1"), ElementsAre());
}

TEST_F(LinkIndexTest, FindsALinkThatNamesOnlyTheLastComponent) {
  const ObjectRef root = BuildTree("../other/../11/tool");
  EXPECT_THAT(FindLinks(root, "/views/11"), ElementsAre("/views/10/tool"));
  load_count_ = 0;
  EXPECT_THAT(FindLinks(root, "/elsewhere/tool"), ElementsAre());
  EXPECT_EQ(load_count_, 0);
}

TEST_F(LinkIndexTest, ReadsOnlyChangedAndMatchingCatalogs) {
  EXPECT_THAT(FindLinks(BuildTree("../../old"), "/old"), ElementsAre("/views/10/tool"));
  EXPECT_GT(load_count_.exchange(0), 2 * kViewCount);
  const ObjectRef root = BuildTree("../../new");
  EXPECT_THAT(FindLinks(root, "/new"), ElementsAre("/views/10/tool"));
  EXPECT_LE(load_count_.exchange(0), 5);
  EXPECT_THAT(FindLinks(root, "/old"), ElementsAre());
  EXPECT_EQ(load_count_, 0);
}

TEST_F(LinkIndexTest, ContinuesAfterTheDeadline) {
  const ObjectRef root = BuildTree("../../old");
  int call_count = 1;
  const IncomingLinkQuery query{{TreePath{"old"}}};
  while (!index_.FindIncomingLinks(root, query, MonotonicTime()).value())
    ASSERT_LT(++call_count, 10);
  EXPECT_GT(call_count, 1);
  EXPECT_THAT(FindLinks(root, "/old"), ElementsAre("/views/10/tool"));
}

TEST_F(LinkIndexTest, ReadsAnUnreadableCatalogAgainInTheNextQuery) {
  const ObjectRef root = BuildTree("../../old");
  is_disk_failing_ = true;
  EXPECT_THAT(FindLinks(root, "/old"), ElementsAre());
  is_disk_failing_ = false;
  EXPECT_THAT(FindLinks(root, "/old"), ElementsAre("/views/10/tool"));
}

TEST_F(LinkIndexTest, FailsIfTheDiskCannotReadACatalog) {
  const ObjectRef root = BuildTree("../../old");
  is_disk_failing_ = true;
  disk_error_ = UnavailableError("the disk fails");
  EXPECT_TRUE(absl::IsUnavailable(
      index_.FindIncomingLinks(root, {{TreePath{"old"}}}, MonotonicTime::max()).status()));
  is_disk_failing_ = false;
  EXPECT_THAT(FindLinks(root, "/old"), ElementsAre("/views/10/tool"));
}

TEST_F(LinkIndexTest, FindsAnAbsoluteLinkFromAnotherTopDirectory) {
  EXPECT_THAT(FindLinks(BuildTree("/mnt/sw/old/v1"), "/old/v1"), ElementsAre("/views/10/tool"));
}

TEST_F(LinkIndexTest, FailsBeyondItsMemoryLimit) {
  LinkIndex index(loader_, /*max_bytes=*/1000);
  EXPECT_TRUE(absl::IsFailedPrecondition(
      index.FindIncomingLinks(BuildTree("../../old"), {}, MonotonicTime::max()).status()));
}

TEST(IncomingLinksTest, GoldenMessagesAreDecoded) {
  const IncomingLinkQuery query{{TreePath{"app", "v1"}}, {ComputeLinkKey("v1"), UINT32_MAX}};
  EXPECT_EQ(DecodeIncomingLinkQuery(
                LoadGoldenFile("publish-find-links-v1", EncodeIncomingLinkQuery(query)))
                .value(),
            query);
  const std::vector<TreePath> paths = {{"views", "tool"}, {"other"}};
  EXPECT_EQ(DecodeLinkPaths(LoadGoldenFile("publish-find-links-reply-v1", EncodeLinkPaths(paths)))
                .value(),
            paths);
}

}  // namespace
}  // namespace zenith
