#include "worker/daemon/reattachment.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cerrno>

#include "base/descriptor_passing.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

constexpr int kReplyTimeoutMs = 10'000;
constexpr int kMaxPendingConnections = 16;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

// `operation` is bind or connect. Returns an invalid descriptor on failure.
FileDescriptor OpenSocket(const std::string& name, int flags, decltype(connect)* operation) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0));
  sockaddr_un address = {.sun_family = AF_UNIX};
  const size_t size = offsetof(sockaddr_un, sun_path) + 1 +
                      name.copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  if (operation(descriptor.get(), reinterpret_cast<sockaddr*>(&address), size) != 0) return {};
  return descriptor;
}

bool IsMountOwner(const FileDescriptor& connection) {
  ucred peer = {};
  socklen_t size = sizeof(peer);
  return getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == GetMountOwner().user_id;
}

}  // namespace

FileDescriptor ListenForReattachment(const std::string& name) {
  if (name.empty()) return {};
  FileDescriptor socket = OpenSocket(name, 0, bind);
  if (socket.is_valid() && listen(socket.get(), kMaxPendingConnections) != 0) socket.Reset();
  return socket;
}

ReattachmentServer::ReattachmentServer(FileDescriptor socket, int device_descriptor,
                                       std::function<bool()> is_reusable)
    : socket_(std::move(socket)), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  if (!socket_.is_valid() || !stop_event_.is_valid()) return;
  thread_ = std::jthread([this, device_descriptor, is_reusable = std::move(is_reusable)] {
    std::array<pollfd, 3> events = {
        {{socket_.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}, {device_descriptor, 0, 0}}};
    // Every request would wake a thread that waits for the device, so that is only checked.
    while (TEMP_FAILURE_RETRY(poll(events.data(), 2, -1)) > 0 && poll(&events[1], 2, 0) <= 0) {
      const FileDescriptor connection(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!connection.is_valid()) std::this_thread::sleep_for(kAcceptRetryInterval);
      char byte = 0;
      iovec part = {&byte, sizeof(byte)};
      if (IsMountOwner(connection) && is_reusable())
        SendWithDescriptor(connection.get(), {&part, 1}, device_descriptor);
    }
  });
}

ReattachmentServer::~ReattachmentServer() {
  eventfd_write(stop_event_.get(), 1);
  thread_ = {};
  socket_.Release();  // Clients wait until the exit of the process closes it.
}

StatusOr<FileDescriptor> RequestDevice(const std::string& name) {
  const FileDescriptor connection = OpenSocket(name, SOCK_NONBLOCK, connect);
  if (!IsMountOwner(connection)) return NotFoundError("no daemon has the same options");
  pollfd event = {connection.get(), POLLIN, 0};
  TEMP_FAILURE_RETRY(poll(&event, 1, kReplyTimeoutMs));
  char byte = 0;
  iovec part = {&byte, sizeof(byte)};
  FileDescriptor device;
  ReceiveWithDescriptor(connection.get(), {&part, 1}, device);
  if (!device.is_valid()) return UnavailableError("the daemon declined or did not answer");
  return device;
}

}  // namespace zenith
