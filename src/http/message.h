// The request that a server's handler receives and the response that it returns.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "http/headers.h"

namespace zenith {

struct HttpRequest {
  std::string method;  // A HEAD request arrives as "GET"; the server omits the response body.
  std::string origin;  // "http://host:port" as sent, if the target is an absolute URL; else empty.
  std::string path;    // Starts with a slash. Not percent-decoded.
  std::string query;   // Without the question mark. Not percent-decoded.
  HttpHeaders headers;
  std::string body;
  std::string client_address;  // The IP address of the other end of the connection.

  // Returns the undecoded value of the first query parameter called `name`.
  std::optional<std::string_view> GetQueryParameter(std::string_view name) const;
};

// A response body: bytes in memory, a part of an open file, which is sent with sendfile, or a
// concatenation of those. Immutable and cheap to copy.
class HttpBody {
 public:
  HttpBody() = default;

  static HttpBody FromString(std::string bytes);
  static HttpBody FromSharedString(std::shared_ptr<const std::string> bytes);
  // `owner` keeps `bytes` valid.
  static HttpBody FromMemory(std::string_view bytes, std::shared_ptr<const void> owner);

  // `owner` keeps `descriptor` open.
  static HttpBody FromDescriptor(int descriptor, ByteRange range,
                                 std::shared_ptr<const void> owner);

  static HttpBody Concatenate(const std::vector<HttpBody>& bodies);

  // Returns a part of this body. `range` must lie inside it.
  HttpBody Slice(ByteRange range) const;
  // Returns the concatenation of `ranges`, which must lie inside this body.
  HttpBody Select(const RangeList& ranges) const;
  // Returns the bytes from `offset` that are contiguous in memory or in one file.
  HttpBody GetContiguousPart(uint64_t offset) const;

  uint64_t size() const { return range_.size; }

  // The following are not for a concatenation.
  bool is_file() const { return descriptor_ >= 0; }
  int descriptor() const { return descriptor_; }
  uint64_t file_offset() const { return range_.offset; }

  // The bytes of a body that is not a file.
  std::string_view bytes() const { return {data_ + range_.offset, range_.size}; }

 private:
  // By the offset of their ends. None is empty or a concatenation.
  using PartList = std::vector<std::pair<uint64_t, HttpBody>>;

  std::shared_ptr<const void> owner_;
  const PartList* parts_ = nullptr;  // Set for a concatenation.
  const char* data_ = "";
  int descriptor_ = -1;
  ByteRange range_;
};

// The server adds Content-Length, Date and Connection.
struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  HttpBody body;
};

// These forbid caching with "Cache-Control: no-store". MakeTextResponse appends a newline.
HttpResponse MakeTextResponse(int status, std::string_view text);
HttpResponse MakeMetricsResponse(std::string text);  // In the text format of Prometheus.
HttpResponse MakeJsonResponse(int status, std::string json);
// The body is the message of `error`. ConvertHttpStatus restores its code on the client.
HttpResponse MakeErrorResponse(const absl::Status& error);

// Returns `body` with status 200, or with 206 or 416 if `request_headers` has a Range.
HttpResponse MakeRangeResponse(const HttpHeaders& request_headers, const HttpBody& body);

// Returns the error for a response that is not 2xx: from the header that MakeErrorResponse sets if
// there is one, else from `http_status` (404 and 410 are NotFound, most of 5xx is Unavailable).
absl::StatusCode ConvertHttpStatus(int http_status, const HttpHeaders& headers);

}  // namespace zenith
