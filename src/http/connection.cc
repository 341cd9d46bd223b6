#include "http/connection.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/post.hpp>
#include <cstring>

#include "http/fetch_protocol.h"
#include "http/server_metrics.h"
#include "http/tuning.h"
#include "http/wan_socket.h"

namespace zenith {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kInitialInputBytes = 1 << 10;
constexpr size_t kMaxBodyReadBytes = 256 << 10;

// The exchange whose handler runs on this thread. Its response needs no trip through the mailbox.
thread_local const void* current_exchange = nullptr;

// A socket for both address families reports an IPv4 client as an IPv4-mapped IPv6 address.
std::string FormatClientAddress(const asio::ip::address& address) {
  if (!address.is_v6() || !address.to_v6().is_v4_mapped()) return address.to_string();
  return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()).to_string();
}

}  // namespace

// Connects the responders of one request to its connection.
class HttpConnection::Exchange final : public HttpResponder::Sink {
 public:
  explicit Exchange(HttpConnection* connection)
      : connection_(connection->weak_from_this()),
        mailbox_(connection->loop_.mailbox),
        request_number_(connection->request_number_) {}

  ~Exchange() override {
    if (!has_responded_) Exchange::Send(MakeTextResponse(503, "the server abandoned the request"));
  }

  void Send(HttpResponse response) override {
    if (has_responded_.exchange(true)) return;
    RunOnLoop([response = std::move(response)](HttpConnection& connection) mutable {
      connection.Respond(std::move(response));
    });
  }

  void SendInterim(HttpHeaders headers) override {
    RunOnLoop([headers = std::move(headers)](HttpConnection& connection) {
      connection.WriteInterim(102, headers);
    });
  }

  bool IsDisconnected() const override { return connection_.expired(); }

  void CallAfter(std::chrono::milliseconds delay, std::function<void()> callback) override {
    RunOnLoop([delay, callback = std::move(callback)](HttpConnection& connection) mutable {
      connection.SetTimeoutCallback(delay, std::move(callback));
    });
  }

 private:
  // Calls `action` with the connection, if that still waits for this exchange's response.
  template <typename Action>
  void RunOnLoop(Action action) {
    auto task = [weak = connection_, number = request_number_,
                 action = std::move(action)]() mutable {
      const std::shared_ptr<HttpConnection> connection = weak.lock();
      if (connection && connection->state_ == State::kHandling &&
          connection->request_number_ == number) {
        action(*connection);
      }
    };
    if (current_exchange == this) return task();
    const MutexLock lock(mailbox_->mutex);
    if (mailbox_->context != nullptr) asio::post(*mailbox_->context, std::move(task));
  }

  const std::weak_ptr<HttpConnection> connection_;
  const std::shared_ptr<LoopMailbox> mailbox_;
  const uint64_t request_number_;
  std::atomic<bool> has_responded_{false};
};

HttpConnection::HttpConnection(ServerLoop* loop, Socket socket)
    : loop_(*loop),
      socket_(std::move(socket)),
      input_(kInitialInputBytes, '\0'),
      parser_(loop->server->options.max_header_bytes, loop->server->options.max_body_bytes),
      timeout_timer_(loop->context) {}

void HttpConnection::Start() {
  loop_.connections.insert(shared_from_this());
  ServerMetrics::Get().open_connections().Increment();
  error_code error;
  client_address_ = FormatClientAddress(socket_.remote_endpoint(error).address());
  socket_.non_blocking(true, error);
  if (error || loop_.is_stopping) return Close();
  SetState(State::kIdle);
  Read();
}

void HttpConnection::CheckTimeouts(TimePoint now, std::chrono::milliseconds idle_timeout) {
  if (state_ == State::kHandling) return;
  if (state_ == State::kWriting) {
    const uint64_t size = GetSendQueueBytes(socket_.native_handle());
    if (std::exchange(send_queue_bytes_, size) != size) last_progress_time_ = now;
  }
  std::chrono::milliseconds timeout = loop_.server->options.stall_timeout;
  if (state_ == State::kIdle) timeout = idle_timeout;
  if (state_ == State::kDraining) timeout = http_tuning::kDrainTimeout;
  if (now - last_progress_time_ > timeout) Close();
}

