// One request of the HTTP client, as a libcurl easy handle. Internal to the client.
#pragma once

#include <curl/curl.h>

#include <array>
#include <atomic>
#include <chrono>

#include "http/client.h"

namespace zenith {

// The part of a request that other threads see.
struct CurlProgress {
  std::atomic<uint64_t> received_bytes{0};
  std::atomic<bool> is_cancelled{false};
};

// Not thread-safe.
class CurlTransfer {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  CurlTransfer(HttpClientRequest request, HttpClient::Callback callback,
               std::shared_ptr<CurlProgress> progress);
  ~CurlTransfer();

  CurlTransfer(const CurlTransfer&) = delete;
  CurlTransfer& operator=(const CurlTransfer&) = delete;

  // Sets up `handle`, which must be in its initial state, to perform the request.
  absl::Status Configure(CURL* handle, const HttpClientOptions& options);

  // Returns an error if the request is cancelled or stalled.
  absl::Status CheckProgress(TimePoint now);

  // Returns the outcome of a transfer that libcurl has ended with `code`.
  absl::StatusOr<HttpClientResponse> TakeResult(CURLcode code);

  absl::Status MakeError(absl::StatusCode code, const std::string& cause) const;

  void RunCallback(absl::StatusOr<HttpClientResponse> result) { callback_(std::move(result)); }

 private:
  static size_t ReceiveHeaderLine(char* data, size_t unit, size_t count, void* context);
  static size_t ReceiveBodyBytes(char* data, size_t unit, size_t count, void* context);

  void AddHeader(const std::string& name, const std::string& value);
  absl::Status ConfigureTarget();
  void ConfigureMethod();
  bool IsSuccess() const { return response_.status / 100 == 2; }

  const HttpClientRequest request_;
  const HttpClient::Callback callback_;
  const std::shared_ptr<CurlProgress> progress_;
  CURL* handle_ = nullptr;
  curl_slist* header_list_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpClientResponse response_;
  bool is_body_too_large_ = false;
  uint64_t last_progress_bytes_ = 0;
  TimePoint last_progress_time_ = std::chrono::steady_clock::now();
};

}  // namespace zenith
