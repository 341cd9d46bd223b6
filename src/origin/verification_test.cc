// What the origin accepts from a publisher, and what its deduplication index answers.
#include <filesystem>

#include "format/catalog_codec.h"
#include "origin/testing/test_origin.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class VerificationTest : public OriginTest {
 protected:
  StatusOr<CommitReply> CommitRoot(const ObjectRef& root) {
    return Begin()->Commit({Operation::MakePut({"a"}, root)}, upload_.objects());
  }

  void ExpectInvalid(const ObjectRef& root, const std::string& message) {
    const uint64_t revision = ReadManifest().revision;
    EXPECT_THAT(CommitRoot(root), HasError(StatusCode::kInvalidArgument, message));
    EXPECT_EQ(ReadManifest().revision, revision);
  }

  ObjectRef AddUncheckedRoot(ListingPtr listing) {
    Entry root = MakeDirectoryEntry(std::string(kRootEntryName));
    root.listing = std::move(listing);
    return upload_.AddCatalog(EncodeCatalog(*Listing::FromEntries({root})));
  }

  Shard AddShard(std::vector<Entry> entries) {
    const ListingPtr listing = Listing::FromEntries(std::move(entries));
    return MakeShard(upload_.AddCatalog(EncodeCatalog(*listing)), *listing);
  }

  std::vector<Extent> FindCopies(const std::string& content) {
    return Begin()->FindContent(std::vector{ComputeHash(content)}).value().front();
  }

  TestUpload upload_;
};