void HttpConnection::BeginStop() {
  if (state_ == State::kIdle || state_ == State::kDraining) return Close();
  if (timeout_callback_) std::exchange(timeout_callback_, nullptr)();
}

std::optional<HttpConnection::TimePoint> HttpConnection::GetWaitStartTime() const {
  const bool is_waiting = state_ == State::kHandling && (timeout_callback_ || has_reported_stall_);
  return is_waiting ? std::optional(last_progress_time_) : std::nullopt;
}

void HttpConnection::EndWaitingRequest() {
  if (!GetWaitStartTime()) return;
  mode_.keep_alive = false;
  if (timeout_callback_) return std::exchange(timeout_callback_, nullptr)();
  Respond(MakeTextResponse(503, "the upstream does not respond, and all connections are in use"));
}

void HttpConnection::Close() {
  if (state_ == State::kClosed) return;
  const std::shared_ptr<HttpConnection> self = shared_from_this();
  state_ = State::kClosed;
  error_code ignored;
  socket_.close(ignored);
  timeout_timer_.cancel();
  timeout_callback_ = nullptr;
  ReleaseBodyBytes();
  loop_.connections.erase(self);
  --loop_.server->connection_count;
  ServerMetrics::Get().open_connections().Decrement();
}

void HttpConnection::SetState(State state) {
  state_ = state;
  last_progress_time_ = std::chrono::steady_clock::now();
}

void HttpConnection::Read() {
  if (input_size_ == input_.size()) input_.resize(2 * input_.size());  // The parser bounds it.
  socket_.async_read_some(asio::buffer(input_) + input_size_,
                          [this, self = shared_from_this()](error_code error, size_t size) {
                            if (error || state_ == State::kClosed) return Close();
                            if (state_ == State::kDraining) return Read();
                            input_size_ += size;
                            ParseInput();
                          });
}

void HttpConnection::ParseInput() {
  if (state_ == State::kClosed) return;
  // A header has one timeout for all of it; a body has one for each step.
  if (state_ == State::kIdle || has_parsed_header_) SetState(State::kReading);
  const bool is_input_full = input_size_ == input_.size();
  const size_t consumed_size = parser_.Parse({input_.data(), input_size_});
  input_size_ -= consumed_size;
  std::memmove(input_.data(), input_.data() + consumed_size, input_size_);

  if (parser_.error_status() != 0) return Reject(parser_.error_status(), parser_.error_message());
  if (!ReserveBodyBytes()) return Reject(503, "too many request bodies are in progress");
  if (parser_.IsDone()) return CallHandler();
  if (parser_.IsHeaderDone() && !std::exchange(has_parsed_header_, true) &&
      parser_.GetRequest().headers.Contains("Expect")) {
    WriteInterim(100, {});
    if (state_ == State::kClosed) return;
  }
  if (has_parsed_header_ && is_input_full && input_.size() < kMaxBodyReadBytes) {
    input_.resize(4 * input_.size());
  }
  Read();
}

bool HttpConnection::ReserveBodyBytes() {
  const uint64_t added_size = parser_.GetRequest().body.size() - reserved_body_bytes_;
  if (added_size == 0) return true;
  reserved_body_bytes_ += added_size;
  return (loop_.server->total_body_bytes += added_size) <=
         loop_.server->options.max_total_body_bytes;
}

void HttpConnection::ReleaseBodyBytes() {
  if (reserved_body_bytes_ > 0) {
    loop_.server->total_body_bytes -= std::exchange(reserved_body_bytes_, 0);
  }
}

void HttpConnection::Reject(int status, std::string_view message) {
  mode_ = ResponseMode();
  Respond(MakeTextResponse(status, message));
}

void HttpConnection::CallHandler() {
  HttpRequest request = parser_.TakeRequest(&mode_);
  request.client_address = client_address_;
  has_parsed_header_ = false;
  has_reported_stall_ = false;
  state_ = State::kHandling;
  ++request_number_;
  const auto exchange = std::make_shared<Exchange>(this);
  current_exchange = exchange.get();
  loop_.server->handler(std::move(request), HttpResponder(exchange));
  current_exchange = nullptr;
}

