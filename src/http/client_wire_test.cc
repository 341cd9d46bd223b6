#include "http/client_wire.h"

#include <absl/strings/str_join.h>

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

// Passes `input` to a parser in reads of at most `read_bytes`.
StatusOr<HttpClientResponse> ParseResponse(std::string_view input, size_t read_bytes) {
  const HttpClientRequest request = {};
  ResponseParser parser(request);
  while (!parser.is_done()) {
    const std::span<char> buffer = parser.PrepareInput();
    const size_t size = input.copy(buffer.data(), std::min(buffer.size(), read_bytes));
    input.remove_prefix(size);
    ZENITH_RETURN_IF_ERROR(parser.CommitInput(size));
  }
  return parser.TakeResponse();
}

TEST(ResponseParserTest, AcceptsAStatusLineWithoutReasonPhraseAtAnyReadSize) {
  constexpr std::string_view kBody = "HTTP/1.1 404\r\n";
  for (const std::string_view suffix : {"", " ", " OK"}) {
    const std::string input =
        fmt::format("HTTP/1.1 100{0}\r\n\r\nHTTP/1.1 200{0}\r\nContent-Length: {1}\r\n\r\n{2}",
                    suffix, kBody.size(), kBody);
    for (size_t read_bytes = 1; read_bytes <= input.size(); ++read_bytes) {
      SCOPED_TRACE(fmt::format("suffix '{}', read_bytes {}", suffix, read_bytes));
      ASSERT_OK_AND_ASSIGN(const HttpClientResponse response, ParseResponse(input, read_bytes));
      EXPECT_EQ(response.status, 200);
      EXPECT_EQ(response.body, kBody);
    }
  }
}

TEST(ResponseParserTest, RefusesAMalformedStatusCode) {
  for (const std::string_view code : {"", "20", "2x0", "2000", "200\rx"}) {
    const std::string input = fmt::format("HTTP/1.1 {}\r\nContent-Length: 0\r\n\r\n", code);
    EXPECT_THAT(ParseResponse(input, input.size()),
                HasError(StatusCode::kUnavailable, "malformed"));
  }
}

TEST(ResponseParserTest, LimitsEverythingBesidesTheBodyAtAnyReadSize) {
  const auto repeat = [](const std::string& text, size_t count) {
    return absl::StrJoin(std::vector(count, text), "");
  };
  const std::string status_line = "HTTP/1.1 200 OK\r\n";
  const std::string chunked = status_line + "Transfer-Encoding: chunked\r\n\r\n";
  const std::string end = "Content-Length: 0\r\n\r\n";
  const std::string long_field = "a:" + std::string(996, 'a') + "\r\n";
  // With 1,000 bytes, each read of `long_field` ends two bytes into a field.
  const std::string aligned_start = status_line + "b:" + std::string(977, 'b') + "\r\n";
  for (const size_t read_bytes : {1, 7, 1000, 1 << 20}) {
    SCOPED_TRACE(read_bytes);
    EXPECT_OK(ParseResponse(aligned_start + repeat(long_field, 60) + end, read_bytes));
    EXPECT_OK(ParseResponse(chunked + repeat("00000001\r\na\r\n", 50'000) + "0\r\na: b\r\n\r\n",
                            read_bytes));
    for (const std::string& input :
         {aligned_start + repeat(long_field, 70) + end, status_line + repeat("a:\r\n", 300) + end,
          chunked + repeat("1;" + std::string(1000, 'a') + "\r\na\r\n", 200) + "0\r\n\r\n",
          chunked + "0\r\n" + repeat(long_field, 70) + "\r\n"}) {
      EXPECT_THAT(ParseResponse(input, read_bytes), HasError(StatusCode::kUnavailable, "limit"));
    }
    EXPECT_THAT(ParseResponse(repeat("HTTP/1.1 102 \r\n\r\n", 17) + status_line + end, read_bytes),
                HasError(StatusCode::kUnavailable, "interim"));
  }
}

}  // namespace
}  // namespace zenith
