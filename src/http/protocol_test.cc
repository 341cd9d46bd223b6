#include "http/protocol.h"

#include "base/testing/status_matchers.h"
#include "http/url.h"

namespace zenith {
namespace {

TEST(UrlTest, NormalizesWhatUsersType) {
  EXPECT_EQ(*NormalizeUrl(" HTTP://Host:80/repo//\r\n"), "http://host/repo");
  EXPECT_EQ(*NormalizeUrl("host:8000"), "http://host:8000");
  EXPECT_EQ(*NormalizeUrl("https://[::1]:443/"), "https://[::1]");
  EXPECT_EQ(*NormalizeUrl("http://host/a/../b"), "http://host/b");
}

TEST(UrlTest, RejectsWhatIsNotABaseUrl) {
  for (const char* text : {"", "/srv/repo", "ftp://host", "file:///etc", "http://user:pw@host",
                           "http://host?x", "http://host/#x", "http://host:99999", "http://a b",
                           "http://host:80x", "http://host:port/repo", "http://[::1]x"}) {
    EXPECT_THAT(ParseUrl(text), HasError(StatusCode::kInvalidArgument, "invalid URL")) << text;
  }
}

TEST(UrlTest, ParsesListenAddresses) {
  EXPECT_EQ(*ParseHostPort(":0"), (HostPort{"", 0}));
  EXPECT_EQ(ParseHostPort("[::]:80")->ToString(), "[::]:80");
  for (const char* text : {"", "8000", "host", "host:", "host:65536", "::1:80", "http://host:80"}) {
    EXPECT_THAT(ParseHostPort(text), HasError(StatusCode::kInvalidArgument, "HOST:PORT")) << text;
  }
}

TEST(HeadersTest, ParsesRanges) {
  EXPECT_EQ(ParseRangeHeader("bytes=2-4", 10), (ByteRange{2, 3}));
  EXPECT_EQ(ParseRangeHeader("bytes=2-", 10), (ByteRange{2, 8}));
  EXPECT_EQ(ParseRangeHeader("bytes=-30", 10), (ByteRange{0, 10}));
  EXPECT_EQ(ParseRangeHeader("bytes=0-18446744073709551615", 10), (ByteRange{0, 10}));
  EXPECT_EQ(ParseRangeHeader("bytes=10-", 10)->size, 0);
  EXPECT_EQ(ParseRangeHeader("bytes=-0", 10)->size, 0);
  for (const char* text : {"", "bytes=", "bytes=-", "bytes=4-2", "bytes=0-1,3-4", "lines=1-2"}) {
    EXPECT_EQ(ParseRangeHeader(text, 10), std::nullopt) << text;
  }
}

TEST(HeadersTest, FindsCacheDirectivesAndKeepsValuesOnOneLine) {
  HttpHeaders headers;
  headers.Add("cache-control", "public, Max-Age=60");
  headers.Add("Cache-Control", "no-cache");
  headers.Add("Name", "a\r\nInjected: 1");
  EXPECT_EQ(headers.GetCacheDirective("max-age"), "60");
  EXPECT_EQ(headers.GetCacheDirective("no-cache"), "");
  EXPECT_EQ(headers.GetCacheDirective("no-store"), std::nullopt);
  EXPECT_EQ(headers.Get("NAME"), "a  Injected: 1");
}

TEST(ProtocolTest, ObjectPathsRoundTrip) {
  const Hash hash = ComputeHash("object");
  const std::string path = "/repo" + MakeObjectUrlPath(hash);
  EXPECT_EQ(ParseObjectUrlPath(path)->prefix, "/repo");
  EXPECT_EQ(ParseObjectUrlPath(path)->hash, hash);
  EXPECT_FALSE(ParseObjectUrlPath(path + "0"));
  EXPECT_FALSE(ParseObjectUrlPath("/objects/" + hash.ToHex() + "0"));
}

TEST(ProtocolTest, HintsRoundTripAndAreBounded) {
  std::vector<PrefetchHint> hints(kMaxHintsPerRequest, {ComputeHash("object"), 6});
  EXPECT_EQ(*DecodePrefetchHints(EncodePrefetchHints(hints)), hints);
  hints.emplace_back();
  EXPECT_THAT(DecodePrefetchHints(EncodePrefetchHints(hints)),
              HasError(StatusCode::kInvalidArgument, "at most"));
  EXPECT_THAT(DecodePrefetchHints(hints[0].hash.ToHex()),
              HasError(StatusCode::kInvalidArgument, "hint 1"));
}

TEST(ProtocolTest, RangesRoundTripAndMustAscendWithinTheirObject) {
  const std::vector<ObjectPart> hints = {{MakeObjectRef("whole")},
                                         {MakeObjectRef("object"), {{0, 2}, {5, 1}}}};
  EXPECT_EQ(*DecodePartHints(EncodePartHints(hints)), hints);
  EXPECT_TRUE(MakePartUrlPath(hints[1]).ends_with("?ranges=0-1,5-5"));
  EXPECT_EQ(ParseRangeQuery({.query = "ranges=0-1,5-5"}), hints[1].ranges);
  std::string too_many = "0-0";
  for (size_t offset = 1; offset <= kMaxRangesPerPart; ++offset)
    too_many += fmt::format(",{0}-{0}", offset);
  for (const std::string ranges :
       {"", "1", "-1", "1-", "2-1", "0-2,2-3", "0-1,", "0-16777216", too_many.c_str()}) {
    EXPECT_EQ(ParseRangeQuery({.query = "ranges=" + ranges}), RangeList()) << ranges;
    EXPECT_FALSE(DecodePartHints(Hash().ToHex() + " 1000 " + ranges).ok()) << ranges;
  }
  EXPECT_FALSE(DecodePartHints(Hash().ToHex() + " 1000 0-1000").ok());
}

TEST(ProtocolTest, LongPollWaitIsBounded) {
  HttpRequest request;
  request.query = "after=7&wait=18446744073709551615";
  EXPECT_EQ(ParseLongPoll(request)->after_revision, 7);
  EXPECT_EQ(ParseLongPoll(request)->wait, kMaxLongPollWait);
  request.query = "after=7&wait=-1";
  EXPECT_FALSE(ParseLongPoll(request));
}

}  // namespace
}  // namespace zenith
