#include "base/buffer_pool.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/testing/status_matchers.h"
#include "base/text.h"

namespace zenith {
namespace {

class BufferPoolTest : public testing::Test {
 protected:
  const std::shared_ptr<BufferPool> pool_ = BufferPool::Create(kMiB).value();
};

TEST_F(BufferPoolTest, RandomBuffersNeverOverlapAndFreeRangesMerge) {
  std::mt19937 random(1);
  std::vector<std::pair<std::shared_ptr<char[]>, std::string>> buffers(40);
  for (int step = 0; step < 5000; ++step) {
    auto& [buffer, content] = buffers[random() % buffers.size()];
    if (buffer != nullptr) {
      const size_t offset = pool_->FindOffset({buffer.get(), content.size()}).value_or(0);
      ASSERT_EQ(pool_->GetReadOnlyBytes().substr(offset, content.size()), content);
    }
    content.assign(random() % 60'000, static_cast<char>(step));
    buffer = pool_->Allocate(content.size());
    if (buffer != nullptr) std::ranges::copy(content, buffer.get());
  }
  buffers.clear();
  EXPECT_NE(pool_->Allocate(kMiB - 1), nullptr);
}

TEST_F(BufferPoolTest, ResponseBuffersComeFromTheHeapOnceThePoolIsFull) {
  SetResponseBufferPool(pool_);
  const auto first = AllocateResponseBuffer(600 * kKiB);
  const auto second = AllocateResponseBuffer(600 * kKiB);
  EXPECT_EQ(pool_->FindOffset({first.get(), 1}), 0);
  ASSERT_NE(second, nullptr);
  EXPECT_EQ(pool_->FindOffset({second.get(), 1}), std::nullopt);
}

TEST_F(BufferPoolTest, ChildProcessReadsButCannotChangeTheBuffers) {
  const std::shared_ptr<char[]> buffer = pool_->Allocate(1);
  buffer[0] = 'p';
  const pid_t child = fork();
  if (child == 0) {
    char* bytes = const_cast<char*>(pool_->GetReadOnlyBytes().data());
    const bool has_read = bytes[0] == 'p';
    for (char* address : {bytes, buffer.get()}) {
      if (mprotect(address, 1, PROT_READ | PROT_WRITE) == 0) address[0] = 'c';
    }
    _exit(has_read ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(buffer[0], 'p');
}

}  // namespace
}  // namespace zenith
