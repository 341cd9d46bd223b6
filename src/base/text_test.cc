#include "base/text.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/byte_stream.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

RC_GTEST_PROP(TextTest, EncodingsRoundTrip, (const std::string& bytes)) {
  RC_ASSERT(*DecodeHex(EncodeHex(bytes)) == bytes);
  RC_ASSERT(*PercentDecode(PercentEncode(bytes)) == bytes);
}

RC_GTEST_PROP(TextTest, QuotedTextHasNoControlCharacter, (const std::string& bytes)) {
  RC_ASSERT(EscapeControlCharacters(Quote(bytes)) == Quote(bytes));
}

RC_GTEST_PROP(ByteStreamTest, VarintsRoundTrip, (uint64_t number, int64_t signed_number)) {
  ByteWriter writer;
  writer.WriteVarint(number);
  writer.WriteSignedVarint(signed_number);
  ByteReader reader(writer.bytes());
  RC_ASSERT(reader.ReadVarint() == number);
  RC_ASSERT(reader.ReadSignedVarint() == signed_number);
  RC_ASSERT(reader.IsFullyConsumed());
}

TEST(TextTest, QuotesEveryInvalidUtf8Suffix) {
  EXPECT_EQ(Quote("caf\xc3\xa9\n"), "\"caf\xc3\xa9\\x0a\"");
  EXPECT_EQ(Quote("a\xf0"), "\"a\\xf0\"");
  EXPECT_EQ(Quote("\xffz\xe2\x28z"), "\"\\xffz\\xe2(z\"");
}

TEST(TextTest, ParsesByteSizes) {
  EXPECT_EQ(*ParseByteSize("4096"), 4096);
  EXPECT_EQ(*ParseByteSize("1.5g"), 1536 * kMiB);
  EXPECT_EQ(*ParseByteSize("100 GiB"), 100 * kGiB);
  for (const char* invalid : {"", "-1", "G", "1X", "1,5G", "99999999T"}) {
    EXPECT_THAT(ParseByteSize(invalid), HasError(StatusCode::kInvalidArgument, "size")) << invalid;
  }
}

TEST(TextTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("0.25"), 250ms);
  EXPECT_EQ(*ParseDuration("250ms"), 250ms);
  EXPECT_EQ(*ParseDuration("14d"), 336h);
  for (const char* invalid : {"", "-1s", "inf", "5 parsecs", "999999999d"}) {
    EXPECT_THAT(ParseDuration(invalid), HasError(StatusCode::kInvalidArgument, "duration"))
        << invalid;
  }
}

}  // namespace
}  // namespace zenith
