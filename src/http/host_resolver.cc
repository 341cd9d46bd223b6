#include "http/host_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include "base/thread_shortage.h"

namespace zenith {
namespace {

StatusOr<std::vector<SocketAddress>> GetAddresses(const HostPort& authority, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int code =
      getaddrinfo(authority.host.c_str(), std::to_string(authority.port).c_str(), &hints, &list);
  if (code != 0) {
    return UnavailableError("cannot resolve host {}: {}", authority.host, gai_strerror(code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.emplace_back(reinterpret_cast<const char*>(entry->ai_addr), entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

// By default the resolver waits 5 s for an unresponsive name server before it asks the next. So a
// first pass gives each one second, and a second pass, for slow ones, uses the system's settings.
StatusOr<std::vector<SocketAddress>> LookUpHost(const HostPort& authority) {
  if (res_init() != 0) return GetAddresses(authority, 0);
  const int timeout_seconds = std::exchange(_res.retrans, 1);  // `_res` belongs to this thread.
  const int attempt_count = std::exchange(_res.retry, 1);
  StatusOr<std::vector<SocketAddress>> addresses = GetAddresses(authority, 0);
  if (addresses.ok()) return addresses;
  _res.retrans = timeout_seconds;
  _res.retry = attempt_count;
  return GetAddresses(authority, 0);
}

}  // namespace

HostResolver::HostResolver(std::shared_ptr<EventLoop> loop, HostPort authority)
    : loop_(std::move(loop)),
      authority_(std::move(authority)),
      addresses_(GetAddresses(authority_, AI_NUMERICHOST).value_or(std::vector<SocketAddress>())),
      is_numeric_(!addresses_.empty()) {}

void HostResolver::Refresh(Duration max_age) {
  if (is_numeric_ || is_resolving_) return;
  if (lookup_time_ && GetMonotonicTime() - *lookup_time_ < max_age) return;
  is_resolving_ = true;
  // A lookup cannot be cancelled, so nothing waits for its thread.
  const bool has_started =
      TryStartDetachedThread([weak_self = weak_from_this(), loop = loop_, authority = authority_] {
        loop->Post([weak_self, result = LookUpHost(authority)] {
          if (const auto self = weak_self.lock()) self->FinishLookup(result);
        });
      });
  if (has_started) return;
  FinishLookup(
      UnavailableError("cannot resolve host {}: {}", authority_.host, MakeThreadShortageError()));
}

void HostResolver::NotifyWhenResolved(std::weak_ptr<std::function<void()>> callback) {
  callbacks_.push_back(std::move(callback));
}

void HostResolver::FinishLookup(const StatusOr<std::vector<SocketAddress>>& result) {
  is_resolving_ = false;
  lookup_time_ = GetMonotonicTime();
  last_error_ = result.status();
  if (result.ok()) addresses_ = *result;
  for (const auto& weak_callback : std::exchange(callbacks_, {})) {
    if (const auto callback = weak_callback.lock()) (*callback)();
  }
}

}  // namespace zenith
