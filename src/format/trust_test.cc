#include "format/trust.h"

#include <map>

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

PrivateKey MakeKey(char seed) { return PrivateKey::FromSeed(std::string(kKeySize, seed)); }

class TrustTest : public ::testing::Test {
 protected:
  TrustTest() { StoreKeyList(root_); }

  void StoreKeyList(const PrivateKey& root, const PrivateKey* previous_root = nullptr) {
    const std::string bytes = EncodeKeyList(list_, root, previous_root);
    list_ref_ = MakeObjectRef(bytes);
    objects_[list_ref_] = bytes;
  }

  void BeginNextKeyList() {
    ++list_.number;
    list_.previous = list_ref_;
    list_.previous_root_key.reset();
  }

  void RotateRootKey() {
    BeginNextKeyList();
    list_.previous_root_key = root_.public_key();
    list_.root_key = new_root_.public_key();
    StoreKeyList(new_root_, &root_);
  }

  std::string SignManifest(uint64_t revision, const PrivateKey& key, const char* root = "root") {
    return EncodeManifest({"software", revision, MakeObjectRef(root), 1'800'000'000, 60, list_ref_,
                           list_.number, MakeObjectRef("index")},
                          key);
  }

  StatusOr<VerifiedManifest> Verify(const std::string& bytes,
                                    const VerifiedManifest* previous = nullptr) {
    return VerifyManifest(bytes, root_.public_key(), previous,
                          [this](const ObjectRef& ref) { return objects_.at(ref); });
  }

  StatusOr<VerifiedManifest> VerifyNext(const std::string& bytes, const VerifiedManifest& current) {
    return VerifyNextManifest(bytes, root_.public_key(), &current,
                              [this](const ObjectRef& ref) { return objects_.at(ref); });
  }

  // Returns whether a node that has recorded `current` moves to `bytes`.
  bool IsAdopted(const std::string& bytes, const VerifiedManifest& current) {
    const auto next = VerifyNext(bytes, current);
    return next.ok() && CompareManifests(*next, current) == ManifestOrder::kNewer;
  }

  const PrivateKey root_ = MakeKey('r');
  const PrivateKey new_root_ = MakeKey('n');
  const PrivateKey signer_ = MakeKey('s');
  const PrivateKey other_ = MakeKey('o');
  KeyList list_{
      .repository_name = "software",
      .root_key = root_.public_key(),
      .signing_keys = {signer_.public_key()},
      .publisher_keys = {{MakeKey('p').public_key(), "release team", {{}, {"a b", "c"}}}}};
  ObjectRef list_ref_;
  std::map<ObjectRef, std::string> objects_;
};

TEST_F(TrustTest, DecodesGoldenFiles) {
  list_.revoked_signing_keys = {{other_.public_key(), 3}};
  RotateRootKey();
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest expected, Verify(SignManifest(7, signer_)));
  EXPECT_TRUE(*DecodeKeyList(LoadGoldenFile("key_list.v1", objects_[list_ref_])) == list_);
  EXPECT_TRUE(*DecodeManifest(LoadGoldenFile("manifest.v1", expected.bytes)) == expected.manifest);
  const std::string record = LoadGoldenFile("trust_record.v1", EncodeTrustRecord(expected));
  EXPECT_EQ(DecodeTrustRecord(record, root_.public_key())->manifest.revision, 7);
  EXPECT_OK(DecodeTrustRecord(record, new_root_.public_key()));
  EXPECT_THAT(DecodeTrustRecord(record, other_.public_key()),
              HasError(StatusCode::kUnauthenticated, "trusted root key"));
}

TEST_F(TrustTest, RefusesEveryChangedByteAndTruncationOfManifest) {
  const std::string bytes = SignManifest(1, signer_);
  ASSERT_OK(Verify(bytes));
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string changed = bytes;
    changed[i] ^= 1;
    EXPECT_FALSE(Verify(changed).ok()) << i;
    EXPECT_FALSE(Verify(bytes.substr(0, i)).ok()) << i;
  }
  EXPECT_FALSE(Verify(bytes + "revision 2\n").ok());
}

TEST_F(TrustTest, OriginKeepsAFormerRootKeyInReachUntilTheNextRotation) {
  const auto check_list = [this] {
    return CheckFormerRootKeysStayInReach(
        objects_[list_ref_], [this](const ObjectRef& ref) { return objects_.at(ref); });
  };
  // Returns the check of the last of `count` new lists. Each may add or remove a signing key.
  const auto add_lists = [&](int count, const PrivateKey& root, bool changes_signing_keys) {
    for (; count > 0; --count) {
      BeginNextKeyList();
      if (changes_signing_keys) {
        list_.signing_keys.resize(3 - list_.signing_keys.size(), other_.public_key());
      }
      StoreKeyList(root);
    }
    return check_list();
  };
  EXPECT_OK(add_lists(1100, root_, false)) << "without a rotation";
  RotateRootKey();
  EXPECT_OK(add_lists(894, new_root_, false));
  EXPECT_THAT(add_lists(1, new_root_, false),
              HasError(StatusCode::kFailedPrecondition, "rotate the root key again"));
  EXPECT_OK(add_lists(127, new_root_, true));
  EXPECT_OK(Verify(SignManifest(1, signer_)));
  const auto accepted = std::pair(list_, list_ref_);
  EXPECT_FALSE(add_lists(1, new_root_, true).ok());
  EXPECT_THAT(Verify(SignManifest(1, signer_)), HasError(StatusCode::kUnauthenticated, "newest"));

  std::tie(list_, list_ref_) = accepted;
  const PrivateKey third_root = MakeKey('t');
  BeginNextKeyList();
  list_.previous_root_key = std::exchange(list_.root_key, third_root.public_key());
  StoreKeyList(third_root, &new_root_);
  EXPECT_OK(check_list());
  EXPECT_OK(add_lists(1, third_root, false));
}

