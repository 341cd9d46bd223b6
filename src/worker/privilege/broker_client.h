// How the mount daemon reaches what its own credentials deny it. Like those, the connection to the
// broker belongs to the whole process. Thread-safe, except for ConnectToBroker.
#pragma once

#include <functional>
#include <memory>

#include "base/file_system.h"
#include "worker/privilege/broker_protocol.h"

namespace zenith {

// Call once, before any thread starts. If the broker exits, `on_broker_exit` runs once, and no call
// fails for that reason until it has returned.
void ConnectToBroker(FileDescriptor socket, pid_t broker_pid, std::function<void()> on_broker_exit);
bool HasBroker();
// Runs `on_broker_exit` if the broker has exited.
void CheckBrokerConnection();

// Blocks until the broker replies. A broker that a signal has stopped is continued.
StatusOr<BrokerReply> CallBroker(BrokerRequest request);

// Returns a confined file system (see confined_file_system.h) for the cache in `directory`. If the
// process has a broker, only the paths that BrokerFileService allows work.
std::unique_ptr<FileSystem> MakeCacheFileSystem(const std::string& directory);

// Returns the file system with which to read the mount's store of `zenith export`.
FileSystem& GetStoreFileSystem();

// Returns the file system with which to read about other processes in /proc. It uses the broker if
// /proc is mounted with hidepid; see BrokerFileService for the paths that work then.
FileSystem& GetProcFileSystem();

}  // namespace zenith
