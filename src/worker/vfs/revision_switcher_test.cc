#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

using testing::ElementsAre;

constexpr Duration kStallTime = std::chrono::milliseconds(500);

std::set<std::string> GetNames(const FakeTree& tree) {
  std::set<std::string> names;
  for (const auto& [path, content] : tree) names.insert(path.substr(path.rfind('/') + 1));
  return names;
}

// Calls `check` in a loop on several threads until the result is destroyed.
std::vector<std::jthread> StartReaders(const std::function<void()>& check) {
  std::vector<std::jthread> readers(4);
  for (std::jthread& reader : readers) {
    reader = std::jthread([check](const std::stop_token& stop) {
      while (!stop.stop_requested() && !testing::Test::HasFailure()) check();
    });
  }
  return readers;
}

using RevisionSwitchTest = MountFixture;

TEST_F(RevisionSwitchTest, EveryKindOfChangeBecomesVisible) {
  const std::vector<FakeTree> states = {{},
                                        {{"p", "file"}},
                                        {{"p", "longer file"}},
                                        {{"p", "->t"}},
                                        {{"p", "->./././u"}},
                                        {{"p/child", "child"}}};
  const std::vector<std::string> contents = {"ENOENT", "file", "longer file", "t", "u", "EISDIR"};
  Mount({});
  for (size_t pair = 0; pair < states.size() * states.size(); ++pair) {
    for (const size_t index : {pair / states.size(), pair % states.size()}) {
      FakeTree tree = states[index];
      tree.insert({{"t", "t"}, {"u", "u"}});
      SwitchTo(tree);
      ASSERT_EQ(ReadPath("p"), contents[index]);
      ASSERT_EQ(ListPath("").contains("p"), index != 0);
      ASSERT_EQ(ReadPath(".zenith/revision"), fmt::format("{}\n", GetLiveRevision()));
    }
  }
}

TEST_F(RevisionSwitchTest, AddedFileReplacesItsNegativeDentry) {
  Mount({{"d/other", ""}});
  EXPECT_EQ(ReadPath("d/added"), "ENOENT");
  SwitchTo({{"d/other", ""}, {"d/added", "content"}});
  EXPECT_EQ(ReadPath("d/added"), "content");
}

TEST_F(RevisionSwitchTest, OpenFileKeepsItsBytesAndUnchangedFileStaysCached) {
  Mount({{"d/changed", "old"}, {"d/same", "same"}});
  const FileDescriptor unread_file = OpenPath("d/changed");
  EXPECT_EQ(ReadPath("d/same"), "same");
  SwitchTo({{"d/changed", "new"}, {"d/same", "same"}});
  const uint64_t request_count = GetRequestCount("lookup") + GetRequestCount("read");
  EXPECT_EQ(ReadPath("d/same"), "same");
  EXPECT_EQ(GetRequestCount("lookup") + GetRequestCount("read"), request_count);
  EXPECT_EQ(ReadPath("d/changed"), "new");
  EXPECT_EQ(ReadOpenFile(unread_file), "old");
}

TEST_F(RevisionSwitchTest, ListingFinishesInTheRevisionInWhichItBegan) {
  const FakeTree old_tree = MakeFiles("d/old", 2000);
  Mount(old_tree);
  // The first round continues from the daemon and the second from the kernel's cache.
  for (const bool is_cached : {false, true}) {
    SwitchTo(old_tree);
    if (is_cached) ListPath("d");
    const FileDescriptor directory = OpenPath("d");
    std::multiset<std::string> names;
    ReadDirectoryBatch(directory, names);
    for (const char* prefix : {"d/a", "d/b", "d/c"}) {
      SwitchTo(MakeFiles(prefix, 1000));
      EXPECT_EQ(ListPath("d"), GetNames(MakeFiles(prefix, 1000)));
    }
    while (ReadDirectoryBatch(directory, names)) {
    }
    EXPECT_THAT(names, testing::ElementsAreArray(GetNames(old_tree)));
    EXPECT_EQ(ListPath("d"), GetNames(MakeFiles("d/c", 1000)));
  }
}

