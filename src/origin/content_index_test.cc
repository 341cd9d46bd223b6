#include "origin/content_index.h"

#include <filesystem>
#include <map>
#include <random>
#include <set>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

constexpr size_t kFlushKeyCount = 300;

Hash MakeContentHash(uint64_t content) { return ComputeHash(std::to_string(content)); }

// The largest sizes give the longest records.
Extent MakeExtent(uint64_t pack, uint32_t block_offset) {
  const BlockRef block{{ComputeHash(fmt::format("pack {}", pack)), kMaxObjectBytes},
                       8 * kMiB,
                       kMaxBlockContentBytes,
                       kMaxBlockContentBytes,
                       ComputeHash("block")};
  return {block, 500'000 + block_offset, 500'000};
}

class ContentIndexTest : public testing::Test {
 protected:
  void OpenIndex() {
    index_.reset();
    ASSERT_OK_AND_ASSIGN(index_,
                         ContentIndex::Open(file_system_, directory_.path(), kFlushKeyCount));
  }

  // Each pack gets 40 distinct contents out of 3000.
  void AddPacks(int pack_count) {
    for (int i = 0; i < pack_count; ++i, ++next_pack_) {
      std::vector<IndexEntry> extents;
      const uint64_t first_content = random_() % 3000;
      for (uint32_t j = 0; j < 40; ++j) {
        extents.push_back({MakeContentHash(first_content + j), MakeExtent(next_pack_, j)});
        std::vector<Extent>& copies = model_[extents.back().hash];
        copies.insert(copies.begin(), extents.back().extent);
      }
      index_->AddEntries(extents);
    }
  }

  void ExpectEqualToModel() {
    for (const auto& [hash, copies] : model_) ASSERT_EQ(index_->FindExtents(hash), copies);
    EXPECT_THAT(index_->FindExtents(ComputeHash("absent")), testing::IsEmpty());
  }

  void ExpectSubsetOfModel() {
    for (const auto& [hash, copies] : model_) {
      ASSERT_THAT(index_->FindExtents(hash), testing::IsSubsetOf(copies));
    }
  }

