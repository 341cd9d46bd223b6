// What the HTTP client keeps between requests. Internal to the client.
#pragma once

#include <map>

#include "http/client_socket.h"

namespace zenith {

// A server or a proxy.
struct Endpoint {
  struct IdleConnection {
    std::unique_ptr<ClientSocket> socket;
    int group = 0;  // HttpClientRequest::connection_group.
    MonotonicTime idle_start_time;
  };

  Url url;
  std::shared_ptr<HostResolver> resolver;
  std::vector<IdleConnection> idle_connections;  // The longest idle first.
  MonotonicTime last_receive_time;               // On any connection.
  Duration min_round_trip_time = Duration::max();
};

// For use on the loop only.
class ConnectionPool {
 public:
  ConnectionPool(std::shared_ptr<EventLoop> loop, size_t max_idle_connections, std::string ca_file)
      : loop_(std::move(loop)),
        max_idle_connections_(max_idle_connections),
        tls_context_(std::move(ca_file)) {}

  // `origin` is "SCHEME://HOST[:PORT]".
  StatusOr<std::shared_ptr<Endpoint>> GetEndpoint(std::string_view origin);

  // Prefers a connection that has left TCP slow start. The socket is null if none is idle.
  Endpoint::IdleConnection TakeConnection(Endpoint& endpoint, int group);
  void ReturnConnection(Endpoint& endpoint, int group, std::unique_ptr<ClientSocket> socket);

  // Closes the connections that have been idle since before `time`. Whatever has dropped one
  // connection has usually dropped those too.
  void CloseIdleConnections(Endpoint& endpoint, MonotonicTime time);

  void Clear();

  EventLoop& loop() { return *loop_; }
  TlsContext& tls_context() { return tls_context_; }

 private:
  const std::shared_ptr<EventLoop> loop_;
  const size_t max_idle_connections_;
  TlsContext tls_context_;
  std::map<std::string, std::shared_ptr<Endpoint>, std::less<>> endpoints_;
  size_t idle_connection_count_ = 0;
};

}  // namespace zenith
