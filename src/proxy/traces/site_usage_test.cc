#include "proxy/traces/site_usage.h"

#include <gmock/gmock.h>

#include "base/testing/golden.h"

namespace zenith {
namespace {

using testing::UnorderedElementsAre;

std::vector<std::string> SelectReleases(const std::string& used_release, const TraceIndex& previous,
                                        const TraceIndex& current) {
  std::vector<std::string> releases;
  for (const PushRequest& request :
       SelectReleasesToPush({.releases = {{used_release, {}}}}, BuildReleaseMap(previous),
                            BuildReleaseMap(current))) {
    releases.push_back(request.entry.release);
  }
  return releases;
}

TEST(SiteUsageTest, SelectsOnlyTheNewestOfEarlierSuccessors) {
  const TraceIndex index = {
      {"other"}, {"v1"}, {"v2", {}, "v1"}, {"v9", {}, "v1"}, {"v10", {}, "v9"}};
  EXPECT_THAT(SelectReleases("v1", {}, index), UnorderedElementsAre("v1", "v9", "v10"));
}

TEST(SiteUsageTest, SelectsANewReleaseWithTheSamePredecessorAsAUsedOne) {
  const TraceIndex previous = {{"v1"}, {"v2", {}, "v1"}, {"v3", {}, "v1"}};
  TraceIndex current = previous;
  current.push_back({"v4", {}, "v1"});
  EXPECT_THAT(SelectReleases("v3", previous, current), UnorderedElementsAre("v3", "v4"));
}

TEST(SiteUsageTest, SelectsNoSuccessorForAnotherArchitecture) {
  const TraceIndex previous = {{"v1/aarch64"}, {"v1/x86_64", {}, "v1/aarch64"}};
  TraceIndex current = previous;
  current.push_back({"v2/x86_64", {}, "v1/x86_64"});
  current.push_back({"v2/arm64", {}, "v1/aarch64"});
  EXPECT_THAT(SelectReleases("v1/aarch64", previous, current),
              UnorderedElementsAre("v1/aarch64", "v2/arm64"));
  EXPECT_THAT(SelectReleases("v1/x86_64", previous, current),
              UnorderedElementsAre("v1/x86_64", "v2/x86_64"));
}

TEST(SiteUsageTest, DecodesTheGoldenFile) {
  const SiteUsage usage{{{"app/v1", {1'800'000'000, "http://replica"}}}, "1,2", {20'833, 5000}};
  EXPECT_EQ(DecodeSiteUsage(LoadGoldenFile("site_usage.v1", EncodeSiteUsage(usage))).value(),
            usage);
}

}  // namespace
}  // namespace zenith
