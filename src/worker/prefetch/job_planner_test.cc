#include <future>

#include "base/metrics.h"
#include "format/trace.h"
#include "http/protocol.h"
#include "trace/trace_model.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using ::testing::ElementsAre;

class JobPlannerTest : public ClientFixture {
 protected:
  JobPlannerTest() {
    UseProxy();
    for (int index = 0; index < 20; ++index) {
      const std::string path = fmt::format("lib/{:02}", index);
      files_["app/" + path] = GenerateRandomBytes(kBlockBytes);
      profile_.push_back({path, kBlockBytes, 0, kBlockBytes});
    }
  }

  void PublishAndOpen(bool has_profile) {
    if (has_profile) files_["app/.zenith-profiles/job"] = EncodeProfile(profile_);
    Publish(files_);
    ASSERT_OK(OpenClient());
  }

  // Returns once the profile is being replayed.
  void StartProfiledJob() {
    PublishAndOpen(/*has_profile=*/true);
    ASSERT_OK(ReadFile("app/lib/00"));
    ASSERT_OK(ReadFile("app/lib/01"));
    ASSERT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks("app/lib/19").front()); }));
  }

  void ReadAllLibraries() {
    for (int index = 0; index < 20; ++index)
      ASSERT_OK(ReadFile(fmt::format("app/lib/{:02}", index)));
  }

  // Makes the proxy keep the last report.
  void CaptureReports() {
    proxy_.SetFault([this](const HttpRequest& request, HttpResponse&) {
      if (request.method == "POST" && request.path == kTracesUrlPath) {
        const MutexLock lock(report_mutex_);
        report_ = ExpandTrace(DecodeTraceReport(request.body).value().set, 0);
      }
      return true;
    });
  }

  Trace WaitForReport(size_t min_step_count) {
    Trace report;
    EXPECT_TRUE(WaitUntil([&] {
      const MutexLock lock(report_mutex_);
      report = report_;
      return report.steps.size() >= min_step_count;
    }));
    proxy_.SetFault(nullptr);
    return report;
  }

  TestFiles files_;
  Profile profile_;
  Mutex report_mutex_;
  Trace report_ ABSL_GUARDED_BY(report_mutex_);
};

TEST_F(JobPlannerTest, ReportsOnlyAbsentNamesThatConsistOfPublishedParts) {
  CaptureReports();
  PublishAndOpen(/*has_profile=*/false);
  for (const char* path : {"app/lib/patient-4711.dat", "app/07"}) {
    client_->GetAccessObserver()->ObserveAccess(
        {.kind = Access::Kind::kLookup, .tree = {client_->GetAdoptedRevision()}, .path = path});
  }
  ReadAllLibraries();
  const Trace report = WaitForReport(20);
  std::vector<std::string> absent_paths;
  for (const ProfileStep& step : report.steps) {
    if (step.kind == StepKind::kAbsent) absent_paths.push_back(step.path);
  }
  EXPECT_THAT(absent_paths, ElementsAre("app/07"));
  EXPECT_TRUE(report.attributes.is_exact);
}

TEST_F(JobPlannerTest, AReportWithInferredStepsIsNotExact) {
  CaptureReports();
  StartProfiledJob();
  ReadAllLibraries();
  EXPECT_FALSE(WaitForReport(20).attributes.is_exact);
}

TEST_F(JobPlannerTest, AJobThatFollowsATraceSpendsNoWanBytesOnGuesses) {
  files_["app/share/followed"] = GenerateRandomBytes(8 * kMiB);
  files_["app/share/left"] = GenerateRandomBytes(8 * kMiB);
  for (int index = 0; index < 20; ++index)
    files_[fmt::format("app/new/{}", index)] = std::to_string(index);
  SimulateColdProxy();
  StartProfiledJob();
  ASSERT_OK(ReadFile("app/share/followed", 0, 100));
  for (int index = 0; index < 20; ++index) ASSERT_OK(ReadFile(fmt::format("app/new/{}", index)));
  ASSERT_OK(ReadFile("app/share/left", 0, 100));
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("app/share/left").at(400).pack); }));
  EXPECT_FALSE(WasHinted(GetBlocks("app/share/followed").at(400).pack));
}