TEST_F(RevisionSwitchTest, ListingThatBeginsDuringSwitchNeverContinuesInAnotherRevision) {
  const FakeTree old_tree = MakeFiles("d/old", 500);
  Mount(old_tree);
  const std::array directories = {OpenPath("d"), OpenPath("d")};
  std::array<std::multiset<std::string>, 2> names;
  const auto repeat_switch = [&](size_t count) {
    for (Revision next = mount_->server().table().GetLiveRevision(); count > 0; --count) {
      ++next.number;
      ASSERT_OK(mount_->server().switcher().SwitchTo(next));
    }
  };
  // The old and the new listing version then have the same low bits.
  repeat_switch(NodeStorage::kHistorySize - 1);
  Revision next = client_.Publish(MakeFiles("d/new", 500));
  next.number = GetLiveRevision() + 1;
  const auto begin_listings = [&] {
    for (const size_t index : {0, 1}) ReadDirectoryBatch(directories[index], names[index]);
    return OkStatus();
  };
  ASSERT_OK(mount_->server().switcher().SwitchTo(next, {.on_invalidated = begin_listings}));
  while (ReadDirectoryBatch(directories[0], names[0])) {
  }
  EXPECT_THAT(names[0], testing::ElementsAreArray(GetNames(old_tree)));

  repeat_switch(NodeStorage::kHistorySize);
  std::array<char, 4096> buffer{};
  EXPECT_EQ(getdents64(directories[1].get(), buffer.data(), buffer.size()), -1);
  EXPECT_EQ(errno, ESTALE);
}

TEST_F(RevisionSwitchTest, OpenDirectoryKeepsItsAttributesAfterItsRemoval) {
  Mount({});
  SwitchTo({{"d/file", ""}}, /*directory_mtime_seconds=*/7);
  const FileDescriptor directory = OpenPath("d");
  SwitchTo({});
  struct stat attributes = {};
  ASSERT_EQ(fstat(directory.get(), &attributes), 0) << strerrorname_np(errno);
  EXPECT_EQ(attributes.st_mtime, 7);
  EXPECT_EQ(fstatat(directory.get(), ".", &attributes, 0), -1);
  EXPECT_EQ(ReadRelativePath(directory, "file"), "ENOENT");
  EXPECT_EQ(ReadPath("d"), "ENOENT");
}

TEST_F(RevisionSwitchTest, CancelledSwitchLeavesTheOldRevisionAndNoFailure) {
  Mount({{"d/file", "old"}});
  EXPECT_EQ(ReadPath("d/file"), "old");
  const Revision next = client_.Publish({{"d/file", "new"}});
  const auto cancel = [] { return CancelledError("cancelled"); };
  for (const SwitchHooks& hooks : {SwitchHooks{.on_fetched = cancel}, {.on_invalidated = cancel}}) {
    EXPECT_FALSE(mount_->server().switcher().SwitchTo(next, hooks).ok());
    EXPECT_EQ(ReadPath("d/file"), "old");
    EXPECT_OK(mount_->server().CheckHealth());
  }
  ASSERT_OK(mount_->server().switcher().SwitchTo(next));
  EXPECT_EQ(ReadPath("d/file"), "new");
}

TEST_F(RevisionSwitchTest, OldListingIsNotCutShortByNewOneThatEndsAtPageBoundary) {
  Mount(MakeFiles("d/old", 500));
  ListPath("d");
  const FileDescriptor directory = OpenPath("d");
  std::multiset<std::string> names;
  ReadDirectoryBatch(directory, names);
  // With "." and "..", these are 128 entries of 32 bytes.
  SwitchTo(MakeFiles("d/new", 126));
  EXPECT_EQ(ListPath("d").size(), 126);
  while (ReadDirectoryBatch(directory, names)) {
  }
  EXPECT_EQ(names.size(), 500);
}

TEST_F(RevisionSwitchTest, NothingThatIsReadDuringSwitchStaysCached) {
  Mount({{"link", "->a"}, {"d/old", "old"}, {"d/changed", "one"}});
  ListPath("d");
  const Revision next = client_.Publish({{"link", "->b"}, {"d/new", "new"}, {"d/changed", "two"}});
  const auto read_old_revision = [&] {
    const auto seen =
        std::tuple(ReadPath("d/changed"), ReadPath("d/new"), ReadPath("d/old"), ListPath("d"));
    EXPECT_THAT(seen, testing::FieldsAre("one", "ENOENT", "old", ElementsAre("changed", "old")));
    return OkStatus();
  };
  ASSERT_OK(mount_->server().switcher().SwitchTo(next, {.on_invalidated = read_old_revision}));
  EXPECT_THAT(ListPath("d"), ElementsAre("changed", "new"));
  EXPECT_EQ(ReadPath("d/changed"), "two");
  EXPECT_EQ(ReadPath("d/new"), "new");
  EXPECT_EQ(ReadPath("d/old"), "ENOENT");
}

