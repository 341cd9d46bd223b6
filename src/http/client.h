// An HTTP and HTTPS client with pooled connections, on libcurl.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "absl/status/statusor.h"
#include "http/headers.h"

namespace zenith {

struct HttpClientRequest {
  std::string method = "GET";
  std::string url;
  // A forward proxy, or empty for none; the environment is ignored. An https `url` is not tunneled:
  // the proxy is asked to fetch it, so that it can cache the response.
  std::string proxy_url;
  HttpHeaders headers;
  std::string body;
  std::optional<ByteRange> range;  // Not empty. A server may ignore it and answer 200.

  // A larger 2xx response fails with OutOfRange. Other responses are cut at 4 KiB.
  uint64_t max_response_bytes = 64 << 20;

  // Each fails the request with DeadlineExceeded. Zero means none.
  std::chrono::milliseconds connect_timeout{5'000};
  std::chrono::milliseconds stall_timeout{30'000};  // Without a byte sent or received.
  std::chrono::milliseconds total_timeout{0};
};

struct HttpClientResponse {
  int status = 0;
  HttpHeaders headers;
  std::string body;
  std::chrono::microseconds time_to_first_byte{0};  // From sending the request, once connected.
  std::chrono::microseconds connect_time{0};  // Of the TCP handshake; zero if none was needed.
  std::chrono::microseconds total_time{0};

  // OK for 2xx. Otherwise the code is that of ConvertHttpStatus, and the message has the HTTP
  // status and the first line of a plain-text body.
  absl::Status ToStatus() const;
};

// A request in progress. Thread-safe. Dropping the handle does not cancel the request.
class HttpCall {
 public:
  virtual ~HttpCall() = default;

  // Makes the callback run soon with Cancelled, unless the request has finished. Never blocks.
  virtual void Cancel() = 0;

  // Header and body bytes received so far.
  virtual uint64_t GetReceivedBytes() const = 0;
};

struct HttpClientOptions {
  int max_idle_connections = 256;
  std::string ca_file;  // Certificates to trust for HTTPS. Empty: $SSL_CERT_FILE or the system's.
};

// Thread-safe. Every request starts at once, on an idle connection or a new one, so callers bound
// their own concurrency. Redirects are not followed, and bodies are never decoded.
//
// Any complete response is a success, whatever its HTTP status. Errors name the URL: Unavailable
// (no connection, or a truncated response), DeadlineExceeded, OutOfRange, Cancelled and
// InvalidArgument.
class HttpClient {
 public:
  using Callback = std::function<void(absl::StatusOr<HttpClientResponse>)>;

  static absl::StatusOr<std::unique_ptr<HttpClient>> Create(HttpClientOptions options = {});

  // Calls Stop().
  virtual ~HttpClient() = default;

  // `callback` runs exactly once, on the client's thread. It must not block, but may call Start,
  // Cancel and Schedule. After Stop() it runs inside this call instead, with Cancelled.
  virtual std::shared_ptr<HttpCall> Start(HttpClientRequest request, Callback callback) = 0;

  // Runs `task` on the client's thread after `delay`, for retries and hedged requests. Tasks that
  // are not due at Stop() are destroyed without running.
  virtual void Schedule(std::chrono::milliseconds delay, std::function<void()> task) = 0;

  // Cancels every request and waits for the callbacks. Idempotent. Not for use in a callback.
  virtual void Stop() = 0;

  // Start, and wait for the result. Not for use in a callback.
  absl::StatusOr<HttpClientResponse> Send(HttpClientRequest request,
                                          const std::stop_token& stop_token = {});

  // Send, and return the body. An HTTP error status is an error, as in
  // HttpClientResponse::ToStatus.
  absl::StatusOr<std::string> FetchBody(HttpClientRequest request,
                                        const std::stop_token& stop_token = {});
};

}  // namespace zenith