  void ExpectNewFactsAreFound() {
    const IndexEntry fact{MakeContentHash(random_()), MakeExtent(0, 0)};
    index_->AddEntries({&fact, 1});
    EXPECT_THAT(index_->FindExtents(fact.hash), testing::ElementsAre(fact.extent));
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  std::unique_ptr<ContentIndex> index_;
  std::mt19937_64 random_{1};
  std::map<Hash, std::vector<Extent>> model_;
  uint64_t next_pack_ = 0;
};

TEST_F(ContentIndexTest, MatchesAModelAcrossFlushesMergesAndRestarts) {
  for (int round = 0; round < 4; ++round) {
    OpenIndex();
    ExpectEqualToModel();
    AddPacks(60);
    ExpectEqualToModel();
  }
  index_->WaitForMerges();
  ASSERT_OK_AND_ASSIGN(const auto runs, file_system_.ListDirectory(directory_.GetPath("a/runs")));
  EXPECT_LE(runs.size(), 8);
  EXPECT_EQ(index_->GetKeyCount(), 4 * 60 * 40);
}

TEST_F(ContentIndexTest, ReturnsTheNewestCopiesOfFrequentContent) {
  OpenIndex();
  for (uint64_t pack = 0; pack < 1000; ++pack) {
    const IndexEntry fact{MakeContentHash(1), MakeExtent(pack, 0)};
    index_->AddEntries({&fact, 1});
  }
  index_->WaitForMerges();
  const std::vector<Extent> copies = index_->FindExtents(MakeContentHash(1));
  ASSERT_EQ(copies.size(), 16);
  for (size_t i = 0; i < copies.size(); ++i) EXPECT_EQ(copies[i], MakeExtent(999 - i, 0));
}

TEST_F(ContentIndexTest, MarkersAndContentHashesDoNotAlias) {
  OpenIndex();
  const IndexEntry fact{MakeContentHash(1), MakeExtent(0, 0)};
  const IndexEntry marker{MakeContentHash(2), Extent(), MakeObjectRef("owner")};
  index_->AddEntries({&fact, 1});
  index_->AddEntries({&marker, 1});
  EXPECT_TRUE(index_->HasMarker(marker.hash));
  EXPECT_FALSE(index_->HasMarker(fact.hash));
  EXPECT_THAT(index_->FindExtents(marker.hash), testing::IsEmpty());
}

TEST_F(ContentIndexTest, HashesWithTheSameKeyPrefixDoNotAlias) {
  OpenIndex();
  const IndexEntry fact{MakeContentHash(1), MakeExtent(0, 0)};
  index_->AddEntries({&fact, 1});
  Hash similar = fact.hash;
  similar.bytes.back() ^= 1;
  EXPECT_THAT(index_->FindExtents(similar), testing::IsEmpty());
}

TEST_F(ContentIndexTest, RestoresLostRunsFromTheLog) {
  OpenIndex();
  AddPacks(50);
  index_.reset();
  std::filesystem::remove_all(directory_.GetPath("a/runs"));
  OpenIndex();
  ExpectEqualToModel();
}

TEST_F(ContentIndexTest, OpensOnAFullDisk) {
  OpenIndex();
  AddPacks(50);
  index_.reset();
  std::filesystem::remove_all(directory_.GetPath("a/runs"));
  file_system_.SetFaultHook([](std::string_view operation, const std::string& path) {
    return operation == "write" ? ErrnoError(ENOSPC, path) : OkStatus();
  });
  ASSERT_NO_FATAL_FAILURE(OpenIndex());
  ExpectSubsetOfModel();
  file_system_.SetFaultHook(nullptr);
  ExpectNewFactsAreFound();
}

TEST_F(ContentIndexTest, CompactionKeepsLiveEntriesAndThoseAddedMeanwhile) {
  OpenIndex();
  for (int round = 0; round < 3; ++round) {
    AddPacks(60);
    std::set<ObjectRef> absent_packs;
    for (uint64_t pack = next_pack_ - 50; pack < next_pack_; ++pack) {
      absent_packs.insert(MakeExtent(pack, 0).block.value().pack);
    }
    int call_count = 0;
    const auto is_present = [&](const ObjectRef& pack) {
      if (++call_count % 20 == 0) AddPacks(1);
      return !absent_packs.contains(pack);
    };
    ASSERT_OK(index_->Compact(is_present, {}));
    for (auto& [hash, copies] : model_) {
      std::erase_if(copies, [&](const Extent& copy) {
        return absent_packs.contains(copy.block.value().pack);
      });
    }
    ExpectEqualToModel();
    OpenIndex();
    ExpectEqualToModel();
  }
}

TEST_F(ContentIndexTest, PowerLossAndWriteErrorsYieldNoFalseFact) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    OpenIndex();
    file_system_.FailAfter(static_cast<int64_t>(random_() % 120), ErrnoError(ENOSPC, "injected"));
    AddPacks(20);
    index_->Compact([&](const ObjectRef&) { return random_() % 2 == 0; }, {}).IgnoreError();
    index_.reset();
    file_system_.SimulatePowerLoss(seed);
    OpenIndex();
    ExpectSubsetOfModel();
    ExpectNewFactsAreFound();
  }
}

TEST_F(ContentIndexTest, CorruptFilesYieldNoFalseFact) {
  for (int round = 0; round < 10; ++round) {
    OpenIndex();
    AddPacks(20);
    index_.reset();
    for (const auto& item : std::filesystem::recursive_directory_iterator(directory_.path())) {
      if (!item.is_regular_file() || item.file_size() == 0) continue;
      ASSERT_OK_AND_ASSIGN(const auto file,
                           file_system_.OpenFile(item.path(), OpenMode::kReadWrite));
      for (int i = 0; i < 20; ++i) {
        const char byte = static_cast<char>(random_());
        ASSERT_OK(file->WriteAt(random_() % item.file_size(), {&byte, 1}));
      }
      if (random_() % 4 == 0) std::filesystem::resize_file(item, random_() % item.file_size());
    }
    OpenIndex();
    ExpectSubsetOfModel();
    ExpectNewFactsAreFound();
  }
}

}  // namespace
}  // namespace zenith
