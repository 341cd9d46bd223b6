#include "worker/prefetch/trace/trace_cache.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

ReleaseTracesPtr MakeTraces(TraceOrigin origin = TraceOrigin::kLearned) {
  Trace trace;
  for (int index = 0; index < 1000; ++index)
    trace.steps.push_back({std::to_string(index), 100, 0, 100});
  return std::make_shared<ReleaseTraces>("app", TraceBundle{BuildTraceSet({&trace, 1})}, origin);
}

// Acquires traces until `cache` refuses. Each job has its own key if `key_step` is 1.
std::vector<ReleaseTracesPtr> StartJobs(TraceCache& cache, size_t key_step) {
  std::vector<ReleaseTracesPtr> jobs;
  while (auto traces = cache.Acquire(jobs.size() * key_step, MakeTraces())) {
    jobs.push_back(std::move(traces));
    if (jobs.size() == 1000) break;
  }
  return jobs;
}

TEST(TraceCacheTest, TracesInUseAndTheirReplaysStayWithinTheCapacity) {
  const uint64_t capacity_bytes = 10 * MakeTraces()->memory_bytes;
  const auto cache = std::make_shared<TraceCache>(capacity_bytes);
  const size_t release_count = StartJobs(*cache, 1).size();
  EXPECT_GE(release_count, 8);
  EXPECT_LT(release_count, 10);
  EXPECT_EQ(StartJobs(*cache, 1).size(), release_count);

  const std::vector<ReleaseTracesPtr> jobs = StartJobs(*cache, 0);
  EXPECT_GT(jobs.size(), 5 * release_count);
  EXPECT_LT(jobs.size(), capacity_bytes / 8000);
  EXPECT_EQ(jobs.front().get(), jobs.back().get());
}

TEST(TraceCacheTest, AProfileIsChargedForItsMaskedPaths) {
  EXPECT_GT(MakeTraces(TraceOrigin::kProfile)->memory_bytes, MakeTraces()->memory_bytes);
}

TEST(TraceCacheTest, KeepsTracesInUseHoweverManyOthersAreInserted) {
  const auto cache = std::make_shared<TraceCache>(1);
  ReleaseTracesPtr job = cache->Acquire(0, MakeTraces());
  ASSERT_NE(job, nullptr);
  for (size_t key = 1; key < 4; ++key) cache->Insert(key, MakeTraces());
  EXPECT_EQ(cache->Find(0).get(), job.get());
  EXPECT_EQ(cache->Find(1), nullptr);
  job.reset();
  EXPECT_NE(cache->Find(0), nullptr);
}

}  // namespace
}  // namespace zenith
