#include "http/synchronous_connection.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/text.h"

namespace zenith {
namespace {

namespace beast = boost::beast;
using ResponseParser = beast::http::response_parser<beast::http::string_body>;

constexpr size_t kReceiveBufferBytes = 64 * kKiB;

StatusOr<std::string> FormatRequest(const HttpClientRequest& request) {
  const std::vector<std::string_view> url_parts = SplitText(request.url, '/');
  if (url_parts.size() < 3 || !std::ranges::all_of(request.url, absl::ascii_isgraph)) {
    return InvalidArgumentError("malformed URL {}", Quote(request.url));
  }
  std::string text = fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\nUser-Agent: zenith\r\n",
                                 request.url, url_parts[2]);
  if (const std::optional<ByteRange>& range = request.range) {
    text += fmt::format("Range: bytes={}-{}\r\n", range->offset, range->offset + range->size - 1);
  }
  for (const auto& [name, value] : request.headers.fields()) {
    text += fmt::format("{}: {}\r\n", name, value);
  }
  return text + "\r\n";
}

}  // namespace

SynchronousConnection::SynchronousConnection(Duration max_poll_time)
    : curl_handle_(curl_easy_init(), curl_easy_cleanup),
      poll_policy_(max_poll_time, [] { return HasIdleCore(0); }) {}

Status SynchronousConnection::Connect(const HttpClientRequest& request) {
  CURL* handle = curl_handle_.get();
  curl_easy_setopt(handle, CURLOPT_URL, request.proxy_url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http");
  for (const CURLoption option :
       {CURLOPT_CONNECT_ONLY, CURLOPT_NOSIGNAL, CURLOPT_QUICK_EXIT, CURLOPT_TCP_KEEPALIVE}) {
    curl_easy_setopt(handle, option, 1L);
  }
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, long{request.total_timeout.count()});
  CURLcode code = curl_easy_perform(handle);
  if (code == CURLE_OK) code = curl_easy_getinfo(handle, CURLINFO_ACTIVESOCKET, &socket_);
  if (code == CURLE_OK) return OkStatus();
  return UnavailableError("cannot connect to {}: {}", request.proxy_url, curl_easy_strerror(code));
}

StatusOr<HttpClientResponse> SynchronousConnection::Send(const HttpClientRequest& request) {
  ZENITH_ASSIGN_OR_RETURN(const std::string text, FormatRequest(request));
  const auto get_elapsed_time = [start_time = GetMonotonicTime()] {
    return std::chrono::ceil<std::chrono::microseconds>(GetMonotonicTime() - start_time);
  };
  // The send buffer is empty, so it takes the whole request.
  if (send(socket_, text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT) != std::ssize(text)) {
    return UnavailableError("cannot send a request to {}", request.proxy_url);
  }
  HttpClientResponse response;
  ResponseParser parser;
  parser.body_limit(request.max_response_bytes);
  beast::flat_static_buffer<kReceiveBufferBytes> input;
  poll_policy_.PollUntil([this] { return WaitForInput(Duration::zero()); });
  while (!parser.is_done()) {
    const Duration remaining_time = request.total_timeout - get_elapsed_time();
    if (remaining_time <= Duration::zero() || !WaitForInput(remaining_time)) {
      return DeadlineExceededError("no complete response from {} in {} ms", request.proxy_url,
                                   request.total_timeout.count());
    }
    if (!parser.got_some()) response.time_to_first_byte = get_elapsed_time();
    const auto space = input.prepare(input.max_size() - input.size());
    const ssize_t size = recv(socket_, space.data(), space.size(), MSG_DONTWAIT);
    if (size <= 0) return UnavailableError("{} closed the connection", request.proxy_url);
    input.commit(size);
    beast::error_code error;
    while (!error && input.size() > 0 && !parser.is_done())
      input.consume(parser.put(input.data(), error));
    if (error && error != beast::http::error::need_more) {
      return UnavailableError("invalid response from {}: {}", request.proxy_url, error.message());
    }
  }
  is_keep_alive_ = parser.keep_alive() && input.size() == 0;
  response.status = static_cast<int>(parser.get().result_int());
  for (const auto& field : parser.get()) response.headers.Add(field.name_string(), field.value());
  response.body = std::move(parser.get().body());
  response.total_time = get_elapsed_time();
  return response;
}

bool SynchronousConnection::WaitForInput(Duration timeout) const {
  pollfd event = {socket_, POLLIN, 0};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return poll(&event, 1, static_cast<int>(timeout_ms)) > 0;
}

}  // namespace zenith
