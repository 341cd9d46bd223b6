#include "replica/epoch_offer_message.h"

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "replica/signed_message.h"
#include "replica/testing/test_publisher.h"
#include "replica/verified_head.h"
#include "replication/node_status.h"

namespace zenith {
namespace {

class EpochOfferTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(origin_->Commit(publisher_.Publish({}), publisher_.GetSyncOptions()));
  }

  // Commits a successor of the key list of `repository` that names only the given keys.
  void ChangeKeys(Repository& repository, const PrivateKey& root_key, const PrivateKey& signing_key,
                  const PrivateKey* previous_root_key = nullptr) {
    Manifest manifest = repository.GetHead()->manifest;
    KeyList list{.repository_name = manifest.repository_name,
                 .number = ++manifest.key_list_number,
                 .previous = manifest.key_list,
                 .root_key = root_key.public_key(),
                 .signing_keys = {signing_key.public_key()}};
    if (previous_root_key != nullptr) list.previous_root_key = previous_root_key->public_key();
    manifest.key_list = WriteObject(publisher_.objects().GetWriter(),
                                    EncodeKeyList(list, root_key, previous_root_key))
                            .value();
    ++manifest.revision;
    ASSERT_OK(
        repository.Commit(EncodeManifest(manifest, signing_key), publisher_.GetSyncOptions()));
  }

  Status VerifyOfferOf(const PrivateKey& signing_key) {
    return VerifyEpochOffer(EncodeEpochOffer(offer_, *origin_, signing_key).value(), *replica_,
                            publisher_.root_key().public_key())
        .status();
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

TEST_F(EpochOfferTest, EmptyReplicaAcceptsOffersOnlyFromSigningKey) {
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

TEST_F(EpochOfferTest, RetiredRootKeyAuthorizesNoOffer) {
  const PrivateKey& old_root = publisher_.root_key();
  const PrivateKey new_root = PrivateKey::Generate();
  const std::string first_manifest = origin_->GetHead()->text;
  ASSERT_OK(replica_->Commit(first_manifest, publisher_.GetSyncOptions()));
  ChangeKeys(*replica_, new_root, publisher_.signing_key(), &old_root);
  EXPECT_OK(VerifyOfferOf(publisher_.signing_key())) << "an origin that is behind";

  const PrivateKey other_key = PrivateKey::Generate();
  for (int count = 0; count < 2; ++count) {
    ChangeKeys(*origin_, old_root, other_key);
    EXPECT_THAT(GetMessage(VerifyOfferOf(other_key)), testing::HasSubstr("retired root"));
  }

  // The replica follows an origin that has lost the rotation.
  const ObjectLoader loader = publisher_.objects().GetLoader();
  VerifiedManifest reverted =
      VerifyManifest(first_manifest, old_root.public_key(), nullptr, loader).value();
  reverted.lost_rotation_chain =
      VerifyManifest(replica_->GetHead()->text, old_root.public_key(), nullptr, loader)
          ->key_list_chain;
  ASSERT_OK(RecordLostKeyChanges(*replica_, reverted));
  ASSERT_OK(replica_->Commit(first_manifest));
  EXPECT_THAT(GetMessage(VerifyOfferOf(other_key)), testing::HasSubstr("retired root"));

  ASSERT_OK(origin_->Commit(first_manifest));
  ChangeKeys(*origin_, new_root, other_key, &old_root);
  EXPECT_OK(VerifyOfferOf(other_key)) << "the repeated rotation";
}

TEST_F(EpochOfferTest, EmptyReplicaFollowsRotationsOfTheRootKey) {
  const PrivateKey second_root = PrivateKey::Generate();
  const PrivateKey third_root = PrivateKey::Generate();
  const PrivateKey key = PrivateKey::Generate();
  ChangeKeys(*origin_, second_root, key, &publisher_.root_key());
  ChangeKeys(*origin_, third_root, key, &second_root);
  ChangeKeys(*origin_, third_root, key);
  EXPECT_OK(VerifyOfferOf(key));
}

TEST_F(EpochOfferTest, ReplicaWhoseHeadPredatesItsTrustedKeyAcceptsOffers) {
  ASSERT_OK(replica_->Commit(origin_->GetHead()->text, publisher_.GetSyncOptions()));
  const PrivateKey new_root = PrivateKey::Generate();
  const PrivateKey new_key = PrivateKey::Generate();
  const auto verify_offer_of = [&](const PrivateKey& key) {
    const std::string message = EncodeEpochOffer(offer_, *origin_, key).value();
    return VerifyEpochOffer(message, *replica_, new_root.public_key()).status();
  };
  EXPECT_FALSE(verify_offer_of(publisher_.signing_key()).ok()) << "before the rotation";
  ChangeKeys(*origin_, new_root, new_key, &publisher_.root_key());
  EXPECT_OK(verify_offer_of(new_key));
  EXPECT_THAT(verify_offer_of(publisher_.signing_key()),
              HasError(StatusCode::kUnauthenticated, "not a signing key"));
}

TEST_F(EpochOfferTest, RefusesOfferWithTooManyValuesBeforeParsingIt) {
  std::string payload = "[{}";
  for (int index = 0; index < 100'000; ++index) payload += ",{}";
  const std::string message =
      EncodeSignedMessage("zenith-epoch 1", payload + "]", PrivateKey::Generate());
  EXPECT_THAT(VerifyEpochOffer(message, *replica_, publisher_.root_key().public_key()),
              HasError(StatusCode::kDataLoss, "more than 65536 values"));
}

TEST_F(EpochOfferTest, StatusIsRefusedIfCorruptOrReplayed) {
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
