#include "origin/key_list_edits.h"

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

class KeyListEditsTest : public testing::Test {
 protected:
  KeyListEditsTest() {
    list_.repository_name = "test";
    list_.root_key = root_key_.public_key();
    list_.signing_keys = {signing_key_};
    list_.publisher_keys = {{publisher_key_, "alice", {{"gcc"}}}};
  }

  const PrivateKey root_key_ = PrivateKey::Generate();
  const PublicKey signing_key_ = PrivateKey::Generate().public_key();
  const PublicKey publisher_key_ = PrivateKey::Generate().public_key();
  const PrivateKey new_key_ = PrivateKey::Generate();
  KeyList list_;
};

TEST_F(KeyListEditsTest, AKeyHasOnlyOneRole) {
  EXPECT_THAT(AddSigningKey(list_, publisher_key_),
              HasError(StatusCode::kAlreadyExists, "publisher"));
  EXPECT_THAT(AddPublisherKey(list_, {list_.root_key, "bob", {{}}}),
              HasError(StatusCode::kAlreadyExists, "root"));
  EXPECT_THAT(ReplaceRootKey(list_, signing_key_), HasError(StatusCode::kAlreadyExists, "signing"));
}

TEST_F(KeyListEditsTest, TheLastSigningKeyStaysAndARevokedOneNeverReturns) {
  EXPECT_THAT(RevokeKey(list_, signing_key_, 7), HasError(StatusCode::kFailedPrecondition, "only"));
  ASSERT_OK(AddSigningKey(list_, new_key_.public_key()));
  ASSERT_OK(RevokeKey(list_, signing_key_, 7));
  EXPECT_THAT(list_.revoked_signing_keys, testing::ElementsAre(RevokedSigningKey{signing_key_, 7}));
  EXPECT_THAT(AddSigningKey(list_, signing_key_), HasError(StatusCode::kAlreadyExists, "revoked"));
}

TEST_F(KeyListEditsTest, AReplacedPublisherKeyKeepsItsNameAndPrefixes) {
  ASSERT_OK(ReplacePublisherKey(list_, publisher_key_, new_key_.public_key()));
  EXPECT_THAT(list_.publisher_keys,
              testing::ElementsAre(PublisherKey{new_key_.public_key(), "alice", {{"gcc"}}}));
}

TEST_F(KeyListEditsTest, ARootRotationAndTheListAfterItAreValidSuccessors) {
  KeyList second = MakeNextKeyList(list_, MakeObjectRef(EncodeKeyList(list_, root_key_)));
  ASSERT_OK(ReplaceRootKey(second, new_key_.public_key()));
  EXPECT_OK(ValidateKeyListSuccession(list_, second));
  const std::string bytes = EncodeKeyList(second, new_key_, &root_key_);
  EXPECT_OK(DecodeKeyList(bytes));
  EXPECT_OK(ValidateKeyListSuccession(second, MakeNextKeyList(second, MakeObjectRef(bytes))));
}

TEST(ChangeReplicasTest, RecordsRemovalsAndAlwaysRaisesTheSerial) {
  PublishedReplicas replicas;
  EXPECT_OK(ChangeReplicas(replicas, {"http://a", "http://b", "http://a"}, {}, 100));
  EXPECT_EQ(replicas, (PublishedReplicas{100, {"http://a", "http://b"}, {}}));
  EXPECT_OK(ChangeReplicas(replicas, {}, {"http://a"}, /*unix_seconds=*/5));
  EXPECT_EQ(replicas, (PublishedReplicas{101, {"http://b"}, {"http://a"}}));
  EXPECT_OK(ChangeReplicas(replicas, {"http://a"}, {"http://b"}, 200));
  EXPECT_EQ(replicas, (PublishedReplicas{200, {"http://a"}, {"http://b"}}));
  EXPECT_THAT(ChangeReplicas(replicas, {}, {"http://c"}, 0),
              HasError(StatusCode::kNotFound, "http://c"));
  EXPECT_THAT(ChangeReplicas(replicas, {}, {"http://a"}, 0),
              HasError(StatusCode::kFailedPrecondition, "0 replicas"));
}

}  // namespace
}  // namespace zenith
