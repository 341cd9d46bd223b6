#include "publish/publisher.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/testing/status_matchers.h"
#include "publish/source.h"
#include "publish/testing/publish_fixture.h"

namespace zenith {
namespace {

class PublisherTest : public PublishFixture {
 protected:
  PublisherTest() {
    options_.thread_count = 4;
    options_.layout = {.block_bytes = 32 * kKiB, .pack_bytes = 256 * kKiB, .zstd_level = 1};
  }

  void WriteRandomFiles(const std::string& directory, int count, size_t size) {
    for (int index = 0; index < count; ++index) {
      WriteFile(fmt::format("{}/{:04}", directory, index), MakeRandomBytes(size));
    }
  }

  StatusOr<CommitReply> Publish(const std::string& name,
                                PathChange::Type type = PathChange::Type::kPut) {
    stats_ = std::make_unique<PublishStats>();
    options_.changes = {{type, {name}, source_.path()}};
    return PublishChanges(origin_, options_, *stats_);
  }

  void ExpectPublishedFiles(const std::string& name) {
    for (const auto& [path, content] : files_) {
      const EntryPtr entry = origin_.FindEntry(name + "/" + path);
      ASSERT_NE(entry, nullptr) << path;
      EXPECT_TRUE(origin_.ReadContent(*entry).value() == content) << path;
    }
  }
};

TEST_F(PublisherTest, RandomEditsPublishExactlyTheSource) {
  for (int release = 0; release < 8; ++release) {
    for (int edit = 0; edit < 40; ++edit) {
      std::string content = MakeRandomBytes(generator_() % (size_t{1} << (generator_() % 19)));
      if (!files_.empty() && edit % 3 == 0) {
        content = std::next(files_.begin(), generator_() % files_.size())->second + content;
      }
      if (edit % 10 == 0) content.insert(content.size() / 2, generator_() % 200'000, '\0');
      WriteFile(fmt::format("d{}/f{}", generator_() % 5, generator_() % 20), content);
    }
    const std::string name = fmt::format("r{}", release % 3);
    ASSERT_OK(Publish(name));
    ExpectPublishedFiles(name);
  }
}

TEST_F(PublisherTest, ZerosThatSpanSegmentsNeedNoBlock) {
  WriteFile("sparse", MakeRandomBytes(kMiB) + std::string(20 * kMiB, '\0') + MakeRandomBytes(99));
  ASSERT_OK(Publish("a"));
  ExpectPublishedFiles("a");
  EXPECT_LE(stats_->new_bytes, kMiB + 99);
}

TEST_F(PublisherTest, UncommittedPacksServeAChangedSource) {
  options_.layout.restart_bytes = 512 * kKiB;
  WriteRandomFiles("modules", 1000, 8000);
  origin_.SetCommitError(UnavailableError("interrupted"));
  ASSERT_FALSE(Publish("a").ok());
  origin_.SetCommitError(OkStatus());
  WriteRandomFiles("added", 3, 5000);
  ASSERT_OK(Publish("a"));
  ExpectPublishedFiles("a");
  EXPECT_LE(stats_->uploaded_pack_bytes, 1000 * 8000 / 4);
}

TEST_F(PublisherTest, UnchangedTreeUploadsNothing) {
  WriteRandomFiles("small", 300, 2000);
  WriteFile("large", MakeRandomBytes(9 * kMiB));
  WriteFile("z_copy", files_["small/0000"]);
  ASSERT_OK(Publish("a"));
  ASSERT_OK_AND_ASSIGN(const CommitReply reply, Publish("a"));
  EXPECT_FALSE(reply.tree_changed);
  EXPECT_EQ(stats_->uploaded_object_count, 0);
  EXPECT_EQ(stats_->added_count + stats_->modified_count + stats_->removed_count, 0);
  ASSERT_OK(Publish("b"));
  EXPECT_EQ(stats_->uploaded_pack_bytes, 0);
}

TEST_F(PublisherTest, UnchangedLargeFileKeepsItsExtentsDespiteManyNewerCopies) {
  const std::string head = MakeRandomBytes(20 * kKiB) + std::string(8 * kMiB, '\0');
  const std::string original = head + MakeRandomBytes(kMiB);
  WriteFile("large", original);
  ASSERT_OK(Publish("a"));
  const std::vector<Extent> original_extents = origin_.FindEntry("a/large")->extents;
  for (size_t index = 0; index < kMaxCopyCount; ++index) {
    WriteFile("large", head + MakeRandomBytes(kMiB));
    ASSERT_OK(Publish(std::to_string(index)));
    ASSERT_GT(stats_->rewritten_bytes, 0);
  }
  WriteFile("large", original);
  ASSERT_OK(Publish("a"));
  EXPECT_EQ(origin_.FindEntry("a/large")->extents.at(0), original_extents.at(0));
}

TEST_F(PublisherTest, StoresDuplicatesWithinAPublishOnce) {
  const std::string content = MakeRandomBytes(2 * kMiB);
  for (const char* name : {"a", "b", "c"}) WriteFile(name, content);
  ASSERT_OK(Publish("a"));
  ExpectPublishedFiles("a");
  EXPECT_LE(stats_->uploaded_pack_bytes, content.size() * 11 / 10);
}

TEST_F(PublisherTest, InsertionIntoALargeFileUploadsLittle) {
  WriteFile("large", MakeRandomBytes(4 * kMiB));
  ASSERT_OK(Publish("a"));
  WriteFile("large", std::string(files_["large"]).insert(1000, "inserted"));
  ASSERT_OK(Publish("a"));
  ExpectPublishedFiles("a");
  EXPECT_LE(stats_->uploaded_pack_bytes, 256 * kKiB);
}

TEST_F(PublisherTest, StoresAFileAgainRatherThanUseAFractionOfAnOldPack) {
  WriteRandomFiles("old", 100, 2000);
  ASSERT_OK(Publish("a"));
  WriteFile("new/kept", files_["old/0050"]);
  WriteRandomFiles("new", 50, 2000);
  std::filesystem::remove_all(source_.GetPath("old"));
  ASSERT_OK(Publish("b"));
  EXPECT_EQ(stats_->rewritten_bytes, 2000);
  EXPECT_EQ(origin_.FindEntry("b/new/kept")->extents.at(0).block->pack,
            origin_.FindEntry("b/new/0000")->extents.at(0).block->pack);
}

TEST_F(PublisherTest, CountsRemovedEntriesUnlessItOverlays) {
  WriteRandomFiles("gone", 3000, 1);
  WriteFile("kept", "1");
  ASSERT_OK(Publish("a"));
  std::filesystem::remove_all(source_.GetPath("gone"));
  WriteFile("added", "2");
  ASSERT_OK(Publish("a", PathChange::Type::kOverlay));
  ExpectPublishedFiles("a");
  EXPECT_EQ(stats_->added_count, 1);
  EXPECT_EQ(stats_->removed_count, 0);
  ASSERT_OK(Publish("a"));
  EXPECT_EQ(origin_.FindEntry("a/gone"), nullptr);
  EXPECT_EQ(stats_->removed_count, 3001);
}

TEST_F(PublisherTest, NeverUploadsAPrivateKeyEvenAcrossASegmentBoundary) {
  ASSERT_OK(origin_.root_key().Save(source_.GetPath("backup")));
  options_.filter.keeps_modes = true;
  std::string key_text;
  std::getline(std::ifstream(source_.GetPath("backup")), key_text);
  WriteFile("backup", MakeRandomBytes(8 * kMiB - 40) + key_text + MakeRandomBytes(9 * kMiB));
  const uint64_t stored_bytes = origin_.objects().stored_bytes();
  EXPECT_THAT(Publish("a"), HasError(StatusCode::kInvalidArgument, "backup\" contains a private"));
  EXPECT_EQ(origin_.objects().stored_bytes(), stored_bytes);
}

TEST_F(PublisherTest, RefusesAnUnlistedPrivateKeyButNotItsLabel) {
  ASSERT_OK(PrivateKey::Generate().Save(source_.GetPath("replica.key")));
  options_.filter.keeps_modes = true;
  EXPECT_THAT(Publish("a"), HasError(StatusCode::kInvalidArgument, "contains a private key"));
  WriteFile("replica.key", std::string(PrivateKey::kFileLabel) + " " + std::string(64, 'x'));
  EXPECT_OK(Publish("a"));
}

TEST_F(PublisherTest, UploadErrorCommitsNothing) {
  WriteRandomFiles("files", 10, kMiB);
  origin_.SetUploadError(ResourceExhaustedError("disk full"));
  EXPECT_THAT(Publish("a"), HasError(StatusCode::kResourceExhausted, "disk full"));
  EXPECT_EQ(origin_.base_manifest().revision, 0);
}

TEST_F(PublisherTest, ReadFailsIfTheFileChangedWithItsSizeAndMtimeRestored) {
  WriteFile("file", "before");
  const auto mtime = std::filesystem::last_write_time(source_.GetPath("file"));
  ASSERT_OK_AND_ASSIGN(const auto source, OpenSource(source_.path()));
  ASSERT_OK(source->ReadNextItem());
  ASSERT_OK_AND_ASSIGN(const auto item, source->ReadNextItem());
  std::string buffer(6, '\0');
  ASSERT_OK(item->content->Read(0, buffer));
  WriteFile("file", "after!");
  std::filesystem::last_write_time(source_.GetPath("file"), mtime);
  EXPECT_THAT(item->content->Read(0, buffer), HasError(StatusCode::kAborted, "changed while"));
}

}  // namespace
}  // namespace zenith
