#include "fetch/latest_manifest.h"
#include "trace/step_resolver.h"
#include "worker/job/cache_warmer.h"
#include "worker/job/profile_recorder.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using ::testing::ElementsAre;

TEST(ProfileRecorderTest, MergesAdjacentReadsAndMakesPathsRelative) {
  ProfileRecorder recorder;
  const auto record_read = [&](const char* path, uint64_t size, uint64_t offset, uint64_t length) {
    recorder.ObserveAccess({.kind = Access::Kind::kRead,
                            .path = path,
                            .entry = std::make_shared<Entry>(Entry{.size = size}),
                            .offset = offset,
                            .length = length});
  };
  recorder.ObserveAccess({.kind = Access::Kind::kListing, .path = "sw"});
  record_read("sw/app/bin/main", 100, 0, 10);
  record_read("sw/gcc/libc.so", 5, 0, 5);
  record_read("sw/app/bin/main", 100, 10, 10);
  record_read("sw/app/bin/main", 100, 50, 10);
  EXPECT_THAT(recorder.GetCommonDirectory(), ElementsAre("sw"));
  EXPECT_EQ(
      recorder.BuildProfile({"sw", "app"}),
      (Profile{{"bin/main", 100, 0, 20}, {"../gcc/libc.so", 5, 0, 5}, {"bin/main", 100, 50, 10}}));
}

TEST(StepResolverTest, MasksVersionNumbers) {
  EXPECT_EQ(MaskVersions("lib/python3.12/a-1.so.2.10."), "lib/python#/a-#.so.#.");
  EXPECT_EQ(JoinStepPath("a", "../../b"), std::nullopt);
}

class ProfileReplayTest : public ClientFixture {
 protected:
  ProfileReplayTest() {
    UseProxy();
    SimulateColdProxy();
  }

  void PublishWithProfile(const std::string& text) {
    files_["app/.zenith-profiles/job"] = text;
    Publish(files_);
    ASSERT_OK(OpenClient());
  }

  void StartJob() {
    ASSERT_OK(ReadFile("app/bin/main"));
    ASSERT_OK(ReadFile("app/etc/settings"));
  }

  bool WaitForRequest(const std::string& path, size_t block_index = 0) {
    return WaitUntil([&] { return WasRequested(GetBlocks(path).at(block_index)); });
  }

  TestFiles files_ = {{"app/bin/main", "program"},
                      {"app/etc/settings", "settings"},
                      {"app/lib/python3.13/module.py", "module"},
                      {"app/share/data", GenerateRandomBytes(4 * kMiB)},
                      {"base/library", "library"}};
  Profile profile_ = {{"bin/main", 7, 0, 7},
                      {"gone/file", 1, 0, 1},
                      {"../../outside", 1, 0, 1},
                      {"bin/main/not-a-directory", 1, 0, 1},
                      {"share", 1, 0, 1}};
};

TEST_F(ProfileReplayTest, FetchesTheListedRangesOnceTheJobStarts) {
  profile_.push_back({"share/data", 4 * kMiB, 200 * kBlockBytes, 10});
  profile_.push_back({"../base/library", 7, 0, 7});
  PublishWithProfile(EncodeProfile(profile_));
  StartJob();
  EXPECT_TRUE(WaitForRequest("app/share/data", 200));
  EXPECT_TRUE(WaitForRequest("base/library"));
  EXPECT_FALSE(WasRequested(GetBlocks("app/share/data").at(199)));
}

TEST_F(ProfileReplayTest, FitsTheNextRelease) {
  profile_.push_back({"lib/python3.12/module.py", 100, 0, 100});
  profile_.push_back({"share/data", 2 * kMiB, 100 * kBlockBytes, 10});
  PublishWithProfile(EncodeProfile(profile_));
  StartJob();
  EXPECT_TRUE(WaitForRequest("app/lib/python3.13/module.py"));
  EXPECT_TRUE(WaitForRequest("app/share/data", 200));
}

TEST_F(ProfileReplayTest, AWrongProfileCostsABoundedNumberOfBytes) {
  files_["app/share/huge"] = GenerateRandomBytes(80 * kMiB);
  profile_.push_back({"share/huge", 80 * kMiB, 0, 80 * kMiB});
  PublishWithProfile(EncodeProfile(profile_));
  StartJob();
  ASSERT_TRUE(WaitForRequest("app/share/huge", 15 * kMiB / kBlockBytes));
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("app/share/huge").back().pack); }));
  client_.reset();
  EXPECT_FALSE(WasRequested(GetBlocks("app/share/huge").at(60 * kMiB / kBlockBytes)));
}

TEST_F(ProfileReplayTest, AMalformedProfileIsReportedAndHarmless) {
  PublishWithProfile("zenith-profile 1\nnonsense\n");
  StartJob();
  ASSERT_TRUE(WaitUntil([&] { return !client_->GetStatus()["recent_errors"].empty(); }));
  EXPECT_THAT(client_->GetStatus()["recent_errors"][0]["message"].get<std::string>(),
              ::testing::HasSubstr("line 2"));
  EXPECT_EQ(ReadFile("base/library").value(), "library");
}

TEST_F(ProfileReplayTest, WarmerMovesOnlyTheProfilesPacksToTheProxy) {
  profile_.push_back({"share/data", 4 * kMiB, 200 * kBlockBytes, 10});
  PublishWithProfile(EncodeProfile(profile_));
  ASSERT_OK_AND_ASSIGN(const auto fetcher, Fetcher::Create(options_.fetch));
  ASSERT_OK_AND_ASSIGN(const auto latest, FetchLatestManifest(*fetcher, options_.trusted_root));
  CacheWarmer warmer(*fetcher);
  ASSERT_OK(warmer.WarmProxies({latest.manifest.root, {"app"}, true}));
  EXPECT_EQ(warmer.result().pack_count, 2);
  ASSERT_OK(warmer.WarmProxies({latest.manifest.root, {}, false}));
  for (const Hash& pack : packs_) EXPECT_GT(proxy_.CountRequests(pack), 0);
  EXPECT_LT(fetcher->GetStatistics().fetched_bytes, kMiB);
  EXPECT_THAT(warmer.WarmProxies({latest.manifest.root, {"base"}, true}),
              HasError(StatusCode::kNotFound, "no profile"));
}

}  // namespace
}  // namespace zenith
