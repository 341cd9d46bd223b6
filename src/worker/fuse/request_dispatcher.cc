#include "worker/fuse/request_dispatcher.h"

#include <unistd.h>

#include <cerrno>

#include "base/metrics.h"
#include "worker/daemon/control_message.h"
#include "worker/vfs/file_reader.h"
#include "worker/vfs/walk_guard.h"

namespace zenith {
namespace {

// Linux 5.14 speaks 7.34. A fixed version makes every kernel behave alike, and lets a new worker
// serve a connection whose INIT it has not seen.
constexpr uint32_t kProtocolMinorVersion = 31;
constexpr uint32_t kMaxReadBytes = 1 << 20;
// Reads that wait for the network must not use up the kernel's slots for other reads.
constexpr uint16_t kMaxBackgroundRequestCount = 4096;
constexpr uint32_t kBlockBytes = 4096;

fuse_init_out MakeInitReply(const fuse_init_in& offer) {
  fuse_init_out reply = {};
  reply.major = FUSE_KERNEL_VERSION;
  reply.minor = kProtocolMinorVersion;
  reply.max_readahead = UINT32_MAX;
  reply.flags = offer.flags & (FUSE_ASYNC_READ | FUSE_DO_READDIRPLUS | FUSE_READDIRPLUS_AUTO |
                               FUSE_PARALLEL_DIROPS | FUSE_MAX_PAGES | FUSE_CACHE_SYMLINKS |
                               FUSE_EXPLICIT_INVAL_DATA);
  reply.max_background = kMaxBackgroundRequestCount;
  reply.congestion_threshold = kMaxBackgroundRequestCount;
  // The minimum, so that every request fits a receive buffer of the journal.
  reply.max_write = kBlockBytes;
  reply.time_gran = 1;
  reply.max_pages = kMaxReadBytes / sysconf(_SC_PAGESIZE);
  return reply;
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
      {FUSE_IOCTL, get_counter("ioctl")},       {0, get_counter("other")}};
  const auto found = kCounters.find(opcode);
  (found != kCounters.end() ? found->second : kCounters.at(0))->Increment();
}

}  // namespace

bool RequestDispatcher::HandleRequest(const Request& request, bool may_block) {
  if (!may_block) CountRequest(request.header().opcode);
  if (HandleWithoutNode(request)) return true;
  ObserveWalk(context_, request);
  Node node;
  Status status;
  for (;; std::this_thread::sleep_for(kWalkRetryDelay)) {
    node = context_.table.GetNode(static_cast<NodeId>(request.header().nodeid));
    status =
        HandleWithNode(request, node, may_block ? FetchMode::kBlocking : FetchMode::kNonBlocking);
    if (!may_block || !IsWouldBlock(status)) break;
  }
  if (status.ok()) return true;
  if (!may_block) return false;
  const bool is_lookup = request.header().opcode == FUSE_LOOKUP;
  if (!context_.preloader.IsOwnRequest(request)) {
    context_.client.ReportIoError(
        "/" + (is_lookup ? JoinPath(node.path, request.GetName()) : node.path), status,
        request.header().uid);
  }
  context_.channel.SendError(request, EIO);
  return true;
}

bool RequestDispatcher::HandleWithoutNode(const Request& request) {
  switch (request.header().opcode) {
    case FUSE_LOOKUP:
      if (request.GetName().size() <= kMaxNameBytes) return false;
      context_.negatives.ObserveOverlongName(request.GetName());
      context_.channel.SendError(request, ENAMETOOLONG);
      return true;
    case FUSE_GETATTR:
    case FUSE_READLINK:
    case FUSE_READ:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_STATFS:
      return false;
    case FUSE_IOCTL:
      if (request.GetArgument<fuse_ioctl_in>().cmd == kControlIoctl) return false;
      context_.channel.SendError(request, ENOTTY);
      return true;
    case FUSE_FORGET:
      context_.table.ForgetLookups(static_cast<NodeId>(request.header().nodeid),
                                   request.GetArgument<fuse_forget_in>().nlookup);
      return true;
    case FUSE_BATCH_FORGET:
      ForgetBatch(request);
      return true;
    case FUSE_INIT:
      context_.channel.SendReply(
          request, GetStructureBytes(MakeInitReply(request.GetArgument<fuse_init_in>())));
      return true;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_DESTROY:
      context_.channel.SendReply(request, {});
      return true;
    default:
      // For OPEN, OPENDIR, FLUSH, INTERRUPT and most others, the kernel then stops asking.
      context_.channel.SendError(request, ENOSYS);
      return true;
  }
}

