#include "http/connector.h"

#include <algorithm>

#include "http/tuning.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

}  // namespace

Connector::Connector(EventLoop& loop, HostResolver& resolver, Duration timeout, Callback callback)
    : loop_(loop),
      resolver_(resolver),
      timeout_(timeout),
      callback_(std::move(callback)),
      advance_(std::make_shared<std::function<void()>>([this] { Advance(); })) {
  ScheduleAdvance({});
}

void Connector::ScheduleAdvance(Duration delay) {
  timer_time_ = GetMonotonicTime() + delay;
  loop_.Schedule(delay, [weak_advance = std::weak_ptr(advance_)] {
    if (const auto advance = weak_advance.lock()) (*advance)();
  });
}

void Connector::Advance() {
  const MonotonicTime now = GetMonotonicTime();
  for (auto next = handshakes_.begin(); next != handshakes_.end();) {
    const auto handshake = next++;
    const StatusOr<bool> is_connected = handshake->socket->CheckConnected();
    if (!is_connected.ok()) {
      RecordFailure(handshake->socket->address(), is_connected.status());
      handshakes_.erase(handshake);
    } else if (*is_connected) {
      return Finish(std::move(handshake->socket), now - handshake->start_time);
    }
  }
  StartDueHandshake(now);
  const Duration elapsed = now - first_handshake_time_.value_or(now);
  if (timeout_ > Duration(0) && elapsed >= timeout_) {
    return Finish(DeadlineExceededError("cannot connect within {:g} s", ToSeconds(timeout_)));
  }
  if (handshakes_.empty() ? !std::exchange(has_refreshed_addresses_, true)
                          : elapsed >= http_tuning::kNextAddressDelay) {
    resolver_.Refresh(http_tuning::kMinLookupInterval);
  }
  if (handshakes_.empty()) {
    // A refused connection is reported soon even if the name server is unresponsive.
    if (!resolver_.is_resolving() || elapsed >= http_tuning::kNextAddressDelay) {
      return Finish(error_.ok() ? resolver_.last_error() : error_);
    }
    resolver_.NotifyWhenResolved(advance_);
  }
  if (first_handshake_time_ && now >= timer_time_) ScheduleAdvance(http_tuning::kNextAddressDelay);
}

void Connector::StartDueHandshake(MonotonicTime now) {
  if (!handshakes_.empty() && now - handshakes_.back().start_time < http_tuning::kNextAddressDelay)
    return;
  const std::vector<SocketAddress>& addresses = resolver_.addresses();
  for (size_t count = 0; count < addresses.size(); ++count) {
    const SocketAddress& address = addresses[next_address_index_++ % addresses.size()];
    const auto is_recent = [&](const Handshake& handshake) {
      return handshake.socket->address() == address &&
             now - handshake.start_time < http_tuning::kSameAddressDelay;
    };
    if (failed_addresses_.contains(address) || std::ranges::any_of(handshakes_, is_recent))
      continue;
    if (!first_handshake_time_) first_handshake_time_ = now;
    StatusOr<std::unique_ptr<ClientSocket>> socket = ClientSocket::Open(loop_, address);
    const Status status = socket.ok() ? (*socket)->SetHandler(*advance_) : socket.status();
    if (!status.ok()) {
      RecordFailure(address, status);
      continue;
    }
    if (handshakes_.size() == http_tuning::kMaxHandshakes) handshakes_.pop_front();
    return handshakes_.push_back({*std::move(socket), now});
  }
}

void Connector::RecordFailure(const SocketAddress& address, const Status& error) {
  failed_addresses_.insert(address);
  error_ = error;
}

void Connector::Finish(StatusOr<std::unique_ptr<ClientSocket>> result, Duration handshake_time) {
  std::exchange(callback_, nullptr)(std::move(result), handshake_time);
}

}  // namespace zenith