TEST_F(TrustTest, OriginAcceptsAKeyListAfterItHasLostAnOldOne) {
  BeginNextKeyList();
  StoreKeyList(root_);
  const auto check_list = [this](const Status& error) {
    return CheckFormerRootKeysStayInReach(
        objects_[list_ref_], [&](const ObjectRef&) -> StatusOr<std::string> { return error; });
  };
  EXPECT_OK(check_list(NotFoundError("absent")));
  EXPECT_OK(check_list(DataLossError("corrupt")));
  EXPECT_THAT(check_list(UnavailableError("EIO")), HasError(StatusCode::kUnavailable, "EIO"));
}

TEST_F(TrustTest, RefusesUnlistedSigningKey) {
  EXPECT_THAT(Verify(SignManifest(1, other_)),
              HasError(StatusCode::kUnauthenticated, "not permit"));
}

TEST_F(TrustTest, RefusesKeyListThatOnlyClaimsTheRootKey) {
  StoreKeyList(other_);
  EXPECT_THAT(Verify(SignManifest(1, signer_)), HasError(StatusCode::kDataLoss, "signers"));
}

TEST_F(TrustTest, RefusesNewRootKeyWithoutSignatureOfOldOne) {
  BeginNextKeyList();
  list_.root_key = other_.public_key();
  StoreKeyList(other_);
  EXPECT_THAT(Verify(SignManifest(1, signer_)), HasError(StatusCode::kUnauthenticated, "root key"));
}

TEST_F(TrustTest, RefusesOlderListAndForkByRetiredRootKey) {
  const std::string old_manifest = SignManifest(100, signer_);
  const auto before_rotation = std::pair(list_, list_ref_);
  RotateRootKey();
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest current, Verify(SignManifest(2, signer_)));
  EXPECT_THAT(Verify(old_manifest, &current), HasError(StatusCode::kFailedPrecondition, "older"));
  std::tie(list_, list_ref_) = before_rotation;
  for (int i = 0; i < 3; ++i) {
    BeginNextKeyList();
    StoreKeyList(root_);
    EXPECT_THAT(Verify(SignManifest(9, signer_), &current),
                HasError(StatusCode::kUnauthenticated, "does not descend"));
  }
}

TEST_F(TrustTest, HigherRevisionReplacesALostKeyList) {
  const auto confirmed = std::pair(list_, list_ref_);
  BeginNextKeyList();
  StoreKeyList(root_);
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest lost, Verify(SignManifest(5, signer_)));
  std::tie(list_, list_ref_) = confirmed;
  for (int list_count = 0; list_count < 3; ++list_count) {
    EXPECT_FALSE(IsAdopted(SignManifest(4, signer_), lost));
    EXPECT_TRUE(IsAdopted(SignManifest(1001, signer_), lost));
    EXPECT_EQ(IsAdopted(SignManifest(1001, other_), lost), list_count > 0);
    BeginNextKeyList();
    list_.signing_keys = {signer_.public_key(), other_.public_key()};
    StoreKeyList(root_);
  }
}

TEST_F(TrustTest, RotationsOfBothKeysFollowARepeatedKeyList) {
  BeginNextKeyList();
  StoreKeyList(root_);
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest lost, Verify(SignManifest(5, signer_)));
  list_.publisher_keys.clear();
  StoreKeyList(root_);
  list_.signing_keys = {other_.public_key()};
  RotateRootKey();
  EXPECT_FALSE(IsAdopted(SignManifest(4, other_), lost));
  EXPECT_TRUE(IsAdopted(SignManifest(1001, other_), lost));
}

