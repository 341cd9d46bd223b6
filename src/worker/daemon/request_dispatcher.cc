#include "worker/daemon/request_dispatcher.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "base/metrics.h"
#include "pin/caller_check.h"
#include "pin/overlay_probe.h"
#include "worker/daemon/control_message.h"
#include "worker/fuse/request_timeout.h"
#include "worker/vfs/extended_attributes.h"
#include "worker/vfs/file_reader.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

// Linux 5.14 speaks 7.34. A fixed version makes every kernel behave alike, and lets a new mount
// daemon serve a connection whose INIT it has not seen.
constexpr uint32_t kProtocolMinorVersion = 31;
constexpr uint32_t kMaxReadBytes = 1 << 20;
constexpr uint32_t kBlockBytes = 4096;
constexpr std::chrono::milliseconds kDropPollInterval{5};

fuse_init_out MakeInitReply(const fuse_init_in& offer, const AccessObserver* observer,
                            ReclaimGuard reclaim_guard, bool is_external_mount) {
  fuse_init_out reply = {};
  reply.major = FUSE_KERNEL_VERSION;
  reply.minor = kProtocolMinorVersion;
  reply.max_readahead = observer == nullptr || observer->AllowsKernelReadAhead() ? UINT32_MAX : 0;
  reply.flags = offer.flags & (FUSE_ASYNC_READ | FUSE_DO_READDIRPLUS | FUSE_READDIRPLUS_AUTO |
                               FUSE_PARALLEL_DIROPS | FUSE_MAX_PAGES | FUSE_CACHE_SYMLINKS |
                               FUSE_EXPLICIT_INVAL_DATA);
  if (reclaim_guard == ReclaimGuard::kSynchronousReads) reply.flags &= ~FUSE_ASYNC_READ;
  // This flag implies the mount option default_permissions.
  if (is_external_mount) reply.flags |= offer.flags & FUSE_POSIX_ACL;
  reply.max_background = kMaxBackgroundRequestCount;
  reply.congestion_threshold = kMaxBackgroundRequestCount;
  // The minimum, so that every request fits a receive buffer of the journal.
  reply.max_write = kBlockBytes;
  reply.time_gran = 1;
  reply.max_pages = kMaxReadBytes / sysconf(_SC_PAGESIZE);
  RequestMaxTimeout(offer, reply);
  return reply;
}

// True if `node` is a symlink whose target a reload has changed, as version 0.3.0 allowed.
bool IsOutdatedSymlink(const MountContext& context, const Node& node, const RequestContext& call) {
  if (node.kind != NodeKind::kFile) return false;
  const EntryPtr entry = context.GetTreeView(node, call).FindEntry(node.path).value_or(nullptr);
  return entry != nullptr && entry->is_symlink() && ComputeFileKey(node.path, *entry) != node.key;
}

bool IsFileHolderRequest(const Request& request, pid_t holder_pid) {
  return holder_pid != 0 && static_cast<pid_t>(request.header().pid) == holder_pid;
}

void CountRequest(uint32_t opcode) {
  const auto get_counter = [](const char* operation) {
    return &GetCounter("zenith_mount_requests_total", "Requests from the kernel.",
                       {{"operation", operation}});
  };
  static const absl::flat_hash_map<uint32_t, Counter*> kCounters = {
      {FUSE_LOOKUP, get_counter("lookup")},     {FUSE_GETATTR, get_counter("getattr")},
      {FUSE_READLINK, get_counter("readlink")}, {FUSE_READ, get_counter("read")},
      {FUSE_READDIR, get_counter("readdir")},   {FUSE_READDIRPLUS, get_counter("readdirplus")},
      {FUSE_GETXATTR, get_counter("xattr")},    {FUSE_LISTXATTR, get_counter("xattr")},
      {FUSE_IOCTL, get_counter("ioctl")},       {0, get_counter("other")}};
  const auto found = kCounters.find(opcode);
  (found != kCounters.end() ? found->second : kCounters.at(0))->Increment();
}

