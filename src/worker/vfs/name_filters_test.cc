#include "worker/vfs/name_filters.h"

#include "worker/inode/tree_view.h"
#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

constexpr int kFileCount = 2000;

class NameFiltersTest : public testing::Test {
 protected:
  void AddDirectory(const Node& node, const TreeReader& reader) {
    const TreeView tree(client_.GetBlockingReader(), revision_, /*is_live=*/false);
    filters_.AddDirectory(node, *tree.FindEntry(node.path).value(), reader);
  }

  static Node MakeNode(const std::string& path, NodeId revision_id = 1) {
    Node node;
    node.path = path;
    node.key = {absl::HashOf(path), revision_id};
    node.revision_id = revision_id;
    return node;
  }

  int CountKnownAbsentNames(const Node& node, const std::string& prefix) const {
    return static_cast<int>(std::ranges::count_if(MakeFiles(prefix, kFileCount), [&](auto& file) {
      return filters_.IsKnownAbsent(node, file.first);
    }));
  }

  FakeClient client_;
  const Revision revision_ = client_.Publish(MakeFiles("d/present", kFileCount));
  NameFilters filters_;
};

TEST_F(NameFiltersTest, KnowsMostAbsentNamesAndRefusesNoPresentOne) {
  AddDirectory(MakeNode("d"), client_.GetBlockingReader());
  EXPECT_EQ(CountKnownAbsentNames(MakeNode("d"), "present"), 0);
  EXPECT_GT(CountKnownAbsentNames(MakeNode("d"), "absent"), kFileCount / 2);
  EXPECT_EQ(CountKnownAbsentNames(MakeNode("d", /*revision_id=*/2), "absent"), 0);
}

TEST_F(NameFiltersTest, IgnoresTheLiveTreeAndReservedNames) {
  for (const Node& node : {MakeNode("d", /*revision_id=*/0), MakeNode(""), MakeNode(".zenith")}) {
    AddDirectory(node, client_.GetBlockingReader());
    EXPECT_EQ(CountKnownAbsentNames(node, "absent"), 0) << node.path;
  }
}

TEST_F(NameFiltersTest, IgnoresADirectoryWhoseCatalogsAreMissing) {
  AddDirectory(MakeNode("d"),
               TreeReader([](const ObjectRef&) { return UnavailableError("not cached"); }));
  EXPECT_EQ(CountKnownAbsentNames(MakeNode("d"), "present"), 0);
  EXPECT_EQ(CountKnownAbsentNames(MakeNode("d"), "absent"), 0);
}

}  // namespace
}  // namespace zenith
