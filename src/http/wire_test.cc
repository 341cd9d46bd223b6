#include "http/wire.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

namespace zenith {
namespace {

// Passes `input` to a parser in reads of `read_bytes`. Returns 200 for a complete request.
int ParseRequest(std::string_view input, size_t read_bytes) {
  RequestParser parser(/*max_header_bytes=*/2048, /*max_body_bytes=*/1 << 20);
  std::string buffer;
  while (!input.empty() && parser.error_status() == 0) {
    buffer += input.substr(0, read_bytes);
    input.remove_prefix(std::min(read_bytes, input.size()));
    buffer.erase(0, parser.Parse(buffer));
  }
  return parser.error_status() == 0 && parser.IsDone() ? 200 : parser.error_status();
}

std::string RepeatText(const std::string& text, size_t count) {
  return absl::StrJoin(std::vector(count, text), "");
}

TEST(RequestParserTest, LimitsTheHeaderAtAnyReadSize) {
  const std::string request_line = "GET / HTTP/1.1\r\n";
  const std::string fields = RepeatText("aaaaaaaaaaaaaa: \r\n", 112);
  for (size_t read_bytes = 1; read_bytes < 100; ++read_bytes) {
    SCOPED_TRACE(read_bytes);
    // The first header has 2,048 bytes.
    EXPECT_EQ(ParseRequest(request_line + fields + "b: 123456789\r\n\r\n", read_bytes), 200);
    EXPECT_EQ(ParseRequest(request_line + fields + "b: 1234567890\r\n\r\n", read_bytes), 431);
    EXPECT_EQ(ParseRequest(request_line + RepeatText(fields, 10) + "\r\n", read_bytes), 431);
    EXPECT_EQ(ParseRequest(request_line + RepeatText("a:\r\n", 257) + "\r\n", read_bytes), 431);
  }
}

TEST(RequestParserTest, LimitsChunkExtensionsAndTrailers) {
  const std::string header = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string extended_chunk = "1;" + std::string(1000, 'a') + "\r\na\r\n";
  for (const size_t read_bytes : {1, 7, 1000, 1 << 20}) {
    SCOPED_TRACE(read_bytes);
    const auto parse_body = [&](const std::string& body) {
      return ParseRequest(header + body + "\r\n", read_bytes);
    };
    EXPECT_EQ(parse_body(RepeatText("00000001\r\na\r\n", 5000) + "0\r\na: b\r\n"), 200);
    EXPECT_EQ(parse_body(RepeatText(extended_chunk, 10) + "0\r\n"), 431);
    EXPECT_EQ(parse_body("0\r\n" + RepeatText("a: b\r\n", 1000)), 431);
  }
}

}  // namespace
}  // namespace zenith
