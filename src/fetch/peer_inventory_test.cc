#include "fetch/peer_inventory.h"

#include <bitset>
#include <random>

#include "base/testing/status_matchers.h"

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

TEST(InventoryLogTest, ListsEachDownloadOnceAndWithinItsLimit) {
  InventoryLog log;
  const MonotonicTime now = MonotonicTime() + std::chrono::hours(1);
  const BlockRange block{kMaxObjectBytes - 5, 5, ComputeHash("block")};
  EXPECT_EQ(log.GetUpdate(0, now).entries.size(), 0);
  log.RecordDownload(UINT64_MAX, {&block, 1}, now);
  EXPECT_EQ(log.GetUpdate(0, now).entries.size(), 1);
  EXPECT_EQ(log.GetUpdate(1, now).entries.size(), 0);
  EXPECT_EQ(log.GetUpdate(99, now).entries.size(), 1);

  for (size_t count = 0; count < kMaxInventoryEntries; ++count)
    log.RecordDownload(UINT64_MAX, {&block, 1}, now);
  const std::string bytes = EncodeInventoryUpdate(log.GetUpdate(0, now));
  EXPECT_LE(bytes.size(), kMaxInventoryBytes);
  ASSERT_OK_AND_ASSIGN(const InventoryUpdate update, DecodeInventoryUpdate(bytes));
  EXPECT_EQ(update.end_index, kMaxInventoryEntries + 1);
  ASSERT_EQ(update.entries.size(), kMaxInventoryEntries);
  EXPECT_EQ(update.entries.back().range.offset, block.offset);
  EXPECT_THAT(DecodeInventoryUpdate(bytes.substr(0, 100)),
              HasError(StatusCode::kDataLoss, "malformed"));
  EXPECT_EQ(log.GetUpdate(0, now + 2 * InventoryLog::kEntryLifetime).entries.size(), 0);
}

TEST(InventoryLogTest, ListsNoGapBetweenTheBlocksOfADownload) {
  InventoryLog log;
  log.RecordDownload(1, std::vector<BlockRange>{{0, 2}, {2, 3}, {9, 1}}, {});
  const std::vector<InventoryEntry> entries = log.GetUpdate(0, {}).entries;
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].range.size, 5);
  EXPECT_EQ(entries[1].range.offset, 9);
}

}  // namespace
}  // namespace zenith
