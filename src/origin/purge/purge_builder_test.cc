// Commits that land while a purge is being prepared.
#include "origin/purge/purge_builder.h"

#include <atomic>
#include <filesystem>
#include <random>

#include "origin/testing/test_origin.h"

namespace zenith {
namespace {

using Files = std::map<std::string, std::string>;

// Unlike a fault hook, `on_open` runs without a lock.
struct ObservedFileSystem : FaultyFileSystem {
  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode,
                                           mode_t permissions) override {
    on_open(path);
    return FaultyFileSystem::OpenFile(path, mode, permissions);
  }

  std::function<void(const std::string&)> on_open;
};

class PurgeBuilderTest : public OriginTest {
 protected:
  void SetUp() override {
    OriginTest::SetUp();
    const std::string staging_directory = directory_.path() + "/purge-staging";
    std::filesystem::create_directory(staging_directory);
    objects_ =
        ObjectStore::Open(&GetRealFileSystem(), options_.directory + "/objects", staging_directory)
            .value();
  }

  // Uploads one pack with `blocks`, and publishes a file for each of `used_indexes`.
  Status PublishBlocks(const std::string& name, const std::vector<std::string>& blocks,
                       const std::set<size_t>& used_indexes) {
    TestUpload upload;
    const Entry all_blocks = upload.AddFile("", blocks);
    std::vector<Entry> files;
    for (const size_t index : used_indexes) {
      Entry& file = files.emplace_back(all_blocks);
      file.name = std::to_string(index);
      file.extents = {all_blocks.extents[index]};
      file.size = blocks[index].size();
      file.content_hash = ComputeHash(blocks[index]);
    }
    // These put the directory into a catalog of its own, which later revisions share.
    for (int index = 0; index < 5000; ++index)
      files.push_back(MakeSymlinkEntry(fmt::format("link{:04}", index), name));
    const ObjectRef root = upload.AddDirectory(std::move(files));
    return Begin()->Commit({Operation::MakePut({name}, root)}, upload.objects()).status();
  }

  std::unique_ptr<PurgeBuilder> MakeBuilder(const PurgeRequest& request) {
    const auto load_object = [this](const ObjectRef& object) {
      const MutexLock lock(mutex_);
      loaded_hashes_.insert(object.hash);
      return objects_->Get(object);
    };
    const auto store_object = [this](const ObjectRef& object, const std::string& bytes) {
      return objects_->Put(object.hash, bytes);
    };
    return std::make_unique<PurgeBuilder>(load_object, store_object, *objects_, request,
                                          StoredCopies());
  }

  std::vector<Hash> ListPurgedPacksOf(const PurgeDraft& draft) {
    const TreeReader reader(std::bind_front(&ObjectStore::Get, objects_.get()));
    return ListPurgedPacks(reader, draft.manifest).value();
  }

  static PurgeRequest MakeRequest(bool has_fingerprints) {
    PurgeRequest request{{ComputeHash("secret")}};
    if (has_fingerprints) AddFingerprints("secret", request.fingerprints);
    return request;
  }

