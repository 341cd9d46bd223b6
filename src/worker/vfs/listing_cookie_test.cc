#include "worker/vfs/listing_cookie.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(ListingCookieTest, CompactOffsetHas31BitsAndKeepsItsFields) {
  for (uint32_t nonce = 0; nonce <= ListingCookie::kMaxNonce; ++nonce) {
    for (const uint32_t version : {0U, 1U, 0x5a5aU, ListingCookie::kFullVersionMask}) {
      const ListingCookie cookie = {.format = ListingCookie::Format::kCompact,
                                    .index = ListingCookie::kMaxCompactIndex,
                                    .nonce = nonce,
                                    .version = version};
      ASSERT_LE(cookie.Encode(), INT32_MAX);
      const ListingCookie decoded = ListingCookie::Decode(cookie.Encode(), /*is_live=*/true);
      EXPECT_EQ(decoded.index, cookie.index);
      EXPECT_EQ(decoded.nonce, nonce);
      EXPECT_EQ(decoded.version_mask, nonce == 0 ? ListingCookie::kFullVersionMask : 0x3ffU);
      EXPECT_EQ(decoded.version, version & decoded.version_mask);
      EXPECT_EQ(decoded.HasVersion(version), nonce == 0);
      EXPECT_FALSE(decoded.HasVersion(version + 1));
      EXPECT_EQ(decoded.Encode(), cookie.Encode());
    }
  }
}

TEST(ListingCookieTest, WideOffsetKeepsItsLayoutAcrossReloads) {
  constexpr uint64_t kOffset = uint64_t{9} << 47 | uint64_t{100} << 40 | uint64_t{12} << 27 | 3;
  const ListingCookie cookie = ListingCookie::Decode(kOffset, /*is_live=*/true);
  EXPECT_EQ(std::tuple(cookie.index, cookie.page_word_count, cookie.nonce, cookie.version),
            std::tuple(3U, 12U, 100U, 9U));
  EXPECT_EQ(cookie.Encode(), kOffset);
  EXPECT_EQ(ListingCookie::Decode(kOffset, /*is_live=*/false).Encode(), 3);
}

}  // namespace
}  // namespace zenith
