#include "grid/release_finder.h"

#include <gmock/gmock.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

using testing::ElementsAre;

std::vector<std::string> ListReleases(const std::vector<std::string>& files,
                                      ReleaseSearch search = {}) {
  const TestTree tree(files);
  search.thread_count = 1;
  const auto releases = FindReleases(tree.reader, *tree.root, search);
  if (!releases.ok()) return {std::string(GetMessage(releases.status()))};
  std::vector<std::string> paths;
  for (const FoundRelease& release : *releases) paths.push_back(release.path);
  return paths;
}

TEST(ReleaseFinderTest, FindsPrefixesVersionsAndPlainDirectories) {
  EXPECT_THAT(ListReleases({"README", "sw/setup.sh", "sw/gcc/13/bin/gcc", "sw/gcc/latest>13",
                            "sw/env/bin/python", "sw/env/lib/python3.12/os.py", "data/v1/run-1/x",
                            "nightly/Mon/bin/app", "nightly/Tue/app", "nightly/Tue/data/table"}),
              ElementsAre("data/v1", "nightly/Mon", "nightly/Tue", "sw/env", "sw/gcc/13"));
}

TEST(ReleaseFinderTest, SplitsAVersionedStackIntoItsPackages) {
  const std::string software = "versions/2023.06/software/linux/x86_64/intel/haswell/software";
  EXPECT_THAT(ListReleases({software + "/GCC/12.3/bin/gcc", software + "/R/4.3/lib/libR.so"}),
              ElementsAre(software + "/GCC/12.3", software + "/R/4.3"));
}

TEST(ReleaseFinderTest, DepthOverridesTheShapeAndTheLimitIsNamed) {
  const std::vector<std::string> files = {"a/1/bin/x", "a/2/bin/x", "b/x"};
  EXPECT_THAT(ListReleases(files, {.depth = 1}), ElementsAre("a", "b"));
  EXPECT_THAT(ListReleases(files, {.max_directory_count = 3}),
              ElementsAre(testing::HasSubstr("more than 3")));
}

}  // namespace
}  // namespace zenith
