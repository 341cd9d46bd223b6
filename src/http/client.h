// An HTTP and HTTPS client with pooled connections.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/shared_bytes.h"
#include "http/headers.h"
#include "http/url.h"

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
  // Lets a 2xx body arrive in `HttpClientResponse::pooled_body` (see AllocateResponseBuffer).
  bool allows_pooled_body = false;

  // Each fails the request with DeadlineExceeded. Zero means none.
  std::chrono::milliseconds connect_timeout{5'000};
  std::chrono::milliseconds stall_timeout{30'000};  // Without a byte sent or received.
  std::chrono::milliseconds total_timeout{0};

  // For a GET of immutable bytes. After about this time without progress, the request is repeated,
  // or its body continued, on a new connection. Zero: only if TCP shows that the path is dead.
  std::chrono::milliseconds reconnect_delay{0};

  // Only requests of one group share connections, and with them their congestion windows.
  int connection_group = 0;

  // Runs on the client's thread for each response with status 1xx. Must not use the HttpCall.
  std::function<void(const HttpHeaders&)> on_interim_response;
};

struct HttpClientResponse {
  int status = 0;
  HttpHeaders headers;
  std::string body;
  SharedBytes pooled_body;                          // If it has a buffer, it replaces `body`.
  std::chrono::microseconds time_to_first_byte{0};  // From sending the request, once connected.
  std::chrono::microseconds connect_time{0};  // Of the TCP handshake; zero if none was needed.
  std::chrono::microseconds total_time{0};
  bool was_resent = false;  // The server may have executed an earlier copy of the request.

  // These return whichever of `body` and `pooled_body` is in use.
  std::string_view GetBody() const { return pooled_body.buffer ? pooled_body.view : body; }
  SharedBytes TakeBody() {
    return pooled_body.buffer ? std::exchange(pooled_body, {})
                              : SharedBytes::FromString(std::exchange(body, {}));
  }

  // OK for 2xx. Otherwise the code is that of ConvertHttpStatus, and the message has the HTTP
  // status and the first line of a plain-text body.
  absl::Status ToStatus() const;
};

struct HttpProgress {
  bool has_connected = false;  // Set when the request ends, for its last connection.
  std::optional<Duration> time_to_first_byte;  // Of any response, interim ones included.
  uint64_t body_bytes = 0;                     // Received so far, of a response with status 2xx.
  std::optional<uint64_t> body_size;           // The total, once the server has stated it.
  MonotonicTime body_time;                     // When `body_bytes` last changed.
};

// A request in progress. Dropping the handle does not cancel the request. Cancel is thread-safe;
// the other methods are for the client's thread. None blocks or runs the callback.
class HttpCall {
 public:
  virtual ~HttpCall() = default;

  // Makes the callback run soon with Cancelled, unless the request has finished.
  virtual void Cancel() = 0;

  virtual const HttpProgress& GetProgress() const = 0;

  // For a GET of immutable bytes. Suspend closes the connection, which frees the link at once, and
  // disables the timeouts. Resume asks for the rest of the body.
  virtual void Suspend() = 0;
  virtual void Resume() = 0;

  // Returns true if packets have arrived out of order since the last call.
  virtual bool CheckPacketLoss() = 0;

  // Limits the bytes that the server may have in flight to one round trip at this rate. Zero
  // removes the limit. Best effort; repeat it often, because the kernel's own tuning overrides it.
  virtual void LimitReceiveRate(double bytes_per_second) = 0;
};

struct HttpClientOptions {
  int max_idle_connections = 256;
  std::string ca_file;  // Certificates to trust for HTTPS. Empty: $SSL_CERT_FILE or the system's.
  // Returns an error unless a GET or HEAD may be redirected to `target`. Unset: only within a host.
  std::function<absl::Status(const Url& target)> check_redirect;
  // How long the client's thread may poll for a response after Dispatch, while a core is idle.
  Duration max_poll_time{0};
};

// Thread-safe. Every request starts at once, on an idle connection or a new one, so callers bound
// their own concurrency. A request of any method is sent again if a used connection turns out to be
// dead. Bodies are never decoded.
//
// Any complete response is a success, whatever its HTTP status. Errors name the URL: Unavailable
// (no connection, or a truncated response), DeadlineExceeded, OutOfRange, Cancelled,
// InvalidArgument and PermissionDenied (a redirect that is not allowed).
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

  // Runs `task` soon and in order with other such tasks. If the client's thread is idle, the
  // calling thread stands in for it, which saves a wake-up. After Stop() it drops `task` and
  // returns false.
  virtual bool Dispatch(std::function<void()> task) = 0;
  // The same, but never on the calling thread.
  virtual bool Post(std::function<void()> task) = 0;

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
