#include "http/connection_pool.h"

#include <algorithm>
#include <array>

#include "http/tuning.h"

namespace zenith {
namespace {

constexpr size_t kMaxUnusedEndpoints = 4096;

}  // namespace

StatusOr<std::shared_ptr<Endpoint>> ConnectionPool::GetEndpoint(std::string_view origin) {
  if (const auto found = endpoints_.find(origin); found != endpoints_.end()) return found->second;
  ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(origin));
  if (endpoints_.size() >= kMaxUnusedEndpoints + max_idle_connections_) {
    std::erase_if(endpoints_, [](const auto& item) {
      return item.second.use_count() == 1 && item.second->idle_connections.empty();
    });
  }
  return endpoints_[std::string(origin)] = std::make_shared<Endpoint>(
             Endpoint{url, std::make_shared<HostResolver>(loop_, url.authority)});
}

Endpoint::IdleConnection ConnectionPool::TakeConnection(Endpoint& endpoint, int group) {
  endpoint.resolver->Refresh(http_tuning::kMaxAddressAge);
  const std::vector<SocketAddress>& addresses = endpoint.resolver->addresses();
  std::vector<Endpoint::IdleConnection>& connections = endpoint.idle_connections;
  while (true) {
    auto best = connections.rend();
    for (auto candidate = connections.rbegin(); candidate != connections.rend(); ++candidate) {
      if (candidate->group != group) continue;
      const uint64_t received_bytes = candidate->socket->received_bytes();
      if (best == connections.rend() || received_bytes > best->socket->received_bytes()) {
        best = candidate;
      }
      if (received_bytes >= http_tuning::kWarmConnectionBytes) break;
    }
    if (best == connections.rend()) return {};
    Endpoint::IdleConnection connection = std::move(*best);
    connections.erase(std::next(best).base());
    --idle_connection_count_;
    if (GetMonotonicTime() - connection.idle_start_time < http_tuning::kMaxIdleTime &&
        std::ranges::find(addresses, connection.socket->address()) != addresses.end()) {
      return connection;
    }
  }
}

void ConnectionPool::ReturnConnection(Endpoint& endpoint, int group,
                                      std::unique_ptr<ClientSocket> socket) {
  if (idle_connection_count_ >= max_idle_connections_) return;
  const auto close_on_input = [this, &endpoint, socket = socket.get()] {
    std::array<char, 1> buffer;
    if (const auto size = socket->Read(buffer); size.ok() && !size->has_value()) return;
    idle_connection_count_ -= std::erase_if(
        endpoint.idle_connections, [&](const auto& idle) { return idle.socket.get() == socket; });
  };
  if (!socket->SetHandler(close_on_input).ok()) return;
  endpoint.idle_connections.push_back({std::move(socket), group, GetMonotonicTime()});
  ++idle_connection_count_;
}

void ConnectionPool::CloseIdleConnections(Endpoint& endpoint, MonotonicTime time) {
  idle_connection_count_ -= std::erase_if(
      endpoint.idle_connections, [&](const auto& idle) { return idle.idle_start_time < time; });
}

void ConnectionPool::Clear() {
  for (const auto& [origin, endpoint] : std::exchange(endpoints_, {})) {
    CloseIdleConnections(*endpoint, MonotonicTime::max());
  }
}

}  // namespace zenith