  std::unique_ptr<ObjectStore> objects_;
  Mutex mutex_;
  std::set<Hash> loaded_hashes_;
};

class RandomPurgeBuilderTest : public PurgeBuilderTest, public testing::WithParamInterface<int> {};

// Later commits use dead bytes of the earlier packs, the secret among them, and add packs with it.
TEST_P(RandomPurgeBuilderTest, GivesTheResultOfAPurgeThatBeginsAfterTheCommits) {
  std::mt19937 random(GetParam());
  const PurgeRequest request = MakeRequest(/*has_fingerprints=*/GetParam() % 2 == 0);
  const auto builder = MakeBuilder(request);
  for (int step = 0; step < 6; ++step) {
    const std::string suffix = std::to_string(random() % 3);
    const std::set<size_t> used_indexes = {random() % 4, random() % 4};
    ASSERT_OK(PublishBlocks(fmt::format("release{}", step),
                            {"first" + suffix, "secret", "third" + suffix, "fourth"},
                            used_indexes));
    if (step < 5 && random() % 3 != 0) {
      ASSERT_OK(builder->Prepare(ReadManifest(), {}));
    }
  }
  const PurgeDraft draft = builder->Finish(ReadManifest()).value();
  const PurgeDraft expected = MakeBuilder(request)->Finish(ReadManifest()).value();
  EXPECT_EQ(draft.manifest.root, expected.manifest.root);
  EXPECT_EQ(EncodePurgeReport(draft.report), EncodePurgeReport(expected.report));
  EXPECT_EQ(ListPurgedPacksOf(draft), ListPurgedPacksOf(expected));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPurgeBuilderTest, testing::Range(0, 12));

// With a list of paths per catalog, the memory would grow with the revisions times the paths.
static_assert(sizeof(TreeRewriter::Result) <= sizeof(std::optional<Shard>) + 3 * sizeof(uint64_t));

TEST_F(PurgeBuilderTest, ReportsTheFirstPathsOfAFileWithMoreThanTheLimit) {
  TestUpload upload;
  std::vector<Entry> files(kMaxReportedPathCount * 6, upload.AddFile("", {"secret"}));
  for (size_t index = 0; index < files.size(); ++index)
    files[index].name = fmt::format("{:05}", index);
  const ObjectRef root = upload.AddDirectory(std::move(files));
  ASSERT_OK(Begin()->Commit({Operation::MakePut({"a"}, root)}, upload.objects()));
  ASSERT_OK(PublishBlocks("b", {"secret"}, {0}));
  const PurgeRequest request = MakeRequest(/*has_fingerprints=*/false);
  const PurgeReport report = MakeBuilder(request)->Finish(ReadManifest()).value().report;
  EXPECT_THAT(report.revisions, testing::ElementsAre(1, 2));
  ASSERT_EQ(report.paths.size(), kMaxReportedPathCount);
  EXPECT_THAT(*report.paths.rbegin(),
              testing::EndsWith(fmt::format("a/{:05}", kMaxReportedPathCount - 1)));
}

TEST_F(PurgeBuilderTest, FinishReadsNoUnchangedCatalogAndNoPackAgain) {
  ASSERT_OK(PublishBlocks("unrelated", {"other"}, {0}));
  ASSERT_OK(PublishBlocks("leaked", {"kept", "secret"}, {0, 1}));
  const PurgeRequest request = MakeRequest(/*has_fingerprints=*/true);
  const auto builder = MakeBuilder(request);
  ASSERT_OK(builder->Prepare(ReadManifest(), {}));
  const std::set<Hash> earlier_hashes = std::exchange(loaded_hashes_, {});
  ASSERT_TRUE(earlier_hashes.contains(ComputeHash("keptsecret")));
  ASSERT_OK(PublishBlocks("leaked again", {"secret", "new"}, {0, 1}));
  const PurgeDraft draft = builder->Finish(ReadManifest()).value();
  EXPECT_EQ(draft.report.pack_count, 2);
  EXPECT_FALSE(loaded_hashes_.contains(ComputeHash("keptsecret")));
  for (const ObjectRef& catalog : draft.unchanged_catalogs)
    EXPECT_FALSE(earlier_hashes.contains(catalog.hash) && loaded_hashes_.contains(catalog.hash));
}

// The new pack keeps the bytes that the file shares, so the operator must learn of it.
TEST_F(PurgeBuilderTest, ReportsASharingFileWhoseRevisionExpiresMeanwhile) {
  TestUpload upload;
  Entry archive = upload.AddFile("archive", {"secret", "other"});
  const Entry secret{.name = "secret",
                     .size = 6,
                     .content_hash = ComputeHash("secret"),
                     .extents = {archive.extents.front()}};
  const ObjectRef root = upload.AddDirectory({std::move(archive), secret});
  const uint64_t revision =
      Begin()->Commit({Operation::MakePut({"a"}, root)}, upload.objects()).value().revision;
  ASSERT_OK(Begin()->Commit({Operation::MakeRemove({"a", "archive"})}));
  const PurgeRequest request = MakeRequest(/*has_fingerprints=*/false);
  const auto builder = MakeBuilder(request);
  ASSERT_OK(builder->Prepare(ReadManifest(), {}));
  ASSERT_OK(Begin()->Commit({Operation::MakeExpireRevisions({revision})}));
  const PurgeReport report = builder->Finish(ReadManifest()).value().report;
  EXPECT_THAT(report.revisions, testing::Not(testing::Contains(revision)));
  EXPECT_THAT(report.sharing_paths, testing::ElementsAre("/a/archive"));
}

TEST_F(PurgeBuilderTest, APublishIsCommittedWhileThePacksAreRewritten) {
  const std::vector<std::string> blocks = {"kept", "secret", "dead"};
  ASSERT_OK(PublishBlocks("a", blocks, {0, 1}));
  ObservedFileSystem file_system;
  std::atomic<bool> is_purging = false;
  file_system.on_open = [&](const std::string& path) {
    // Only the purge stores objects, of which the new pack is the first.
    if (path.find("/state/staging/") != std::string::npos && is_purging.exchange(false)) {
      EXPECT_OK(PublishBlocks("b", blocks, {1, 2}));
    }
  };
  server_.reset();
  server_ = OriginServer::Start(file_system, options_).value();
  const auto client = Begin();
  is_purging = true;
  const Status status = client->Purge(EncodePurgeRequest(MakeRequest(true))).status();
  server_.reset();
  ASSERT_OK(status);
  EXPECT_EQ(ReadTree().value(), (Files{{"/a/0", "kept"}, {"/b/2", "dead"}}));
}

}  // namespace
}  // namespace zenith
