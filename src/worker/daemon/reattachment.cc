#include "worker/daemon/reattachment.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "base/confined_file_system.h"
#include "base/descriptor_passing.h"
#include "base/logging.h"
#include "base/text.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

constexpr const char* kSocketDirectoryName = "sockets";
constexpr const char* kMountNamespacePath = "/proc/self/ns/mnt";
constexpr int kMessageTimeoutMs = 10'000;
constexpr int kMaxPendingConnections = 16;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

StatusOr<FileDescriptor> OpenSocketDirectory(const std::string& cache_directory) {
  const auto file_system = MakeConfinedFileSystem(cache_directory);
  ZENITH_RETURN_IF_ERROR(file_system->CreateDirectories(cache_directory));
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor cache,
                          file_system->OpenDescriptor(cache_directory, O_PATH | O_DIRECTORY, 0));
  mkdirat(cache.get(), kSocketDirectoryName, S_IRWXU);
  const std::string path = cache_directory + "/" + kSocketDirectoryName;
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor directory,
                          file_system->OpenDescriptor(path, O_PATH | O_DIRECTORY, 0));
  struct stat attributes = {};
  if (fstat(directory.get(), &attributes) != 0 || attributes.st_uid != geteuid() ||
      (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return PermissionDeniedError("{} must have owner {} and mode 0700", Quote(path), geteuid());
  }
  return directory;
}

// The result fits sun_path, however long the path of `directory` is.
std::string GetSocketPath(const FileDescriptor& directory, const std::string& name) {
  return fmt::format("/proc/self/fd/{}/{}", directory.get(), name);
}

// `operation` is bind or connect.
StatusOr<FileDescriptor> OpenSocket(const std::string& path, int flags,
                                    decltype(connect)* operation) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0));
  sockaddr_un address = {.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (operation(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0)
    return descriptor;
  if (errno == ECONNREFUSED) return NotFoundError("no daemon listens on the socket");
  return ErrnoError(errno, "open the socket");
}

StatusOr<FileDescriptor> ReplaceSocket(const std::string& cache_directory,
                                       const std::string& name) {
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenSocketDirectory(cache_directory));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          GetRealFileSystem().ListDirectory(GetSocketPath(directory, "")));
  for (const std::string& other : names) {
    const std::string path = GetSocketPath(directory, other);
    if (other == name || absl::IsNotFound(OpenSocket(path, SOCK_NONBLOCK, connect).status()))
      unlink(path.c_str());
  }
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor socket,
                          OpenSocket(GetSocketPath(directory, name), 0, bind));
  if (listen(socket.get(), kMaxPendingConnections) != 0) return ErrnoError(errno, "listen");
  return socket;
}

void SendDescriptor(const FileDescriptor& connection, int descriptor) {
  char byte = 0;
  iovec part = {&byte, sizeof(byte)};
  SendWithDescriptor(connection.get(), {&part, 1}, descriptor);
}

// Returns an invalid descriptor if none arrives within kMessageTimeoutMs.
FileDescriptor ReceiveDescriptor(const FileDescriptor& connection) {
  pollfd event = {connection.get(), POLLIN, 0};
  TEMP_FAILURE_RETRY(poll(&event, 1, kMessageTimeoutMs));
  char byte = 0;
  iovec part = {&byte, sizeof(byte)};
  FileDescriptor descriptor;
  ReceiveWithDescriptor(connection.get(), {&part, 1}, descriptor);
  return descriptor;
}

bool IsOwnMountNamespace(const FileDescriptor& descriptor) {
  std::error_code error;
  return descriptor.is_valid() &&
         std::filesystem::equivalent(fmt::format("/proc/self/fd/{}", descriptor.get()),
                                     kMountNamespacePath, error);
}

bool IsMountOwner(const FileDescriptor& connection) {
  ucred peer = {};
  socklen_t size = sizeof(peer);
  return getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == GetMountOwner().user_id;
}

}  // namespace

FileDescriptor ListenForReattachment(const std::string& cache_directory, const std::string& name) {
  if (name.empty()) return {};
  StatusOr<FileDescriptor> socket = ReplaceSocket(cache_directory, name);
  if (socket.ok()) return *std::move(socket);
  LogWarning("a later mount cannot reuse this daemon: {}", socket.status());
  return {};
}

ReattachmentServer::ReattachmentServer(FileDescriptor socket, int device_descriptor,
                                       std::function<bool()> is_reusable)
    : socket_(std::move(socket)), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  if (!socket_.is_valid() || !stop_event_.is_valid()) return;
  thread_ = std::jthread([this, device_descriptor, is_reusable = std::move(is_reusable)] {
    std::array<pollfd, 3> events = {
        {{socket_.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}, {device_descriptor, 0, 0}}};
    // The blocking poll omits the device, since each FUSE request would wake it. The second poll
    // checks for a stop or a disconnected device.
    while (TEMP_FAILURE_RETRY(poll(events.data(), 2, -1)) > 0 && poll(&events[1], 2, 0) <= 0) {
      const FileDescriptor connection(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!connection.is_valid()) std::this_thread::sleep_for(kAcceptRetryInterval);
      if (IsMountOwner(connection) && IsOwnMountNamespace(ReceiveDescriptor(connection)) &&
          is_reusable())
        SendDescriptor(connection, device_descriptor);
    }
  });
}

ReattachmentServer::~ReattachmentServer() {
  eventfd_write(stop_event_.get(), 1);
  thread_ = {};
  socket_.Release();  // Clients wait until the exit of the process closes it.
}

StatusOr<FileDescriptor> RequestDevice(const std::string& cache_directory,
                                       const std::string& name) {
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenSocketDirectory(cache_directory));
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor connection,
                          OpenSocket(GetSocketPath(directory, name), SOCK_NONBLOCK, connect));
  const FileDescriptor mount_namespace(open(kMountNamespacePath, O_RDONLY | O_CLOEXEC));
  SendDescriptor(connection, mount_namespace.get());
  FileDescriptor device = ReceiveDescriptor(connection);
  if (!device.is_valid()) return UnavailableError("the daemon declined or did not answer");
  return device;
}

}  // namespace zenith
