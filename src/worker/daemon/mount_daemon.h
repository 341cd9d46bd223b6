#pragma once

#include <string>

#include "worker/client_options.h"
#include "worker/daemon/mount_arguments.h"
#include "worker/daemon/mount_launcher.h"
#include "worker/daemon/mount_server.h"

namespace zenith {

struct MountOptions {
  ClientOptions client;
  LaunchOptions launch;  // An empty log_path is mount.log in the cache directory.
  MountServerOptions server;
  MountArguments arguments;     // The command line by option name, for `zenith reload --set`.
  std::string metrics_address;  // HOST:PORT at which to serve /metrics and /health, or empty.
};

// Implements `zenith mount`; see LaunchMount.
Status RunMountDaemon(MountOptions options);

}  // namespace zenith
