// One connection of the HTTP server. Internal to the server.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <unordered_set>

#include "base/clock.h"
#include "base/log_throttle.h"
#include "base/mutex.h"
#include "http/server.h"
#include "http/wire.h"

namespace zenith {

class HttpConnection;

// What all event loops of a server share.
struct ServerState {
  HttpServerOptions options;
  HttpHandler handler;
  bool uses_bbr = false;
  std::atomic<size_t> connection_count{0};
  std::atomic<uint64_t> total_body_bytes{0};
  // When the process last had few free descriptors.
  std::atomic<MonotonicTime> descriptor_shortage_time{MonotonicTime::min()};
  // When a client last waited for a connection slot, or the process had no free descriptor.
  std::atomic<MonotonicTime> exhaustion_time{MonotonicTime::min()};
  LogThrottle log_throttle;
};

// The way into an event loop from other threads. Responders keep it after the loop is gone.
struct LoopMailbox {
  Mutex mutex;
  boost::asio::io_context* context ABSL_GUARDED_BY(mutex) =
      nullptr;  // Null once the loop has ended.
};

// An event loop. Only its own thread touches `connections` and `is_stopping`.
struct ServerLoop {
  ServerState* server = nullptr;
  boost::asio::io_context context{1};
  std::shared_ptr<LoopMailbox> mailbox = std::make_shared<LoopMailbox>();
  std::unordered_set<std::shared_ptr<HttpConnection>> connections;
  bool is_stopping = false;
};

// Reads a request, passes it to the handler, writes the response, and repeats. Used only on the
// thread of its loop.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp,
                                                  boost::asio::io_context::executor_type>;
  using TimePoint = std::chrono::steady_clock::time_point;

  HttpConnection(ServerLoop* loop, Socket socket);

  void Start();

  // Closes the connection if it is past a timeout of the options, or idle for `idle_timeout`.
  void CheckTimeouts(TimePoint now, std::chrono::milliseconds idle_timeout);

  // Closes an idle connection and ends a long poll. Any other closes after its response.
  void BeginStop();

  // Returns when the request arrived, if it only waits: it is a long poll, or its last progress
  // report had the rate 0.
  std::optional<TimePoint> GetWaitStartTime() const;
  // Ends such a long poll, or answers such a request with status 503, and then closes.
  void EndWaitingRequest();

  void Close();

 private:
  class Exchange;
  enum class State { kIdle, kReading, kHandling, kWriting, kDraining, kClosed };

  void SetState(State state);
  void Read();
  void ParseInput();
  bool ReserveBodyBytes();
  void ReleaseBodyBytes();
  void Reject(int status, std::string_view message);
  void CallHandler();
  void SetTimeoutCallback(std::chrono::milliseconds delay, std::function<void()> callback);
  void WriteInterim(int status, const HttpHeaders& headers);
  void Respond(HttpResponse response);
  void Write();
  ssize_t SendNextPart();
  void FinishResponse();

  ServerLoop& loop_;
  Socket socket_;
  std::string client_address_;
  State state_ = State::kIdle;
  TimePoint last_progress_time_;

  std::string input_;  // The first `input_size_` bytes are received but not parsed.
  size_t input_size_ = 0;
  RequestParser parser_;
  bool has_parsed_header_ = false;
  uint64_t reserved_body_bytes_ = 0;

  uint64_t request_number_ = 0;  // Tells the current request from earlier ones.
  boost::asio::steady_timer timeout_timer_;
  std::function<void()> timeout_callback_;
  bool has_reported_stall_ = false;  // Of the current request.

  ResponseMode mode_;
  std::string response_header_;
  HttpBody response_body_;
  uint64_t sent_size_ = 0;         // Of header and body together.
  uint64_t send_queue_bytes_ = 0;  // At the last check of the timeouts.
};

}  // namespace zenith
