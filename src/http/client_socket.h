// A non-blocking TCP connection, with or without TLS. Internal to the client.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "http/host_resolver.h"
#include "http/tls_context.h"

namespace zenith {

// Every error is kUnavailable. For use on the loop only.
class ClientSocket {
 public:
  // Begins the TCP handshake.
  static StatusOr<std::unique_ptr<ClientSocket>> Open(EventLoop& loop,
                                                      const SocketAddress& address);

  ClientSocket(EventLoop& loop, FileDescriptor descriptor, SocketAddress address);
  ~ClientSocket() { loop_.Unwatch(descriptor_.get()); }

  // See EventLoop::Watch.
  Status SetHandler(EventLoop::Task handler) {
    return loop_.Watch(descriptor_.get(), std::move(handler));
  }

  // Returns false while the TCP handshake is in progress.
  StatusOr<bool> CheckConnected() const;

  // The TLS handshake becomes a part of the first Write.
  Status EnableTls(TlsContext& context, const std::string& host);

  // Both return std::nullopt if they would block. Read returns 0 at the end of the input.
  StatusOr<std::optional<size_t>> Read(std::span<char> buffer);
  StatusOr<std::optional<size_t>> Write(std::string_view bytes);

  // Written bytes that the other end has not acknowledged.
  uint64_t GetUnacknowledgedBytes() const;

  // True if written bytes have stayed unacknowledged for two retransmission timeouts.
  bool IsPathUnresponsive() const;

  // See HttpCall::CheckPacketLoss.
  bool CheckPacketLoss();

  // BBR ignores loss, so several uploads that use it keep overflowing their link's queue.
  void UseLossBasedCongestionControl();

  Duration GetMinRoundTripTime() const;

  // Limits the bytes that the other end may have in flight. Zero removes the limit.
  void LimitReceiveWindow(uint64_t window_bytes);

  const SocketAddress& address() const { return address_; }
  uint64_t received_bytes() const { return received_bytes_; }

 private:
  StatusOr<std::optional<size_t>> ConvertResult(ssize_t result) const;

  EventLoop& loop_;
  const FileDescriptor descriptor_;
  const SocketAddress address_;
  std::shared_ptr<SSL> tls_session_;
  uint64_t received_bytes_ = 0;
  uint32_t out_of_order_count_ = 0;
  bool has_window_limit_ = false;
};

}  // namespace zenith
