#include "grid/usage_table.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "trace/path_lookup.h"

namespace zenith {
namespace {

int64_t FindTime(const UsageTable& table, std::string_view path) {
  const LastUse* use = table.FindLastUse(path);
  return use != nullptr ? use->unix_seconds : 0;
}

TEST(UsageTableTest, KeyEndsInsideARelease) {
  EXPECT_EQ(GetUsageKey("file"), "");
  EXPECT_EQ(GetUsageKey("app/v1/run.sh"), "app/v1");
  EXPECT_EQ(GetUsageKey("app/v1/lib/python/os.py"), "app/v1/lib/");
  EXPECT_EQ(GetUsageKey("share/app/v1/data"), "share/app/v1");
  EXPECT_EQ(GetUsageKey("a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p/q/r"), "a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p/");
  const std::string name(250, 'x');
  EXPECT_EQ(GetUsageKey(fmt::format("{0}/{0}/{0}/file", name)), name + "/" + name + "/");
}

TEST(UsageTableTest, FindsUsesInAndBelowADirectoryAndOfItsAncestorsSubtrees) {
  UsageTable table(100);
  for (const auto& [key, time] : {std::pair("app", 9),
                                  {"app/v1/lib/", 2},
                                  {"app/v1", 1},
                                  {"app/v1.1", 5},
                                  {"data/", 3},
                                  {"app/v1/lib/", 1}}) {
    table.RecordUse(key, {time});
  }
  EXPECT_EQ(FindTime(table, "app/v1"), 2);
  EXPECT_EQ(FindTime(table, "app/v2"), 0);
  EXPECT_EQ(FindTime(table, "data/any/depth"), 3);
  EXPECT_EQ(FindTime(table, "database"), 0);
  EXPECT_EQ(FindTime(table, ""), 9);
}

TEST(UsageTableTest, OverflowCostsOnlyTheLargestDirectoryItsPrecision) {
  UsageTable table(100);
  table.RecordUse("gcc/13/bin/", {1});
  for (int day = 1; day <= 500; ++day) table.RecordUse(fmt::format("nightly/{}/bin/", day), {day});
  EXPECT_EQ(FindTime(table, "gcc/13"), 1);
  EXPECT_EQ(FindTime(table, "gcc/12"), 0);
}

TEST(UsageTableTest, NeverLosesAUseOrExceedsItsLimit) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const size_t max_count : {1, 4, 30, 200}) {
    UsageTable table(max_count);
    std::vector<std::string> paths;
    while (paths.size() < 600) {
      std::string& path = paths.emplace_back();
      for (size_t depth = random() % 5; depth > 0; --depth)
        path += fmt::format("{}/", random() % 9);
      path += "file";
      table.RecordUse(GetUsageKey(path), {std::ssize(paths)});
      ASSERT_LE(table.uses().size(), max_count);
    }
    for (const auto& [key, use] : table.uses()) EXPECT_TRUE(IsValidUsageKey(key)) << key;
    for (int64_t index = 0; index < std::ssize(paths); ++index)
      EXPECT_GT(FindTime(table, GetDirectoryPath(paths[index])), index) << paths[index];
  }
}

}  // namespace
}  // namespace zenith
