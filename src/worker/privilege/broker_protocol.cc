#include "worker/privilege/broker_protocol.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/descriptor_passing.h"

namespace zenith {
namespace {

constexpr size_t kMaxTextBytes = 8192;

struct ReplyHeader {
  StatusCode code = StatusCode::kOk;
  uint32_t byte_count = 0;  // Of the reply or the error message that follows.
};

std::array<iovec, 4> GetParts(BrokerRequest& request) {
  return {{{&request.operation, sizeof(request.operation)},
           {&request.open_flags, sizeof(request.open_flags)},
           {&request.permissions, sizeof(request.permissions)},
           {request.text.data(), request.text.size()}}};
}

void WaitForEvents(int socket, short events) {
  pollfd event = {socket, events, 0};
  TEMP_FAILURE_RETRY(poll(&event, 1, -1));
}

Status MakeExitError() { return AbortedError("the mount's broker process has exited"); }

}  // namespace

StatusOr<FileDescriptor> SendBrokerRequest(int socket, BrokerRequest request) {
  if (request.text.size() > kMaxTextBytes) return ErrnoError(ENAMETOOLONG, "broker request");
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return ErrnoError(errno, "create a socket pair");
  FileDescriptor own_end(sockets[0]);
  const FileDescriptor broker_end(sockets[1]);
  std::array parts = GetParts(request);
  while (!SendWithDescriptor(socket, parts, broker_end.get())) {
    if (errno == EPIPE || errno == ECONNRESET) return MakeExitError();
    if (errno != EAGAIN) return ErrnoError(errno, "send a request to the mount's broker process");
    WaitForEvents(socket, POLLOUT);
  }
  return own_end;
}

std::optional<BrokerRequest> ReceiveBrokerRequest(int socket, FileDescriptor& reply_socket) {
  BrokerRequest request = {.text = std::string(kMaxTextBytes, '\0')};
  std::array parts = GetParts(request);
  const ssize_t header_size = parts[0].iov_len + parts[1].iov_len + parts[2].iov_len;
  const ssize_t size = ReceiveWithDescriptor(socket, parts, reply_socket);
  if (size < header_size || !reply_socket.is_valid()) return std::nullopt;
  request.text.resize(size - header_size);
  return request;
}

void SendBrokerReply(int reply_socket, const StatusOr<BrokerReply>& reply) {
  const std::string bytes = reply.ok() ? reply->bytes : std::string(GetMessage(reply.status()));
  ReplyHeader header = {reply.status().code(), static_cast<uint32_t>(bytes.size())};
  if (header.code == StatusCode::kAborted) header.code = StatusCode::kUnavailable;
  iovec part = {&header, sizeof(header)};
  if (SendWithDescriptor(reply_socket, {&part, 1}, reply.ok() ? reply->descriptor.get() : -1))
    send(reply_socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

StatusOr<BrokerReply> ReceiveBrokerReply(int reply_socket) {
  WaitForEvents(reply_socket, POLLIN);
  ReplyHeader header;
  iovec part = {&header, sizeof(header)};
  BrokerReply reply;
  if (ReceiveWithDescriptor(reply_socket, {&part, 1}, reply.descriptor) != sizeof(header))
    return MakeExitError();
  reply.bytes.resize(header.byte_count);
  for (std::span<char> rest = reply.bytes; !rest.empty();) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(reply_socket, rest.data(), rest.size()));
    if (size <= 0) return MakeExitError();
    rest = rest.subspan(size);
  }
  if (header.code != StatusCode::kOk) return Status(header.code, reply.bytes);
  return reply;
}

}  // namespace zenith
