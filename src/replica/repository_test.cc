#include "replica/repository.h"

#include <filesystem>
#include <fstream>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "replica/testing/test_publisher.h"

namespace zenith {
namespace {

class RepositoryTest : public testing::Test {
 protected:
  void Reopen(const std::string& name = "repository") {
    repository_.reset();
    repository_ = Repository::Open(&file_system_, directory_.GetPath(name)).value();
  }
  Status Sync(const std::string& manifest) {
    return repository_->Commit(manifest, publisher_.GetSyncOptions());
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  TestPublisher publisher_;
  std::unique_ptr<Repository> repository_;
};

TEST_F(RepositoryTest, RefusesSecondOpen) {
  Reopen();
  EXPECT_THAT(Repository::Open(&file_system_, repository_->directory()),
              HasError(StatusCode::kFailedPrecondition, "in use by another process"));
}

TEST_F(RepositoryTest, RefusesManifestWhileAnyObjectIsAbsent) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  const auto objects = publisher_.objects().GetObjects();
  for (const auto& [absent_hash, absent_bytes] : objects) {
    Reopen(absent_hash.ToHex());
    for (const auto& [hash, bytes] : objects) {
      if (hash != absent_hash) {
        ASSERT_OK(repository_->objects().Put(hash, bytes));
      }
    }
    EXPECT_THAT(repository_->Commit(manifest),
                HasError(StatusCode::kNotFound, absent_hash.ToHex().substr(2)));
    EXPECT_EQ(repository_->GetHead(), nullptr);
  }
}

TEST_F(RepositoryTest, CommitCostFollowsTheChangeAcrossRestart) {
  std::map<std::string, int> releases;
  for (int seed = 0; seed < 100; ++seed) releases[std::to_string(seed)] = seed;
  Reopen();
  ASSERT_OK(Sync(publisher_.Publish(releases)));
  Reopen();
  releases["new"] = 100;
  int object_access_count = 0;
  file_system_.SetFaultHook([&](std::string_view operation, const std::string& path) {
    const bool is_lookup = operation == "open" || operation == "stat";
    if (is_lookup && path.find("/objects/") != std::string::npos) ++object_access_count;
    return OkStatus();
  });
  ASSERT_OK(Sync(publisher_.Publish(releases)));
  EXPECT_LT(object_access_count, 25);
  file_system_.SetFaultHook(nullptr);
  EXPECT_OK(VerifyHead(*repository_));
}

TEST_F(RepositoryTest, CommitOpensNoCheckedCatalogUnlessAPurgeIsLater) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  const ObjectRef release = publisher_.WriteRelease(1);
  for (const uint64_t purge_revision : {0, 1}) {
    Reopen(std::to_string(purge_revision));
    for (const auto& [hash, bytes] : publisher_.objects().GetObjects()) {
      ASSERT_OK(repository_->objects().Put(hash, bytes));
    }
    ASSERT_OK(repository_->objects().Sync(0));
    bool was_opened = false;
    file_system_.SetFaultHook([&](std::string_view, const std::string& path) {
      was_opened |= path.ends_with(GetObjectPath(release.hash));
      return OkStatus();
    });
    const CheckedCatalogs checked{{{release, {}}}, purge_revision};
    ASSERT_OK(repository_->Commit(manifest, {.thread_count = 1, .checked_catalogs = &checked}));
    file_system_.SetFaultHook(nullptr);
    EXPECT_EQ(was_opened, purge_revision != 0);
    EXPECT_TRUE(repository_->IsComplete(release));
  }
}

TEST_F(RepositoryTest, CommitReadsNoCatalogWhoseReferencesAreCached) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  Reopen();
  for (const auto& [hash, bytes] : publisher_.objects().GetObjects()) {
    ASSERT_OK(repository_->objects().Put(hash, bytes));
    repository_->CacheReferences(MakeObjectRef(bytes), bytes);
  }
  ASSERT_OK(repository_->objects().Sync(0));
  const ObjectRef release = publisher_.WriteRelease(1);
  bool was_read = false;
  file_system_.SetFaultHook([&](std::string_view operation, const std::string& path) {
    was_read |= operation == "read" && path.ends_with(GetObjectPath(release.hash));
    return OkStatus();
  });
  ASSERT_OK(repository_->Commit(manifest));
  file_system_.SetFaultHook(nullptr);
  EXPECT_FALSE(was_read);
  EXPECT_TRUE(repository_->IsComplete(release));
}

TEST_F(RepositoryTest, CachedReferencesDoNotHideAnAbsentOrCorruptObject) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  const auto objects = publisher_.objects().GetObjects();
  for (const auto& [damaged_hash, damaged_bytes] : objects) {
    for (const bool is_absent : {false, true}) {
      Reopen(fmt::format("{}-{}", damaged_hash, is_absent));
      for (const auto& [hash, bytes] : objects) {
        repository_->CacheReferences(MakeObjectRef(bytes), bytes);
        if (hash == damaged_hash) continue;
        ASSERT_OK(repository_->objects().Put(hash, bytes));
      }
      if (!is_absent) {
        const std::string path = repository_->directory() + "/" + GetObjectPath(damaged_hash);
        std::filesystem::create_directories(GetParentPath(path));
        std::ofstream(path) << std::string(damaged_bytes.size(), '?');
      }
      EXPECT_FALSE(repository_->Commit(manifest).ok());
      ASSERT_OK(Sync(manifest));
      EXPECT_OK(VerifyHead(*repository_));
    }
  }
}

