#include "worker/job/automount_maps.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

TEST(AutomountMapsTest, ListsTheKeysOfAWildcardAndTellsWhetherOtherEntriesExist) {
  const TemporaryDirectory directory;
  const std::string map_path = directory.GetPath("map");
  const MountTable table = {{.mount_point = "/auto",
                             .type = "autofs",
                             .source = map_path,
                             .file_system_options = "rw,indirect"}};
  for (const char* name : {"atlas.pub", "cms.org.pub"})
    std::ofstream(directory.GetPath(name)) << "";
  std::ofstream(map_path) << "# comment\nsw -fstype=zenith \\\n :url\n* -fstype=fuse.zenith,trust="
                          << directory.GetPath("&.pub") << " :url/&\n";
  const std::set<std::string> expected = {"/auto/atlas", "/auto/cms.org", "/auto/sw"};
  EXPECT_EQ(ListAutomounts(table).exclusive_directories["/auto"], expected);

  for (const char* entry : {"data server:/data", "+other.map", "* -fstype=zenith :url/&"}) {
    std::ofstream(map_path) << "sw -fstype=zenith :url\n" << entry;
    EXPECT_TRUE(ListAutomounts(table).mount_points.contains("/auto/sw"));
    EXPECT_TRUE(ListAutomounts(table).exclusive_directories.empty()) << entry;
    EXPECT_TRUE(ListAutomounts(table).mixed_directories["/auto"].contains("/auto/sw")) << entry;
  }
}

TEST(AutomountMapsTest, ListsOnlyTheBindEntriesThatLeadIntoAZenithMount) {
  const TemporaryDirectory directory;
  const std::string map_path = directory.GetPath("map");
  const std::string source = directory.GetPath("sw");
  const MountTable table = {{.mount_point = source, .type = "fuse.zenith"},
                            {.mount_point = "/auto",
                             .type = "autofs",
                             .source = map_path,
                             .file_system_options = "rw,indirect"}};
  std::filesystem::create_directories(source + "/apps/gcc");
  std::filesystem::create_directories(source + "/app");
  std::ofstream(map_path) << "app localhost:" << source << "/app\ngcc -fstype=bind :" << source
                          << "/apps/&\n";
  const std::set<std::pair<std::string, std::string>> expected = {
      {"/auto/app", source + "/app"}, {"/auto/gcc", source + "/apps/gcc"}};
  EXPECT_EQ(ListAutomounts(table).bind_sources, expected);
  EXPECT_TRUE(ListAutomounts(table).exclusive_directories.contains("/auto"));

  std::ofstream(map_path, std::ios::app) << "other -fstype=bind :" << source << "-other\n";
  EXPECT_EQ(ListAutomounts(table).bind_sources, expected);
  EXPECT_TRUE(ListAutomounts(table).exclusive_directories.empty());

  std::ofstream(map_path) << "* -fstype=bind :" << source << "/apps/&\n";
  EXPECT_TRUE(ListAutomounts(table).bind_sources.contains({"/auto/gcc", source + "/apps/gcc"}));

  std::ofstream(map_path, std::ios::app) << "+other.map\n";
  EXPECT_TRUE(ListAutomounts(table).exclusive_directories.contains("/auto"));

  // A publish can add a directory that these entries bind, so "other" is mounted in advance.
  for (const std::string key : {"*", "absent"}) {
    std::ofstream(map_path) << key << " :" << source << "/new/&\nother server:/data\n";
    Automounts automounts = ListAutomounts(table);
    EXPECT_TRUE(automounts.bind_sources.contains({"/auto/other", source + "/new/&"})) << key;
    EXPECT_TRUE(automounts.exclusive_directories["/auto"].contains("/auto/other")) << key;
  }
}

}  // namespace
}  // namespace zenith
