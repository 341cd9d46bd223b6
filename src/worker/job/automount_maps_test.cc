#include "worker/job/automount_maps.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

// Returns a Zenith mount at `mount_point`, and the indirect map `map_path` at /auto.
MountTable MakeMountTable(const std::string& mount_point, const std::string& map_path) {
  return {{.mount_point = mount_point, .type = "fuse.zenith"},
          {.mount_point = "/auto",
           .type = "autofs",
           .source = map_path,
           .file_system_options = "rw,indirect"}};
}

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
  const MountTable table = MakeMountTable(source, map_path);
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
    const std::string new_source = source + "/new/" + (key == "*" ? "&" : key);
    EXPECT_TRUE(automounts.bind_sources.contains({"/auto/other", new_source})) << key;
    EXPECT_TRUE(automounts.exclusive_directories["/auto"].contains("/auto/other")) << key;
  }
}

TEST(AutomountMapsTest, OnlyEntriesThatJobsCanFindMayBeMounted) {
  const TemporaryDirectory directory;
  const std::string map_path = directory.GetPath("map");
  const MountInfo outer = {.id = 1,
                           .mount_point = "/auto",
                           .type = "autofs",
                           .source = "file:" + map_path,
                           .file_system_options = "rw,indirect"};
  MountInfo inner = outer;
  inner.id = 2;
  inner.mount_point = "/auto/nested";
  inner.source = directory.GetPath("inner");
  const MountTable table = {outer, inner};
  std::ofstream(inner.source) << "sw -fstype=zenith :url\n";
  std::ofstream(map_path) << "typeless -ro :http\\://host\\:80\ndav -fstype=davfs :http\\://host\n"
                          << "grid -fstype=zenith /sw :url /data -fstype=nfs host:/data\n"
                          << "* -fstype=zenith :url/&\n+" << map_path << "\n";
  for (const char* path : {"/sw", "/auto/typeless", "/auto/grid/sw"})
    EXPECT_FALSE(IsUnlistedAutomount(table, path)) << path;
  for (const char* path : {"/auto/dav", "/auto/grid/data", "/auto/other", "/auto/nested/sw"})
    EXPECT_TRUE(IsUnlistedAutomount(table, path)) << path;

  std::ofstream(map_path) << "nested -fstype=autofs " << inner.source << "\n+" << inner.source;
  EXPECT_FALSE(IsUnlistedAutomount(table, "/auto/nested/sw"));
  EXPECT_FALSE(IsUnlistedAutomount(table, "/auto/sw"));
  std::filesystem::permissions(map_path, std::filesystem::perms::owner_all);  // A program map.
  EXPECT_TRUE(IsUnlistedAutomount(table, "/auto/sw"));
}

TEST(AutomountMapsTest, FindsBindEntriesBehindLinksWildcardsAndVariables) {
  const TemporaryDirectory directory;
  const std::string map_path = directory.GetPath("map");
  const std::string source = directory.GetPath("sw");
  const MountTable table = MakeMountTable(source, map_path);
  std::filesystem::create_directories(source + "/app");
  std::filesystem::create_directory_symlink("sw", directory.GetPath("link"));
  std::ofstream(map_path) << "app :" << directory.GetPath("link/app")
                          << "\nvariable :" << directory.GetPath("$NAME")
                          << "\n* :" << directory.GetPath("&");
  const std::set<std::pair<std::string, std::string>> expected = {{"/auto/app", source + "/app"},
                                                                  {"/auto/link", source},
                                                                  {"/auto/sw", source},
                                                                  {"/auto/variable", source}};
  EXPECT_EQ(ListAutomounts(table).bind_sources, expected);
}

}  // namespace
}  // namespace zenith
