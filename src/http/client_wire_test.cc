#include "http/client_wire.h"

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

}  // namespace
}  // namespace zenith