TEST_F(JobPlannerTest, TheFilesThatASampledTraceOmitsDoNotEndIt) {
  for (const char* name : {"followed", "left"})
    files_[fmt::format("app/share/{}", name)] = GenerateRandomBytes(8 * kMiB);
  for (int index = 0; index < 20; ++index) {
    for (const char* directory : {"lib/omitted", "new/"})
      files_[fmt::format("app/{}{}", directory, index)] = std::to_string(index);
  }
  const ObjectRef bundle = repository_.AddObject(
      EncodeTraceBundle({BuildTraceSet({{Trace{profile_, {.is_sampled = true}}}})}));
  proxy_.SetFault([bundle](const HttpRequest& request, HttpResponse& response) {
    if (request.path == kTracesUrlPath)
      response = {200, {}, HttpBody::FromString(EncodeTraceIndex({{"app", bundle}}))};
    return true;
  });
  PublishAndOpen(/*has_profile=*/false);
  const Counter& replay_count = GetCounter("zenith_client_profile_replays_total", "");
  const double old_count = replay_count.Value();
  ASSERT_TRUE(WaitUntil([&] {
    return ReadFile("app/lib/00").ok() && ReadFile("app/lib/01").ok() &&
           replay_count.Value() > old_count;
  }));
  SimulateColdProxy();
  for (int index = 0; index < 20; ++index)
    ASSERT_OK(ReadFile(fmt::format("app/lib/omitted{}", index)));
  ASSERT_OK(ReadFile("app/share/followed", 0, 100));
  for (int index = 0; index < 20; ++index) ASSERT_OK(ReadFile(fmt::format("app/new/{}", index)));
  ASSERT_OK(ReadFile("app/share/left", 0, 100));
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("app/share/left").at(400).pack); }));
  EXPECT_FALSE(WasHinted(GetBlocks("app/share/followed").at(400).pack));
}

TEST_F(JobPlannerTest, AnUntracedPageOfATracedFileHintsTheRestOfThatFile) {
  files_["app/sparse"] = GenerateRandomBytes(8 * kMiB);
  profile_.push_back({"sparse", 8 * kMiB, 0, kTracePageBytes});
  SimulateColdProxy();
  StartProfiledJob();
  ASSERT_OK(ReadFile("app/sparse", 4 * kMiB, 100));
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("app/sparse").at(300).pack); }));
}

TEST_F(JobPlannerTest, UntracedFilesEarnThePrefetchOfAnUntracedPackage) {
  for (int index = 0; index < 20; ++index)
    files_[fmt::format("app/new/{}", index)] = GenerateRandomBytes(128 * kKiB);
  for (int index = 0; index < 30; ++index)
    files_[fmt::format("app/package/{:02}/file", index)] = GenerateRandomBytes(128 * kKiB);
  StartProfiledJob();
  for (int index = 0; index < 14; ++index) ASSERT_OK(ReadFile(fmt::format("app/new/{}", index)));
  ASSERT_OK(ReadFile("app/package/29/file"));
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks("app/package/00/file").front()); }));
}

TEST_F(JobPlannerTest, ATracedReadPrefetchesItsUntracedSiblings) {
  files_["app/lib/sibling"] = GenerateRandomBytes(kBlockBytes);
  StartProfiledJob();
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks("app/lib/sibling").front()); }));
}

TEST_F(JobPlannerTest, RequestsABoundedNumberOfSinglePages) {
  files_["app/sparse"] = GenerateRandomBytes(kMiB);
  for (const uint64_t offset : {512 * kKiB, 576 * kKiB})
    profile_.push_back({"sparse", kMiB, offset, kTracePageBytes});
  StartProfiledJob();
  const std::string path = "app/sparse";
  ASSERT_OK_AND_ASSIGN(Access read, MakeAccess(Access::Kind::kRead, path));
  read.offset = 480 * kKiB;
  read.length = 128 * kKiB;
  AccessObserver& observer = *client_->GetAccessObserver();
  EXPECT_TRUE(observer.NeedsExactPages(read));

  Access page = read;
  page.offset = 0;
  page.length = kTracePageBytes;
  for (int count = 0; count < 4096; ++count) observer.ObserveAccess(page);
  EXPECT_FALSE(observer.NeedsExactPages(read));
}

}  // namespace
}  // namespace zenith
