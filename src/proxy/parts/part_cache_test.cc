#include "proxy/parts/part_cache.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/signing.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

std::string ReadBody(const HttpBody& body) {
  std::string bytes;
  while (bytes.size() < body.size()) {
    const HttpBody part = body.GetContiguousPart(bytes.size());
    std::string part_bytes(part.is_file() ? std::string(part.size(), '\0') : part.bytes());
    if (part.is_file()) {
      EXPECT_EQ(pread(part.descriptor(), part_bytes.data(), part.size(),
                      static_cast<off_t>(part.file_offset())),
                part.size());
    }
    bytes += part_bytes;
  }
  return bytes;
}

class PartCacheTest : public testing::Test {
 protected:
  void SetUp() override { ReopenCache(); }

  void ReopenCache(uint64_t max_bytes = kGiB) {
    cache_.reset();
    entries_.reset();
    entries_.emplace(DiskCache::Open({.directory = directory_.GetPath("cache"),
                                      .max_bytes = max_bytes,
                                      .is_intact = PartCache::IsEntryIntact})
                         .value(),
                     &suspects_);
    cache_.emplace(*entries_);
  }

  std::string SelectContent(const RangeList& ranges) const {
    return ReadBody(HttpBody::FromString(content_).Select(ranges));
  }

  void StoreRanges(const RangeList& ranges) {
    const std::string bytes = SelectContent(ranges);
    EXPECT_EQ(ReadBody(cache_->Store({pack_, ranges}, bytes, cache_->inventory_count())), bytes);
  }

  std::optional<std::string> LoadRanges(const RangeList& ranges) {
    const std::optional<HttpBody> body = cache_->Load({pack_, ranges});
    return body ? std::optional(ReadBody(*body)) : std::nullopt;
  }

  // Returns the path of a file of the cache that holds `bytes`, and their offset.
  std::optional<std::pair<std::string, size_t>> FindOnDisk(const std::string& bytes) const {
    for (const auto& file : std::filesystem::directory_iterator(directory_.GetPath("cache"))) {
      std::ifstream stream(file.path());
      const size_t offset = std::string(std::istreambuf_iterator(stream), {}).find(bytes);
      if (offset != std::string::npos) return std::pair(file.path(), offset);
    }
    return std::nullopt;
  }

  const TemporaryDirectory directory_;
  const std::string content_ = GenerateRandomBytes(2000);
  const ObjectRef pack_ = MakeObjectRef(content_);
  SuspectObjects suspects_{directory_.GetPath("cache")};
  std::optional<ProxyCache> entries_;
  std::optional<PartCache> cache_;
};

TEST_F(PartCacheTest, ReturnsExactlyTheRangesThatStoredOnesCoverAlsoAfterARestart) {
  std::mt19937 generator(1);
  const auto draw_ranges = [&](uint64_t max_size) {
    std::vector<ByteRange> ranges(1 + generator() % 3);
    for (ByteRange& range : ranges) range = {generator() % 1900, 1 + generator() % max_size};
    return MergeRanges(ranges);
  };
  RangeList stored_ranges;
  for (int round = 0; round < 40; ++round) {
    const RangeList ranges = draw_ranges(100);
    StoreRanges(ranges);
    stored_ranges.insert(stored_ranges.end(), ranges.begin(), ranges.end());
    stored_ranges = MergeRanges(stored_ranges);
    if (round % 10 == 0) ReopenCache();
    EXPECT_EQ(cache_->ListCachedRanges({pack_}), stored_ranges);
    for (int query = 0; query < 20; ++query) {
      const RangeList requested = draw_ranges(50);
      const bool is_covered = SubtractRanges(requested, stored_ranges).empty();
      EXPECT_EQ(cache_->Contains({pack_, requested}), is_covered);
      EXPECT_EQ(LoadRanges(requested),
                is_covered ? std::optional(SelectContent(requested)) : std::nullopt);
    }
  }
  EXPECT_FALSE(cache_->Contains({pack_}));
}

TEST_F(PartCacheTest, TheWholeObjectReplacesItsRanges) {
  cache_->Store({pack_, {{0, 5}}}, "wrong", 0);
  cache_->Store({pack_}, content_, 0);
  EXPECT_EQ(cache_->CountCachedRanges(pack_.hash), 0);
  ReopenCache();
  EXPECT_EQ(LoadRanges({{0, 5}}), content_.substr(0, 5));
  EXPECT_EQ(LoadRanges({{1999, 2}}), std::nullopt);
}

TEST_F(PartCacheTest, ADroppedRangeCanBeStoredWithOtherBytes) {
  cache_->Store({pack_, {{0, 5}}}, "wrong", 0);
  EXPECT_TRUE(cache_->DropRanges(pack_.hash));
  EXPECT_EQ(LoadRanges({{0, 5}}), std::nullopt);
  StoreRanges({{0, 5}});
  ReopenCache();
  EXPECT_EQ(LoadRanges({{0, 5}}), content_.substr(0, 5));
}

TEST_F(PartCacheTest, ARangeThatDecaysOnDiskIsAMiss) {
  StoreRanges({{0, 100}, {200, 100}});
  const auto [path, offset] = FindOnDisk(content_.substr(200, 100)).value();
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << "decayed";
  ReopenCache();
  EXPECT_EQ(LoadRanges({{250, 10}}), std::nullopt);
  EXPECT_EQ(cache_->ListCachedRanges({pack_}), (RangeList{{0, 100}}));
}

TEST_F(PartCacheTest, APurgeErasesRangesAlsoDroppedOnesAndKeepsThemOut) {
  StoreRanges({{0, 100}});
  cache_->DropRanges(pack_.hash);
  StoreRanges({{200, 100}});
  ASSERT_OK(entries_->SetPurgedPacks({&pack_.hash, 1}));
  StoreRanges({{400, 100}});
  EXPECT_THAT(cache_->ListCachedRanges({pack_}), testing::IsEmpty());
  for (const size_t offset : {0, 200, 400}) EXPECT_FALSE(FindOnDisk(content_.substr(offset, 100)));
}

TEST_F(PartCacheTest, AnInventoryKeepsOnlyTheRangesOfItsPacks) {
  StoreRanges({{0, 100}});
  ASSERT_OK(entries_->ApplyInventory({GetHashPrefix(pack_.hash)}));
  EXPECT_EQ(LoadRanges({{0, 100}}), content_.substr(0, 100));
  ASSERT_OK(entries_->ApplyInventory({}));
  EXPECT_EQ(LoadRanges({{0, 100}}), std::nullopt);
  EXPECT_FALSE(FindOnDisk(content_.substr(0, 100)));
}

TEST_F(PartCacheTest, EvictedRangesLeaveTheIndex) {
  ReopenCache(/*max_bytes=*/kMiB);
  for (uint64_t offset = 0; offset < 1000; ++offset) {
    cache_->Store({{pack_.hash, kMiB}, {{offset, 20'000}}}, std::string(20'000, 'x'), 0);
  }
  EXPECT_FALSE(cache_->Contains({pack_, {{0, 1}}}));
  EXPECT_LT(cache_->CountCachedRanges(pack_.hash), 2 * kMiB / 20'000);
}

}  // namespace
}  // namespace zenith
