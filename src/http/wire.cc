#include "http/wire.h"

#include <array>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <ctime>

#include "absl/strings/str_cat.h"
#include "http/framing_limit.h"

namespace zenith {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

// Splits "/path?query" or "http://host/path?query". Returns false for any other form.
bool SplitTarget(std::string_view target, HttpRequest* request) {
  const size_t query_index = target.find('?');
  if (query_index != std::string_view::npos) request->query = target.substr(query_index + 1);
  target = target.substr(0, query_index);
  if (!target.starts_with('/')) {
    const size_t scheme_size = target.find("://");
    if (scheme_size == std::string_view::npos) return false;
    request->origin = target.substr(0, target.find('/', scheme_size + 3));
    target.remove_prefix(request->origin.size());
  }
  request->path = target.empty() ? "/" : target;
  return true;
}

std::string_view GetCurrentDate() {
  thread_local time_t cached_time = 0;
  thread_local std::array<char, 40> text;
  thread_local size_t size = 0;
  const time_t now = time(nullptr);
  if (now != cached_time) {
    tm fields{};
    size = strftime(text.data(), text.size(), "%a, %d %b %Y %T GMT", gmtime_r(&now, &fields));
    cached_time = now;
  }
  return {text.data(), size};
}

}  // namespace

class RequestParser::Implementation final : public http::basic_parser<true> {
 public:
  explicit Implementation(uint32_t max_header_bytes)
      : framing(max_header_bytes, request.headers, request.body) {}

  size_t ParseBytes(std::string_view input, beast::error_code& error) {
    return put(boost::asio::buffer(input), error);
  }

  HttpRequest request;
  FramingLimit framing;

 private:
  void on_request_impl(http::verb /*verb*/, beast::string_view method, beast::string_view target,
                       int /*version*/, beast::error_code& error) override {
    request.method = method;
    if (!SplitTarget(target, &request)) error = http::error::bad_target;
  }

  void on_field_impl(http::field /*field*/, beast::string_view name, beast::string_view value,
                     beast::error_code& /*error*/) override {
    if (!is_header_done()) request.headers.Add(name, value);  // Trailers are dropped.
  }

  void on_body_init_impl(const boost::optional<uint64_t>& size,
                         beast::error_code& /*error*/) override {
    request.body.reserve(std::min<uint64_t>(size.value_or(0), 16 << 20));
  }

  size_t on_body_impl(beast::string_view bytes, beast::error_code& /*error*/) override {
    request.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t /*remaining_size*/, beast::string_view bytes,
                            beast::error_code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int /*status*/, beast::string_view /*reason*/, int /*version*/,
                        beast::error_code& /*error*/) override {}
  void on_header_impl(beast::error_code& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, beast::string_view /*extensions*/,
                            beast::error_code& /*error*/) override {}
  void on_finish_impl(beast::error_code& /*error*/) override {}
};

RequestParser::RequestParser(uint32_t max_header_bytes, uint64_t max_body_bytes)
    : max_header_bytes_(max_header_bytes), max_body_bytes_(max_body_bytes) {
  ResetImplementation();
}

RequestParser::~RequestParser() = default;

void RequestParser::ResetImplementation() {
  implementation_ = std::make_unique<Implementation>(max_header_bytes_);
  implementation_->header_limit(max_header_bytes_);
  implementation_->body_limit(max_body_bytes_);
}

size_t RequestParser::Parse(std::string_view input) {
  // The parser is not eager, so each call stops after the header or a chunk.
  beast::error_code error;
  size_t consumed_size = 0;
  while (!error && consumed_size < input.size() && !IsDone()) {
    consumed_size +=
        implementation_->framing.ParseBytes(*implementation_, input.substr(consumed_size), error);
  }
  if (error == http::error::header_limit) {
    error_status_ = 431;
    error_message_ =
        absl::StrCat("the request header, chunk extensions or trailer exceed ", max_header_bytes_,
                     " bytes or ", FramingLimit::kMaxFieldCount, " fields");
  } else if (error == http::error::body_limit) {
    error_status_ = 413;
    error_message_ = absl::StrCat("the request body exceeds ", max_body_bytes_, " bytes");
  } else if (GetRequest().method == "CONNECT") {
    error_status_ = 403;
    error_message_ = "CONNECT tunnels are not allowed";
  } else if (error && error != http::error::need_more) {
    error_status_ = 400;
    error_message_ = "malformed HTTP request: " + error.message();
  }
  return consumed_size;
}

bool RequestParser::IsHeaderDone() const { return implementation_->is_header_done(); }

bool RequestParser::IsDone() const { return implementation_->is_done(); }

const HttpRequest& RequestParser::GetRequest() const { return implementation_->request; }

HttpRequest RequestParser::TakeRequest(ResponseMode* mode) {
  HttpRequest request = std::move(implementation_->request);
  mode->keep_alive = implementation_->keep_alive();
  mode->omit_body = request.method == "HEAD";
  if (mode->omit_body) request.method = "GET";
  ResetImplementation();
  return request;
}

void FormatResponseHeader(const HttpResponse& response, ResponseMode mode, std::string* output) {
  output->clear();
  absl::StrAppend(output, "HTTP/1.1 ", response.status, " ");
  output->append(http::obsolete_reason(http::int_to_status(response.status)));
  if (response.status >= 200) {
    output->append("\r\nDate: ").append(GetCurrentDate());
    if (response.status != 204 && response.status != 304) {
      absl::StrAppend(output, "\r\nContent-Length: ", response.body.size());
    }
    output->append(mode.keep_alive ? "\r\nConnection: keep-alive" : "\r\nConnection: close");
  }
  for (const auto& [name, value] : response.headers.fields()) {
    absl::StrAppend(output, "\r\n", name, ": ", value);
  }
  output->append("\r\n\r\n");
}

}  // namespace zenith