TEST_F(VerificationTest, AcceptsObjectsInAnyOrder) {
  std::vector<std::string> chunks;
  std::string large_content;
  for (int i = 0; i < 600; ++i) {
    large_content += chunks.emplace_back(std::string(40'000, 'x') + std::to_string(i));
  }
  const Shard shard = AddShard({upload_.AddFile("inner", {"inner content"})});
  Entry nested = MakeDirectoryEntry("nested");
  nested.listing = Listing::FromShards({shard});
  const ObjectRef root = upload_.AddDirectory(
      {upload_.AddFile("empty", {}), upload_.AddFile("large", chunks), nested});

  const auto client = Begin();
  for (auto object = upload_.objects().rbegin(); object != upload_.objects().rend(); ++object) {
    ASSERT_OK(client->Upload({&*object, 1}));
  }
  ASSERT_OK(client->Commit({Operation::MakePut({"a"}, root)}));
  EXPECT_TRUE(
      ReadTree().value() ==
      (std::map<std::string, std::string>{
          {"/a/empty", ""}, {"/a/large", large_content}, {"/a/nested/inner", "inner content"}}));
  EXPECT_EQ(FindCopies(chunks[599]).size(), 1);
}

TEST_F(VerificationTest, HashesTheZerosOfASparseFile) {
  Entry file = upload_.AddFile("sparse", {"head"});
  file.extents.push_back({std::nullopt, 0, 100'000});
  file.size += 100'000;
  ExpectInvalid(upload_.AddDirectory({file}), "content hash");
  file.content_hash = ComputeHash("head" + std::string(100'000, '\0'));
  EXPECT_OK(CommitRoot(upload_.AddDirectory({file})));
}

TEST_F(VerificationTest, RefusesAFileThatIsTooLargeToHash) {
  const uint64_t size = uint64_t{1} << 62;
  const Entry file{.name = "file", .size = size, .extents = {{std::nullopt, 0, size}}};
  ExpectInvalid(upload_.AddDirectory({file}), "the limit is");
}

TEST_F(VerificationTest, RefusesCatalogsThatNestDeeperThanAPath) {
  Entry entry = upload_.AddFile("d", {});
  for (size_t depth = 0; depth < kMaxPathDepth; ++depth) {
    const Shard shard = AddShard({entry});
    entry = MakeDirectoryEntry("d");
    entry.listing = Listing::FromShards({shard});
  }
  ExpectInvalid(AddUncheckedRoot(Listing::FromShards({AddShard({entry})})), "levels deep");
}

TEST_F(VerificationTest, OverfullCatalogLeavesRoomForOtherPaths) {
  std::vector<Entry> links;
  links.reserve(65'530);
  for (int index = 0; index < 65'530; ++index) {
    links.push_back(MakeSymlinkEntry(fmt::format("{:05}", index), "target"));
  }
  const ObjectRef overfull = AddUncheckedRoot(Listing::FromEntries(links));
  ASSERT_OK(Begin()->Commit({Operation::MakePut({"team"}, overfull)}, upload_.objects()));
  links.resize(20);
  EXPECT_OK(CommitRoot(upload_.AddDirectory(links)));
}

TEST_F(VerificationTest, AWrongContentHashIsRefusedAndNeverIndexed) {
  const std::vector<std::vector<std::string>> layouts = {{}, {"other"}, {"oth", "er"}};
  for (const std::vector<std::string>& chunks : layouts) {
    Entry file = upload_.AddFile("file", chunks);
    file.content_hash = ComputeHash("right");
    ExpectInvalid(upload_.AddDirectory({file}), "\"file\"");
    EXPECT_THAT(FindCopies("right"), IsEmpty());
  }
}

TEST_F(VerificationTest, KnownContentDoesNotVouchForOtherExtents) {
  const Entry small = upload_.AddFile("small", {"right"});
  Entry large = upload_.AddFile("large", {"one", "two"});
  ASSERT_OK(CommitRoot(upload_.AddDirectory({large, small})));

  Entry wrong = upload_.AddFile("small", {"wrong"});
  wrong.content_hash = small.content_hash;
  ExpectInvalid(upload_.AddDirectory({wrong}), "content hash");
  std::swap(large.extents[0], large.extents[1]);
  ExpectInvalid(upload_.AddDirectory({large}), "content hash");
}

TEST_F(VerificationTest, RefusesAWrongBlockReference) {
  const std::string content(1000, 'x');
  const Entry file = upload_.AddFile("file", {content, std::string(1000, 'y')});
  const std::vector<void (*)(BlockRef&)> mutations = {
      [](BlockRef& block) { block.hash.bytes[0] ^= 1; },
      [](BlockRef& block) { ++block.pack_offset; }, [](BlockRef& block) { ++block.stored_size; },
      [](BlockRef& block) { ++block.content_size; }};
  for (const auto mutate : mutations) {
    Entry wrong = file;
    mutate(wrong.extents[0].block.value());
    ExpectInvalid(upload_.AddDirectory({wrong}), "\"file\"");
  }
}

TEST_F(VerificationTest, RefusesAShardThatMisdescribesItsCatalog) {
  const Shard shard = AddShard({upload_.AddFile("b", {"1"}), upload_.AddFile("d", {"2"})});
  const std::vector<void (*)(Shard&)> mutations = {
      [](Shard& wrong) { ++wrong.counts.entry_count; },
      [](Shard& wrong) { ++wrong.counts.byte_count; }, [](Shard& wrong) { wrong.first_name = "a"; },
      [](Shard& wrong) { wrong.last_name = "c"; }, [](Shard& wrong) { ++wrong.level; }};
  // The second round checks a catalog that is already committed.
  for (int round = 0; round < 2; ++round) {
    for (const auto mutate : mutations) {
      Shard wrong = shard;
      mutate(wrong);
      ExpectInvalid(AddUncheckedRoot(Listing::FromShards({wrong})), "wrong names, counts or level");
    }
    ASSERT_OK(CommitRoot(AddUncheckedRoot(Listing::FromShards({shard}))));
  }
}

TEST_F(VerificationTest, AcceptsMetadataOnlyAfterTheFormatUpgrade) {
  Entry file = upload_.AddFile("a", {"1"});
  file.SetAttributes({{"user.a", "1"}});
  const ObjectRef root = AddUncheckedRoot(Listing::FromShards({AddShard({file})}));
  ExpectInvalid(root, "has format version 2");
  EXPECT_FALSE(Begin()->Commit({Operation::MakeSetFormatVersion(3)}).ok());
  ASSERT_OK(Begin()->Commit({Operation::MakeSetFormatVersion(2)}));
  EXPECT_OK(CommitRoot(root));
  EXPECT_FALSE(Begin()->Commit({Operation::MakeSetFormatVersion(1)}).ok());
}

TEST_F(VerificationTest, RefusesMalformedCatalogs) {
  const Entry first = upload_.AddFile("a", {"1"});
  const Entry last = upload_.AddFile("c", {"2"});
  ExpectInvalid(AddUncheckedRoot(Listing::FromEntries({last, first})), "is invalid");
  ExpectInvalid(AddUncheckedRoot(Listing::FromEntries({first, first})), "is invalid");
  ExpectInvalid(AddUncheckedRoot(Listing::FromShards(
                    {AddShard({first, last}), AddShard({upload_.AddFile("b", {"3"})})})),
                "is invalid");
  ExpectInvalid(upload_.AddCatalog("not a catalog"), "is invalid");
  EXPECT_FALSE(CommitRoot(AddShard({first, last}).catalog).ok());  // Not a root catalog.
  EXPECT_EQ(ReadManifest().revision, 0);
}

TEST_F(VerificationTest, AMissingObjectFailsTheCommitUntilItIsUploaded) {
  const Operation put = Operation::MakePut({"a"}, upload_.AddFiles({{"file", "content"}}));
  const std::span objects = upload_.objects();
  const auto client = Begin();
  EXPECT_THAT(client->Commit({put}, objects.subspan(1)),
              HasError(StatusCode::kNotFound, objects[0].ref.hash.ToHex()));
  EXPECT_THAT(client->FindMissingObjects(std::vector{objects[0].ref, objects[1].ref}).value(),
              ElementsAre(objects[0].ref));
  EXPECT_OK(client->Commit({put}, objects.first(1)));
}

TEST_F(VerificationTest, RefusesAnObjectThatDoesNotMatchItsHash) {
  const UploadObject object{UploadObject::Kind::kPack, MakeObjectRef("right"), "wrong"};
  const auto client = Begin({.retry_timeout = Duration::zero()});
  EXPECT_THAT(client->Upload({&object, 1}),
              HasError(StatusCode::kUnavailable, "corrupted in transit"));
  EXPECT_THAT(client->FindMissingObjects({&object.ref, 1}).value(), ElementsAre(object.ref));
}

TEST_F(VerificationTest, FindsCopiesNewestFirstAndOnlyInPacksThatExist) {
  const Entry older = upload_.AddFile("file", {"shared", "first"});
  ASSERT_OK(CommitRoot(upload_.AddDirectory({older})));
  const Entry newer = upload_.AddFile("file", {"second", "shared"});
  ASSERT_OK(CommitRoot(upload_.AddDirectory({newer})));
  EXPECT_THAT(FindCopies("shared"), ElementsAre(newer.extents[1], older.extents[0]));

  std::filesystem::remove(GetObjectFilePath(newer.extents[1].block.value().pack.hash));
  EXPECT_THAT(FindCopies("shared"), ElementsAre(older.extents[0]));
}

TEST_F(VerificationTest, RebuildsALostIndexFromAllRetainedRevisions) {
  const Entry large = upload_.AddFile("large", {"one", "two"});
  ASSERT_OK(CommitRoot(upload_.AddDirectory({large})));
  const Entry small = upload_.AddFile("small", {"three"});
  ASSERT_OK(CommitRoot(upload_.AddDirectory({small})));
  server_.reset();
  ASSERT_GT(std::filesystem::remove_all(options_.directory + "/state/index"), 0);
  ASSERT_OK(RestartOrigin());
  EXPECT_THAT(FindCopies("two"), ElementsAre(large.extents[1]));
  EXPECT_THAT(FindCopies("three"), ElementsAre(small.extents[0]));
}

TEST_F(VerificationTest, LargePublishIsCompleteOrRefused) {
  std::vector<Entry> files;
  for (size_t index = 0; index < origin_tuning::kMinPrecheckedObjectCount; ++index) {
    files.push_back(upload_.AddFile(fmt::format("{:04}", index), {std::to_string(index)}));
  }
  const ObjectRef root = upload_.AddDirectory(files);
  const std::unique_ptr<OriginClient> client = Begin();
  ASSERT_OK(client->Upload(upload_.objects()));
  // This commit flushes the uploads.
  ASSERT_OK(Publish(*Begin(), {"other"}, {{"file", "other"}}));
  ASSERT_TRUE(std::filesystem::remove(GetObjectFilePath(upload_.objects().front().ref.hash)));
  EXPECT_THAT(client->Commit({Operation::MakePut({"large"}, root)}),
              HasError(StatusCode::kNotFound, ""));
  const std::unique_ptr<OriginClient> second_client = Begin();
  ASSERT_OK(second_client->Upload(upload_.objects()));
  ASSERT_OK(second_client->Commit({Operation::MakePut({"large"}, root)}));
  EXPECT_EQ(ReadTree().value().size(), files.size() + 1);
}

TEST_F(VerificationTest, ReservesTheControlDirectoryAtTheRootOnly) {
  EXPECT_THAT(TryBegin({.paths = {{".zenith", "a"}}}),
              HasError(StatusCode::kInvalidArgument, "reserved"));
  EXPECT_THAT(Publish(*Begin(), {}, {{".zenith", "1"}}),
              HasError(StatusCode::kInvalidArgument, "reserved"));
  ASSERT_OK(Publish(*Begin(), {"a"}, {{".zenith", "1"}}));
  EXPECT_THAT(Begin()->Commit({Operation::MakeCopy({"a"}, {}, std::nullopt, true)}),
              HasError(StatusCode::kInvalidArgument, "reserved"));
  EXPECT_THAT(Begin()->Commit({Operation::MakeCopy({"a", ".zenith"}, {}, std::nullopt, true)}),
              HasError(StatusCode::kInvalidArgument, "must be a directory"));
  EXPECT_THAT(ReadTree().value(), ElementsAre(Pair("/a/.zenith", "1")));
}

}  // namespace
}  // namespace zenith