void HttpConnection::SetTimeoutCallback(std::chrono::milliseconds delay,
                                        std::function<void()> callback) {
  timeout_callback_ = std::move(callback);
  timeout_timer_.expires_after(loop_.is_stopping ? std::chrono::milliseconds(0) : delay);
  timeout_timer_.async_wait(
      [this, self = shared_from_this(), number = request_number_](error_code error) {
        if (error || number != request_number_ || !timeout_callback_) return;
        std::exchange(timeout_callback_, nullptr)();
      });
}

void HttpConnection::WriteInterim(int status, const HttpHeaders& headers) {
  // The first report of a miss precedes the upstream's first byte.
  has_reported_stall_ = headers.GetNumber(kUpstreamRateHeader) == 0 &&
                        GetMonotonicTime() - last_progress_time_ >= kProgressReportInterval;
  std::string text;
  FormatResponseHeader({status, headers}, mode_, &text);
  error_code error;
  if (socket_.write_some(asio::buffer(text), error) != text.size()) Close();
}

void HttpConnection::Respond(HttpResponse response) {
  if (timeout_callback_) {
    timeout_timer_.cancel();
    timeout_callback_ = nullptr;
  }
  ReleaseBodyBytes();
  if (loop_.is_stopping) mode_.keep_alive = false;
  if (response.status == 204 || response.status == 304) mode_.omit_body = true;
  for (const auto& [name, value] : loop_.server->options.response_headers.fields()) {
    response.headers.Add(name, value);
  }
  FormatResponseHeader(response, mode_, &response_header_);
  if (!mode_.omit_body) response_body_ = std::move(response.body);
  ServerMetrics::Get().CountResponse(response.status, response_body_.size());
  if (loop_.server->uses_bbr)
    RestartBandwidthProbing(socket_.native_handle(), response_body_.size());
  sent_size_ = 0;
  Write();
}

void HttpConnection::Write() {
  const uint64_t total_size = response_header_.size() + response_body_.size();
  const uint64_t turn_end = std::min(total_size, sent_size_ + http_tuning::kMaxBytesPerTurn);
  while (sent_size_ < turn_end) {
    const ssize_t size = SendNextPart();
    if (size < 0 && errno == EAGAIN) break;
    if (size <= 0) return Close();  // Zero means that the file was truncated.
    sent_size_ += static_cast<uint64_t>(size);
  }
  if (sent_size_ == total_size) return FinishResponse();
  SetState(State::kWriting);
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](error_code error) {
    if (error || state_ == State::kClosed) return Close();
    Write();
  });
}

ssize_t HttpConnection::SendNextPart() {
  const size_t header_offset = std::min<uint64_t>(sent_size_, response_header_.size());
  const std::string_view header = std::string_view(response_header_).substr(header_offset);
  const HttpBody body = response_body_.GetContiguousPart(sent_size_ - header_offset);
  const uint64_t body_size = std::min(body.size(), http_tuning::kMaxBytesPerTurn);
  const int descriptor = socket_.native_handle();
  if (!body.is_file()) {
    std::array<iovec, 2> parts{{{const_cast<char*>(header.data()), header.size()},
                                {const_cast<char*>(body.bytes().data()), body_size}}};
    msghdr message{};
    message.msg_iov = parts.data();
    message.msg_iovlen = parts.size();
    return sendmsg(descriptor, &message, 0);
  }
  if (!header.empty()) return send(descriptor, header.data(), header.size(), MSG_MORE);
  auto file_offset = static_cast<off_t>(body.file_offset());
  return sendfile(descriptor, body.descriptor(), &file_offset, body_size);
}

void HttpConnection::FinishResponse() {
  response_body_ = HttpBody();
  if (!mode_.keep_alive || loop_.is_stopping) {
    error_code ignored;
    socket_.shutdown(Socket::shutdown_send, ignored);
    if (loop_.is_stopping) return Close();
    SetState(State::kDraining);
    input_size_ = 0;
    return Read();
  }
  SetState(State::kIdle);
  if (input_size_ > 0) {  // A pipelined request waits for its turn.
    asio::post(loop_.context, [self = shared_from_this()] { self->ParseInput(); });
    return;
  }
  if (input_.size() > kInitialInputBytes) std::string(kInitialInputBytes, '\0').swap(input_);
  Read();
}

}  // namespace zenith
