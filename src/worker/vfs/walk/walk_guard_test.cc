#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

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

std::string FormatResult(ssize_t result) { return result < 0 ? strerrorname_np(errno) : "success"; }

std::string AddWatch(const std::string& path) {
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  return FormatResult(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY));
}

std::string CallStatx(int descriptor, const char* path) {
  struct statx attributes = {};
  return FormatResult(statx(descriptor, path, AT_EMPTY_PATH, STATX_BASIC_STATS, &attributes));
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

  // Returns the result of `call` for a stalled path to a directory that a switch adds meanwhile.
  std::string CallOnAddedDirectory(const std::function<std::string(const char* path)>& call) {
    Mount(AddUnchangedDirectory({{"current", "->blue"}}));
    const auto action = [&] {
      SwitchTo(AddUnchangedDirectory({{"current", "->green"}, {"blue/added/", ""}}));
      EXPECT_EQ(GetMtime("blue/added"), "0");
    };
    return RunStalledWalk([&] { return call(GetPath(kStalledPath + "added").c_str()); }, action);
  }

  // Passes a descriptor of an added directory to `call`, on a thread whose last walk began before
  // the switch.
  void CallOnOpenAddedDirectory(const std::function<void(int descriptor)>& call) {
    FileDescriptor added;
    std::atomic<int> added_descriptor = -1;  // ThreadSanitizer cannot see the kernel's ordering.
    const auto walk = [&] {
      // After its stall, this walk reaches nothing that has changed, so it is not restarted.
      const FileDescriptor unused(
          open(GetPath("current/unchanged/directory").c_str(), O_PATH | O_CLOEXEC));
      call(added_descriptor);
      return "";
    };
    Mount(AddUnchangedDirectory({{"current", "->blue"}}));
    RunStalledWalk(walk, [&] {
      SwitchTo(AddUnchangedDirectory({{"current", "->green"}, {"blue/added/", ""}}));
      added = OpenPath("blue/added");
      added_descriptor = added.get();
    });
  }

  bool MayHaveOldWalks() const { return mount_->server().walks().HasOldWalks(); }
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

// Unlike getxattr, this call has no permission check that could restart it.
TEST_F(WalkGuardTest, StalledListxattrDoesNotMixTheOldLinkWithNewAttributes) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}, {"blue/user.live", ""}}));
  const auto action = [&] {
    SwitchTo(AddUnchangedDirectory(
        {{"current", "->green"}, {"blue/user.retired", ""}, {"green/user.live", ""}}));
  };
  const auto list_attributes = [&] {
    std::array<char, 64> names = {};
    const ssize_t size = listxattr(GetPath(kStalledPath).c_str(), names.data(), names.size());
    return size < 0 ? FormatResult(size) : std::string(names.data());
  };
  EXPECT_EQ(RunStalledWalk(list_attributes, action), "user.live");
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
  struct stat attributes = {};
  EXPECT_EQ(
      CallOnAddedDirectory([&](const char* path) { return FormatResult(stat(path, &attributes)); }),
      "ENOENT");
}

TEST_F(WalkGuardTest, StalledStatxWithEmptyPathFlagDoesNotEndAtAnAddedDirectory) {
  EXPECT_EQ(CallOnAddedDirectory([](const char* path) { return CallStatx(AT_FDCWD, path); }),
            "ENOENT");
}

TEST_F(WalkGuardTest, StalledStatxFromDescriptorDoesNotEndAtAnAddedDirectory) {
  const FileDescriptor root(open("/", O_PATH | O_CLOEXEC));
  EXPECT_EQ(CallOnAddedDirectory([&](const char* path) { return CallStatx(root.get(), path + 1); }),
            "ENOENT");
}

TEST_F(WalkGuardTest, StalledOpenWithPathFlagDoesNotEndAtAnAddedDirectory) {
  const auto open_path = [](const char* path) {
    return FormatResult(FileDescriptor(open(path, O_PATH | O_CLOEXEC)).get());
  };
  EXPECT_EQ(CallOnAddedDirectory(open_path), "ENOENT");
}

TEST_F(WalkGuardTest, StalledStatfsDoesNotEndAtAnAddedDirectory) {
  struct statfs counts = {};
  EXPECT_EQ(
      CallOnAddedDirectory([&](const char* path) { return FormatResult(statfs(path, &counts)); }),
      "ENOENT");
}

TEST_F(WalkGuardTest, StalledWatchDoesNotEndAtAnAddedDirectory) {
  EXPECT_EQ(CallOnAddedDirectory(AddWatch), "ENOENT");
}

TEST_F(WalkGuardTest, StalledUnlistedCallDoesNotEndAtAnAddedDirectory) {
  // The mount is read-only, so mkdir only reports whether the name exists.
  EXPECT_EQ(CallOnAddedDirectory([](const char* path) { return FormatResult(mkdir(path, 0)); }),
            "EROFS");
}

