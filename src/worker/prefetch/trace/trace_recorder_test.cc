#include "worker/prefetch/trace/trace_recorder.h"

#include <gtest/gtest.h>

#include "trace/report_validation.h"
#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

ProfileStep MakeMetadataStep(StepKind kind, std::string path) {
  return {.path = std::move(path), .kind = kind};
}

TEST(TraceRecorderTest, MergesPagesAndDropsTheLookupOfAFileThatIsRead) {
  const ProfileStep absent = MakeMetadataStep(StepKind::kAbsent, "b");
  TraceRecorder recorder;
  for (const ProfileStep& step : Profile{MakeMetadataStep(StepKind::kLookup, "a"),
                                         {"a", 90, 10, 10},
                                         absent,
                                         {"a", 90, 50, 10},
                                         absent,
                                         {"a", 90, 0, 10}}) {
    recorder.RecordStep(step);
  }
  EXPECT_EQ(ExpandTrace(recorder.BuildSet(), 0).steps,
            (Profile{{"a", 90, 0, 20}, absent, {"a", 90, 50, 10}}));
}

TEST(TraceRecorderTest, AMillionFilesFitTheMemoryForRecording) {
  TraceRecorder recorder;
  for (int index = 0; index < 1'000'000; ++index) {
    const std::string path =
        fmt::format("release/lib/package-{}/module-name-{}.py", index / 20, index);
    if (index % 4 == 0) recorder.RecordStep(MakeMetadataStep(StepKind::kAbsent, path + "c"));
    recorder.RecordStep(MakeMetadataStep(StepKind::kLookup, path));
    recorder.RecordStep({path, 100, 0, 100});
  }
  EXPECT_LT(recorder.EstimateMemoryBytes(), kRecorderMemory.max_mib * kMiB);
  const TraceSet set = recorder.BuildSet();
  EXPECT_EQ(set.CountSteps(), 1'250'000);
  EXPECT_FALSE(set.traces[0].attributes.is_truncated);
}

TEST(TraceRecorderTest, MarksATraceThatExceedsTheLimit) {
  TraceRecorder recorder;
  for (size_t index = 0; index <= TraceRecorder::kMaxStepCount; ++index) {
    recorder.RecordStep({"a", 2, 0, 1});
  }
  EXPECT_TRUE(recorder.BuildSet().traces[0].attributes.is_truncated);
}

TEST(TraceRecorderTest, TellsPageFaultsFromSequentialReads) {
  TraceRecorder recorder;
  recorder.RecordStep({"mapped", kGiB, 0, 16 * kKiB});
  recorder.RecordStep({"copied", kGiB, 0, 128 * kKiB});
  EXPECT_TRUE(recorder.IsMostlyReadAhead({"mapped", kGiB, 16 * kKiB, 112 * kKiB}));
  EXPECT_FALSE(recorder.IsMostlyReadAhead({"copied", kGiB, 128 * kKiB, 128 * kKiB}));
  EXPECT_TRUE(recorder.IsMostlyReadAhead({"copied", kGiB, 9 * kMiB, 128 * kKiB}));
  EXPECT_FALSE(recorder.IsMostlyReadAhead({"reordered", kGiB, 256 * kKiB, 128 * kKiB}));
  EXPECT_TRUE(recorder.IsMostlyReadAhead({"library", kGiB, 260 * kKiB, 128 * kKiB}));
  EXPECT_TRUE(recorder.IsMostlyReadAhead({"library", kGiB, 0, 16 * kKiB}));
}

TEST(TraceRecorderTest, KeepsOnlyAbsentNamesThatDeriveFromPublishedOnes) {
  Profile expected = {{"lib/libz.so.1", 1, 0, 1}, {"python/module.py", 1, 0, 1}};
  for (const char* path : {"python/libz.so.1", "python/module.so", "lib/glibc-hwcaps"}) {
    expected.push_back(MakeMetadataStep(StepKind::kAbsent, path));
  }
  Profile steps = expected;
  for (const char* path : {"python/secret.py", "lib/libz.secret", "lib/libz-secret.so.1"}) {
    steps.push_back(MakeMetadataStep(StepKind::kAbsent, path));
  }
  TraceSet set = BuildTraceSet({{{steps}}});
  RemovePrivateSteps(set);
  EXPECT_EQ(ExpandTrace(set, 0).steps, expected);
  EXPECT_EQ(set.paths.size(), expected.size());
}

}  // namespace
}  // namespace zenith
