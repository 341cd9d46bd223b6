#include "worker/vfs/negative_cache.h"

#include <fcntl.h>

#include "base/testing/status_matchers.h"
#include "worker/daemon/shared_state.h"

namespace zenith {
namespace {

class NegativeCacheTest : public testing::Test {
 protected:
  uint64_t GetTimeoutSeconds(uint64_t index) {
    return cache_.AddLookup(table_.GetNode(kRootNodeId), "name", {MixBits(index + 9), 1})
        .entry_valid;
  }

  SharedStateFile state_file_ = SharedStateFile::Create().value();
  InodeTable table_{&state_file_.state().nodes, {.number = 1, .root = MakeObjectRef("root")}};
  FileDescriptor device_{open("/dev/null", O_WRONLY | O_CLOEXEC)};
  Channel channel_{device_.get()};
  NegativeCache cache_{&table_, &channel_, "6.1.0-50-amd64"};
};

TEST_F(NegativeCacheTest, OnlyKernelsThatCannotInvalidateGetATimeout) {
  const auto has_timeout = [&](const std::string& release) {
    NegativeCache cache(&table_, &channel_, release);
    return cache.AddLookup(table_.GetNode(kRootNodeId), "name", {9, 9}).entry_valid == 1;
  };
  for (const char* release : {"6.19.0-rc1", "7.0.13+deb13-amd64", "7.1.3"})
    EXPECT_TRUE(has_timeout(release)) << release;
  for (const char* release :
       {"5.14.0-570.el9.x86_64", "6.2.0", "6.18.30", "7.2.0", "7.10.1", "10.0"})
    EXPECT_FALSE(has_timeout(release)) << release;
}

TEST_F(NegativeCacheTest, CachingResumesAfterEviction) {
  for (uint64_t index = 0; index < InodeTable::kMaxNegativeCount; ++index)
    ASSERT_GT(GetTimeoutSeconds(index), 1);
  EXPECT_EQ(GetTimeoutSeconds(InodeTable::kMaxNegativeCount), 0);
  ASSERT_TRUE(cache_.HasExcessEntries());
  table_.BeginSwitch();
  ASSERT_OK(cache_.EvictEntries(std::chrono::hours(1)));
  table_.EndSwitch();
  EXPECT_FALSE(cache_.HasExcessEntries());
  EXPECT_GT(GetTimeoutSeconds(InodeTable::kMaxNegativeCount), 1);
}

TEST_F(NegativeCacheTest, EvictionEndsAtItsTimeoutAndKeepsTheRemainingRecords) {
  constexpr size_t kBatchCount = NegativeCache::kEvictionBatchCount;
  for (uint64_t index = 0; index < 2 * kBatchCount + 1; ++index)
    ASSERT_GT(GetTimeoutSeconds(index), 1);
  for (const size_t remaining_count : {kBatchCount + 1, size_t{1}, size_t{0}}) {
    table_.BeginSwitch();
    ASSERT_OK(cache_.EvictEntries(Duration::zero()));
    table_.EndSwitch();
    EXPECT_EQ(table_.GetNegativeCount(), remaining_count);
  }
}

}  // namespace
}  // namespace zenith
