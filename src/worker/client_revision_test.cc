#include <atomic>
#include <filesystem>
#include <fstream>

#include "base/testing/faulty_file_system.h"
#include "worker/revision/trust_store.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

class ClientRevisionTest : public ClientFixture {
 protected:
  bool WaitForRevision(uint64_t number) {
    return WaitUntil([&] { return client_->GetAdoptedRevision().number == number; });
  }

  FakeServer other_replica_{repository_};
};

TEST_F(ClientRevisionTest, AdoptsNewRevisionsAndReportsThem) {
  Publish({{"file", "one"}});
  ASSERT_OK(OpenClient());
  std::atomic<uint64_t> reported = 0;
  client_->SetAdoptionCallback([&](const Revision& revision) { reported = revision.number; });
  Publish({{"file", "two"}});
  ASSERT_TRUE(WaitUntil([&] { return reported == 2; }));
  EXPECT_EQ(ReadFile("file").value(), "two");
  client_.reset();
}

TEST_F(ClientRevisionTest, StartsFromTheHighestRevisionOnOffer) {
  replica_.SetManifest(BuildRevision({{"file", "old"}}));
  other_replica_.SetManifest(BuildRevision({{"file", "new"}}));
  options_.fetch.replica_urls = {replica_.url() + "," + other_replica_.url()};
  ASSERT_OK(OpenClient());
  EXPECT_EQ(client_->GetAdoptedRevision().number, 2);
  ASSERT_OK(client_->Refresh());
  EXPECT_EQ(client_->GetStatus()["preferred_replica"], other_replica_.url());
}

TEST_F(ClientRevisionTest, StartsDespiteAPausedReplica) {
  other_replica_.SetManifest(BuildRevision({}));
  replica_.Pause();
  options_.fetch.replica_urls.push_back(other_replica_.url());
  EXPECT_OK(OpenClient());
}

TEST_F(ClientRevisionTest, FrozenPreferredReplicaHoldsNobodyBack) {
  repository_.lifetime_seconds = 1;
  const std::string first = BuildRevision({});
  replica_.SetManifest(first);
  other_replica_.SetManifest(first);
  options_.fetch.replica_urls.push_back(other_replica_.url());
  ASSERT_OK(OpenClient());
  other_replica_.SetManifest(BuildRevision({{"file", "new"}}));
  EXPECT_TRUE(WaitForRevision(2));
}

TEST_F(ClientRevisionTest, BypassesACacheThatServesAnExpiredManifest) {
  repository_.lifetime_seconds = 1;
  Publish({});
  UseProxy();
  ASSERT_OK(OpenClient());
  proxy_.SetFault([fresh = BuildRevision({{"file", "new"}})](const HttpRequest& request,
                                                             HttpResponse& response) {
    if (request.path != kManifestUrlPath) return true;
    if (request.headers.GetCacheDirective("no-cache")) {
      response.body = HttpBody::FromString(fresh);
    } else {
      response.headers.Set("Age", "500");
    }
    return true;
  });
  EXPECT_TRUE(WaitForRevision(2));
}

TEST_F(ClientRevisionTest, NeverGoesBackwardsEvenAcrossARestart) {
  const std::string old_manifest = BuildRevision({{"file", "old"}});
  Publish({{"file", "new"}});
  ASSERT_OK(OpenClient());
  replica_.SetManifest(old_manifest);
  EXPECT_EQ(client_->Refresh().value().number, 2);
  ASSERT_OK(OpenClient());
  EXPECT_EQ(ReadFile("file").value(), "new");
}

TEST_F(ClientRevisionTest, RefusesUntrustedAndMalformedManifests) {
  Publish({});
  const PublicKey trusted_root = options_.trusted_root;
  options_.trusted_root = PrivateKey::Generate().public_key();
  EXPECT_THAT(OpenClient(), HasError(StatusCode::kUnauthenticated, "trusted root key"));

  options_.trusted_root = trusted_root;
  ASSERT_OK(OpenClient());
  std::string forged = BuildRevision({{"file", "forged"}});
  forged[forged.size() / 2] ^= 1;
  replica_.SetManifest(forged);
  EXPECT_FALSE(client_->Refresh().ok());
  EXPECT_EQ(client_->GetAdoptedRevision().number, 1);
}

TEST_F(ClientRevisionTest, DoesNotAdoptARevisionWhoseRootIsUnavailable) {
  Publish({});
  ASSERT_OK(OpenClient());
  replica_.SetManifest(repository_.SignManifest(2, MakeObjectRef("missing")));
  EXPECT_THAT(client_->Refresh(), HasError(StatusCode::kUnavailable, "cannot adopt revision 2"));
  EXPECT_EQ(client_->GetAdoptedRevision().number, 1);
}

TEST_F(ClientRevisionTest, RootCatalogIsOnDiskWhenItsRevisionIsAdopted) {
  Publish({});
  ASSERT_OK(OpenClient());
  // What a crash at the moment of the adoption would leave.
  const std::string cache_copy = directory_.GetPath("cache-copy");
  std::atomic<bool> is_copied = false;
  client_->SetAdoptionCallback([&](const Revision&) {
    std::filesystem::copy(options_.cache_directory, cache_copy,
                          std::filesystem::copy_options::recursive);
    is_copied = true;
  });
  Publish({{"file", "content"}});
  ASSERT_TRUE(WaitUntil([&] { return is_copied.load(); }));
  client_.reset();

  replica_.Pause();
  options_.cache_directory = cache_copy;
  options_.start_from_record = true;
  ASSERT_OK(OpenClient());
  EXPECT_OK(LookUp("file"));
}