TEST_F(WalkGuardTest, AddedDirectoryIsRevalidatedWhileAnOldWalkExists) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}}));
  const auto action = [&] {
    SwitchTo(AddUnchangedDirectory({{"current", "->green"}, {"blue/added/", ""}}));
    const FileDescriptor parent = OpenPath("blue");
    const FileDescriptor added = OpenPath("blue/added");
    const auto lookup_count = GetRequestCount("lookup");
    EXPECT_TRUE(FileDescriptor(openat(parent.get(), "added", O_PATH | O_CLOEXEC)).is_valid());
    EXPECT_GT(GetRequestCount("lookup"), lookup_count);
  };
  EXPECT_EQ(RunStalledWalk([&] { return GetMtime(kStalledPath + "added"); }, action), "ENOENT");
}

TEST_F(WalkGuardTest, BlockedOpenOfFifoIsNoWalk) {
  if (TryRunTestInPidNamespace()) return;
  if (ReadProcessFile(getpid(), "stack").empty()) GTEST_SKIP() << "needs /proc/PID/stack";
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("fifo");
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  Mount({{"current", "->blue"}, {"blue", "old"}});
  const std::jthread reader(
      [&] { const FileDescriptor fifo(open(path.c_str(), O_RDONLY | O_CLOEXEC)); });
  EXPECT_EQ(ReadPath("current"), "old");
  SwitchTo({{"current", "->green"}});
  EXPECT_TRUE(WaitUntil([&] { return !MayHaveOldWalks(); }));
  const FileDescriptor writer(open(path.c_str(), O_WRONLY | O_CLOEXEC));
}

TEST_F(WalkGuardTest, CallsOnDescriptorOfAddedDirectoryDoNotGetEstale) {
  CallOnOpenAddedDirectory([](int descriptor) {
    struct stat attributes = {};
    EXPECT_EQ(FormatResult(fstat(descriptor, &attributes)), "success");
    EXPECT_EQ(FormatResult(fstatat(descriptor, "", &attributes, AT_EMPTY_PATH)), "success");
    EXPECT_EQ(CallStatx(descriptor, ""), "success");
  });
}

TEST_F(WalkGuardTest, ExtendedAttributeOfOpenAddedDirectoryDoesNotGetEstale) {
  CallOnOpenAddedDirectory([](int descriptor) {
    EXPECT_EQ(FormatResult(fgetxattr(descriptor, "user.name", nullptr, 0)), "ENODATA");
    EXPECT_EQ(FormatResult(flistxattr(descriptor, nullptr, 0)), "success");
  });
}

TEST_F(WalkGuardTest, WatchOfRemovedDirectoryDoesNotGetEstale) {
  if (ReadProcessFile(getpid(), "stack").empty()) GTEST_SKIP() << "needs /proc/PID/stack";
  Mount(AddUnchangedDirectory({{"current", "->blue"}, {"blue/a/", ""}}));
  const FileDescriptor removed = OpenPath("blue/a");
  const auto add_watch = [&] {
    // Keeps the thread's walk older than the switch, and sends no request for a changed entry.
    const FileDescriptor unused(open(GetPath(kStalledPath).c_str(), O_PATH | O_CLOEXEC));
    return AddWatch(fmt::format("/proc/self/fd/{}", removed.get()));
  };
  const auto action = [&] { SwitchTo(AddUnchangedDirectory({{"current", "->green"}})); };
  EXPECT_THAT(RunStalledWalk(add_watch, action), testing::AnyOf("ENOENT", "success"));
}

TEST_F(WalkGuardTest, ChangedEntriesAreCachedOnceNoOldWalkIsLeft) {
  if (TryRunTestInPidNamespace()) return;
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

TEST_F(WalkGuardTest, ThreadWhoseLookupsKeepFailingPostponesNoSwitch) {
  Mount(AddUnchangedDirectory({{"current", "->blue"}}));
  std::vector<Revision> revisions;
  for (const char* target : {"->green", "->blue", "->green"}) {
    revisions.push_back(client_.Publish(AddUnchangedDirectory({{"current", target}})));
    ASSERT_OK(client_.GetBlockingReader().LoadRoot(revisions.back().root));
  }
  EXPECT_TRUE(OpenPath("current/unchanged").is_valid());
  // The thread then sleeps only in its walks, and uses hardly any CPU time.
  client_.SetFetchHook([](std::string_view) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    return DataLossError("the catalog is lost");
  });
  std::atomic<int> failure_count = 0;
  const std::jthread poller([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++failure_count)
      EXPECT_EQ(GetMtime("current/unchanged/directory"), "EIO");
  });
  for (const Revision& revision : revisions) {
    EXPECT_TRUE(WaitUntil([&, count = failure_count.load()] { return failure_count > count + 1; }));
    ASSERT_OK(mount_->server().switcher().SwitchTo(revision));
  }
}

}  // namespace
}  // namespace zenith