// The kernel sends these only if the mount lacks the option `ro`.
bool IsWriteRequest(const Request& request) {
  constexpr std::array<uint32_t, 12> kOpcodes = {
      FUSE_SETATTR, FUSE_SYMLINK, FUSE_MKNOD, FUSE_MKDIR,  FUSE_UNLINK,   FUSE_RMDIR,
      FUSE_RENAME,  FUSE_RENAME2, FUSE_LINK,  FUSE_CREATE, FUSE_SETXATTR, FUSE_REMOVEXATTR};
  const uint32_t opcode = request.header().opcode;
  return opcode == FUSE_OPEN ? (request.GetArgument<fuse_open_in>().flags & O_ACCMODE) != O_RDONLY
                             : std::ranges::count(kOpcodes, opcode) > 0;
}

bool IsOverlayProbe(std::string_view name) {
  if (!name.starts_with(kOverlayProbeName)) return false;
  name.remove_prefix(kOverlayProbeName.size());
  return name.empty() || name == std::to_string(getpid());
}

}  // namespace

Status RequestDispatcher::HandleRequest(const Request& request, RequestContext& call) {
  if (call.is_first_attempt()) CountRequest(request.header().opcode);
  if (request.header().opcode == FUSE_IOCTL &&
      request.GetArgument<fuse_ioctl_in>().cmd == kCheckCallersIoctl) {
    return live_tree_guard_.HandleCheckRequest(request, call);
  }
  if (HandleWithoutNode(request)) return OkStatus();
  thread_local uint32_t request_count = 0;
  if (++request_count % vfs_tuning::kRequestsPerInodeCheck == 0) check_inode_count_();
  walks_.ObserveRequest(request);
  Node node = GetNode(request);
  if (live_tree_guard_.TryRefuseRequest(request, node)) return OkStatus();
  // statfs is part of listing all mounts, as by df, and the live tree's counts serve it as well.
  if (!IsResolved(node.revision) && request.header().opcode == FUSE_STATFS)
    node = context_.table().GetNode(kRootNodeId);
  Status status = IsResolved(node.revision) ? OkStatus() : pinned_trees_.ResolveNode(node, call);
  if (status.ok()) status = HandleWithNode(request, node, call);
  if (status.ok() || node.is_live()) return status;
  return pinned_trees_.HandleFailedAttempt(request, node, call, status);
}

bool RequestDispatcher::IsOwnRequest(const Request& request) const {
  return IsFileHolderRequest(request, file_holder_.pid) ||
         context_.preloader().IsOwnRequest(request);
}

bool RequestDispatcher::IsPinnedRequest(const Request& request) {
  if (IsOwnRequest(request)) return false;
  if (is_external_mount_) return true;
  const Node node = GetNode(request);
  if (node.kind != NodeKind::kFile) return !node.is_live();
  // An open file that a switch has replaced is not live either, but has no pinned tree.
  if (!node.is_live() &&
      (IsAnonymousRequest(request.header()) || context_.table().HasLookups(node.revision_id)))
    return true;
  // The trees share the inode of an unchanged file, so the requester's mounts decide.
  return pinned_trees_.IsSenderPinned(request);
}

std::optional<std::string> RequestDispatcher::GetJobPath(const Request& request) {
  if (IsOwnRequest(request)) return std::nullopt;
  const std::string path = GetNode(request).path;
  return "/" + (request.header().opcode == FUSE_LOOKUP ? JoinPath(path, request.GetName()) : path);
}

void RequestDispatcher::FailRequest(const Request& request, const Status& error) {
  const bool is_absent_revision = !IsResolved(GetNode(request).revision) && absl::IsNotFound(error);
  if (const std::optional<std::string> path = GetJobPath(request); path && !is_absent_revision)
    context_.client().ReportIoError(*path, error, request.header().uid);
  if (!pinned_trees_.TryKeepDirectory(request, GetNode(request)))
    context_.channel().SendError(request, EIO);
}

Node RequestDispatcher::GetNode(const Request& request) const {
  return context_.table().GetNode(static_cast<NodeId>(request.header().nodeid));
}

