#include <dirent.h>

#include "worker/testing/mount_fixture.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

constexpr int kFileCount = 500;

class DirectoryListerTest : public MountFixture {
 protected:
  void RepeatSwitch(size_t count) {
    for (Revision next = mount_->server().table().GetLiveRevision(); count > 0; --count) {
      ++next.number;
      ASSERT_OK(mount_->server().switcher().SwitchTo(next));
    }
  }

  void RestartServer() {
    mount_->RestartServer(&client_,
                          {.mount_point = directory_.path(), .switch_automatically = false});
  }

  // Like RepeatSwitch, but only advances the shared state, which is much faster.
  void SkipSwitches(size_t count) {
    auto& table = const_cast<InodeTable&>(mount_->server().table());
    for (; count > 0; --count) table.CommitSwitch(table.GetLiveRevision(), {}, {});
    RestartServer();
  }

  // Switches to files that are named `prefix`, and runs `action` during that switch.
  void SwitchToFiles(const std::string& prefix, const std::function<void()>& action) {
    Revision next = client_.Publish(MakeFiles(prefix, kFileCount));
    next.number = GetLiveRevision() + 1;
    const auto run_action = [&] {
      action();
      return OkStatus();
    };
    ASSERT_OK(mount_->server().switcher().SwitchTo(next, {.on_invalidated = run_action}));
  }

  // Returns a listing that began during a switch whose offset bits equal those of the next one.
  FileDescriptor BeginExpiredListing() {
    Mount(MakeFiles("d/old", kFileCount));
    FileDescriptor directory = OpenPath("d");
    SwitchToFiles("d/new", [&] { ReadDirectoryBatch(directory, names_); });
    RepeatSwitch(NodeStorage::kHistorySize - 1);
    return directory;
  }

  static void ExpectEstale(const FileDescriptor& directory) {
    std::array<char, 4096> buffer{};
    ASSERT_EQ(getdents64(directory.get(), buffer.data(), buffer.size()), -1);
    EXPECT_EQ(errno, ESTALE);
  }

  std::multiset<std::string> names_;
};

TEST_F(DirectoryListerTest, ListingKeepsItsRevisionIfTheDirectoryWasUnchangedForManySwitches) {
  Mount(MakeFiles("d/old", kFileCount));
  const FileDescriptor directory = OpenPath("d");
  SkipSwitches(vfs_tuning::kListingRenewalSwitchCount - 1);
  RepeatSwitch(1);
  SkipSwitches(ListingCookie::kFullVersionMask - vfs_tuning::kListingRenewalSwitchCount);
  ReadDirectoryBatch(directory, names_);
  SwitchToFiles("d/new", [] {});
  while (ReadDirectoryBatch(directory, names_)) {
  }
  EXPECT_EQ(names_.size(), kFileCount);
  EXPECT_THAT(names_, testing::Each(testing::StartsWith("old")));
}

TEST_F(DirectoryListerTest, ListingFailsAfterRestartAndManySwitches) {
  const FileDescriptor directory = BeginExpiredListing();
  RestartServer();
  ExpectEstale(directory);
}

TEST_F(DirectoryListerTest, ListingFailsAfterOtherListingsAndManySwitches) {
  const FileDescriptor directory = BeginExpiredListing();
  SwitchToFiles("d/last", [&] {
    for (uint32_t count = 0; count < ListingCookie::kMaxNonce; ++count)
      EXPECT_EQ(ListPath("d").size(), kFileCount);
  });
  ExpectEstale(directory);
}

TEST_F(DirectoryListerTest, ShardsOfOneDirectoryLoadAtTheSameTime) {
  constexpr int kLargeFileCount = 10'000;
  Mount(MakeFiles("d/file", kLargeFileCount));
  const FileDescriptor directory = OpenPath("d");
  std::atomic<int> fetch_count = 0;
  client_.SetFetchHook([&](std::string_view) {
    ++fetch_count;
    EXPECT_TRUE(WaitUntil([&] { return fetch_count >= 4; }));
    return OkStatus();
  });
  EXPECT_EQ(ListPath("d").size(), kLargeFileCount);
  client_.WaitForFetches();
  EXPECT_GE(fetch_count, 4);
  client_.SetFetchHook(nullptr);
}

}  // namespace
}  // namespace zenith
