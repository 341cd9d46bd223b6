#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <filesystem>
#include <future>

#include "base/buffer_pool.h"
#include "worker/job/control_client.h"
#include "worker/testing/mount_fixture.h"
#include "worker/vfs/page_cache_hold.h"

namespace zenith {
namespace {

using testing::Contains;
using testing::ElementsAre;
using MountServerTest = MountFixture;

uint64_t GetTotalRequestCount() {
  uint64_t total = 0;
  for (const char* operation :
       {"lookup", "getattr", "readlink", "read", "readdir", "readdirplus", "ioctl", "other"}) {
    total += GetRequestCount(operation);
  }
  return total;
}

ino_t GetInodeNumber(const std::string& path) {
  struct stat attributes = {};
  EXPECT_EQ(lstat(path.c_str(), &attributes), 0) << path;
  return attributes.st_ino;
}

TEST_F(MountServerTest, ShowsTheTreeAndHidesTheReservedDirectory) {
  Mount({{"a/file", "content"}, {"empty/", ""}, {"link", "->a/file"}});
  EXPECT_EQ(ReadPath("link"), "content");
  EXPECT_THAT(ListPath(""), ElementsAre("a", "empty", "link"));
  EXPECT_THAT(ListPath("empty"), ElementsAre());
  EXPECT_EQ(ReadPath(".zenith/revision"), "1\n");
  EXPECT_EQ(ReadPath("absent"), "ENOENT");
  EXPECT_EQ(ReadPath("a/file/child"), "ENOTDIR");
  EXPECT_EQ(ReadPath(std::string(256, 'x')), "ENAMETOOLONG");
  struct statvfs statistics = {};
  ASSERT_EQ(statvfs(GetPath("").c_str(), &statistics), 0);
  EXPECT_EQ(statistics.f_files, 5);
  EXPECT_EQ(statistics.f_flag & (ST_RDONLY | ST_NOSUID | ST_NODEV),
            ST_RDONLY | ST_NOSUID | ST_NODEV);
}

TEST_F(MountServerTest, WarmAccessMakesNoRequest) {
  Mount({{"a/file", "content"}, {"link", "->a/file"}});
  const auto access_all = [&] {
    EXPECT_EQ(ReadPath("link"), "content");
    EXPECT_EQ(ReadPath("a/absent"), "ENOENT");
    EXPECT_THAT(ListPath("a"), ElementsAre("file"));
  };
  access_all();
  access_all();
  const uint64_t request_count = GetTotalRequestCount();
  access_all();
  EXPECT_EQ(GetTotalRequestCount(), request_count);
}

TEST_F(MountServerTest, StalledReadsBlockNoOtherRequest) {
  constexpr int kStalledReadCount = 100;
  FakeTree tree = MakeFiles("slow", kStalledReadCount);
  tree["fast"] = "fast";
  Mount(tree);
  std::atomic<int> stalled_count = 0;
  std::promise<void> release;
  client_.SetFetchHook([&, released = release.get_future().share()](std::string_view path) {
    if (path.starts_with("slow")) {
      ++stalled_count;
      released.wait();
    }
    return OkStatus();
  });
  std::map<std::string, std::future<std::string>> reads;
  for (const auto& [path, content] : MakeFiles("slow", kStalledReadCount)) {
    reads[content] = std::async(std::launch::async, [this, path = path] { return ReadPath(path); });
  }
  EXPECT_TRUE(WaitUntil([&] { return stalled_count == kStalledReadCount; }));
  EXPECT_EQ(ReadPath("fast"), "fast");
  EXPECT_EQ(ListPath("").size(), kStalledReadCount + 1);
  SwitchTo({{"fast", "new"}});
  EXPECT_EQ(ReadPath("fast"), "new");
  release.set_value();
  for (auto& [content, read] : reads) EXPECT_EQ(read.get(), content);
}

TEST_F(MountServerTest, ErrorsAreReportedAndNotCached) {
  FakeTree tree = MakeFiles("nested/", 20000);
  tree["file"] = "content";
  Mount(tree);
  EXPECT_EQ(ReadPath("absent"), "ENOENT");
  client_.SetFetchHook([](std::string_view) { return UnavailableError("outage"); });
  EXPECT_EQ(ReadPath("file"), "EIO");
  EXPECT_EQ(ReadPath("nested/00007"), "EIO");
  EXPECT_THAT(client_.GetIoErrors(), Contains("/file: outage"));
  EXPECT_THAT(client_.GetIoErrors(), Contains(testing::ContainsRegex("^/nested/00007: .*outage")));
  client_.SetFetchHook(nullptr);
  EXPECT_EQ(ReadPath("file"), "content");
  EXPECT_EQ(ReadPath("nested/00007"), "nested/7");
  EXPECT_EQ(ListPath("nested").size(), 20000);
}

TEST_F(MountServerTest, PinnedTreesShareUnchangedFiles) {
  Mount({{"d/same", "same"}, {"d/changed", "one"}});
  EXPECT_EQ(ReadPath("d/same"), "same");
  SwitchTo({{"d/same", "same"}, {"d/changed", "two"}});
  const uint64_t read_count = GetRequestCount("read");
  EXPECT_EQ(ReadPath(".zenith/revisions/1/d/same"), "same");
  EXPECT_EQ(GetRequestCount("read"), read_count);
  EXPECT_EQ(GetInodeNumber(GetPath(".zenith/revisions/1/d/same")),
            GetInodeNumber(GetPath("d/same")));
  EXPECT_EQ(ReadPath(".zenith/revisions/1/d/changed"), "one");
  EXPECT_EQ(ReadPath(".zenith/revisions/2/d/changed"), "two");
  EXPECT_EQ(ReadPath(".zenith/revisions/1/.zenith/revision"), "1\n");
  for (const char* absent : {"1/.zenith/revisions/2", "3", "01", "x"}) {
    EXPECT_EQ(ReadPath(std::string(".zenith/revisions/") + absent), "ENOENT");
  }
  client_.Publish({{"d/changed", "three"}});
  EXPECT_EQ(ReadPath(".zenith/revisions/3/d/changed"), "three");
}

TEST_F(MountServerTest, SharedFileOutlivesTheRevisionThatItWasLastSeenIn) {
  Mount({{"file", "content"}, {"other", "one"}});
  SwitchTo({{"file", "content"}, {"other", "two"}});
  const FileDescriptor file = OpenPath("file");
  EXPECT_TRUE(OpenPath(".zenith/revisions/1/file").is_valid());
  client_.ExpireRevision(1);
  EXPECT_EQ(ReadOpenFile(file), "content");
}

TEST_F(MountServerTest, InodeCountStaysBoundedOverManyRevisions) {
  if (TryRunTestInPidNamespace()) return;
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  Mount({});
  for (int revision = 2; revision <= 1100; ++revision) {
    const std::string name = fmt::format("release{}/file", revision);
    SwitchTo({{name, name}, {"changed", name}});
    ASSERT_EQ(ReadPath(name), name);
    ASSERT_EQ(ReadPath("changed"), name);
    ASSERT_EQ(ReadPath(name + ".absent"), "ENOENT");
    ASSERT_EQ(ReadPath(fmt::format(".zenith/revisions/{}/{}", revision, name)), name);
  }
  EXPECT_TRUE(WaitUntil([&] {
    mount_->server().RunMaintenance();
    return mount_->server().table().GetNodeCount() < 10 * RevisionReaper::kRetainedTreeCount;
  }));
  EXPECT_EQ(ReadPath(".zenith/revisions/2/changed"), "release2/file");
}

TEST_F(MountServerTest, UnusedInodesAreDroppedBeyondTheLimit) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  FakeTree tree = MakeFiles("many/", 2000);
  tree.insert({"directory/file", "content"});
  Mount(tree, {.max_inode_count = 2000});
  const FileDescriptor directory = OpenPath("directory");
  for (const auto& file : MakeFiles("many/", 1900)) ASSERT_TRUE(OpenPath(file.first).is_valid());
  mount_->server().RunMaintenance();
  ASSERT_GT(mount_->server().table().GetNodeCount(), 1900);
  // Only the last few lookups exceed the limit, so at most those follow the drop.
  for (const auto& file : MakeFiles("many/", 2000)) ASSERT_TRUE(OpenPath(file.first).is_valid());
  mount_->server().RunMaintenance();
  EXPECT_TRUE(WaitUntil([&] { return mount_->server().table().GetNodeCount() < 100; }));
  EXPECT_EQ(ReadRelativePath(directory, "file"), "content");
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get())),
            GetPath("directory"));
  EXPECT_EQ(ListPath("many").size(), 2000);
  EXPECT_NE(mkdir(GetPath("new").c_str(), 0755), 0);
  EXPECT_EQ(errno, EROFS);
}

