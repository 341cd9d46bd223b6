// The addresses of one server. Internal to the client.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "http/event_loop.h"
#include "http/url.h"

namespace zenith {

using SocketAddress = std::string;  // The bytes of a sockaddr.

// Keeps the last known addresses in use while it looks the name up again, and if that fails. So
// only the first connection ever waits for a name server. Lookups use the system's resolver, on at
// most one temporary thread. For use on the loop only.
class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  HostResolver(std::shared_ptr<EventLoop> loop, HostPort authority);

  // Starts a lookup unless one is running, or the last one ended less than `max_age` ago.
  void Refresh(Duration max_age);

  // Requires is_resolving(). Calls `callback`, if it still exists, when the lookup has ended.
  void NotifyWhenResolved(std::weak_ptr<std::function<void()>> callback);

  bool is_resolving() const { return is_resolving_; }
  const std::vector<SocketAddress>& addresses() const { return addresses_; }
  const Status& last_error() const { return last_error_; }

 private:
  void FinishLookup(const StatusOr<std::vector<SocketAddress>>& result);

  const std::shared_ptr<EventLoop> loop_;
  const HostPort authority_;
  std::vector<SocketAddress> addresses_;
  const bool is_numeric_;
  bool is_resolving_ = false;
  std::optional<MonotonicTime> lookup_time_;
  Status last_error_;
  std::vector<std::weak_ptr<std::function<void()>>> callbacks_;
};

}  // namespace zenith
