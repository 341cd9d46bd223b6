#include "replica/garbage_collector.h"

#include <random>
#include <thread>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "replica/object_walker.h"
#include "replica/pack_usage.h"
#include "replica/testing/test_publisher.h"

namespace zenith {
namespace {

const CollectOptions kNoGrace{.grace_period = Duration(0)};

class GarbageCollectorTest : public testing::Test {
 protected:
  void SetUp() override { CreateRepository("repository"); }

  void Reopen(const std::string& name) {
    repository_.reset();
    repository_ = Repository::Open(&file_system_, directory_.GetPath(name)).value();
  }

  // Release 1 has expired, and release 2 is live.
  void CreateRepository(const std::string& name) {
    Reopen(name);
    ASSERT_OK(Publish({{"a", 1}, {"b", 2}}));
    ASSERT_OK(Publish({{"b", 2}}));
  }

  Status Publish(const std::map<std::string, int>& releases, bool keep_history = false) {
    return repository_->Commit(publisher_.Publish(releases, keep_history),
                               publisher_.GetSyncOptions());
  }
  StatusOr<CollectReport> Collect(const CollectOptions& options = kNoGrace) {
    return CollectGarbage(repository_.get(), options);
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  TestPublisher publisher_;
  std::unique_ptr<Repository> repository_;
};

TEST_F(GarbageCollectorTest, RemovesExactlyTheUnreachableObjects) {
  const size_t stored_count = CountStoredObjects(*repository_);
  ASSERT_OK_AND_ASSIGN(const CollectReport report, Collect());
  EXPECT_GT(report.removed_objects, TestPublisher::kFilesPerRelease);
  EXPECT_EQ(report.live_objects + report.removed_objects, stored_count);
  EXPECT_EQ(report.dead_bytes_in_live_packs, TestPublisher::kFilesPerRelease * 6);
  EXPECT_EQ(CountStoredObjects(*repository_), report.live_objects);
  EXPECT_OK(VerifyHead(*repository_));
}

TEST_F(GarbageCollectorTest, DryRunPredictsReportAndRemovesNothing) {
  const size_t stored_count = CountStoredObjects(*repository_);
  ASSERT_OK_AND_ASSIGN(const auto predicted,
                       Collect({.grace_period = Duration(0), .dry_run = true}));
  EXPECT_EQ(CountStoredObjects(*repository_), stored_count);
  EXPECT_EQ(Collect().value(), predicted);
}

TEST_F(GarbageCollectorTest, GracePeriodStartsWhenObjectBecomesUnreachable) {
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(repository_->directory() + "/objects")) {
    std::filesystem::last_write_time(entry, entry.last_write_time() - std::chrono::days(30));
  }
  ASSERT_OK_AND_ASSIGN(const CollectReport report, Collect({}));
  EXPECT_EQ(report.removed_objects, 0);
  EXPECT_EQ(report.deferred_objects, Collect().value().removed_objects);
}

TEST_F(GarbageCollectorTest, RetiredManifestsSurvivePowerLoss) {
  repository_.reset();
  file_system_.SimulatePowerLoss();
  Reopen("repository");
  EXPECT_EQ(repository_->retired_manifests().ListSince(MonotonicTime::min()).value().size(), 1);
}

TEST_F(GarbageCollectorTest, LeaseOnCompleteCatalogProtectsItsSubtree) {
  ObjectLease lease(&repository_->leases());
  lease.Add(publisher_.WriteRelease(1).hash);
  ASSERT_OK_AND_ASSIGN(const CollectReport report, Collect());
  EXPECT_EQ(report.deferred_objects, 1 + TestPublisher::kFilesPerRelease);
}

TEST_F(GarbageCollectorTest, ReadErrorWhileMarkingRemovesNothing) {
  const size_t stored_count = CountStoredObjects(*repository_);
  const std::string catalog_name = publisher_.WriteRelease(2).hash.ToHex().substr(2);
  for (const Status& error : {NotFoundError("injected"), UnavailableError("injected")}) {
    file_system_.SetFaultHook([&](std::string_view, const std::string& path) {
      return path.ends_with(catalog_name) ? error : OkStatus();
    });
    EXPECT_THAT(Collect(), HasError(error.code(), "nothing was deleted"));
    file_system_.SetFaultHook(nullptr);
    EXPECT_EQ(CountStoredObjects(*repository_), stored_count);
  }
}

TEST_F(GarbageCollectorTest, CollectedReleaseIsFetchedAgainAfterPowerLossAtAnyRemoval) {
  bool has_succeeded = false;
  for (int step = 0; !has_succeeded; ++step) {
    SCOPED_TRACE(step);
    const std::string name = std::to_string(step);
    CreateRepository(name);
    ASSERT_OK(file_system_.SyncFileSystem(directory_.path()));
    int change_count = 0;
    file_system_.SetFaultHook([&](std::string_view operation, const std::string&) {
      if (operation == "remove" || operation == "sync" || operation == "rename") ++change_count;
      return change_count > step ? UnavailableError("power loss") : OkStatus();
    });
    has_succeeded = Collect().ok();
    repository_.reset();
    file_system_.SimulatePowerLoss(step + 1);
    Reopen(name);
    ASSERT_OK(Publish({{"a", 1}}));
    ASSERT_OK(VerifyHead(*repository_));
  }
}

TEST_F(GarbageCollectorTest, NeverRemovesWhatConcurrentCommitsReach) {
  std::atomic<int> collection_count = 0;
  const std::jthread collector([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++collection_count) EXPECT_OK(Collect());
  });
  std::minstd_rand random(1);
  for (int round = 0; round < 200 || collection_count < 10; ++round) {
    ASSERT_OK(Publish({{"a", random() % 6}, {"b", random() % 6}}));
    ASSERT_OK(VerifyHead(*repository_));
  }
}

TEST(ObjectWalkerTest, VisitsObjectOncePerKind) {
  const ObjectRef object = MakeObjectRef("both a pack and a catalog");
  const std::vector<Reference> roots = {{ObjectKind::kPack, object},
                                        {ObjectKind::kCatalog, object}};
  std::atomic<int> visit_count = 0;
  ObjectWalker walker(4);
  ASSERT_OK(walker.Walk(roots, [&](const Reference&) {
    ++visit_count;
    return roots;
  }));
  EXPECT_EQ(visit_count, 2);
  EXPECT_EQ(walker.visited_bytes(), object.size);
}

TEST(PackUsageTest, CountsOverlappingBlocksOnce) {
  std::minstd_rand random(1);
  std::vector<bool> is_used(1000);
  PackUsage usage;
  for (int round = 0; round < 100; ++round) {
    const uint32_t offset = random() % 980;
    const uint32_t size = 1 + random() % 20;
    const Extent extent{BlockRef{{Hash(), is_used.size()}, offset, size, size, Hash()}, 0, size};
    usage.AddExtents({&extent, 1});
    std::fill_n(is_used.begin() + offset, size, true);
    ASSERT_EQ(usage.GetUnusedBytes(), std::ranges::count(is_used, false));
  }
}

}  // namespace
}  // namespace zenith
