#include "http/client_wire.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <cstring>

#include "base/buffer_pool.h"
#include "http/framing_limit.h"

namespace zenith {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr size_t kInitialInputBytes = 2 << 10;
constexpr size_t kMaxInputBytes = 64 << 10;  // Also the limit of a header.
// Each interim response restarts the stall timeout. The second limit is for a request that expects
// them: a proxy's progress reports reach it after 27 minutes.
constexpr int kMaxUnexpectedInterimCount = 16;
constexpr int kMaxInterimCount = 4096;
constexpr size_t kMaxErrorBodyBytes = 4 << 10;
// An error body up to this size is read to its end, which keeps the connection usable.
constexpr uint64_t kMaxDiscardedBytes = 64 << 10;
// Content-Length is trusted up to this size for allocating the body at once.
constexpr uint64_t kMaxReservedBytes = 64 << 20;
// A string zeroes what it grows by. That much is still in the CPU's cache when the input arrives.
constexpr uint64_t kBodyGrowthBytes = 256 << 10;

}  // namespace

std::string FormatRequestHeader(const HttpClientRequest& request,
                                const std::optional<ByteRange>& range) {
  const std::string_view origin = GetUrlOrigin(request.url);
  const std::string_view path = std::string_view(request.url).substr(origin.size());
  std::string text =
      fmt::format("{} {}{}{} HTTP/1.1\r\nHost: {}\r\nUser-Agent: zenith\r\n", request.method,
                  request.proxy_url.empty() ? "" : origin, path.starts_with('/') ? "" : "/", path,
                  origin.substr(origin.find("://") + 3));
  for (const auto& [name, value] : request.headers.fields()) {
    absl::StrAppend(&text, name, ": ", value, "\r\n");
  }
  if (range) {
    absl::StrAppend(&text, "Range: bytes=", range->offset, "-", range->offset + range->size - 1,
                    "\r\n");
  }
  if (request.method != "GET" && request.method != "HEAD") {
    absl::StrAppend(&text, "Content-Length: ", request.body.size(), "\r\n");
    if (!request.headers.Contains("Content-Type")) {
      text += "Content-Type: application/octet-stream\r\n";
    }
  }
  return text += "\r\n";
}

class ResponseParser::Implementation final : public http::basic_parser<false> {
 public:
  explicit Implementation(HttpClientResponse& response)
      : framing(kMaxInputBytes, response.headers, response.body), response_(response) {}

  // Returns the number of bytes of `input` that were consumed. Unlike `put`, it accepts a status
  // line without the space after the status code, as some servers send it.
  size_t ParseBytes(std::string_view input, beast::error_code& error) {
    constexpr size_t kCodeEnd = std::string_view("HTTP/1.1 200").size();
    if (response_.status != 0 || input.size() <= kCodeEnd || input[kCodeEnd] != '\r') {
      return put(boost::asio::buffer(input), error);
    }
    const std::string padded_input = std::string(input).insert(kCodeEnd, " ");
    const size_t byte_count = put(boost::asio::buffer(padded_input), error);
    return byte_count > kCodeEnd ? byte_count - 1 : byte_count;
  }

  FramingLimit framing;

 private:
  void on_response_impl(int status, beast::string_view /*reason*/, int /*version*/,
                        beast::error_code& /*error*/) override {
    response_.status = status;
  }

  void on_field_impl(http::field /*field*/, beast::string_view name, beast::string_view value,
                     beast::error_code& /*error*/) override {
    if (!is_header_done()) response_.headers.Add(name, value);  // Trailers are dropped.
  }

