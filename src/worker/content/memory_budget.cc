#include "worker/content/memory_budget.h"

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "base/resource_limits.h"
#include "base/text.h"

namespace zenith {
namespace {

// What the processes of an idle mount need.
constexpr uint64_t kFixedBytes = 32 * kMiB;
// With this much beyond kFixedBytes, a share's size is its weight. The weights sum to less, and the
// shares are rarely all in use.
constexpr uint64_t kReferenceBudgetBytes = 768 * kMiB;
// Below this budget, a share could not hold one request.
constexpr uint64_t kMinBudgetBytes = 32 * kMiB;
// An inode's record, its index entries, and its part of a switch plan and of the files that are
// held open during a drop.
constexpr uint64_t kInodeBytes = 200;
// A drop of this many takes half a minute.
constexpr uint64_t kMaxInodeCount = 8'000'000;
// Meanwhile, at most the lookahead is preloaded.
constexpr std::chrono::milliseconds kLockedMemoryCheckInterval{20};

uint64_t GetMemoryLimit() {
  static const uint64_t kLimitBytes = ReadMemoryLimit();
  return kLimitBytes;
}

}  // namespace

uint64_t ComputeShareBytes(MemoryShare share, uint64_t limit_bytes) {
  const uint64_t budget_bytes =
      std::max(limit_bytes - std::min(limit_bytes, kFixedBytes), kMinBudgetBytes);
  const uint64_t bytes_per_weight = budget_bytes / (kReferenceBudgetBytes / kMiB);
  return std::min(share.max_mib * kMiB, share.weight_mib * bytes_per_weight);
}

uint64_t GetShareBytes(MemoryShare share) { return ComputeShareBytes(share, GetMemoryLimit()); }

uint64_t GetResponseMemoryBytes() {
  return GetShareBytes(kDownloadMemory) + GetShareBytes(kFetchedBlockMemory) +
         GetShareBytes(kWriteBacklogMemory) + GetShareBytes(kPrefetchWindowMemory);
}

bool IsMemoryScarce() { return GetMemoryLimit() < kFixedBytes + kReferenceBudgetBytes; }

uint64_t ComputeMaxInodeCount(uint64_t limit_bytes) {
  return std::min(limit_bytes / 4 / kInodeBytes, kMaxInodeCount);
}

uint64_t GetMaxInodeCount() { return ComputeMaxInodeCount(GetMemoryLimit()); }

uint64_t GetPageCacheLookaheadBytes() { return GetMemoryLimit() / (IsMemoryScarce() ? 32 : 16); }

bool HasExcessLockedMemory() {
  static std::atomic<MonotonicTime> next_check_time;
  static std::atomic<bool> has_excess;
  if (const MonotonicTime now = GetMonotonicTime(); now >= next_check_time.load()) {
    next_check_time = now + kLockedMemoryCheckInterval;
    has_excess = ReadUnevictableBytes() > GetMemoryLimit() / 8;
  }
  return has_excess;
}

}  // namespace zenith