TEST_F(ClientRevisionTest, CatalogsInUseStayOnDiskWhileBlocksAreEvicted) {
  options_.cache_bytes = 2 * kMiB;
  options_.enable_speculation = false;
  TestFiles files;
  for (int index = 0; index < 100; ++index) {
    files[std::to_string(index)] = GenerateRandomBytes(64 * kKiB);
  }
  Publish(files);
  ASSERT_OK(OpenClient());
  for (const auto& [path, content] : files) ASSERT_OK(ReadFile(path));
  client_.reset();

  replica_.Pause();
  options_.start_from_record = true;
  ASSERT_OK(OpenClient());
  ASSERT_OK_AND_ASSIGN(const std::string content, ReadFile(files.rbegin()->first));
  EXPECT_TRUE(content == files.rbegin()->second);
}

TEST_F(ClientRevisionTest, RevocationVoidsAForgedHighRevision) {
  Publish({{"file", "genuine"}});
  ASSERT_OK(OpenClient());
  const Revision genuine = client_->GetAdoptedRevision();
  const std::string forged_manifest = repository_.SignManifest(1'000'000, genuine.root);
  replica_.SetManifest(forged_manifest);
  ASSERT_EQ(client_->Refresh().value().number, 1'000'000);
  EXPECT_OK(client_->CheckRevocations());

  repository_.RevokeSigningKey(1);
  Publish({{"file", "recovered"}});
  ASSERT_TRUE(WaitForRevision(2));
  EXPECT_THAT(client_->CheckRevocations(), HasError(StatusCode::kFailedPrecondition, "1000000"));

  replica_.SetManifest(forged_manifest);
  ASSERT_OK(OpenClient());
  EXPECT_EQ(ReadFile("file").value(), "recovered");
  EXPECT_OK(client_->CheckRevocations());
}

TEST_F(ClientRevisionTest, LaterClientListsNoVoidedOrModifiedLogRecord) {
  const auto list_numbers = [&] {
    std::set<uint64_t> numbers;
    for (const Revision& revision : client_->ListLoggedRevisions()) numbers.insert(revision.number);
    return numbers;
  };
  Publish({{"file", "one"}});
  Publish({{"file", "two"}});
  Publish({{"file", "three"}});
  ASSERT_OK(OpenClient());
  ASSERT_OK(client_->FindRevision(1));
  ASSERT_OK_AND_ASSIGN(const Revision second, client_->FindRevision(2));
  replica_.SetManifest(repository_.SignManifest(100, second.root));
  ASSERT_OK(client_->Refresh());
  EXPECT_EQ(list_numbers(), (std::set<uint64_t>{1, 2, 3, 100}));
  repository_.RevokeSigningKey(3);
  Publish({{"file", "four"}});
  ASSERT_TRUE(WaitForRevision(4));
  client_.reset();
  // Revision 2 was looked up and not adopted, so its slot is RevisionLog::kSlotCount + 2.
  std::fstream(options_.cache_directory + "/trust/revisions/258").seekp(100) << "modified";

  ASSERT_OK(OpenClient());
  EXPECT_TRUE(WaitUntil([&] { return list_numbers() == std::set<uint64_t>{1, 3, 4}; }));
}

TEST_F(ClientRevisionTest, FindsRevisionsByNumberAndTag) {
  Publish({{"file", "one"}}, "stable");
  ASSERT_OK(OpenClient());
  const Revision first = client_->GetAdoptedRevision();
  Publish({{"file", "two"}}, "testing");
  EXPECT_EQ(client_->FindTag("testing", /*user_id=*/0).value().revision.number, 2);
  EXPECT_EQ(client_->FindTag("stable", /*user_id=*/0).value().revision, first);
  EXPECT_EQ(client_->FindRevision(1).value(), first);
  EXPECT_THAT(client_->FindTag("other", /*user_id=*/0), HasError(StatusCode::kNotFound, "other"));
  EXPECT_THAT(client_->FindRevision(9), HasError(StatusCode::kNotFound, "9"));
}

TEST_F(ClientRevisionTest, RecordSurvivesAFailureAtEveryStepOfASave) {
  const auto verify = [&](const std::string& manifest) {
    return VerifyManifest(
               manifest, options_.trusted_root, nullptr,
               [&](const ObjectRef& object) { return repository_.FindObject(object.hash).value(); })
        .value();
  };
  const VerifiedManifest first = verify(BuildRevision({}));
  const VerifiedManifest second = verify(BuildRevision({}));
  for (int step = 0;; ++step) {
    const TemporaryDirectory directory;
    FaultyFileSystem file_system;
    TrustStore store(file_system, directory.GetPath("trust"), options_.trusted_root);
    ASSERT_OK(store.Save(first));
    file_system.SetFaultHook(
        [remaining = step](std::string_view operation, const std::string& path) mutable {
          if (remaining-- > 0) return OkStatus();
          if (operation == "write") std::filesystem::resize_file(path, 100);  // A torn write.
          return UnavailableError("power loss");
        });
    const bool is_saved = store.Save(second).ok();
    file_system.SimulatePowerLoss();
    ASSERT_OK_AND_ASSIGN(const auto record, store.Load());
    ASSERT_TRUE(record.has_value()) << "step " << step;
    EXPECT_GE(record->manifest.revision, is_saved ? 2 : 1) << "step " << step;
    if (is_saved) break;
  }
}

}  // namespace
}  // namespace zenith