TEST_F(MountServerTest, ResponsesHaveAShareOfTheMemoryBudget) {
  SetResponseMemoryLimit(UINT64_MAX);
  Mount({});
  EXPECT_LE(CountFreeResponseBytes(), GetResponseMemoryBytes());
}

TEST_F(MountServerTest, LookupsOfNewNamesWaitForASlowDrop) {
  constexpr size_t kMaxInodeCount = 2000;
  std::promise<void> release;
  const auto drop_inodes = [released = release.get_future().share()] {
    released.wait();
    return OkStatus();
  };
  const FakeTree tree = MakeFiles("many/", 3 * kMaxInodeCount);
  Mount(tree, {.max_inode_count = kMaxInodeCount, .drop_unused_inodes = drop_inodes});
  std::future<bool> walk = std::async(std::launch::async, [&] {
    return std::ranges::all_of(tree,
                               [&](const auto& file) { return OpenPath(file.first).is_valid(); });
  });
  const InodeTable& table = mount_->server().table();
  EXPECT_TRUE(WaitUntil([&] { return table.IsGrowthSuspended(); }));
  EXPECT_EQ(walk.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  EXPECT_LT(table.GetNodeCount(), 2 * kMaxInodeCount);
  EXPECT_EQ(ReadPath(tree.begin()->first), tree.begin()->second);
  release.set_value();
  EXPECT_TRUE(walk.get()) << "a drop that frees nothing also ends the wait";
}

TEST_F(MountServerTest, ALookupDoesNotWaitForADropThatHangs) {
  std::promise<void> release;
  const auto drop_inodes = [released = release.get_future().share()] {
    released.wait();
    return OkStatus();
  };
  const FakeTree tree = MakeFiles("many/", 1000);
  Mount(tree, {.max_inode_count = 200, .drop_unused_inodes = drop_inodes});
  const InodeTable& table = mount_->server().table();
  std::future<bool> walk = std::async(std::launch::async, [&] {
    return std::ranges::any_of(tree, [&](const auto& file) {
      const bool is_suspended = table.IsGrowthSuspended();
      return OpenPath(file.first).is_valid() && is_suspended;
    });
  });
  EXPECT_TRUE(WaitUntil(
      [&] { return walk.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }));
  release.set_value();
  EXPECT_TRUE(walk.get());
}

TEST_F(MountServerTest, TheFileHolderDoesNotWaitForItsOwnDrop) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  FakeTree tree = MakeFiles("first/", 400);
  tree.merge(MakeFiles("second/", 400));
  tree["lib/replaced"] = std::string(1 << 18, 'x');
  Mount(tree, {.max_inode_count = 200, .drop_unused_inodes = [] { return OkStatus(); }});
  for (const auto& file : MakeFiles("first/", 400)) ASSERT_TRUE(OpenPath(file.first).is_valid());
  const FileDescriptor replaced = OpenPath("lib/replaced");
  ASSERT_EQ(ReadPath("lib/replaced"), tree["lib/replaced"]);
  tree["lib/replaced"] = "new";
  SwitchTo(tree);
  // The table stays far over its limit, so growth is suspended from the start of each further drop.
  for (const auto& file : MakeFiles("second/", 400)) ASSERT_TRUE(OpenPath(file.first).is_valid());
  const InodeTable& table = mount_->server().table();
  EXPECT_TRUE(std::ranges::any_of(table.ListInodes(), [&](NodeId id) {
    const Node node = table.GetNode(id);
    return node.path == "lib" && !node.is_live();
  })) << "the file holder opens the replaced file in the pinned tree of revision 1";
}

