#include "replica/epoch_store.h"

#include "base/testing/faulty_file_system.h"
#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "replica/node_status.h"
#include "replica/testing/test_publisher.h"

namespace zenith {
namespace {

class EpochStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(origin_->Commit(publisher_.Publish({}), publisher_.GetSyncOptions()));
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  TestPublisher publisher_;
  const std::unique_ptr<Repository> origin_ =
      Repository::Open(&file_system_, directory_.GetPath("origin")).value();
  const std::unique_ptr<Repository> replica_ =
      Repository::Open(&file_system_, directory_.GetPath("replica")).value();
  const EpochOffer offer_{
      {.id = 7, .first_revision = 1, .limit = 1000}, {"http://a", "http://b"}, "instance"};
};

TEST_F(EpochStoreTest, AcceptedRecordSurvivesPowerLoss) {
  EXPECT_TRUE(EpochStore(replica_.get()).Accept(offer_).value());
  file_system_.SimulatePowerLoss();
  EXPECT_EQ(EpochStore(replica_.get()).GetEpoch(), offer_.epoch);
}

TEST_F(EpochStoreTest, ReadsGoldenRecordAndIgnoresCorruptOne) {
  ASSERT_OK(EpochStore(replica_.get()).Store(offer_));
  const std::string path = replica_->state_directory() + "/epoch";
  std::string text = LoadGoldenFile("epoch.v1", ReadFile(file_system_, path, kKiB).value());
  ASSERT_OK(WriteFileDurably(file_system_, path, text));
  EXPECT_EQ(EpochStore(replica_.get()).GetEpoch(), offer_.epoch);
  EXPECT_EQ(EpochStore(replica_.get()).GetReplicaUrls(), offer_.replica_urls);
  text.replace(text.rfind("1000"), 4, "1001");
  ASSERT_OK(WriteFileDurably(file_system_, path, text));
  EXPECT_EQ(EpochStore(replica_.get()).GetEpoch(), std::nullopt);
}

TEST_F(EpochStoreTest, RefusesRivalEpochAndHugeLimit) {
  EpochStore store(replica_.get());
  ASSERT_OK(store.Accept(offer_));
  EXPECT_FALSE(store.Accept({{.id = 8, .limit = 2000, .replaceable_limit = 999}}).value());
  EXPECT_THAT(store.Accept({{.id = 8, .limit = kMaxEpochLimit, .replaceable_limit = 1000}}),
              HasError(StatusCode::kInvalidArgument, "exceeds"));
  EXPECT_EQ(store.GetEpoch(), offer_.epoch);
}

TEST_F(EpochStoreTest, EmptyReplicaAcceptsOffersOnlyFromSigningKey) {
  const PublicKey root = publisher_.root_key().public_key();
  const std::string genuine = EncodeEpochOffer(offer_, *origin_, publisher_.signing_key()).value();
  EXPECT_EQ(VerifyEpochOffer(genuine, *replica_, root).value().admitted_instance, "instance");

  const PrivateKey other_key = PrivateKey::Generate();
  const std::string forged = EncodeEpochOffer(offer_, *origin_, other_key).value();
  EXPECT_THAT(VerifyEpochOffer(forged, *replica_, root),
              HasError(StatusCode::kUnauthenticated, "not a signing key"));
  EXPECT_FALSE(VerifyEpochOffer(genuine, *replica_, other_key.public_key()).ok());
  for (size_t index = 0; index < genuine.size(); index += 13) {
    std::string corrupt = genuine;
    corrupt[index] ^= 1;
    EXPECT_FALSE(VerifyEpochOffer(corrupt, *replica_, root).ok()) << index;
  }
}

TEST_F(EpochStoreTest, StatusIsRefusedIfCorruptOrReplayed) {
  const NodeStatus status{.role = "replica",
                          .manifest = origin_->GetHead()->text,
                          .epoch = offer_.epoch,
                          .lag_seconds = 0.1};
  const std::string json = EncodeNodeStatus(status, "first");
  EXPECT_EQ(DecodeNodeStatus(json, "first").value().revision, 0);
  EXPECT_THAT(DecodeNodeStatus(json, "second"), HasError(StatusCode::kDataLoss, "earlier request"));
  for (size_t index = 0; index < json.size(); ++index) {
    std::string corrupt = json;
    corrupt[index] ^= 1;
    EXPECT_FALSE(DecodeNodeStatus(corrupt, "first").ok()) << corrupt;
  }
  EXPECT_FALSE(DecodeNodeStatus(std::string(200'000, '[') + std::string(200'000, ']'), "").ok());
}

}  // namespace
}  // namespace zenith
