#include "fetch/peer_inventory.h"

#include <bitset>
#include <random>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

TEST(PeerInventoryTest, AgreesWithABitmapForRandomRanges) {
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 50; ++round) {
    PeerInventory inventory;
    std::bitset<128> model;
    for (int step = 0; step < 30; ++step) {
      const InventoryEntry entry{1, {random() % 100, random() % 8}};
      inventory.AddEntries({&entry, 1});
      for (uint64_t index = 0; index < entry.range.size; ++index)
        model.set(entry.range.offset + index);
      for (BlockRange block{0, 2}; block.offset < 110; ++block.offset) {
        ASSERT_EQ(inventory.CountHeldBytes(1, {&block, 1}),
                  model[block.offset] && model[block.offset + 1] ? 2 : 0);
        ASSERT_EQ(inventory.CountHeldBytes(2, {&block, 1}), 0);
      }
    }
  }
}

TEST(InventoryLogTest, ListsEachCachedDownloadOnceAndWithinItsLimit) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(const auto cache, DiskCache::Open({directory.GetPath("cache")}));
  InventoryLog log(*cache);
  const BlockRange block{kMaxObjectBytes - 5, 5, ComputeHash("block")};
  log.RecordDownload(ComputeHash("pack"), {&block, 1});
  EXPECT_EQ(log.GetUpdate(0).entries.size(), 0);
  ASSERT_OK(cache->Put(block.hash, "block"));
  EXPECT_EQ(log.GetUpdate(0).entries.size(), 1);
  EXPECT_EQ(log.GetUpdate(1).entries.size(), 0);
  EXPECT_EQ(log.GetUpdate(99).entries.size(), 1);

  for (size_t count = 0; count < kMaxInventoryEntries; ++count)
    log.RecordDownload(ComputeHash("pack"), {&block, 1});
  const std::string bytes = EncodeInventoryUpdate(log.GetUpdate(0));
  EXPECT_LE(bytes.size(), kMaxInventoryBytes);
  ASSERT_OK_AND_ASSIGN(const InventoryUpdate update, DecodeInventoryUpdate(bytes));
  EXPECT_EQ(update.end_index, kMaxInventoryEntries + 1);
  ASSERT_EQ(update.entries.size(), kMaxInventoryEntries);
  EXPECT_EQ(update.entries.back().range.offset, block.offset);
  EXPECT_THAT(DecodeInventoryUpdate(bytes.substr(0, 100)),
              HasError(StatusCode::kDataLoss, "malformed"));
}

}  // namespace
}  // namespace zenith