TEST_F(RevisionSwitchTest, ReplyInFlightReachesTheKernelBeforeTheInvalidation) {
  Mount(MakeFiles("d/old", 5000));
  const FileDescriptor directory = OpenPath("d");
  std::atomic<bool> is_listing_stalled = false;
  client_.SetFetchHook([&](std::string_view) {
    if (!is_listing_stalled.exchange(true)) std::this_thread::sleep_for(kStallTime);
    return OkStatus();
  });
  std::multiset<std::string> names;
  std::jthread lister([&] { ReadDirectoryBatch(directory, names); });
  EXPECT_TRUE(WaitUntil([&] { return is_listing_stalled.load(); }));
  SwitchTo({{"d/new", "new"}});
  lister.join();
  while (ReadDirectoryBatch(directory, names)) {
  }
  EXPECT_EQ(names.size(), 5000);
  EXPECT_EQ(ListPath("d"), std::set<std::string>{"new"});
  client_.WaitForFetches();
}

TEST_F(RevisionSwitchTest, HeldDirectoryFollowsItsPathThroughRemovalAndReturn) {
  Mount({{"a/b/file", "one"}});
  const FileDescriptor directory = OpenPath("a/b");
  // The kernel drops unused dentries with their directory, but not that of an open file.
  const FileDescriptor file = OpenPath("a/b/file");
  EXPECT_EQ(ReadRelativePath(directory, "file"), "one");
  EXPECT_EQ(ReadRelativePath(directory, "later"), "ENOENT");
  SwitchTo({});
  EXPECT_EQ(ReadRelativePath(directory, "file"), "ENOENT");
  SwitchTo({{"a/b/file", "two"}, {"a/b/later", "later"}});
  EXPECT_EQ(ReadRelativePath(directory, "file"), "two");
  EXPECT_EQ(ReadRelativePath(directory, "later"), "later");
}

TEST_F(RevisionSwitchTest, DirectoryOpenedBeforeItsRemovalListsItsLastEntries) {
  Mount({{"d/file", "content"}});
  const FileDescriptor directory = OpenPath("d");
  SwitchTo({});
  std::multiset<std::string> names;
  while (ReadDirectoryBatch(directory, names)) {
  }
  EXPECT_THAT(names, ElementsAre("file"));
  SwitchTo({{"d/other", "content"}});
  EXPECT_THAT(ListPath("d"), ElementsAre("other"));
}

TEST_F(RevisionSwitchTest, WalkThroughChangedLinksStaysInOneRevision) {
  const auto make_tree = [](int version) {
    return FakeTree{{"current", fmt::format("->major{}", version)},
                    {fmt::format("major{}", version), fmt::format("->release{}", version)},
                    {fmt::format("release{}/lib/file", version), "content"}};
  };
  Mount(make_tree(0));
  ASSERT_EQ(ReadPath("current/lib/file"), "content");
  const auto readers = StartReaders([&] { ASSERT_EQ(ReadPath("current/lib/file"), "content"); });
  for (int version = 1; version <= 4; ++version) {
    SwitchTo(make_tree(version));
    ASSERT_EQ(ReadPath("current/lib/file"), "content");
  }
}

TEST_F(RevisionSwitchTest, ReadersNeverSeeAnOlderRevisionThanOneAlreadySeen) {
  if (TryRunTestInPidNamespace()) return;
  const auto make_tree = [](uint64_t number) {
    return FakeTree{{"a/b/file", std::to_string(number)}, {fmt::format("a/b/{}", number), ""}};
  };
  Mount({});
  SwitchTo(make_tree(2), 2);
  std::atomic<uint64_t> newest_seen = 2;
  const auto observe = [&](const char* what, const std::function<uint64_t()>& read_revision) {
    uint64_t minimum = newest_seen;
    const uint64_t revision = read_revision();
    ASSERT_GE(revision, minimum) << what;
    while (minimum < revision && !newest_seen.compare_exchange_weak(minimum, revision)) {
    }
  };
  const auto readers = StartReaders([&] {
    observe("content", [&] { return ParseUint64(ReadPath("a/b/file")).value_or(0); });
    observe("listing", [&] { return ParseUint64(*ListPath("a/b").begin()).value_or(0); });
    for (int repetition = 0; repetition < 20; ++repetition) {
      observe("mtime", [&] {
        struct stat attributes = {};
        return stat(GetPath("a/b").c_str(), &attributes) == 0 ? attributes.st_mtime : 0;
      });
    }
  });
  for (int64_t number = 3; number < 1000 && !HasFailure(); ++number) {
    SwitchTo(make_tree(number), number);
    observe("switch", [&] { return number; });
    std::this_thread::sleep_for(std::chrono::microseconds(number % 7 * 200));
  }
}

