#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "transaction/work_tree.h"

struct fuse_session;

namespace zenith {

// Serves a WorkTree as a FUSE file system, on one thread. The mount ends with the mount namespace.
//
// Unless ShowsRealOwners, the caller appears to own every entry, and so may edit what others have
// published.
class ViewServer {
 public:
  // The state that the request handlers share.
  struct Context {
    WorkTree& tree;
    // The entries of each open directory, by handle, as they were when reading it began.
    std::map<uint64_t, std::vector<std::pair<std::string, const WorkNode*>>> listings;
    uint64_t next_handle = 0;
    Status storage_error;
  };

  // Mounts tree.mount_node() on `directory`. `tree` must outlive the server.
  static StatusOr<std::unique_ptr<ViewServer>> Mount(WorkTree& tree, const std::string& directory);

  // Answers requests until `stop_descriptor` is readable.
  Status ServeRequests(int stop_descriptor);
  // The first failure of the work directory or the base revision. The kernel reports none that
  // occurs in writeback to the process, and a process may ignore any other.
  const Status& storage_error() const { return context_.storage_error; }

 private:
  explicit ViewServer(WorkTree& tree);

  Context context_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
};

}  // namespace zenith
