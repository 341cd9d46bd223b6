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
  NegativeCache cache_{&table_, &channel_};
};

TEST_F(NegativeCacheTest, KernelThatLooksUpInvalidatedNamesGetsATimeout) {
  cache_.ObserveOverlongName(InvalidationBatch::GetBarrierName());
  cache_.ProbeKernel();
  EXPECT_EQ(GetTimeoutSeconds(0), 1);
}

TEST_F(NegativeCacheTest, CachingResumesAfterEviction) {
  cache_.ProbeKernel();
  for (uint64_t index = 0; index < InodeTable::kMaxNegativeCount; ++index)
    ASSERT_GT(GetTimeoutSeconds(index), 1);
  EXPECT_EQ(GetTimeoutSeconds(InodeTable::kMaxNegativeCount), 0);
  ASSERT_TRUE(cache_.HasExcessEntries());
  table_.BeginSwitch();
  ASSERT_OK(cache_.EvictEntries());
  table_.EndSwitch();
  EXPECT_FALSE(cache_.HasExcessEntries());
  EXPECT_GT(GetTimeoutSeconds(InodeTable::kMaxNegativeCount), 1);
}

}  // namespace
}  // namespace zenith