TEST(FileHolderTest, CancellationEndsTheWaitForTheChild) {
  std::array<int, 2> descriptors = {};
  ASSERT_EQ(pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  FileHolder holder;
  const std::jthread canceller([&] {
    EXPECT_TRUE(WaitUntil([&] { return holder.pid != 0; }));
    holder.is_wait_cancelled = true;
  });
  const auto prepare = [&] {
    poll(nullptr, 0, /*timeout=*/50'000);
    std::ignore = write(write_end.get(), "x", 1);
  };
  EXPECT_OK(RunWithChildProcess({write_end.get()}, holder, prepare, [] { return OkStatus(); }));
  char byte = 0;
  EXPECT_EQ(read(read_end.get(), &byte, 1), -1) << "`prepare` has finished";
}

TEST_F(MountServerTest, DropOfUnusedInodesKeepsCachedContent) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const FakeTree pinned_files = MakeFiles("pinned/", 20);
  FakeTree tree = MakeFiles("many/", 2000);
  tree["live"] = "live";
  Mount(pinned_files, {.max_inode_count = 2000});
  SwitchTo(tree);
  const auto count_reads = [&] {
    const uint64_t read_count = GetRequestCount("read");
    EXPECT_EQ(ReadPath("live"), "live");
    for (const auto& [path, content] : pinned_files)
      EXPECT_EQ(ReadPath(".zenith/revisions/1/" + path), content);
    return GetRequestCount("read") - read_count;
  };
  EXPECT_EQ(count_reads(), 21);
  // Only the last few lookups exceed the limit, so at most those follow the drop.
  for (const auto& file : MakeFiles("many/", 2000)) ASSERT_TRUE(OpenPath(file.first).is_valid());
  mount_->server().RunMaintenance();
  EXPECT_TRUE(WaitUntil([&] { return mount_->server().table().GetNodeCount() < 100; }));
  EXPECT_LE(count_reads(), 2) << "proactive reclaim may evict a few pages";
}

TEST_F(MountServerTest, ControlChannelCarriesLongRepliesAndRefusesBadRequests) {
  Mount({{"file", "content"}});
  const std::string long_path(20000, 'p');
  client_.ReportIoError(long_path, UnavailableError("cause"), /*user_id=*/0);
  ASSERT_OK_AND_ASSIGN(nlohmann::json status,
                       SendControlRequest(GetPath(""), {{"command", "status"}}));
  EXPECT_EQ(status["revision"], 1);
  EXPECT_EQ(status["recent_errors"][0], long_path + ": cause");
  for (const nlohmann::json& request :
       {nlohmann::json{{"command", 7}}, nlohmann::json::array(), nlohmann::json("x")}) {
    EXPECT_THAT(SendControlRequest(GetPath(""), request),
                HasError(StatusCode::kFailedPrecondition, "unknown control command"));
  }
  EXPECT_THAT(SendControlRequest("/", {{"command", "status"}}),
              HasError(StatusCode::kNotFound, "not a Zenith mount"));
}

}  // namespace
}  // namespace zenith