bool RequestDispatcher::HandleWithoutNode(const Request& request) {
  if (is_external_mount_ && IsWriteRequest(request)) {
    context_.channel().SendError(request, EROFS);
    return true;
  }
  switch (request.header().opcode) {
    case FUSE_LOOKUP:
      if (request.GetName().size() <= kMaxNameBytes) return false;
      context_.channel().SendError(request, ENAMETOOLONG);
      return true;
    case FUSE_GETATTR:
    case FUSE_READLINK:
    case FUSE_READ:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_STATFS:
    case FUSE_LSEEK:
      return false;
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
      return TryAnswerAttributeRequest(context_, request);
    case FUSE_IOCTL:
      if (request.GetArgument<fuse_ioctl_in>().cmd == kControlIoctl) return false;
      context_.channel().SendError(request, ENOTTY);
      return true;
    case FUSE_FORGET:
      context_.table().ForgetLookups(static_cast<NodeId>(request.header().nodeid),
                                     request.GetArgument<fuse_forget_in>().nlookup);
      return true;
    case FUSE_BATCH_FORGET:
      ForgetBatch(request);
      return true;
    case FUSE_INIT:
      context_.channel().SendReply(
          request, GetStructureBytes(MakeInitReply(request.GetArgument<fuse_init_in>(),
                                                   context_.client().GetAccessObserver(),
                                                   reclaim_guard_, is_external_mount_)));
      return true;
    case FUSE_OPEN:
      if (const fuse_open_out reply = {.open_flags = FOPEN_KEEP_CACHE};
          reclaim_guard_ == ReclaimGuard::kOpenRequests || is_external_mount_) {
        context_.channel().SendReply(request, GetStructureBytes(reply));
      } else {
        context_.channel().SendError(request, ENOSYS);
      }
      return true;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_DESTROY:
      context_.channel().SendReply(request, {});
      return true;
    default:
      // For OPEN, OPENDIR, FLUSH, INTERRUPT and most others, the kernel then stops asking.
      context_.channel().SendError(request, ENOSYS);
      return true;
  }
}

void RequestDispatcher::ForgetBatch(const Request& request) {
  const uint32_t count = request.GetArgument<fuse_batch_forget_in>().count;
  for (size_t index = 0; index < count; ++index) {
    const auto item = request.GetArgument<fuse_forget_one>(sizeof(fuse_batch_forget_in) +
                                                           index * sizeof(fuse_forget_one));
    context_.table().ForgetLookups(static_cast<NodeId>(item.nodeid), item.nlookup);
  }
}

Status RequestDispatcher::HandleWithNode(const Request& request, const Node& node,
                                         RequestContext& call) {
  const uint32_t opcode = request.header().opcode;
  // The file holder opens the files of all trees, and caches nothing new.
  if (IsResolved(node.revision) && !IsFileHolderRequest(request, file_holder_.pid))
    context_.client().RecordTreeUse(node.revision.root);
  if ((opcode == FUSE_READLINK || opcode == FUSE_GETATTR) &&
      IsOutdatedSymlink(context_, node, call)) {
    context_.channel().SendError(request, ESTALE);  // The kernel then looks the name up again.
    return OkStatus();
  }
  switch (opcode) {
    case FUSE_LOOKUP:
      if (node.is_live() && node.path == kRevisionsDirectoryPath)
        return pinned_trees_.LookUpRoot(request, node);
      return LookUp(request, node, call);
    case FUSE_GETATTR:
      return GetAttributes(request, node, call);
    case FUSE_READLINK:
      return UseFileEntry(context_, node, call, [&](const EntryPtr& link, const Revision&) {
        context_.ObserveAccess(request, call,
                               MakeAccess(Access::Kind::kReadLink, request, node, link));
        context_.channel().SendReply(request, link->symlink_target);
        return OkStatus();
      });
    case FUSE_READ:
      return ReadFileContent(context_, request, node, call);
    case FUSE_LSEEK:
      return SeekInFile(context_, request, node, call);
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
      return AnswerAttributeRequest(context_, walks_, request, node, call);
    case FUSE_STATFS:
      return GetFileSystemStatistics(request, node, call);
    case FUSE_IOCTL:
      return RunControlCommand(request, node, call);
    default:
      return lister_.ListDirectory(request, node, call);
  }
}

