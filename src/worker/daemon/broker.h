// The broker, "zenith-broker", keeps the mounting user's privileges for one mount daemon and exits
// with it. It performs the few operations of broker_protocol.h without trusting the daemon, and
// reads nothing from the network. If the supervisor dies, the broker becomes the next one.
#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "worker/daemon/daemon_process.h"
#include "worker/daemon/mount_arguments.h"

namespace zenith {

struct BrokerOptions {
  std::string cache_directory;
  std::string store_directory;  // Empty unless the source is a store of `zenith export`.
  MountArguments arguments;
  std::function<void()> run_maintenance;  // Runs in the broker about once a second.
};

// Starts the broker and connects the calling daemon to it. The daemon kills itself if the broker
// dies, so that the supervisor replaces both. The process must have one thread.
Status StartBroker(const DaemonProcess& process, const BrokerOptions& options);

}  // namespace zenith
