#include "http/curl_transfer.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"

namespace zenith {
namespace {

using absl::StatusCode;

constexpr uint64_t kMaxHeaderBytes = 64 << 10;
constexpr uint64_t kMaxErrorBodyBytes = 4 << 10;
// An error body up to this size is read to its end, which keeps the connection usable.
constexpr uint64_t kMaxDiscardedBytes = 64 << 10;
// Content-Length is trusted up to this size for allocating the body at once.
constexpr uint64_t kMaxReservedBytes = 64 << 20;
constexpr long kReceiveBufferBytes = 120 << 10;  // Below the size from which malloc uses mmap.

std::chrono::microseconds GetTime(CURL* handle, CURLINFO kind) {
  curl_off_t microseconds = 0;
  curl_easy_getinfo(handle, kind, &microseconds);
  return std::chrono::microseconds(microseconds);
}

// With its default certificate directory, libcurl would trust the system's authorities besides
// `ca_file`, and would parse the whole certificate file again for every connection.
void ConfigureTrust(CURL* handle, const std::string& ca_file) {
  const char* path = ca_file.c_str();
  if (ca_file.empty()) curl_easy_getinfo(handle, CURLINFO_CAINFO, &path);
  if (path == nullptr) return;
  curl_easy_setopt(handle, CURLOPT_CAINFO, path);
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
}

}  // namespace

CurlTransfer::CurlTransfer(HttpClientRequest request, HttpClient::Callback callback,
                           std::shared_ptr<CurlProgress> progress)
    : request_(std::move(request)),
      callback_(std::move(callback)),
      progress_(std::move(progress)) {}

CurlTransfer::~CurlTransfer() { curl_slist_free_all(header_list_); }

absl::Status CurlTransfer::Configure(CURL* handle, const HttpClientOptions& options) {
  handle_ = handle;
  if (absl::Status status = ConfigureTarget(); !status.ok()) return status;
  ConfigureMethod();
  for (const auto& [name, value] : request_.headers.fields()) AddHeader(name, value);
  if (const std::optional<ByteRange>& range = request_.range) {
    if (range->size == 0) return MakeError(StatusCode::kInvalidArgument, "the range is empty");
    AddHeader("Range", absl::StrCat("bytes=", range->offset, "-", range->offset + range->size - 1));
  }
  AddHeader("Accept", "");  // An empty value suppresses a header that libcurl would add.
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, header_list_);
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "zenith");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  // HTTP/2 would put all requests behind one congestion window and one lost packet.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);  // Cancelling does not wait for a DNS lookup.
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, 280L);  // Just under the server's idle timeout.
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, long{request_.connect_timeout.count()});
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, long{request_.total_timeout.count()});
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text_.data());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, &ReceiveHeaderLine);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &ReceiveBodyBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
  ConfigureTrust(handle, options.ca_file);
  return absl::OkStatus();
}

void CurlTransfer::AddHeader(const std::string& name, const std::string& value) {
  header_list_ = curl_slist_append(header_list_, absl::StrCat(name, ": ", value).c_str());
}

absl::Status CurlTransfer::ConfigureTarget() {
  const std::string& url = request_.url;
  if (request_.proxy_url.empty()) {
    curl_easy_setopt(handle_, CURLOPT_URL, url.c_str());
    return absl::OkStatus();
  }
  // With CURLOPT_PROXY, libcurl would tunnel https URLs. So the proxy is addressed as a server.
  const size_t scheme_size = url.find("://");
  if (scheme_size == std::string::npos ||
      !std::all_of(url.begin(), url.end(), absl::ascii_isgraph)) {
    return MakeError(StatusCode::kInvalidArgument, "malformed URL");
  }
  const size_t host_index = scheme_size + 3;
  AddHeader("Host", url.substr(host_index, url.find('/', host_index) - host_index));
  curl_easy_setopt(handle_, CURLOPT_URL, request_.proxy_url.c_str());
  curl_easy_setopt(handle_, CURLOPT_REQUEST_TARGET, url.c_str());
  return absl::OkStatus();
}

void CurlTransfer::ConfigureMethod() {
  const std::string& method = request_.method;
  if (method == "GET") return;
  if (method == "HEAD") {
    curl_easy_setopt(handle_, CURLOPT_NOBODY, 1L);
    return;
  }
  curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, method.c_str());
  curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE,
                   static_cast<curl_off_t>(request_.body.size()));
  curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, request_.body.data());
  AddHeader("Expect", "");  // Waiting for status 100 would cost a round trip.
  if (!request_.headers.Contains("Content-Type")) {
    AddHeader("Content-Type", "application/octet-stream");
  }
}

