#include "worker/privilege/broker_client.h"

#include <poll.h>

#include <csignal>
#include <mutex>

#include "base/confined_file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr int kContinueIntervalMs = 1000;

struct Connection {
  FileDescriptor socket;
  pid_t broker_pid = 0;
  std::function<void()> on_broker_exit;
  std::once_flag exit_flag;
};

Connection& GetConnection() {
  static auto* const connection = new Connection;
  return *connection;
}

void HandleBrokerExit() {
  std::call_once(GetConnection().exit_flag, GetConnection().on_broker_exit);
}

// A process may send SIGCONT to any other of its session. The signal does nothing to a broker that
// only waits for a disk.
StatusOr<BrokerReply> WaitForReply(const FileDescriptor& reply_socket) {
  pollfd event = {reply_socket.get(), POLLIN, 0};
  while (TEMP_FAILURE_RETRY(poll(&event, 1, kContinueIntervalMs)) == 0)
    kill(GetConnection().broker_pid, SIGCONT);
  return ReceiveBrokerReply(reply_socket.get());
}

template <typename Structure>
StatusOr<Structure> FetchStructure(BrokerOperation operation, const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const BrokerReply reply, CallBroker({operation, path}));
  Structure structure;
  reply.bytes.copy(reinterpret_cast<char*>(&structure), sizeof(structure));
  return structure;
}

class BrokeredFileSystem final : public FileSystem {
 public:
  StatusOr<FileDescriptor> OpenDescriptor(const std::string& path, int flags,
                                          mode_t permissions) override {
    ZENITH_ASSIGN_OR_RETURN(BrokerReply reply,
                            CallBroker({BrokerOperation::kOpenFile, path, flags, permissions}));
    // The kernel discards a passed descriptor if the receiver has no free number for it.
    if (!reply.descriptor.is_valid()) return PathError("open", path, EMFILE);
    return std::move(reply.descriptor);
  }

  StatusOr<FileInfo> GetFileInfo(const std::string& path) override {
    return FetchStructure<FileInfo>(BrokerOperation::kGetFileInfo, path);
  }

  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    ZENITH_ASSIGN_OR_RETURN(const BrokerReply reply,
                            CallBroker({BrokerOperation::kListDirectory, path}));
    std::vector<std::string> names;
    for (const std::string_view name : SplitText(reply.bytes, '\0')) {
      if (!name.empty()) names.emplace_back(name);
    }
    return names;
  }

  StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    return FetchStructure<DiskSpace>(BrokerOperation::kGetDiskSpace, path);
  }

  Status CreateDirectories(const std::string& path) override {
    return CallBroker({BrokerOperation::kCreateDirectories, path}).status();
  }

  Status RenameFile(const std::string& from, const std::string&) override {
    return PermissionDeniedError("the mount daemon may not rename {}", Quote(from));
  }

  Status RemoveFile(const std::string& path) override {
    return CallBroker({BrokerOperation::kRemoveFile, path}).status();
  }
};

}  // namespace

void ConnectToBroker(FileDescriptor socket, pid_t broker_pid,
                     std::function<void()> on_broker_exit) {
  GetConnection().broker_pid = broker_pid;
  GetConnection().socket = std::move(socket);
  GetConnection().on_broker_exit = std::move(on_broker_exit);
}

bool HasBroker() { return GetConnection().socket.is_valid(); }

void CheckBrokerConnection() {
  pollfd hangup_event = {GetConnection().socket.get(), 0, 0};
  if (poll(&hangup_event, 1, 0) > 0) HandleBrokerExit();
}

StatusOr<BrokerReply> CallBroker(BrokerRequest request) {
  const auto reply_socket = SendBrokerRequest(GetConnection().socket.get(), std::move(request));
  StatusOr<BrokerReply> reply =
      reply_socket.ok() ? WaitForReply(*reply_socket) : reply_socket.status();
  if (absl::IsAborted(reply.status())) HandleBrokerExit();
  return reply;
}

std::unique_ptr<FileSystem> MakeCacheFileSystem(const std::string& directory) {
  if (HasBroker()) return std::make_unique<BrokeredFileSystem>();
  return MakeConfinedFileSystem(directory);
}

FileSystem& GetStoreFileSystem() {
  static auto* const brokered = new BrokeredFileSystem;
  return HasBroker() ? *brokered : GetRealFileSystem();
}

FileSystem& GetProcFileSystem() {
  static auto* const brokered = new BrokeredFileSystem;
  // Not cached, because a remount can turn hidepid on at any time.
  const bool is_hidden = HasBroker() && access("/proc/1/status", R_OK) != 0;
  return is_hidden ? *brokered : GetRealFileSystem();
}

}  // namespace zenith