void RequestDispatcher::ForgetBatch(const Request& request) {
  const uint32_t count = request.GetArgument<fuse_batch_forget_in>().count;
  for (size_t index = 0; index < count; ++index) {
    const auto item = request.GetArgument<fuse_forget_one>(sizeof(fuse_batch_forget_in) +
                                                           index * sizeof(fuse_forget_one));
    context_.table.ForgetLookups(static_cast<NodeId>(item.nodeid), item.nlookup);
  }
}

Status RequestDispatcher::HandleWithNode(const Request& request, const Node& node, FetchMode mode) {
  switch (request.header().opcode) {
    case FUSE_LOOKUP:
      if (node.is_live() && node.path == kRevisionsDirectoryPath)
        return LookUpRevision(request, node, mode);
      return LookUp(request, node, mode);
    case FUSE_GETATTR:
      return GetAttributes(request, node, mode);
    case FUSE_READLINK:
      return UseFileEntry(context_, node, mode, [&](const Entry& link, const Revision&) {
        context_.channel.SendReply(request, link.symlink_target);
        return OkStatus();
      });
    case FUSE_READ:
      return ReadFileContent(context_, request, node, mode);
    case FUSE_STATFS:
      return GetFileSystemStatistics(request, node, mode);
    case FUSE_IOCTL:
      if (node.kind == NodeKind::kFile) {
        context_.channel.SendError(request, ENOTTY);
      } else if (mode == FetchMode::kBlocking) {
        control_.HandleRequest(request, node);
      } else {
        return MakeWouldBlockError();
      }
      return OkStatus();
    default:
      return lister_.ListDirectory(request, node, mode);
  }
}

Status RequestDispatcher::LookUp(const Request& request, const Node& parent, FetchMode mode) {
  const TreeView tree = context_.GetTreeView(parent, mode);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, tree.FindDirectoryOrObstacle(parent.path));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          tree.FindChild(parent.path, directory, request.GetName()));
  if (entry != nullptr) {
    context_.preloader.ObserveLookup(parent, *directory->listing,
                                     context_.client.GetTreeReader(mode));
  }
  ZENITH_ASSIGN_OR_RETURN(const bool is_sent,
                          TrySendLookupReply(context_, request, parent, directory, entry));
  return is_sent ? OkStatus() : MakeWouldBlockError();
}

Status RequestDispatcher::LookUpRevision(const Request& request, const Node& parent,
                                         FetchMode mode) {
  const std::optional<uint64_t> number = ParseUint64(request.GetName());
  StatusOr<Revision> revision = parent.revision;
  // A directory cannot have two names, so "07" is not revision 7.
  if (!number || std::to_string(*number) != request.GetName()) {
    revision = NotFoundError("not a revision number");
  } else if (*number != revision->number) {
    if (mode == FetchMode::kNonBlocking) return MakeWouldBlockError();
    revision = context_.client.FindRevision(*number);
  }
  if (absl::IsNotFound(revision.status())) {
    context_.channel.SendError(request, ENOENT);
    return OkStatus();
  }
  ZENITH_RETURN_IF_ERROR(revision.status());
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root,
                          context_.GetTreeView(*revision, /*is_live=*/false, mode).FindEntry(""));
  reaper_.RecordUse(revision->number);
  const NodeId id = context_.table.AddRevisionLookup(*revision);
  if (id == 0) return ResourceExhaustedError("the inode table is full");
  const fuse_entry_out reply =
      context_.attributes.EncodeEntry(*root, context_.table.GetNode(id).key, {id, true, true});
  context_.channel.SendReply(request, GetStructureBytes(reply));
  return OkStatus();
}

Status RequestDispatcher::GetAttributes(const Request& request, const Node& node, FetchMode mode) {
  if (node.kind == NodeKind::kFile) {
    return UseFileEntry(context_, node, mode, [&](const Entry& entry, const Revision&) {
      context_.channel.SendReply(request, GetStructureBytes(context_.attributes.EncodeAttributes(
                                              entry, node.key, /*may_cache=*/true)));
      return OkStatus();
    });
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          context_.GetTreeView(node, mode).FindDirectoryOrObstacle(node.path));
  const bool is_sent = TrySendDirectoryAttributes(context_, request, node, entry);
  return is_sent ? OkStatus() : MakeWouldBlockError();
}

Status RequestDispatcher::GetFileSystemStatistics(const Request& request, const Node& node,
                                                  FetchMode mode) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, context_.GetTreeView(node, mode).FindEntry(""));
  const SubtreeCounts counts = GetSubtreeCounts(*root);
  fuse_statfs_out reply = {};
  // df hides a file system that has no blocks.
  reply.st.blocks = counts.byte_count / kBlockBytes + 1;
  reply.st.files = counts.entry_count;
  reply.st.bsize = reply.st.frsize = kBlockBytes;
  reply.st.namelen = kMaxNameBytes;
  context_.channel.SendReply(request, GetStructureBytes(reply));
  return OkStatus();
}

}  // namespace zenith
