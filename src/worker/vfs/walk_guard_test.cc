#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

// A walk through this path waits for a catalog inside the target of "current", and then returns to
// that target. The switch does not change the directory, so it does not wait for the walk.
const std::string kStalledPath = "current/unchanged/directory/../../";

FakeTree AddUnchangedDirectory(FakeTree tree) {
  for (const std::string slot : {"blue", "green"}) {
    tree.merge(MakeFiles(slot + "/unchanged/", 2000));
    tree[slot + "/unchanged/directory/"] = "";
  }
  return tree;
}

class WalkGuardTest : public MountFixture {
 protected:
  // Returns the result of `walk`, whose first fetch ends after `action`.
  std::string RunStalledWalk(const std::function<std::string()>& walk,
                             const std::function<void()>& action) {
    EXPECT_TRUE(OpenPath("current/unchanged").is_valid());
    std::atomic<bool> is_stalled = false;
    std::promise<void> release;
    client_.SetFetchHook([&, released = release.get_future().share()](std::string_view) {
      if (!is_stalled.exchange(true)) released.wait();
      return OkStatus();
    });
    std::future<std::string> result = std::async(std::launch::async, walk);
    EXPECT_TRUE(WaitUntil([&] { return is_stalled.load(); }));
    action();
    release.set_value();
    result.wait();
    client_.SetFetchHook(nullptr);
    return result.get();
  }

  std::string GetMtime(const std::string& path) const {
    struct stat attributes = {};
    if (stat(GetPath(path).c_str(), &attributes) != 0) return strerrorname_np(errno);
    return std::to_string(attributes.st_mtime);
  }

  bool MayHaveOldWalks() const {
    return mount_->server().walks().GetOldestSequence() < mount_->server().table().GetSequence();
  }
};

TEST_F(WalkGuardTest, StalledWalkSeesNoChangeThatAnotherThreadHasLookedUp) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}, {"blue/file", "old"}}));
  const auto action = [&] {
    SwitchTo(AddUnchangedDirectory(
        {{"current", "->green"}, {"blue/file", "unreleased"}, {"green/file", "new"}}));
    ListPath("blue");
    EXPECT_EQ(ReadPath("blue/file"), "unreleased");
  };
  EXPECT_EQ(RunStalledWalk([&] { return ReadPath(kStalledPath + "file"); }, action), "new");
}

TEST_F(WalkGuardTest, StalledWalkOutlastsManySwitches) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}, {"blue/file", "old"}}));
  const auto action = [&] {
    FakeTree tree = AddUnchangedDirectory(
        {{"current", "->green"}, {"blue/file", "old"}, {"green/file", "new"}});
    SwitchTo(tree);
    tree.erase("blue/file");
    for (int count = 0; count < 20; ++count) {
      SwitchTo(tree);
      EXPECT_EQ(ReadPath("blue/file"), "ENOENT");
    }
  };
  EXPECT_EQ(RunStalledWalk([&] { return ReadPath(kStalledPath + "file"); }, action), "new");
}

TEST_F(WalkGuardTest, StalledWalkDoesNotEnterAnAddedDirectory) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}}));
  const auto action = [&] {
    SwitchTo(AddUnchangedDirectory({{"current", "->green"}, {"blue/added/file", "unreleased"}}));
    EXPECT_EQ(ReadPath("blue/added/file"), "unreleased");
  };
  EXPECT_EQ(RunStalledWalk([&] { return ReadPath(kStalledPath + "added/file"); }, action),
            "ENOENT");
}

TEST_F(WalkGuardTest, StalledStatDoesNotEndAtAnAddedDirectory) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}}));
  const auto action = [&] {
    SwitchTo(AddUnchangedDirectory({{"current", "->green"}, {"blue/added/", ""}}));
    EXPECT_EQ(GetMtime("blue/added"), "0");
  };
  EXPECT_EQ(RunStalledWalk([&] { return GetMtime(kStalledPath + "added"); }, action), "ENOENT");
}

TEST_F(WalkGuardTest, ChangedEntriesAreCachedOnceNoOldWalkIsLeft) {
  Mount({{"current", "->blue"}, {"blue/file", "old"}, {"removed", ""}});
  EXPECT_EQ(ReadPath("current/file"), "old");
  SwitchTo({{"current", "->green"}, {"green/file", "new"}});
  EXPECT_TRUE(WaitUntil([&] { return !MayHaveOldWalks(); }));
  const auto count_requests = [&] {
    EXPECT_EQ(ReadPath("current/file"), "new");
    EXPECT_EQ(ReadPath("removed"), "ENOENT");
    return GetRequestCount("lookup") + GetRequestCount("getattr");
  };
  for (int repetition = 0; repetition < 3; ++repetition) count_requests();
  EXPECT_EQ(count_requests(), count_requests());
}

TEST_F(WalkGuardTest, SwitchThatMovesNoPathRestartsNoWalk) {
  Mount({{"current", "->blue"}, {"blue/file", "old"}});
  EXPECT_EQ(ReadPath("current/file"), "old");
  SwitchTo({{"current", "->blue"}, {"blue/file", "new"}, {"green/file", "added"}});
  EXPECT_FALSE(MayHaveOldWalks());
}

}  // namespace
}  // namespace zenith
