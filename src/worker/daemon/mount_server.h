#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/thread_pool.h"
#include "worker/content/memory_budget.h"
#include "worker/daemon/request_dispatcher.h"
#include "worker/daemon/request_loop.h"
#include "worker/daemon/root_shard_loader.h"
#include "worker/daemon/shared_state.h"
#include "worker/daemon/worker_reporter.h"
#include "worker/fuse/memory_reclaim.h"
#include "worker/vfs/inode_limit.h"
#include "worker/vfs/used_file_renewer.h"
#include "worker/vfs/warm_use_finder.h"

namespace zenith {

struct MountServerOptions {
  std::string mount_point;  // Canonical.
  bool switch_automatically = true;
  bool omits_live_tree = false;  // See LiveTreeGuard.
  // See ParseDevicePath. Nothing can be mounted over it, so its live tree is the job's pinned tree,
  // and never switches. Its options lack `ro` and `default_permissions`.
  bool is_external_mount = false;
  bool serves_attributes = true;  // See TryAnswerAttributeRequest.
  VariantLinks variants;
  PreloadOptions preload;
  Duration max_poll_time = std::chrono::microseconds(100);  // See PollPolicy.
  bool allows_other_users = true;                           // The kernel's allow_other.
  bool may_have_anonymous_callers = false;                  // See MayHaveAnonymousCallers.
  bool fail_pending_requests = false;                       // See RequestLoop::Start.
  ReclaimGuard reclaim_guard = ReclaimGuard::kNone;         // See CanReclaimDeadlock.
  int clone_descriptor = -1;                                // See Channel.
  // Beyond this, the kernel is made to drop unused inodes. By itself it does so only when the
  // cgroups of the jobs, which are charged for its part of them, are short of memory.
  size_t max_inode_count = GetMaxInodeCount();
  std::function<Status()> drop_unused_inodes;  // By default, DropUnusedInodes.
  ControlHooks hooks;
  std::function<void()> on_unmount = [] {};  // Runs on a reader thread.
};

// Serves a mounted FUSE connection from a Client, from construction until destruction. It carries
// on where the last server of `state` stopped or was killed. Thread-safe.
class MountServer {
 public:
  // `first_revision` is shown if `state` has not been served before. `client` and `state` must
  // outlive the server.
  MountServer(Client* client, const Revision& first_revision, int device_descriptor,
              SharedState* state, MountServerOptions options);
  // Stops `client`, so that the requests in progress end.
  ~MountServer();

  // Call about once a second. Retries a failed switch, drops unused pinned trees and inodes, and
  // updates the metrics. Never blocks.
  void RunMaintenance();

  RevisionSwitcher& switcher() { return switcher_; }
  // True if a new mount may use this connection instead of a new one.
  bool IsReusable();
  Status CheckHealth() const { return control_.CheckHealth(); }
  const InodeTable& table() const { return context_.table(); }
  const WalkGuard& walks() const { return walks_; }

 private:
  StatusOr<FileDescriptor> OpenMount() const;
  ControlHooks MakeControlHooks() const;
  void StartPreloading();
  void ScheduleBackgroundWork();
  bool HasExcessInodes();
  void CheckInodeCount();
  void WakeInodeThread();
  std::vector<HeldFile> ListHeldFiles() const;
  void DropExcessInodes();
  void RenewUsedFiles();
  bool IsUsageRoundDue() const;
  void FindWarmUses();
  void RunInodeThread(const std::stop_token& stop);

  const MountServerOptions options_;
  const dev_t device_number_;
  bool has_served_format_1_ = false;
  std::atomic<bool> has_inode_work_ = false;  // Wakes inode_thread_.
  std::atomic<bool> is_stopping_ = false;     // No lookup waits for a drop that will never run.
  MountContext context_;
  InodeLimit inode_limit_;
  WalkGuard walks_;
  RevisionSwitcher switcher_;
  SwitchPolicy policy_;
  RootShardLoader root_shards_;
  RevisionReaper reaper_;
  UsedFileRenewer renewer_{&context_};
  WarmUseFinder warm_uses_{&context_};
  std::atomic<MonotonicTime> usage_round_time_ = GetMonotonicTime();
  PinnedTrees pinned_trees_;
  LiveTreeGuard live_tree_guard_;
  ControlServer control_;
  WorkerReporter reporter_{&context_, [this](WorkerReport& report) {
                             report.job_revision = policy_.GetJobRevision().number;
                             report.problem = GetMessage(CheckHealth());
                           }};
  RequestDispatcher dispatcher_;
  RequestLoop loop_;
  // After loop_, because a switch in progress needs the requests in flight to be answered.
  std::jthread walk_thread_;
  ThreadPool background_thread_;
  std::jthread inode_thread_;  // Separate, because a drop takes half a minute and switches go on.
};

}  // namespace zenith