TEST_F(RepositoryTest, CommitOnUnflushedCopySurvivesPowerLoss) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  for (const auto& [hash, bytes] : publisher_.objects().GetObjects()) {
    const std::string path = directory_.GetPath("repository/" + GetObjectPath(hash));
    ASSERT_OK(file_system_.CreateDirectories(GetParentPath(path)));
    ASSERT_OK(file_system_.OpenFile(path, OpenMode::kCreateNew).value()->WriteAt(0, bytes));
  }
  Reopen();
  ASSERT_OK(Sync(manifest));
  repository_.reset();
  file_system_.SimulatePowerLoss();
  Reopen();
  ASSERT_NE(repository_->GetHead(), nullptr);
  EXPECT_OK(VerifyHead(*repository_));
}

TEST_F(RepositoryTest, EveryManifestHasLaterMtimeInSeconds) {
  Reopen();
  int64_t previous_seconds = 0;
  for (int seed = 0; seed < 5; ++seed) {
    ASSERT_OK(Sync(publisher_.Publish({{"a", seed}})));
    const FileInfo info = file_system_.GetFileInfo(repository_->directory() + "/manifest").value();
    const int64_t seconds = info.mtime_ns / 1'000'000'000;
    EXPECT_GT(seconds, std::exchange(previous_seconds, seconds));
  }
}

TEST_F(RepositoryTest, PowerLossAtAnyStepLeavesCompleteRevisionAndSyncResumes) {
  const std::string first = publisher_.Publish({{"a", 1}});
  const std::string second = publisher_.Publish({{"a", 1}, {"b", 2}});
  bool has_succeeded = false;
  for (int step = 0; !has_succeeded; ++step) {
    SCOPED_TRACE(step);
    const std::string name = std::to_string(step);
    Reopen(name);
    ASSERT_OK(Sync(first));
    file_system_.FailAfter(step, UnavailableError("power loss"));
    has_succeeded = Sync(second).ok();
    repository_.reset();
    file_system_.SimulatePowerLoss(step % 3 == 0 ? 0 : step);
    Reopen(name);
    ASSERT_OK(VerifyHead(*repository_));
    if (has_succeeded) {
      EXPECT_EQ(repository_->GetHead()->text, second);
    }
    ASSERT_OK(Sync(second));
    ASSERT_OK(VerifyHead(*repository_));
  }
}

TEST_F(RepositoryTest, SingleFailureAtAnyStepIsNeverIgnored) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  bool has_failed = true;
  for (int step = 0; has_failed; ++step) {
    SCOPED_TRACE(step);
    const std::string name = std::to_string(step);
    Reopen(name);
    int operation_count = 0;
    file_system_.SetFaultHook([&](std::string_view, const std::string&) {
      return operation_count++ == step ? ResourceExhaustedError("disk full") : OkStatus();
    });
    const bool is_committed = Sync(manifest).ok();
    repository_.reset();
    has_failed = operation_count > step;
    file_system_.SimulatePowerLoss();
    Reopen(name);
    if (is_committed || repository_->GetHead() != nullptr) {
      ASSERT_OK(VerifyHead(*repository_));
    }
  }
}

TEST_F(RepositoryTest, RestoredCopyIsDetectedAndCheckedAgain) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  Reopen();
  ASSERT_OK(Sync(manifest));
  Reopen();
  EXPECT_FALSE(repository_->IsRestoredCopy());

  std::filesystem::copy(repository_->directory(), directory_.GetPath("copy"),
                        std::filesystem::copy_options::recursive);
  std::filesystem::remove(
      directory_.GetPath("copy/" + GetObjectPath(publisher_.WriteRelease(1).hash)));
  Reopen("copy");
  Reopen("copy");
  EXPECT_TRUE(repository_->IsRestoredCopy());
  EXPECT_THAT(repository_->Commit(manifest), HasError(StatusCode::kNotFound, ""));
  ASSERT_OK(Sync(manifest));
  repository_->MarkCaughtUp();
  Reopen("copy");
  EXPECT_FALSE(repository_->IsRestoredCopy());
  EXPECT_OK(VerifyHead(*repository_));
}

TEST_F(RepositoryTest, CorruptManifestCountsAsNone) {
  const std::string manifest = publisher_.Publish({{"a", 1}});
  Reopen();
  ASSERT_OK(Sync(manifest));
  std::ofstream(repository_->directory() + "/manifest") << manifest.substr(0, 100);
  Reopen();
  EXPECT_EQ(repository_->GetHead(), nullptr);
  EXPECT_OK(repository_->Commit(manifest));
}

}  // namespace
}  // namespace zenith