TEST_F(TrustTest, RetiredRootKeyIssuesNoListEvenAfterALostRotation) {
  const auto confirmed = std::pair(list_, list_ref_);
  RotateRootKey();
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest rotated, Verify(SignManifest(5, signer_)));
  std::tie(list_, list_ref_) = confirmed;
  EXPECT_FALSE(IsAdopted(SignManifest(4, signer_), rotated));
  VerifiedManifest recovered = rotated;
  for (const uint64_t revision : {1001, 1002}) {
    EXPECT_TRUE(IsAdopted(SignManifest(revision, signer_), recovered));
    ASSERT_OK_AND_ASSIGN(const auto next, VerifyNext(SignManifest(revision, signer_), recovered));
    ASSERT_OK_AND_ASSIGN(recovered, DecodeTrustRecord(EncodeTrustRecord(next), root_.public_key()));
  }
  for (int list_count = 0; list_count < 3; ++list_count) {
    BeginNextKeyList();
    list_.signing_keys = {signer_.public_key(), other_.public_key()};
    StoreKeyList(root_);
    for (const VerifiedManifest& current : {rotated, recovered}) {
      EXPECT_FALSE(IsAdopted(SignManifest(1003, signer_), current));
      EXPECT_FALSE(IsAdopted(SignManifest(1003, other_), current));
    }
  }
  RotateRootKey();
  EXPECT_TRUE(IsAdopted(SignManifest(1004, signer_), rotated));
  ASSERT_OK_AND_ASSIGN(const auto repeated, VerifyNext(SignManifest(1004, signer_), recovered));
  EXPECT_TRUE(repeated.lost_rotation_chain.empty());
}

TEST_F(TrustTest, LostRevocationHoldsUntilTheRootKeyNamesAnotherSigningKey) {
  const auto confirmed = std::pair(list_, list_ref_);
  const auto replace_signing_key = [&](const PrivateKey& key) {
    BeginNextKeyList();
    list_.signing_keys = {key.public_key()};
    list_.revoked_signing_keys = {{signer_.public_key(), 4}};
    StoreKeyList(root_);
  };
  replace_signing_key(other_);
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest lost, Verify(SignManifest(5, other_)));
  std::tie(list_, list_ref_) = confirmed;
  EXPECT_FALSE(IsAdopted(SignManifest(1001, signer_), lost));
  replace_signing_key(MakeKey('t'));
  EXPECT_TRUE(IsAdopted(SignManifest(1002, MakeKey('t')), lost));
}

TEST_F(TrustTest, LostRevocationOutlastsTheRevisionsOfAnotherKey) {
  list_.signing_keys = {signer_.public_key(), other_.public_key()};
  StoreKeyList(root_);
  const auto confirmed = std::pair(list_, list_ref_);
  const auto revoke_signer = [&](uint64_t last_valid_revision) {
    BeginNextKeyList();
    list_.signing_keys = {other_.public_key()};
    list_.revoked_signing_keys = {{signer_.public_key(), last_valid_revision}};
    StoreKeyList(root_);
  };
  revoke_signer(4);
  ASSERT_OK_AND_ASSIGN(VerifiedManifest current, Verify(SignManifest(5, other_)));
  std::tie(list_, list_ref_) = confirmed;
  for (const uint64_t revision : {1001, 1002}) {
    ASSERT_OK_AND_ASSIGN(const auto next, VerifyNext(SignManifest(revision, other_), current));
    ASSERT_OK_AND_ASSIGN(current, DecodeTrustRecord(EncodeTrustRecord(next), root_.public_key()));
    EXPECT_FALSE(IsAdopted(SignManifest(2000, signer_), current));
  }
  revoke_signer(1002);
  ASSERT_OK_AND_ASSIGN(const auto repeated, VerifyNext(SignManifest(1003, other_), current));
  EXPECT_TRUE(repeated.lost_revocations.empty());
}

TEST_F(TrustTest, LoadsNoKeyListThatIsAlreadyRecorded) {
  RotateRootKey();
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest current, Verify(SignManifest(1, signer_)));
  objects_.clear();
  EXPECT_OK(Verify(SignManifest(2, signer_), &current));
}

TEST_F(TrustTest, OrdersManifestsByRevision) {
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest current, Verify(SignManifest(5, signer_)));
  const auto compare = [&](uint64_t revision, const char* root) {
    return CompareManifests(*Verify(SignManifest(revision, signer_, root), &current), current);
  };
  EXPECT_EQ(compare(4, "root"), ManifestOrder::kOlder);
  EXPECT_EQ(compare(5, "root"), ManifestOrder::kSame);
  EXPECT_EQ(compare(5, "other"), ManifestOrder::kConflicting);
  EXPECT_EQ(compare(6, "root"), ManifestOrder::kNewer);
}

TEST_F(TrustTest, RevocationVoidsOnlyLaterRevisionsOfThatKey) {
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest genuine, Verify(SignManifest(5, signer_)));
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest forged, Verify(SignManifest(1'000'000, signer_)));
  BeginNextKeyList();
  list_.signing_keys = {other_.public_key()};
  list_.revoked_signing_keys = {{signer_.public_key(), 5}};
  StoreKeyList(root_);
  ASSERT_OK_AND_ASSIGN(const VerifiedManifest next, Verify(SignManifest(6, other_), &forged));
  EXPECT_EQ(CompareManifests(next, forged), ManifestOrder::kVoidsCurrent);
  EXPECT_EQ(CompareManifests(next, genuine), ManifestOrder::kNewer);
  EXPECT_EQ(CompareManifests(forged, next), ManifestOrder::kOlder);
}

}  // namespace
}  // namespace zenith
