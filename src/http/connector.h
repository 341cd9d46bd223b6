// Opens one TCP connection to a server. Internal to the client.
#pragma once

#include <list>
#include <set>

#include "http/client_socket.h"

namespace zenith {

// Tries the server's addresses in turn without abandoning earlier handshakes, as in RFC 8305. While
// none succeeds it resolves the name again, and begins a new handshake every second, so that
// neither a changed address nor the backoff of TCP delays it. For use on the loop only.
class Connector {
 public:
  using Callback =
      std::function<void(StatusOr<std::unique_ptr<ClientSocket>>, Duration handshake_time)>;

  // `callback` runs later, unless the connector is destroyed first, and must destroy it. `timeout`
  // begins with the first handshake; zero means none.
  Connector(EventLoop& loop, HostResolver& resolver, Duration timeout, Callback callback);

 private:
  struct Handshake {
    std::unique_ptr<ClientSocket> socket;
    MonotonicTime start_time;
  };

  void Advance();
  void ScheduleAdvance(Duration delay);
  void StartDueHandshake(MonotonicTime now);
  void RecordFailure(const SocketAddress& address, const Status& error);
  void Finish(StatusOr<std::unique_ptr<ClientSocket>> result, Duration handshake_time = {});

  EventLoop& loop_;
  HostResolver& resolver_;
  const Duration timeout_;
  Callback callback_;
  // Timers and the resolver refer to it weakly.
  const std::shared_ptr<std::function<void()>> advance_;
  std::list<Handshake> handshakes_;
  std::set<SocketAddress> failed_addresses_;
  std::optional<MonotonicTime> first_handshake_time_;
  size_t next_address_index_ = 0;
  MonotonicTime timer_time_;
  bool has_refreshed_addresses_ = false;
  Status error_;
};

}  // namespace zenith
