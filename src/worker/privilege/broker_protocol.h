// The messages between the mount daemon and its broker (see worker/daemon/broker.h). Thread-safe.
//
// A request is one packet on a SOCK_SEQPACKET socket. It carries a stream socket of its own for the
// reply, so a slow request delays no other.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

enum class BrokerOperation : uint32_t {
  // The methods of FileSystem. `text` is the path.
  kOpenFile,
  kGetFileInfo,
  kListDirectory,  // Each name of the reply ends with a NUL.
  kGetDiskSpace,
  kCreateDirectories,
  kRemoveFile,

  kCheckUserNamespace,  // `text` is a thread ID. Fails unless it is in that of the broker.
  kReadSystemCallKind,  // `text` is a thread ID and an inode number. The reply is one byte.
  kCloneMount,
  kDropUnusedInodes,
  kReportReady,
  kReload,  // `text` is empty, or the new arguments, each ending with a NUL.
};

struct BrokerRequest {
  BrokerOperation operation = {};
  std::string text;
  int open_flags = 0;
  uint32_t permissions = 0;
};

struct BrokerReply {
  std::string bytes;
  FileDescriptor descriptor;
};

// Returns the socket for the reply. Returns kAborted if the broker has exited.
StatusOr<FileDescriptor> SendBrokerRequest(int socket, BrokerRequest request);
// Does not block. Returns nullopt if there is no well-formed request.
std::optional<BrokerRequest> ReceiveBrokerRequest(int socket, FileDescriptor& reply_socket);

void SendBrokerReply(int reply_socket, const StatusOr<BrokerReply>& reply);
// Returns kAborted if the broker has closed the socket without a reply.
StatusOr<BrokerReply> ReceiveBrokerReply(int reply_socket);

}  // namespace zenith
