#include "catalog/revision_index.h"

#include <set>

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "catalog/listing_builder.h"
#include "catalog/testing/memory_object_store.h"
#include "format/references.h"

namespace zenith {
namespace {

class RevisionIndexTest : public ::testing::Test {
 protected:
  RevisionRecord AddRevision(uint64_t revision) {
    const auto seconds = static_cast<int64_t>(revision);
    const RevisionRecord record{revision,
                                *WriteRootCatalog(writer_, MakeDirectoryEntry("", {seconds})),
                                1'800'000'000 + seconds,
                                "release team",
                                "id",
                                "publish /a,b"};
    EXPECT_OK(index_.AddRevision(writer_, record));
    return record;
  }

  void CollectReachable(const ObjectRef& catalog, std::set<ObjectRef>& reachable) {
    reachable.insert(catalog);
    for (const Reference& reference : ListReferences(**reader_.LoadCatalog(catalog))) {
      CollectReachable(reference.object, reachable);
    }
  }

  MemoryObjectStore store_;
  const ObjectWriter writer_ = store_.GetWriter();
  const TreeReader reader_{store_.GetLoader()};
  RevisionIndex index_ = RevisionIndex::CreateEmpty(reader_);
};

TEST_F(RevisionIndexTest, OpensGoldenIndex) {
  const RevisionRecord added = AddRevision(12);
  ASSERT_OK(index_.SetTag(writer_, "stable", 12));
  const std::string bytes =
      LoadGoldenFile("revision_index.v1", *store_.GetLoader()(*index_.Write(writer_)));
  ASSERT_OK_AND_ASSIGN(const auto index,
                       RevisionIndex::Open(reader_, *WriteObject(writer_, bytes)));
  EXPECT_TRUE(*index.FindRevision(12) == added);
  EXPECT_EQ(*index.FindTag("stable"), 12);
}

TEST_F(RevisionIndexTest, ReachesExactlyTheRetainedRoots) {
  std::vector<RevisionRecord> records;
  std::vector<uint64_t> expired;
  for (uint64_t revision = 0; revision < 600; ++revision) {
    records.push_back(AddRevision(revision));
    if (revision % 3 == 0) expired.push_back(revision);
  }
  EXPECT_TRUE(*index_.ListRevisions(2) == std::vector(records.end() - 2, records.end()));
  ASSERT_OK(index_.RemoveRevisions(writer_, expired));
  std::set<ObjectRef> reachable;
  CollectReachable(*index_.Write(writer_), reachable);
  for (const RevisionRecord& record : records) {
    EXPECT_EQ(reachable.contains(record.root), record.revision % 3 != 0);
    EXPECT_EQ(index_.FindRevision(record.revision)->has_value(), record.revision % 3 != 0);
  }
}

TEST_F(RevisionIndexTest, TagsNameOnlyRetainedRevisions) {
  AddRevision(1);
  EXPECT_THAT(index_.SetTag(writer_, "v1", 2), HasError(StatusCode::kNotFound, "revision 2"));
  EXPECT_THAT(index_.SetTag(writer_, "17", 1), HasError(StatusCode::kInvalidArgument, "tag name"));
  ASSERT_OK(index_.SetTag(writer_, "v1", 1));
  EXPECT_THAT(*index_.ListTags(), ::testing::ElementsAre(::testing::Pair("v1", 1)));
  ASSERT_OK(index_.RemoveTag(writer_, "v1"));
  EXPECT_THAT(index_.RemoveTag(writer_, "v1"), HasError(StatusCode::kNotFound, "v1"));
}

TEST_F(RevisionIndexTest, TagOfAnEarlierReleaseBelongsToThePublisherInTheLog) {
  RevisionRecord record = AddRevision(0);
  for (const auto& [publisher, description] :
       {std::pair("alice", "publish /a; tag own; tag moved"),
        std::pair("bob", "tag revision 1 as b"), std::pair("bob", "tag revision 1 as moved"),
        std::pair("eve", "publish /e; tag b"), std::pair("eve", "tag revision 1 as own")}) {
    ++record.revision;
    record.publisher = publisher;
    record.description = description;
    ASSERT_OK(index_.AddRevision(writer_, record));
  }
  ASSERT_OK(index_.SetTag(writer_, "moved", 0));
  ASSERT_OK(index_.SetTagOwner(writer_, "moved", {"outdated"}));
  for (const auto& [name, owner] : {std::pair("own", "alice"), std::pair("b", "bob"),
                                    std::pair("moved", "bob"), std::pair("expired", "")}) {
    ASSERT_OK(index_.SetTag(writer_, name, 1));
    EXPECT_EQ(index_.GetTagOwner(name, /*last_revision=*/4)->name, owner) << name;
  }
}

}  // namespace
}  // namespace zenith
