#pragma once

#include "worker/daemon/control_server.h"
#include "worker/fuse/memory_reclaim.h"
#include "worker/fuse/pending_requests.h"
#include "worker/vfs/directory_lister.h"
#include "worker/vfs/live_tree_guard.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/page_cache_hold.h"
#include "worker/vfs/pinned_trees.h"

namespace zenith {

// Implements the FUSE operations of a read-only file system. It has no opendir or flush,
// and normally no open, so the kernel serves whatever it has cached without a request. Thread-safe.
class RequestDispatcher final : public RequestHandler {
 public:
  // `check_inode_count` is called after every few requests, and must not block. It updates
  // InodeTable::IsGrowthSuspended.
  RequestDispatcher(MountContext* context, WalkGuard* walks, PinnedTrees* pinned_trees,
                    LiveTreeGuard* live_tree_guard, ControlServer* control,
                    ReclaimGuard reclaim_guard, bool is_external_mount,
                    std::function<void()> check_inode_count)
      : context_(*context),
        walks_(*walks),
        pinned_trees_(*pinned_trees),
        live_tree_guard_(*live_tree_guard),
        control_(*control),
        reclaim_guard_(reclaim_guard),
        is_external_mount_(is_external_mount),
        check_inode_count_(std::move(check_inode_count)),
        lister_(context, walks) {}

  Status HandleRequest(const Request& request, RequestContext& call) override;
  bool IsPinnedRequest(const Request& request) override;
  bool IsUrgentRequest(const Request& request) override { return IsPinningRequest(request); }
  bool HasOwnPidNamespace() const override { return !is_external_mount_; }
  std::optional<std::string> GetJobPath(const Request& request) override;
  JobLedger& GetJobLedger() override { return context_.jobs(); }
  void FailRequest(const Request& request, const Status& error) override;
  // For RunWithFilesHeld, whose requests are no job's.
  FileHolder& file_holder() { return file_holder_; }

 private:
  bool IsOwnRequest(const Request& request) const;
  Node GetNode(const Request& request) const;
  bool MustWaitForDrop(const Request& request, const Node& parent, const Entry& entry,
                       const RequestContext& call);
  // Returns false if `request` needs its node.
  bool HandleWithoutNode(const Request& request);
  void ForgetBatch(const Request& request);

  // Each of these sends the reply unless it returns an error.
  Status HandleWithNode(const Request& request, const Node& node, RequestContext& call);
  Status LookUp(const Request& request, const Node& parent, RequestContext& call);
  Status RunControlCommand(const Request& request, const Node& node, RequestContext& call);
  Status GetAttributes(const Request& request, const Node& node, RequestContext& call);
  Status GetFileSystemStatistics(const Request& request, const Node& node, RequestContext& call);

  MountContext& context_;
  WalkGuard& walks_;
  PinnedTrees& pinned_trees_;
  LiveTreeGuard& live_tree_guard_;
  ControlServer& control_;
  const ReclaimGuard reclaim_guard_;
  const bool is_external_mount_;  // See MountServerOptions.
  const std::function<void()> check_inode_count_;
  DirectoryLister lister_;
  FileHolder file_holder_;
};

}  // namespace zenith
