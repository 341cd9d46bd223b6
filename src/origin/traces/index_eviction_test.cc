#include "origin/traces/index_eviction.h"

#include <gmock/gmock.h>

namespace zenith {
namespace {

using testing::ElementsAre;

// The last character of a release is the time of its use.
std::vector<std::string> SelectReleases(const TraceIndex& index, const IndexSize& limits) {
  return SelectEvictedReleases(BuildReleaseMap(index), limits,
                               [](const TraceIndexEntry& entry) { return entry.release.back(); });
}

TEST(IndexEvictionTest, EvictsTheLeastRecentlyUsedReleasesOfTheLargestDirectory) {
  const TraceIndex index = {{"app/a1"}, {"spack/a5"}, {"spack/b3"}, {"spack/c4"}, {"tool/a2"}};
  EXPECT_THAT(SelectReleases(index, {5, kMiB, kMiB}), ElementsAre());
  EXPECT_THAT(SelectReleases(index, {2, kMiB, kMiB}),
              ElementsAre("spack/b3", "spack/c4", "app/a1"));
}

TEST(IndexEvictionTest, ChargesTheDirectoryThatHasTheMostOfTheExceededLimit) {
  const TraceIndex index = {{"large/a8", {.size = 60}},
                            {"large/b7", {.size = 60}},
                            {"spack/a1", {.size = 1}},
                            {"spack/b2", {.size = 1}},
                            {"spack/c3", {.size = 1}}};
  EXPECT_THAT(SelectReleases(index, {5, 100, kMiB}), ElementsAre("large/b7"));
}

}  // namespace
}  // namespace zenith
