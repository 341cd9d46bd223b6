#include "http/client_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "http/tuning.h"
#include "http/wan_socket.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxWindowBytes = 1 << 30;  // The limit of TCP.
constexpr size_t kMaxTlsCallBytes = 1 << 20;

void SetOption(const FileDescriptor& descriptor, int level, int name, int value) {
  setsockopt(descriptor.get(), level, name, &value, sizeof value);
}

Status MakeSocketError(int error_number, std::string_view context) {
  return UnavailableError("{}", ErrnoError(error_number, context));
}

int GetTlsCallSize(size_t size) { return static_cast<int>(std::min(size, kMaxTlsCallBytes)); }

}  // namespace

StatusOr<std::unique_ptr<ClientSocket>> ClientSocket::Open(EventLoop& loop,
                                                           const SocketAddress& address) {
  sockaddr_storage storage{};
  const size_t size = address.copy(reinterpret_cast<char*>(&storage), sizeof storage);
  FileDescriptor descriptor(
      socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return MakeSocketError(errno, "cannot create a socket");
  SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, http_tuning::kKeepaliveIdleSeconds);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, http_tuning::kKeepaliveIntervalSeconds);
  if (connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&storage), size) != 0 &&
      errno != EINPROGRESS) {
    return MakeSocketError(errno, "cannot connect");
  }
  return std::make_unique<ClientSocket>(loop, std::move(descriptor), address);
}

ClientSocket::ClientSocket(EventLoop& loop, FileDescriptor descriptor, SocketAddress address)
    : loop_(loop), descriptor_(std::move(descriptor)), address_(std::move(address)) {}

StatusOr<bool> ClientSocket::CheckConnected() const {
  if (send(descriptor_.get(), "", 0, MSG_NOSIGNAL) == 0) return true;
  if (errno == EAGAIN) return false;
  return MakeSocketError(errno, "cannot connect");
}

Status ClientSocket::EnableTls(TlsContext& context, const std::string& host) {
  ZENITH_ASSIGN_OR_RETURN(tls_session_, context.CreateSession(descriptor_.get(), host));
  return OkStatus();
}

StatusOr<std::optional<size_t>> ClientSocket::Read(std::span<char> buffer) {
  if (tls_session_) ERR_clear_error();
  const ssize_t result =
      tls_session_ ? SSL_read(tls_session_.get(), buffer.data(), GetTlsCallSize(buffer.size()))
                   : recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  received_bytes_ += std::max<ssize_t>(result, 0);
  return ConvertResult(result);
}

StatusOr<std::optional<size_t>> ClientSocket::Write(std::string_view bytes) {
  if (tls_session_) ERR_clear_error();
  return ConvertResult(
      tls_session_ ? SSL_write(tls_session_.get(), bytes.data(), GetTlsCallSize(bytes.size()))
                   : send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

StatusOr<std::optional<size_t>> ClientSocket::ConvertResult(ssize_t result) const {
  if (result > 0 || (result == 0 && !tls_session_)) return std::optional<size_t>(result);
  if (!tls_session_) {
    if (errno == EAGAIN) return std::nullopt;
    return MakeSocketError(errno, "connection lost");
  }
  const int code = SSL_get_error(tls_session_.get(), static_cast<int>(result));
  if (code == SSL_ERROR_WANT_READ || code == SSL_ERROR_WANT_WRITE) return std::nullopt;
  if (code == SSL_ERROR_ZERO_RETURN) return std::optional<size_t>(0);
  return TakeTlsError(tls_session_.get());
}

uint64_t ClientSocket::GetUnacknowledgedBytes() const {
  return GetSendQueueBytes(descriptor_.get());
}

bool ClientSocket::IsPathUnresponsive() const {
  return GetTcpState(descriptor_.get()).timeout_count >= 2;
}

bool ClientSocket::CheckPacketLoss() {
  const uint32_t count = GetTcpState(descriptor_.get()).out_of_order_count;
  return std::exchange(out_of_order_count_, count) != count;
}

void ClientSocket::UseLossBasedCongestionControl() {
  SetCongestionControl(descriptor_.get(), "cubic");
}

Duration ClientSocket::GetMinRoundTripTime() const {
  return GetTcpState(descriptor_.get()).min_round_trip_time;
}

void ClientSocket::LimitReceiveWindow(uint64_t window_bytes) {
  if (!std::exchange(has_window_limit_, window_bytes > 0) && window_bytes == 0) return;
  if (window_bytes == 0) window_bytes = kMaxWindowBytes;
  // With fewer segments in flight, a sender recovers from a loss only by a timeout.
  window_bytes = std::max(window_bytes, 4 * GetTcpState(descriptor_.get()).segment_bytes);
  SetOption(descriptor_, IPPROTO_TCP, TCP_WINDOW_CLAMP,
            static_cast<int>(std::min(window_bytes, kMaxWindowBytes)));
}

}  // namespace zenith
