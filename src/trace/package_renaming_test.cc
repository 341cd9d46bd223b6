#include "trace/package_renaming.h"

#include <gtest/gtest.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

TEST(PackageRenamingTest, UpgradesOnlyTheNewestVersionOfAPackage) {
  const ReleaseMap releases =
      BuildReleaseMap({{"sw/a-1.9"}, {"sw/a-1.10"}, {"sw/b-1.0"}, {"sw/b-2.0"}, {"sw/kept-1.0"}});
  const std::vector<Succession> successions = {{"sw", "sw"},
                                               {"sw/a-1.11", "sw/a-1.9"},
                                               {"sw/b-1.1", "sw/b-1.0"},
                                               {"sw/unrelated-2.0", "sw/kept-1.0"}};
  const PackageUpgrades upgrades =
      FindPackageUpgrades("sw", successions, releases,
                          [](std::string_view path) { return path == "sw/b-1.0" ? 7 : 0; });
  Trace trace{MakeReads({"a-1.9/a.so", "a-1.10/a.so", "b-1.0/b.so", "kept-1.0/a.so"})};
  trace = ExpandTrace(RenamePackages(upgrades, BuildTraceSet({&trace, 1})), 0);
  EXPECT_EQ(trace.steps, MakeReads({"a-1.9/a.so", "a-1.11/a.so", "b-1.1/b.so", "kept-1.0/a.so"}));
  EXPECT_FALSE(trace.attributes.is_exact);
}

}  // namespace
}  // namespace zenith
