// Bounds everything in an HTTP message that is not its body. Internal to the server and the client.
#pragma once

#include <boost/beast/http/error.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "http/headers.h"

namespace zenith {

// Boost.Beast limits only the header bytes of a single call. It limits neither a header that it
// consumes over several calls, nor chunk sizes, chunk extensions and trailers. Serves one message.
class FramingLimit {
 public:
  // A stored field costs 64 bytes, however short it is.
  static constexpr size_t kMaxFieldCount = 256;

  // `headers` and `body` are where the parser stores the message.
  FramingLimit(uint64_t max_header_bytes, const HttpHeaders& headers, const std::string& body)
      : max_header_bytes_(max_header_bytes), headers_(headers), body_(body) {}

  // Returns the result of `parser.ParseBytes`, which gets no header byte beyond the limit. Sets
  // `error` to header_limit if the message exceeds a limit.
  size_t ParseBytes(auto& parser, std::string_view input, boost::beast::error_code& error) {
    if (!parser.is_header_done()) input = input.substr(0, max_header_bytes_ - consumed_bytes_);
    const size_t size = parser.ParseBytes(input, error);
    consumed_bytes_ += size;
    const size_t pending_bytes =
        error == boost::beast::http::error::need_more ? input.size() - size : 0;
    if (ExceedsLimit(parser.is_header_done(), pending_bytes))
      error = boost::beast::http::error::header_limit;
    return size;
  }

 private:
  // Admits chunks of one byte whose sizes are padded to 16 digits.
  static constexpr uint64_t kMaxBytesPerBodyByte = 21;

  bool ExceedsLimit(bool is_header_done, size_t pending_bytes) const {
    if (headers_.fields().size() > kMaxFieldCount) return true;
    if (!is_header_done) return consumed_bytes_ + pending_bytes >= max_header_bytes_;
    return pending_bytes >= max_header_bytes_ ||
           consumed_bytes_ > 2 * max_header_bytes_ + kMaxBytesPerBodyByte * body_.size();
  }

  const uint64_t max_header_bytes_;
  const HttpHeaders& headers_;
  const std::string& body_;
  uint64_t consumed_bytes_ = 0;
};

}  // namespace zenith
