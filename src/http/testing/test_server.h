// Servers and raw connections on the loopback interface, for tests.
#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <functional>
#include <string>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "base/testing/wait_until.h"
#include "http/server.h"

namespace zenith {

inline std::unique_ptr<HttpServer> StartTestServer(HttpHandler handler,
                                                   HttpServerOptions options = {}) {
  if (options.thread_count == 0) options.thread_count = 2;
  return HttpServer::Start(std::move(options), std::move(handler)).value();
}

// A TCP connection that sends exactly the given bytes.
class RawConnection {
 public:
  explicit RawConnection(uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    ZENITH_CHECK(
        connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }

  explicit RawConnection(FileDescriptor socket) : socket_(std::move(socket)) {}

  void Send(std::string_view bytes) {
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  // Reads until the result contains `marker`, or until the server closes the connection.
  std::string Receive(std::string_view marker = "") {
    std::string received;
    std::array<char, 65536> buffer;
    while (marker.empty() || received.find(marker) == std::string::npos) {
      const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (size <= 0) break;
      received.append(buffer.data(), static_cast<size_t>(size));
    }
    return received;
  }

 private:
  FileDescriptor socket_;
};

// A server whose every byte the test writes.
class RawServer {
 public:
  RawServer() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    socklen_t size = sizeof address_;
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    ZENITH_CHECK(bind(socket_.get(), address, size) == 0 && listen(socket_.get(), 64) == 0 &&
                 getsockname(socket_.get(), address, &size) == 0);
  }

  std::string url() const { return fmt::format("http://127.0.0.1:{}", ntohs(address_.sin_port)); }

  RawConnection AcceptConnection() {
    return RawConnection(FileDescriptor(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)));
  }

 private:
  FileDescriptor socket_;
  sockaddr_in address_{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
};

}  // namespace zenith
