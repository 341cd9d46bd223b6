#include "worker/vfs/live_tree_guard.h"

#include <bit>
#include <cerrno>

#include "base/logging.h"
#include "worker/vfs/pinned_callers.h"
#include "worker/vfs/pinned_trees.h"
#include "worker/vfs/switch_plan.h"

namespace zenith {
namespace {

constexpr const char* kNoLiveTreeCause =
    "the mount has --no-live-tree; start the program with `zenith run`";
constexpr const char* kPinnedCallerCause =
    "a pinned job reached the live tree through a mount that was made after its start; make that "
    "mount before jobs start, or name it in an autofs map file";
constexpr const char* kAnonymousCallerCause =
    "the daemon cannot identify the caller, which may belong to a pinned job; run it in the "
    "mount's PID namespace";

}  // namespace

LiveTreeGuard::LiveTreeGuard(MountContext* context, WalkGuard* walks, dev_t device_number,
                             bool has_live_tree, bool* checks_callers)
    : context_(*context),
      walks_(*walks),
      device_number_(device_number),
      has_live_tree_(has_live_tree),
      checks_callers_(*checks_callers) {
  SetCallersChecked(has_live_tree_ && (checks_callers_ || CanReachRunningJob(device_number_)));
}

void LiveTreeGuard::SetCallersChecked(bool is_checked) {
  checks_callers_ = is_checked;
  context_.table().SetCallersChecked(is_checked);
}

const char* LiveTreeGuard::FindRefusalCause(const Request& request, const Node& node) const {
  const fuse_in_header& header = request.header();
  if (!has_live_tree_ && node.id == kRootNodeId) {
    const bool is_refused =
        header.opcode == FUSE_LOOKUP
            ? request.GetName() != kReservedDirectoryPath
            : header.opcode == FUSE_READDIR || header.opcode == FUSE_READDIRPLUS;
    return is_refused ? kNoLiveTreeCause : nullptr;
  }
  if (!checks_callers_ || header.opcode != FUSE_GETATTR || node.kind == NodeKind::kFile ||
      !node.is_live() || node.path == kRevisionsDirectoryPath) {
    return nullptr;
  }
  if (IsAnonymousRequest(header)) return kAnonymousCallerCause;
  const bool is_refused = MayBePinned(header.pid, device_number_) && !IsPinningRequest(request);
  return is_refused ? kPinnedCallerCause : nullptr;
}

bool LiveTreeGuard::TryRefuseRequest(const Request& request, const Node& node) {
  const char* cause = FindRefusalCause(request, node);
  if (cause == nullptr) return false;
  const bool is_new_cause = last_refusal_cause_.exchange(cause) != cause;
  // Any user can cause refusals, so the log gets ever fewer of them.
  if (const uint64_t count = ++refusal_count_; is_new_cause || std::has_single_bit(count)) {
    LogWarning("refused the live directory {} to thread {} of user {} (refusal {}): {}",
               Quote("/" + node.path), request.header().pid, request.header().uid, count, cause);
  }
  context_.channel().SendError(request, EIO);
  return true;
}

Status LiveTreeGuard::HandleCheckRequest(const Request& request, RequestContext& call) {
  const fuse_in_header& header = request.header();
  if (has_live_tree_ && (IsAnonymousRequest(header) || !HasJobMarker(header.pid, device_number_))) {
    LogWarning("refused to pin a job of user {}: {}", header.uid, kAnonymousCallerCause);
    last_refusal_cause_ = kAnonymousCallerCause;
    ++refusal_count_;
    context_.channel().SendError(request, ESRCH);
    return OkStatus();
  }
  // The sender is marked already, so a search that starts after this point finds it.
  if (!has_live_tree_ || is_enforced_) {
    context_.channel().SendReply(request, GetStructureBytes(fuse_ioctl_out{}));
    return OkStatus();
  }
  const auto enforce = [this, bytes = std::string(request.bytes().begin(), request.bytes().end())] {
    const MutexLock lock(mutex_);
    if (!EnforceCheck().ok()) return context_.channel().SendError(Request(bytes), EIO);
    context_.channel().SendReply(Request(bytes), GetStructureBytes(fuse_ioctl_out{}));
  };
  // The lookups in progress may be waiting for the network.
  return call.AwaitAction("the start of the caller check", TaskKind::kNetworkControl, enforce);
}

Status LiveTreeGuard::EnforceCheck() {
  if (is_enforced_) return OkStatus();
  SetCallersChecked(true);
  // As in a switch, a cacheable reply in flight must reach the kernel before the invalidation.
  SwitchPlan plan;
  plan.changed_directory_ids = context_.table().RetainLiveDirectories();
  Status status = walks_.WaitForReplies(plan.changed_directory_ids);
  if (status.ok()) status = ApplySwitchPlan(context_, plan);
  for (const NodeId id : plan.changed_directory_ids) context_.table().ForgetLookups(id, 1);
  is_enforced_ = status.ok();
  if (status.ok()) {
    LogInfo("checking the callers of the live tree, because a job can receive later mounts");
  } else {
    LogError("cannot check the callers of the live tree: {}", status);
  }
  return status;
}

void LiveTreeGuard::Update() {
  const MutexLock lock(mutex_);
  // The previous daemon may have ended in EnforceCheck, or have lacked the check.
  if (!checks_callers_ || !EnforceCheck().ok()) return;
  if (NeedsCallerCheck(job_thread_id_, device_number_)) return;
  is_enforced_ = false;  // A job that starts during the search waits for its result.
  const std::optional<ThreadId> job_id = FindCheckedProcess(device_number_);
  job_thread_id_ = job_id.value_or(0);
  is_enforced_ = job_id != 0;
  if (is_enforced_) return;
  SetCallersChecked(false);
  LogInfo("no job needs the caller check any more");
}

void LiveTreeGuard::AddStatus(nlohmann::json& status) const {
  status["live_tree"] = has_live_tree_;
  status["checks_callers"] = checks_callers_.load();
  if (const char* cause = last_refusal_cause_) {
    status["live_tree_refusal_count"] = refusal_count_.load();
    status["live_tree_refusal"] = cause;
  }
}

}  // namespace zenith
