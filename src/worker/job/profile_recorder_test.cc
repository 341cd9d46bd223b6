#include "worker/job/profile_recorder.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

constexpr uint64_t kPageBytes = 4 * kKiB;
constexpr uint64_t kFileBytes = 64 * kGiB;

void ReadPage(ProfileRecorder& recorder, std::string_view path, uint64_t page_index) {
  static const EntryPtr entry = std::make_shared<Entry>(Entry{.size = kFileBytes});
  recorder.ObserveAccess({.kind = Access::Kind::kRead,
                          .path = path,
                          .entry = entry,
                          .offset = page_index * kPageBytes,
                          .length = kPageBytes});
}

TEST(ProfileRecorderTest, RecordsMorePagesThanTheStepLimitFromInterleavedReaders) {
  constexpr uint64_t kPageCount = TraceRecorder::kMaxStepCount / 2 + 1000;
  ProfileRecorder recorder;
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ReadPage(recorder, "ascending", index);
    ReadPage(recorder, "descending", kPageCount - 1 - index);
  }
  ReadPage(recorder, "last", 0);
  EXPECT_FALSE(recorder.IsTruncated());
  EXPECT_EQ(recorder.BuildProfile({}),
            (Profile{{"ascending", kFileBytes, 0, kPageCount * kPageBytes},
                     {"descending", kFileBytes, 0, kPageCount * kPageBytes},
                     {"last", kFileBytes, 0, kPageBytes}}));
}

TEST(ProfileRecorderTest, ReportsThatUnmergeableStepsEndedTheRecording) {
  ProfileRecorder recorder;
  for (uint64_t index = 0; index < TraceRecorder::kMaxStepCount; ++index)
    ReadPage(recorder, "a", 2 * index);
  EXPECT_TRUE(recorder.IsTruncated());
}

TEST(ProfileRecorderTest, OmitsAbsentNamesThatDoNotDeriveFromPublishedOnes) {
  ProfileRecorder recorder;
  ReadPage(recorder, "app/lib/tool", 0);
  recorder.ObserveAccess({.path = "app/private-analysis"});
  recorder.ObserveAccess({.path = "app/tool"});
  EXPECT_EQ(recorder.BuildProfile({"app"}), (Profile{{"lib/tool", kFileBytes, 0, kPageBytes},
                                                     {.path = "tool", .kind = StepKind::kAbsent}}));
}

}  // namespace
}  // namespace zenith
