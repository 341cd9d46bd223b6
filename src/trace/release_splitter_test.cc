#include "trace/release_splitter.h"

#include <gmock/gmock.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

using testing::ElementsAre;
using Paths = std::vector<std::string>;

std::map<std::string, Profile> SplitSteps(const TestTree& tree, const Profile& steps) {
  const auto sets = SplitIntoReleases(tree.reader, tree.root, BuildTraceSet({{{steps}}}));
  std::map<std::string, Profile> pieces;
  for (const auto& [release, set] : sets.value()) pieces[release] = ExpandTrace(set, 0).steps;
  return pieces;
}

Paths FindReleases(const Paths& read_paths, Paths other_paths = {}) {
  other_paths.insert(other_paths.end(), read_paths.begin(), read_paths.end());
  const TestTree tree(other_paths);
  const auto pieces = SplitSteps(tree, MakeReads(read_paths));
  Paths releases;
  for (const auto& [release, steps] : pieces) releases.push_back(release);
  return releases;
}

Paths ListPackageFiles(const std::string& prefix) {
  Paths paths;
  for (int index = 0; index < 200; ++index) {
    paths.push_back(fmt::format("{}package_{}/module/file", prefix, index));
  }
  return paths;
}

TEST(ReleaseSplitterTest, SeparatesAnApplicationFromItsCompiler) {
  EXPECT_THAT(FindReleases({"sw/setup.sh", "sw/app/stable/bin/app", "sw/app/stable/lib/app.so",
                            "sw/gcc/12/bin/gcc", "sw/tool/v3/main.py", "sw/tool/v3/data/table"}),
              ElementsAre("sw/app/stable", "sw/gcc/12", "sw/tool/v3"));
}

TEST(ReleaseSplitterTest, KeepsAnEnvironmentWithANestedSysrootWhole) {
  EXPECT_THAT(FindReleases({"env/bin/gcc", "env/lib/python3.12/os.py", "env/target/bin/ld",
                            "env/target/lib/crt.o"}),
              ElementsAre("env"));
  EXPECT_THAT(FindReleases({"env/lib/python3.12/os.py"}, {"env/bin/python"}), ElementsAre("env"));
}

TEST(ReleaseSplitterTest, SplitsAVersionedStackIntoItsPackages) {
  const std::string base = "2027.06/software/linux/x86_64/gcc-12.2/";
  EXPECT_THAT(FindReleases({base + "hdf5-1.14-abc/lib/hdf5.so", base + "zlib-1.3-def/lib/z.so"}),
              ElementsAre(base + "hdf5-1.14-abc", base + "zlib-1.3-def"));
}

TEST(ReleaseSplitterTest, AJobThatSpansManySmallPackagesKeepsItsOrderInATraceOfTheirTree) {
  Paths paths = {"other/v1/lib/a.so", "spack/gcc/large-1.0/lib/a.so"};
  Paths expected_paths;
  for (const char* name : {"a.so", "b.so"}) {
    for (int index = 8; index > 0; --index) {
      expected_paths.push_back(fmt::format("p{}-1.0/lib/{}", index, name));
      paths.push_back("spack/gcc/" + expected_paths.back());
    }
  }
  const TestTree tree(paths);
  Profile steps = MakeReads(paths);
  steps[1].length = kGiB;
  const auto pieces = SplitSteps(tree, steps);
  EXPECT_EQ(pieces.size(), 11);
  EXPECT_EQ(pieces.at("spack/gcc"), MakeReads(expected_paths));
  EXPECT_EQ(pieces.at("spack/gcc/p1-1.0"), MakeReads({"lib/a.so", "lib/b.so"}));
}

TEST(ReleaseSplitterTest, KeepsHundredsOfPackageDirectoriesTogether) {
  EXPECT_THAT(FindReleases(ListPackageFiles("release-0001/")), ElementsAre("release-0001"));
  EXPECT_THAT(FindReleases(ListPackageFiles("sw/app/")), ElementsAre("sw/app"));
}

TEST(ReleaseSplitterTest, AcceptsARepositoryThatIsOneRelease) {
  EXPECT_THAT(FindReleases({"bin/python", "lib/python3.12/os.py"}), ElementsAre(""));
  EXPECT_THAT(FindReleases(ListPackageFiles("")), ElementsAre(""));
}

TEST(ReleaseSplitterTest, DoesNotTakeADirectoryOfWrappersForARelease) {
  EXPECT_THAT(FindReleases({"bin/wrapper", "app/bin/app", "app/lib/app.so"},
                           [] {
                             Paths paths = ListPackageFiles("other/");
                             paths.emplace_back("lib/wrapper.sh");
                             return paths;
                           }()),
              ElementsAre("app", "bin"));
}

TEST(ReleaseSplitterTest, MakesPathsRelativeAndDropsStepsAboveTheReleases) {
  const TestTree tree({"sw/v1/a", "sw/v1/b"});
  Profile steps = MakeReads({"sw/v1/b", "sw/v1/a"});
  steps.push_back({.path = "sw/v1", .kind = StepKind::kLookup});
  steps.push_back({.path = "sw/v1", .kind = StepKind::kListing});
  Profile expected = MakeReads({"b", "a"});
  expected.push_back({.kind = StepKind::kListing});
  EXPECT_THAT(SplitSteps(tree, steps), ElementsAre(testing::Pair("sw/v1", expected)));
}

}  // namespace
}  // namespace zenith
