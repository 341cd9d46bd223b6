#include "trace/package_renaming.h"

#include <gtest/gtest.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

TEST(PackageRenamingTest, FollowsOnlyNewVersionsOfAtLeastEightPackages) {
  std::vector<std::string> old_paths = {"kept-1.0/lib/a.so"};
  std::vector<std::string> new_paths = old_paths;
  std::vector<Succession> successions;
  for (char name = 'p'; name < 'x'; ++name) {
    old_paths.push_back(fmt::format("{}-1.0/lib/a.so", name));
    new_paths.push_back(fmt::format("{}-1.1/lib/a.so", name));
    successions.push_back({fmt::format("sw/{}-1.1", name), fmt::format("sw/{}-1.0", name)});
  }
  successions.push_back({"sw/unrelated-2.0", "sw/p-1.0"});
  const TraceSet set = BuildTraceSet(std::array{Trace{MakeReads(old_paths)}});
  const TraceSet renamed = RenamePackages(set, "sw", successions);
  ASSERT_EQ(renamed.traces.size(), 1);
  EXPECT_EQ(ExpandTrace(renamed, 0).steps, MakeReads(new_paths));
  EXPECT_TRUE(RenamePackages(set, "sw", std::span(successions).subspan(1)).traces.empty());
}

}  // namespace
}  // namespace zenith