TEST_F(RevisionSwitchTest, DirectoryAttributesAreNeverOlderThanTheLiveRevision) {
  Mount({});
  SwitchTo({{"d/", ""}}, 2);
  const FileDescriptor directory = OpenPath("d");
  const auto readers = StartReaders([&] {
    const auto minimum = static_cast<int64_t>(GetLiveRevision());
    struct stat attributes = {};
    ASSERT_EQ(fstat(directory.get(), &attributes), 0);
    ASSERT_GE(attributes.st_mtime, minimum);
  });
  for (int64_t number = 3; number < 1000 && !HasFailure(); ++number) {
    SwitchTo({{"d/", ""}}, number);
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

TEST_F(RevisionSwitchTest, FailedSwitchLeavesTheOldRevisionCacheable) {
  Mount({{"file", "old"}});
  EXPECT_EQ(ReadPath("file"), "old");
  client_.SetFetchHook([](std::string_view) { return UnavailableError("outage"); });
  const Revision next = client_.Publish({{"file", "new"}});
  EXPECT_THAT(mount_->server().switcher().SwitchTo(next),
              HasError(StatusCode::kUnavailable, "outage"));
  EXPECT_EQ(ReadPath("file"), "old");
  client_.SetFetchHook(nullptr);
  ASSERT_OK(mount_->server().switcher().SwitchTo(next));
  EXPECT_EQ(ReadPath("file"), "new");
}

TEST_F(RevisionSwitchTest, SwitchNeedsNoCatalogOfTheOldRevision) {
  Mount({{"d/file", "old"}});
  EXPECT_EQ(ReadPath("d/file"), "old");
  const Revision next = client_.Publish({{"d/file", "new"}});
  client_.ExpireRevision(1);
  ASSERT_OK(mount_->server().switcher().SwitchTo(next));
  EXPECT_EQ(ReadPath("d/file"), "new");
}

TEST_F(RevisionSwitchTest, SwitchLoadsOnlyTheShardsThatChanged) {
  FakeTree tree = MakeFiles("d/file", 120'000);  // The shards have two levels.
  Mount(tree);
  for (int index = 0; index < 120'000; index += 400)
    ASSERT_TRUE(OpenPath(std::next(tree.begin(), index)->first).is_valid());
  const std::string changed_path = std::next(tree.begin(), 30'000)->first;
  const std::string added_path = changed_path + "-added";
  EXPECT_EQ(ReadPath(added_path), "ENOENT");
  const TreeReader& reader = client_.GetBlockingReader();
  const EntryPtr root = reader.LoadRoot(client_.GetAdoptedRevision().root).value();
  for (const Shard& upper : reader.LookUp(*root, "d").value()->listing->shards()) {
    const ListingPtr listing = reader.LoadShard(upper).value();
    ASSERT_FALSE(listing->shards().empty());
    for (const Shard& shard : listing->shards()) reader.cache()->Erase(shard.catalog);
  }
  std::atomic<int> fetch_count = 0;
  client_.SetFetchHook([&](std::string_view) {
    ++fetch_count;
    return OkStatus();
  });
  tree[changed_path] = tree[added_path] = "new";
  SwitchTo(tree);
  client_.WaitForFetches();
  client_.SetFetchHook(nullptr);
  EXPECT_LE(fetch_count, 4);
  EXPECT_EQ(ReadPath(changed_path), "new");
  EXPECT_EQ(ReadPath(added_path), "new");
}

TEST_F(RevisionSwitchTest, RefusesToGoBackwardsOrToLeaveVoidedRevision) {
  Mount({{"file", "one"}});
  const Revision first = client_.GetAdoptedRevision();
  SwitchTo({{"file", "two"}});
  ASSERT_OK(mount_->server().switcher().SwitchTo(first));
  EXPECT_EQ(ReadPath("file"), "two");
  client_.VoidRevision(2);
  EXPECT_THAT(mount_->server().switcher().SwitchTo(client_.Publish({})),
              HasError(StatusCode::kFailedPrecondition, "voided"));
  EXPECT_EQ(GetLiveRevision(), 2);
}

}  // namespace
}  // namespace zenith