  size_t on_body_impl(beast::string_view bytes, beast::error_code& /*error*/) override {
    response_.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t /*remaining_size*/, beast::string_view bytes,
                            beast::error_code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_request_impl(http::verb /*verb*/, beast::string_view /*method*/,
                       beast::string_view /*target*/, int /*version*/,
                       beast::error_code& /*error*/) override {}
  void on_header_impl(beast::error_code& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*size*/,
                         beast::error_code& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, beast::string_view /*extensions*/,
                            beast::error_code& /*error*/) override {}
  void on_finish_impl(beast::error_code& /*error*/) override {}

  HttpClientResponse& response_;
};

ResponseParser::ResponseParser(const HttpClientRequest& request) : request_(request) {}

ResponseParser::~ResponseParser() = default;

void ResponseParser::BeginMessage() {
  response_ = {};
  implementation_ = std::make_unique<Implementation>(response_);
  implementation_->header_limit(kMaxInputBytes);
  implementation_->body_limit(UINT64_MAX);
  implementation_->skip(request_.method == "HEAD");
}

std::span<char> ResponseParser::PrepareInput() {
  if (pooled_body_) {
    return std::span(pooled_body_.get(), content_length_.value_or(0)).subspan(in_place_bytes_);
  }
  if (is_in_place_) {
    std::string& body = response_.body;
    if (in_place_bytes_ == body.size()) {
      body.resize(std::min(content_length_.value_or(0), in_place_bytes_ + kBodyGrowthBytes));
    }
    return std::span(body).subspan(in_place_bytes_);
  }
  if (input_size_ == input_.size() || has_header_) {
    input_.resize(input_.empty() ? kInitialInputBytes : kMaxInputBytes);
  }
  return std::span(input_).subspan(input_size_);
}

Status ResponseParser::CommitInput(size_t size) {
  if (implementation_ == nullptr) BeginMessage();
  if (size == 0) {
    is_connection_reusable_ = false;
    is_done_ = has_header_ && implementation_->need_eof();
    if (is_done_) return OkStatus();
    return UnavailableError("the connection was closed {} the response",
                            has_header_ ? "during" : "before");
  }
  if (is_in_place_) {
    in_place_bytes_ += size;
  } else {
    input_size_ += size;
    ZENITH_RETURN_IF_ERROR(ParseInput());
  }
  is_done_ |= is_in_place_ ? in_place_bytes_ == content_length_ : implementation_->is_done();
  if (is_done_ && input_size_ > 0) is_connection_reusable_ = false;
  return OkStatus();
}

Status ResponseParser::ParseInput() {
  std::string_view input(input_.data(), input_size_);
  // The parser is not eager, so each call stops after the header or a chunk.
  while (!input.empty() && !is_in_place_ && !is_done_ && !implementation_->is_done()) {
    beast::error_code error;
    input.remove_prefix(implementation_->framing.ParseBytes(*implementation_, input, error));
    if (error == http::error::need_more) break;
    if (error) return UnavailableError("malformed HTTP response: {}", error.message());
    if (!has_header_ && implementation_->is_header_done()) ZENITH_RETURN_IF_ERROR(HandleHeader());
    ZENITH_RETURN_IF_ERROR(CheckBodySize(response_.body.size()));
  }
  if (is_in_place_) {
    const std::string_view body = input.substr(0, content_length_.value_or(0));
    in_place_bytes_ = pooled_body_ ? body.copy(pooled_body_.get(), body.size())
                                   : response_.body.append(body).size();
    input.remove_prefix(in_place_bytes_);
  }
  input_size_ = input.size();
  std::memmove(input_.data(), input.data(), input_size_);
  return OkStatus();
}

Status ResponseParser::HandleHeader() {
  if (response_.status / 100 == 1) {
    const int limit = request_.on_interim_response ? kMaxInterimCount : kMaxUnexpectedInterimCount;
    if (++interim_count_ > limit) return UnavailableError("more than {} interim responses", limit);
    if (request_.on_interim_response) request_.on_interim_response(response_.headers);
    BeginMessage();
    return OkStatus();
  }
  has_header_ = true;
  is_connection_reusable_ = implementation_->keep_alive();
  if (implementation_->is_done() || !implementation_->content_length()) return OkStatus();
  const uint64_t size = *implementation_->content_length();
  ZENITH_RETURN_IF_ERROR(CheckBodySize(size));
  if (is_done_) return OkStatus();
  content_length_ = size;
  is_in_place_ = true;
  if (request_.allows_pooled_body && response_.status / 100 == 2 && size <= kMaxReservedBytes) {
    pooled_body_ = AllocateResponseBuffer(size);
  } else {
    response_.body.reserve(std::min(size, kMaxReservedBytes));
  }
  return OkStatus();
}

Status ResponseParser::CheckBodySize(uint64_t size) {
  if (response_.status / 100 == 2) {
    if (size <= request_.max_response_bytes) return OkStatus();
    return absl::OutOfRangeError(
        absl::StrCat("the response exceeds ", request_.max_response_bytes, " bytes"));
  }
  if (size > kMaxDiscardedBytes) {
    is_done_ = true;
    is_connection_reusable_ = false;
  }
  return OkStatus();
}

HttpClientResponse ResponseParser::TakeResponse() {
  if (pooled_body_) {
    response_.pooled_body = {pooled_body_, {pooled_body_.get(), in_place_bytes_}};
    return std::move(response_);
  }
  response_.body.resize(response_.status / 100 == 2
                            ? GetBodyBytes()
                            : std::min<uint64_t>(GetBodyBytes(), kMaxErrorBodyBytes));
  return std::move(response_);
}

}  // namespace zenith
