#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"
#include "worker/privilege/broker_protocol.h"

namespace zenith {

// Answers the file requests of an untrusted mount daemon. Thread-safe. The daemon may
// - use the subdirectories data-N, repositories, tags and trust of the cache, whose files thus stay
//   root's,
// - read the index and the segments of the mount's store, if it has one, and
// - list the threads in /proc, and read those of their files that only hidepid hides from a user.
class BrokerFileService {
 public:
  explicit BrokerFileService(std::string cache_directory, std::string store_directory = "");

  // Returns kPermissionDenied for any other request.
  StatusOr<BrokerReply> HandleRequest(const BrokerRequest& request) const;

 private:
  // Returns null if `request` is not allowed.
  FileSystem* SelectFileSystem(const BrokerRequest& request) const;

  const std::string cache_directory_;
  const std::unique_ptr<FileSystem> cache_file_system_;
  const std::string store_directory_;
  const std::unique_ptr<FileSystem> store_file_system_;
};

}  // namespace zenith
