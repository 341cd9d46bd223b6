// A multi-core HTTP/1.1 server: one event loop per thread, each owning a share of the connections.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "http/message.h"
#include "http/url.h"

namespace zenith {

// The means to answer one request. Copies share their state and may be used from any thread, even
// after the server has stopped. The first Send wins. If the last copy is destroyed without a
// response, the client gets status 503.
class HttpResponder {
 public:
  // Implemented by the server, and by tests that call a handler directly.
  class Sink {
   public:
    virtual ~Sink() = default;
    virtual void Send(HttpResponse response) = 0;
    virtual void SendInterim(HttpHeaders /*headers*/) {}
    virtual bool IsDisconnected() const { return false; }
    virtual void CallAfter(std::chrono::milliseconds delay, std::function<void()> callback) = 0;
  };

  explicit HttpResponder(std::shared_ptr<Sink> sink) : sink_(std::move(sink)) {}

  // Never blocks.
  void Send(HttpResponse response) const { sink_->Send(std::move(response)); }

  // Sends a response with status 102 ahead of the final one. Never blocks.
  void SendInterim(HttpHeaders headers) const { sink_->SendInterim(std::move(headers)); }

  // True once the server has noticed that the client is gone, which takes an interim response.
  bool IsDisconnected() const { return sink_->IsDisconnected(); }

  // For long polls: runs `callback` on the event loop if no response was sent within `delay`, or at
  // once when the server begins to stop. The callback may hold a copy of this responder; it is
  // destroyed when the response is sent. At most one callback is set per request.
  void CallAfter(std::chrono::milliseconds delay, std::function<void()> callback) const {
    sink_->CallAfter(delay, std::move(callback));
  }

 private:
  std::shared_ptr<Sink> sink_;
};

// Runs on an event loop, on several threads at once, and must not block. It may answer later.
using HttpHandler = std::function<void(HttpRequest request, HttpResponder responder)>;

using BlockingHttpHandler = std::function<HttpResponse(const HttpRequest& request)>;

// Returns a handler that runs `handler` on `thread_count` threads of its own, and answers 503 while
// kMaxQueuedRequests requests wait for one. Destroying its last copy joins the threads.
HttpHandler MakeBlockingHandler(BlockingHttpHandler handler, int thread_count);

// BBR does not restart slow start on an idle connection, which matters on a WAN. On a LAN its
// pacing only costs CPU time. See journal/wan-connections.md.
inline constexpr char kWanCongestionControl[] = "bbr";
inline constexpr char kLanCongestionControl[] = "cubic";

struct HttpServerOptions {
  HostPort listen_address{"127.0.0.1", 0};  // An empty host is every IPv4 and IPv6 address.
  int thread_count = 0;                     // 0: one per usable core, at most 32.

  // Further connections wait in the listen backlog, and idle ones are closed to admit them. The
  // limit is lowered to fit the process's descriptor limit.
  size_t max_connections = 65536;
  uint32_t max_header_bytes = 16 << 10;      // Status 431 beyond.
  uint64_t max_body_bytes = 1 << 20;         // Status 413 beyond.
  uint64_t max_total_body_bytes = 1u << 30;  // Of bodies not yet answered; status 503 beyond.

  std::chrono::milliseconds idle_timeout{300'000};  // Between two requests.
  // For a whole request header, and for any progress in a request body or a response.
  std::chrono::milliseconds stall_timeout{30'000};
  std::chrono::milliseconds stop_timeout{5'000};  // For requests in progress in Stop().

  // A TCP congestion control algorithm to prefer if the kernel allows it; empty for the default.
  // With kWanCongestionControl the server also answers kPaddingUrlPath.
  std::string congestion_control;

  HttpHeaders response_headers;  // Added to every response.

  bool serves_metrics = true;

  // Decides between status 200 and 503 for /health. Must not block. Unset means healthy.
  std::function<absl::Status()> check_health;
};

// Answers "GET /metrics" and "GET /health" itself, and passes every other request to the handler.
// Thread-safe.
class HttpServer {
 public:
  // Connections are accepted once this returns.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(HttpServerOptions options,
                                                           HttpHandler handler);

  // Calls Stop().
  virtual ~HttpServer() = default;

  // Stops accepting, lets requests in progress finish for up to `stop_timeout`, closes every
  // connection and destroys the handler. Idempotent. Must not be called from a handler.
  virtual void Stop() = 0;

  virtual uint16_t port() const = 0;
  virtual std::string url() const = 0;  // "http://HOST:PORT".
};

}  // namespace zenith