Status RequestDispatcher::LookUp(const Request& request, const Node& parent, RequestContext& call) {
  // It stands for a directory without the name, whose catalog need not be loaded.
  static const EntryPtr kEmptyDirectory = std::make_shared<const Entry>(MakeDirectoryEntry(""));
  const TreeView tree = context_.GetTreeView(parent, call);
  EntryPtr directory = kEmptyDirectory;
  if (!lister_.name_filters().IsKnownAbsent(parent, request.GetName())) {
    ZENITH_ASSIGN_OR_RETURN(directory, tree.FindDirectoryOrObstacle(parent.path));
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          tree.FindChild(parent.path, directory, request.GetName()));
  if (pinned_trees_.TryRefuseHiddenSymlink(request, parent, directory) ||
      pinned_trees_.TryHideSymlink(request, parent, entry)) {
    return OkStatus();
  }
  if (entry != nullptr && MustWaitForDrop(request, parent, *entry, call))
    return call.DelayNextAttempt(kDropPollInterval);
  if (entry != nullptr) {
    context_.listing_preloader().ObserveLookup(request, parent, *directory->listing, call.reader());
  }
  if (entry == nullptr && parent.is_live() && IsOverlayProbe(request.GetName())) {
    context_.channel().SendError(request, kOverlayProbeError);
    return OkStatus();
  }
  const std::string path = JoinPath(parent.path, request.GetName());
  Access lookup = MakeAccess(Access::Kind::kLookup, request, parent, entry);
  lookup.path = path;
  context_.ObserveAccess(request, call, lookup);
  ZENITH_ASSIGN_OR_RETURN(const bool is_sent,
                          walks_.TrySendLookupReply(request, parent, directory, entry));
  return is_sent ? OkStatus() : call.DelayNextAttempt(kWalkRetryDelay);
}

// A drop waits for the file holder, which may wait for the network or behind another lookup.
bool RequestDispatcher::MustWaitForDrop(const Request& request, const Node& parent,
                                        const Entry& entry, const RequestContext& call) {
  const InodeTable& table = context_.table();
  if (!table.IsGrowthSuspended() || IsFileHolderRequest(request, file_holder_.pid) ||
      table.FindNode(ComputeChildKey(parent, entry)) != 0) {
    return false;
  }
  if (call.total_delay() >= vfs_tuning::kMaxDropWaitTime) {
    file_holder_.is_wait_cancelled = true;
    return false;
  }
  check_inode_count_();
  return table.IsGrowthSuspended();
}

Status RequestDispatcher::RunControlCommand(const Request& request, const Node& node,
                                            RequestContext& call) {
  if (node.kind == NodeKind::kFile) {
    context_.channel().SendError(request, ENOTTY);
    return OkStatus();
  }
  const TaskKind kind = ControlServer::MayWaitForNetwork(request) ? TaskKind::kNetworkControl
                                                                  : TaskKind::kLocalControl;
  const auto run_command = [this, node, cancellation = call.GetCancellation(),
                            bytes = std::string(request.bytes().begin(), request.bytes().end())] {
    control_.HandleRequest(Request(bytes), node, *cancellation);
  };
  return call.AwaitAction("a control command", kind, run_command);
}

Status RequestDispatcher::GetAttributes(const Request& request, const Node& node,
                                        RequestContext& call) {
  if (node.kind == NodeKind::kFile) {
    return UseFileEntry(context_, node, call, [&](const EntryPtr& entry, const Revision&) {
      context_.SendAttributes(request, node, *entry, /*may_cache=*/true);
      return OkStatus();
    });
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          context_.GetTreeView(node, call).FindDirectoryOrObstacle(node.path));
  if (pinned_trees_.TryRefuseHiddenSymlink(request, node, entry)) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const bool is_sent,
                          walks_.TrySendDirectoryAttributes(request, node, entry, call));
  return is_sent ? OkStatus() : call.DelayNextAttempt(kWalkRetryDelay);
}

Status RequestDispatcher::GetFileSystemStatistics(const Request& request, const Node& node,
                                                  RequestContext& call) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, context_.GetTreeView(node, call).FindEntry(""));
  // Each mount of an overlay sends this request for its lower directories. Before Linux 6.5, its
  // reads of cached files cause no inotify event.
  if (node.kind == NodeKind::kDirectory && !node.path.empty() && !IsReservedPath(node.path) &&
      !IsOwnRequest(request))
    context_.jobs().RecordUse(GetUsageKey(node.path + "/file"), GetUnixSeconds());
  const SubtreeCounts counts = GetSubtreeCounts(*root);
  fuse_statfs_out reply = {};
  // df hides a file system that has no blocks.
  reply.st.blocks = counts.byte_count / kBlockBytes + 1;
  reply.st.files = counts.entry_count;
  reply.st.bsize = reply.st.frsize = kBlockBytes;
  reply.st.namelen = kMaxNameBytes;
  context_.channel().SendReply(request, GetStructureBytes(reply));
  return OkStatus();
}

}  // namespace zenith
