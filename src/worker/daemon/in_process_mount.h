#pragma once

#include <memory>

#include "worker/daemon/mount_server.h"

namespace zenith {

// A mount that threads of this process serve, with no supervisor. Destruction unmounts it and stops
// the client.
class InProcessMount {
 public:
  // Mounts `revision` at options.mount_point, over whatever is mounted there.
  static StatusOr<std::unique_ptr<InProcessMount>> Start(Client* client, const Revision& revision,
                                                         MountServerOptions options);
  ~InProcessMount();

  MountServer& server() { return *server_; }
  // Replaces the server as a reload does. `client` must be usable although the old one is stopped.
  void RestartServer(Client* client, MountServerOptions options);

 private:
  InProcessMount(std::string mount_point, SharedStateFile state_file, FileDescriptor device)
      : mount_point_(std::move(mount_point)),
        state_file_(std::move(state_file)),
        device_(std::move(device)) {}

  std::string mount_point_;
  SharedStateFile state_file_;
  FileDescriptor device_;
  std::unique_ptr<MountServer> server_;
};

}  // namespace zenith
