#include "http/server.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/process.h"
#include "base/thread_pool.h"
#include "http/connection.h"
#include "http/protocol.h"
#include "http/tuning.h"
#include "http/wan_socket.h"

namespace zenith {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using std::chrono::milliseconds;
using std::chrono::steady_clock;

// Raises the descriptor limit, and returns how many connections fit beside the process's files.
size_t GetConnectionCapacity() {
  RaiseFileDescriptorLimit();
  const auto limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  return limit - std::min<size_t>(limit / 2, 4096);
}

void RecordExhaustion(ServerState& server, std::string_view resource) {
  server.exhaustion_time = GetMonotonicTime();
  if (!server.log_throttle.ShouldLog()) return;
  LogWarning("no {} is free with {} connections open, so requests that only wait are ended early",
             resource, server.connection_count.load());
}

// Files and outgoing connections can take more than GetConnectionCapacity leaves for them. A new
// descriptor gets the lowest free number, so at least that many are open.
void CheckFreeDescriptors(ServerState& server) {
  const FileDescriptor probe(eventfd(0, EFD_CLOEXEC));
  if (probe.get() < 0) RecordExhaustion(server, "descriptor");
  if (probe.get() < 0 || probe.get() >= sysconf(_SC_OPEN_MAX) / 8 * 7)
    server.descriptor_shortage_time = GetMonotonicTime();
}

HttpResponse MakePaddingResponse(const HttpHeaders& request_headers) {
  static const HttpBody kPadding = HttpBody::FromString(std::string(kPaddingBytes, '\0'));
  HttpResponse response = MakeRangeResponse(request_headers, kPadding);
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

// Answers the endpoints that every server has, unless the request is one for a proxy to forward.
HttpHandler AddCommonEndpoints(HttpHandler handler, const HttpServerOptions& options) {
  return [handler = std::move(handler), check_health = options.check_health,
          serves_metrics = options.serves_metrics,
          has_padding = options.congestion_control == kWanCongestionControl](
             HttpRequest request, HttpResponder responder) {
    if (request.origin.empty() && request.method == "GET") {
      if (request.path == kPaddingUrlPath && has_padding)
        return responder.Send(MakePaddingResponse(request.headers));
      if (request.path == "/metrics" && serves_metrics)
        return responder.Send(MakeMetricsResponse(SerializeMetrics()));
      if (request.path == kHealthUrlPath) {
        const absl::Status health = check_health ? check_health() : absl::OkStatus();
        return responder.Send(health.ok() ? MakeTextResponse(200, "ok")
                                          : MakeTextResponse(503, std::string(health.message())));
      }
    }
    handler(std::move(request), std::move(responder));
  };
}

// A ServerLoop with its thread and the timer that checks its connections' timeouts.
class LoopThread {
 public:
  explicit LoopThread(ServerState* server) : sweep_timer_(loop_.context) {
    loop_.server = server;
    loop_.mailbox->context = &loop_.context;
    Sweep();
    thread_ = std::thread([this] { Run(); });
  }

  // Thread-safe. The connection takes ownership of `descriptor`.
  void AddConnection(tcp protocol, int descriptor) {
    asio::post(loop_.context, [this, protocol, descriptor] {
      HttpConnection::Socket socket(loop_.context);
      error_code error;
      socket.assign(protocol, descriptor, error);
      if (error) close(descriptor);  // Start() then fails and releases the connection's slot.
      std::make_shared<HttpConnection>(&loop_, std::move(socket))->Start();
    });
  }

  void BeginStop() {
    asio::post(loop_.context, [this] {
      loop_.is_stopping = true;
      stop_deadline_ = steady_clock::now() + loop_.server->options.stop_timeout;
      for (const auto& connection : CopyConnections()) connection->BeginStop();
      Sweep();
    });
  }

  void Join() { thread_.join(); }

 private:
  void Run() {
    pthread_setname_np(pthread_self(), "http-server");
    BlockSignals({SIGPIPE});  // Unlike send, sendfile has no flag that suppresses SIGPIPE.
    loop_.context.run();
    const MutexLock lock(loop_.mailbox->mutex);
    loop_.mailbox->context = nullptr;
  }

  std::vector<std::shared_ptr<HttpConnection>> CopyConnections() const {
    return {loop_.connections.begin(), loop_.connections.end()};
  }

  // Ends the newer half, so that an upstream whose first byte is late can still answer the others.
  void EndWaitingRequests() {
    std::vector<std::shared_ptr<HttpConnection>> connections = CopyConnections();
    std::erase_if(connections, [](const auto& item) { return !item->GetWaitStartTime(); });
    std::ranges::sort(connections, std::greater(), &HttpConnection::GetWaitStartTime);
    connections.resize((connections.size() + 1) / 2);
    for (const auto& connection : connections) connection->EndWaitingRequest();
  }

  void Sweep() {
    ServerState& server = *loop_.server;
    if (!loop_.connections.empty()) CheckFreeDescriptors(server);
    const steady_clock::time_point now = steady_clock::now();
    if (server.exhaustion_time.load() > now - http_tuning::kSweepInterval) EndWaitingRequests();
    const bool is_crowded =
        server.connection_count * 4 >= server.options.max_connections * 3 ||
        server.descriptor_shortage_time.load() > now - http_tuning::kDescriptorShortageLifetime;
    const milliseconds idle_timeout =
        is_crowded ? std::min(http_tuning::kCrowdedIdleTimeout, server.options.idle_timeout)
                   : server.options.idle_timeout;
    for (const auto& connection : CopyConnections()) {
      connection->CheckTimeouts(now, idle_timeout);
      if (now >= stop_deadline_) connection->Close();
    }
    if (loop_.is_stopping && loop_.connections.empty()) return loop_.context.stop();
    sweep_timer_.expires_after(loop_.is_stopping ? milliseconds(5) : http_tuning::kSweepInterval);
    sweep_timer_.async_wait([this](error_code error) {
      if (!error) Sweep();
    });
  }

  ServerLoop loop_;
  asio::steady_timer sweep_timer_;
  steady_clock::time_point stop_deadline_ = steady_clock::time_point::max();
  std::thread thread_;
};

// One thread accepts, so that busy loops do not delay new connections, and deals them out in turn.
// Throws boost::system::system_error.
tcp::endpoint ResolveListenAddress(asio::io_context& context, const HostPort& address) {
  if (address.host.empty()) {
    error_code error;  // Set if the kernel has no IPv6.
    tcp::socket(context).open(tcp::v6(), error);
    return {error ? tcp::v4() : tcp::v6(), address.port};
  }
  const tcp::resolver::results_type entries = tcp::resolver(context).resolve(
      address.host, std::to_string(address.port), tcp::resolver::passive);
  for (const auto& entry : entries) {  // "localhost" is expected to include 127.0.0.1.
    if (entry.endpoint().address().is_v4()) return entry;
  }
  return *entries.begin();
}

class AsioServer final : public HttpServer {
 public:
  AsioServer(HttpServerOptions options, HttpHandler handler) {
    state_.handler = AddCommonEndpoints(std::move(handler), options);
    state_.options = std::move(options);
    state_.options.max_connections =
        std::min(state_.options.max_connections, GetConnectionCapacity());
  }

  ~AsioServer() override { AsioServer::Stop(); }

  // Throws boost::system::system_error.
  void Listen() {
    endpoint_ = ResolveListenAddress(accept_context_, state_.options.listen_address);
    const int descriptor = socket(endpoint_.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) throw boost::system::system_error(errno, boost::system::system_category());
    acceptor_.assign(endpoint_.protocol(), descriptor);
    acceptor_.non_blocking(true);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint_.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    // Accepted sockets inherit these. An algorithm that is not available leaves the default.
    acceptor_.set_option(tcp::no_delay(true));
    const std::string& algorithm = state_.options.congestion_control;
    state_.uses_bbr =
        SetCongestionControl(descriptor, algorithm) && algorithm == kWanCongestionControl;
    acceptor_.bind(endpoint_);
    acceptor_.listen(UINT16_MAX);  // The kernel lowers it to net.core.somaxconn.
    endpoint_ = acceptor_.local_endpoint();
  }

  // Throws std::runtime_error.
  void StartThreads() {
    int thread_count = state_.options.thread_count;
    if (thread_count <= 0) thread_count = std::min(GetCoreCount(), 32);
    for (int index = 0; index < thread_count; ++index) {
      loops_.push_back(std::make_unique<LoopThread>(&state_));
    }
    Accept();
    accept_thread_ = std::thread([this] { accept_context_.run(); });
  }

  void Stop() override {
    std::call_once(stop_flag_, [this] {
      accept_context_.stop();
      if (accept_thread_.joinable()) accept_thread_.join();
      error_code ignored;
      acceptor_.close(ignored);
      for (const auto& loop : loops_) loop->BeginStop();
      for (const auto& loop : loops_) loop->Join();
      loops_.clear();
      state_.handler = nullptr;
    });
  }

  uint16_t port() const override { return endpoint_.port(); }

  std::string url() const override {
    const std::string& host = state_.options.listen_address.host;
    return "http://" + HostPort{host.empty() ? "0.0.0.0" : host, port()}.ToString();
  }

 private:
  void Accept() {
    const auto accept_again = [this](error_code /*error*/) { Accept(); };
    while (state_.connection_count < state_.options.max_connections) {
      const int descriptor = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
      if (descriptor >= 0) {
        ++state_.connection_count;
        loops_[accepted_count_++ % loops_.size()]->AddConnection(endpoint_.protocol(), descriptor);
      } else if (errno == EAGAIN) {
        return acceptor_.async_wait(tcp::acceptor::wait_read, accept_again);
      } else if (errno != ECONNABORTED) {
        break;  // Out of descriptors or memory.
      }
    }
    if (pollfd backlog{acceptor_.native_handle(), POLLIN}; poll(&backlog, 1, 0) > 0) {
      const bool has_free_slot = state_.connection_count < state_.options.max_connections;
      if (has_free_slot) state_.descriptor_shortage_time = GetMonotonicTime();
      RecordExhaustion(state_, has_free_slot ? "descriptor" : "connection slot");
    }
    retry_timer_.expires_after(http_tuning::kAcceptRetryInterval);
    retry_timer_.async_wait(accept_again);
  }

  ServerState state_;
  std::vector<std::unique_ptr<LoopThread>> loops_;
  asio::io_context accept_context_{1};
  tcp::acceptor acceptor_{accept_context_};
  asio::steady_timer retry_timer_{accept_context_};
  tcp::endpoint endpoint_;
  size_t accepted_count_ = 0;
  std::thread accept_thread_;
  std::once_flag stop_flag_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options,
                                                              HttpHandler handler) {
  const std::string prefix = "cannot listen on " + options.listen_address.ToString() + ": ";
  try {
    auto server = std::make_unique<AsioServer>(std::move(options), std::move(handler));
    server->Listen();
    server->StartThreads();
    return server;
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(prefix + error.code().message());
  } catch (const std::runtime_error& error) {
    return absl::UnavailableError(prefix + error.what());
  }
}

HttpHandler MakeBlockingHandler(BlockingHttpHandler handler, int thread_count) {
  struct State {
    State(BlockingHttpHandler function, int max_threads)
        : handler(std::move(function)),
          pool("http-handler", max_threads, http_tuning::kMaxQueuedRequests) {}

    BlockingHttpHandler handler;
    ThreadPool pool;  // Destroyed first, so its tasks may use `handler`.
  };
  const auto state = std::make_shared<State>(std::move(handler), thread_count);
  return [state](HttpRequest request, const HttpResponder& responder) {
    const bool is_queued =
        state->pool.TrySubmit([&handler = state->handler, request = std::move(request), responder] {
          responder.Send(handler(request));
        });
    if (!is_queued) responder.Send(MakeTextResponse(503, "too many requests are queued"));
  };
}

}  // namespace zenith
