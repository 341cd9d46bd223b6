#pragma once

#include "worker/daemon/control_server.h"
#include "worker/vfs/directory_lister.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/revision_reaper.h"

namespace zenith {

// Implements the FUSE operations of a read-only file system. It has no open, opendir, flush or
// extended attributes, so the kernel serves whatever it has cached without a request. Thread-safe.
class RequestDispatcher {
 public:
  RequestDispatcher(MountContext* context, RevisionReaper* reaper, ControlServer* control)
      : context_(*context), reaper_(*reaper), control_(*control), lister_(context) {}

  // A RequestHandler.
  bool HandleRequest(const Request& request, bool may_block);

 private:
  // Returns false if `request` needs its node.
  bool HandleWithoutNode(const Request& request);
  void ForgetBatch(const Request& request);

  // Each of these sends the reply unless it returns an error.
  Status HandleWithNode(const Request& request, const Node& node, FetchMode mode);
  Status LookUp(const Request& request, const Node& parent, FetchMode mode);
  Status LookUpRevision(const Request& request, const Node& parent, FetchMode mode);
  Status GetAttributes(const Request& request, const Node& node, FetchMode mode);
  Status GetFileSystemStatistics(const Request& request, const Node& node, FetchMode mode);

  MountContext& context_;
  RevisionReaper& reaper_;
  ControlServer& control_;
  DirectoryLister lister_;
};

}  // namespace zenith
