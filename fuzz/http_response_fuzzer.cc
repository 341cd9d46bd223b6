// Parses HTTP responses as the client does, and the headers that it interprets. A response that
// parses at two read sizes must be the same at both.
#include "http/client_wire.h"
#include "http/fetch_protocol.h"
#include "http/manifest_evidence.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxResponseBytes = 1000;

StatusOr<HttpClientResponse> ParseResponse(const HttpClientRequest& request, std::string_view input,
                                           size_t read_bytes) {
  ResponseParser parser(request);
  while (!parser.is_done()) {
    const std::span<char> buffer = parser.PrepareInput();
    ZENITH_CHECK(!buffer.empty());
    const size_t size = input.copy(buffer.data(), std::min(buffer.size(), read_bytes));
    input.remove_prefix(size);
    ZENITH_RETURN_IF_ERROR(parser.CommitInput(size));
  }
  return parser.TakeResponse();
}

std::string_view GetBody(const HttpClientResponse& response) {
  return response.pooled_body.view.empty() ? response.body : response.pooled_body.view;
}

// The bits of `variant` choose the request and the read size.
void CheckResponse(uint8_t variant, std::string_view input) {
  const HttpClientRequest request = {.method = (variant & 1) != 0 ? "HEAD" : "GET",
                                     .max_response_bytes = kMaxResponseBytes,
                                     .allows_pooled_body = (variant & 2) != 0};
  const auto whole = ParseResponse(request, input, input.size());
  const auto split = ParseResponse(request, input, 1 + variant / 4);
  if (!whole.ok() || !split.ok()) return;
  ZENITH_CHECK(whole->status == split->status);
  ZENITH_CHECK(whole->headers.fields() == split->headers.fields());
  ZENITH_CHECK(GetBody(*whole) == GetBody(*split) || whole->status / 100 != 2);
  ZENITH_CHECK(GetBody(*whole).size() <= kMaxResponseBytes || whole->status / 100 != 2);
  ParseManifestEvidence(whole->headers);
  ParseFetchHeader(whole->headers);
  IsFromZenithProxy(whole->headers);
  whole->headers.GetCacheDirective("max-age");
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size == 0) return 0;
  // Random mutations rarely produce these prefixes, so each is also supplied.
  for (const std::string prefix :
       {"", "HTTP/1.1 ", "HTTP/1.1 102\r\n\r\nHTTP/1.1 200 OK\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: ", "HTTP/1.1 404 Not Found\r\nContent-Length: ",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"}) {
    zenith::CheckResponse(data[0], prefix + std::string(data + 1, size - 1));
  }
  return 0;
}