size_t CurlTransfer::ReceiveHeaderLine(char* data, size_t /*unit*/, size_t count, void* context) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(context);
  HttpClientResponse& response = transfer.response_;
  const uint64_t received_bytes = transfer.progress_->received_bytes += count;
  if (received_bytes - response.body.size() > kMaxHeaderBytes) return 0;
  const absl::string_view line(data, count);
  const size_t colon_index = line.find(':');
  if (line.substr(0, 5) == "HTTP/") {  // Replaces an interim response.
    long status = 0;
    curl_easy_getinfo(transfer.handle_, CURLINFO_RESPONSE_CODE, &status);
    response.status = static_cast<int>(status);
    response.headers = HttpHeaders();
  } else if (colon_index != absl::string_view::npos) {
    const absl::string_view value = absl::StripAsciiWhitespace(line.substr(colon_index + 1));
    response.headers.Add({data, colon_index}, {value.data(), value.size()});
  }
  return count;
}

size_t CurlTransfer::ReceiveBodyBytes(char* data, size_t /*unit*/, size_t count, void* context) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(context);
  std::string& body = transfer.response_.body;
  const uint64_t received_bytes = transfer.progress_->received_bytes += count;
  if (!transfer.IsSuccess()) {
    body.append(data, std::min<uint64_t>(count, kMaxErrorBodyBytes - body.size()));
    transfer.is_body_too_large_ = received_bytes > kMaxDiscardedBytes;
  } else {
    uint64_t expected_size = body.size() + count;
    if (body.empty()) {
      expected_size = std::max(expected_size,
                               transfer.response_.headers.GetNumber("Content-Length").value_or(0));
    }
    transfer.is_body_too_large_ = expected_size > transfer.request_.max_response_bytes;
    if (transfer.is_body_too_large_) return 0;
    if (body.empty()) body.reserve(std::min(expected_size, kMaxReservedBytes));
    body.append(data, count);
  }
  return transfer.is_body_too_large_ ? 0 : count;
}

absl::Status CurlTransfer::CheckProgress(TimePoint now) {
  if (progress_->is_cancelled) return MakeError(StatusCode::kCancelled, "cancelled");
  curl_off_t sent_bytes = 0;
  if (!request_.body.empty()) curl_easy_getinfo(handle_, CURLINFO_SIZE_UPLOAD_T, &sent_bytes);
  const uint64_t progress_bytes = progress_->received_bytes + static_cast<uint64_t>(sent_bytes);
  if (std::exchange(last_progress_bytes_, progress_bytes) != progress_bytes) {
    last_progress_time_ = now;
  }
  if (request_.stall_timeout.count() > 0 && now - last_progress_time_ > request_.stall_timeout) {
    return MakeError(StatusCode::kDeadlineExceeded,
                     absl::StrCat("no data for ", request_.stall_timeout.count(), " ms"));
  }
  return absl::OkStatus();
}

absl::StatusOr<HttpClientResponse> CurlTransfer::TakeResult(CURLcode code) {
  if (is_body_too_large_ && IsSuccess()) {
    return MakeError(StatusCode::kOutOfRange,
                     absl::StrCat("the response exceeds ", request_.max_response_bytes, " bytes"));
  }
  if (code != CURLE_OK && !is_body_too_large_) {
    StatusCode status_code = StatusCode::kUnavailable;
    if (code == CURLE_OPERATION_TIMEDOUT) status_code = StatusCode::kDeadlineExceeded;
    if (code == CURLE_URL_MALFORMAT) status_code = StatusCode::kInvalidArgument;
    return MakeError(status_code,
                     error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code));
  }
  response_.time_to_first_byte = GetTime(handle_, CURLINFO_STARTTRANSFER_TIME_T) -
                                 GetTime(handle_, CURLINFO_PRETRANSFER_TIME_T);
  response_.connect_time = std::max(
      GetTime(handle_, CURLINFO_CONNECT_TIME_T) - GetTime(handle_, CURLINFO_NAMELOOKUP_TIME_T),
      std::chrono::microseconds(0));
  response_.total_time = GetTime(handle_, CURLINFO_TOTAL_TIME_T);
  return std::move(response_);
}

absl::Status CurlTransfer::MakeError(StatusCode code, const std::string& cause) const {
  return {code, absl::StrCat(request_.method, " ", request_.url,
                             request_.proxy_url.empty() ? "" : " through ", request_.proxy_url,
                             ": ", cause)};
}

}  // namespace zenith
