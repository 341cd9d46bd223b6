#include "format/signed_timestamp.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

TEST(SignedTimestampTest, VerifiesOnlyForItsManifestAndAPermittedKey) {
  const PrivateKey key = PrivateKey::FromSeed(std::string(kKeySize, 's'));
  KeyList list{.signing_keys = {key.public_key()}};
  const std::string bytes =
      LoadGoldenFile("timestamp.v1", EncodeTimestamp("manifest", 1'800'000'000, key));
  EXPECT_EQ(VerifyTimestamp(bytes, "manifest", list).value().issue_unix_seconds, 1'800'000'000);
  EXPECT_FALSE(VerifyTimestamp(bytes, "other manifest", list).ok());
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(VerifyTimestamp(changed, "manifest", list).ok()) << index;
  }
  list.revoked_signing_keys = {{key.public_key(), 1}};
  EXPECT_THAT(VerifyTimestamp(bytes, "manifest", list),
              HasError(StatusCode::kUnauthenticated, "does not permit"));
}

TEST(SignedTimestampTest, SelectorIgnoresAFrozenSourceAndFollowsAClockThatIsSetBack) {
  TimestampSelector selector;
  const auto offer_time = [&](int64_t issue_unix_seconds, Duration elapsed) {
    selector.OfferTimestamp({MakeObjectRef("manifest"), issue_unix_seconds},
                            MonotonicTime() + elapsed);
    return selector.newest()->issue_unix_seconds;
  };
  EXPECT_EQ(offer_time(100, 0s), 100);
  EXPECT_EQ(offer_time(9000, 1s), 9000);
  EXPECT_EQ(offer_time(500, 2s), 9000);
  EXPECT_EQ(offer_time(100, 60s), 9000);
  EXPECT_EQ(offer_time(560, 62s), 560);
  EXPECT_EQ(offer_time(9000, 63s), 560);
}

}  // namespace
}  // namespace zenith
