#include "worker/vfs/file_reader.h"

#include <fcntl.h>

#include <memory>

#include "base/process.h"
#include "base/text.h"
#include "worker/content/file_reader.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/preload/content_counters.h"
#include "worker/vfs/sparse_file.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

Status CheckRangeIsCached(const Client& client, const Entry& file, const TreeReader& cache_reader,
                          uint64_t offset, uint64_t length) {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<FileExtent> extents,
                          cache_reader.GetExtents(file, offset, length));
  for (const BlockRef& block : ListBlocks(extents)) {
    if (!client.IsCached(block)) return UnavailableError("block {} is not cached", block.hash);
  }
  return OkStatus();
}

bool IsOutage(const MountContext& context, const RequestContext& call) {
  return !context.client().IsOnline() || call.loads().HasTransientFailure();
}

// Returns the revisions, other than its own, through which a process may have reached `node`: the
// pinned trees in which the kernel knows its directory, and the recent live revisions. The result
// includes `extra_revisions`. Newest first.
std::vector<Revision> ListOtherRevisions(const InodeTable& table, const Node& node,
                                         const std::vector<Revision>& extra_revisions = {}) {
  const size_t separator = node.path.rfind('/');
  std::vector<Revision> revisions = table.ListRevisions();
  if (separator != std::string::npos) {
    const std::string_view directory_path = std::string_view(node.path).substr(0, separator);
    std::erase_if(revisions, [&](const Revision& revision) {
      // See Node::has_number_keys.
      return std::ranges::all_of(
          std::array{revision, Revision{revision.number}}, [&](const Revision& key_revision) {
            return table.FindNode(
                       ComputeDirectoryKey(directory_path, key_revision, /*is_live=*/false)) == 0;
          });
    });
  }
  for (uint32_t age = 0; age <= std::min(node.sequence, vfs_tuning::kMaxPastLiveRevisionCount);
       ++age) {
    if (const auto revision = table.FindLiveRevision(node.sequence - age))
      revisions.push_back(*revision);
  }
  revisions.insert(revisions.end(), extra_revisions.begin(), extra_revisions.end());
  std::ranges::sort(revisions, std::greater(), &Revision::number);
  revisions.erase(std::unique(revisions.begin(), revisions.end()), revisions.end());
  std::erase(revisions, node.revision);
  return revisions;
}

// Calls `attempt` with each of `revisions`, and returns true once it succeeds. Their loads overlap,
// so that unavailable revisions cost one timeout in all. The only error is a pending one.
StatusOr<bool> TryRevisions(const std::vector<Revision>& revisions,
                            absl::FunctionRef<Status(const Revision&)> attempt) {
  size_t pending_count = 0;
  for (const Revision& revision : revisions) {
    const Status status = attempt(revision);
    if (status.ok()) return true;
    if (IsPending(status) && ++pending_count == vfs_tuning::kMaxPendingRevisionCount) break;
  }
  if (pending_count > 0) return MakePendingError();
  return false;
}

// The only error is a pending one.
StatusOr<bool> IsRevisionExpired(MountContext& context, const Revision& revision,
                                 RequestContext& call) {
  const Status status = context.FindRevision(revision.number, call).status();
  if (IsPending(status)) return status;
  return absl::IsNotFound(status);
}

void ReadReservedFile(MountContext& context, const Request& request, const Access& read) {
  if (read.path == kRevisionFilePath) {
    context.channel().SendReply(
        request, FormatRevisionFile(read.tree.revision).substr(read.offset, read.length));
  } else if (context.read_ahead_filter().AcceptTestRead(request)) {
    context.channel().SendReply(request, std::string(read.length, '\0'));
  } else {
    context.channel().SendError(request, EPERM);
  }
}

bool IsWarmingRead(const Request& request) {
  return (request.GetArgument<fuse_read_in>().flags & kCacheWarmingOpenFlags) ==
         kCacheWarmingOpenFlags;
}

bool ShouldRefuseRead(MountContext& context, const Request& request, const Access& read) {
  AccessObserver* observer = context.client().GetAccessObserver();
  return observer != nullptr && IsReadAhead(request.GetArgument<fuse_read_in>()) &&
         observer->NeedsExactPages(read) &&
         context.read_ahead_filter().CanRefuseReadAhead(read.tree);
}

Status ReadPublishedFile(MountContext& context, const Request& request, const Node& node,
                         RequestContext& call, const Access& read) {
  const bool is_preload = context.preloader().IsOwnRequest(request);
  if (!read.entry->extent_pages.empty()) {
    ZENITH_RETURN_IF_ERROR(
        call.reader().GetExtents(*read.entry, read.offset, read.length).status());
  }
  if (!call.is_observed()) {
    if (is_preload ? context.preloader().IsProbeRead(request)
                   : ShouldRefuseRead(context, request, read)) {
      context.channel().SendError(request, EPERM);
      return OkStatus();
    }
    context.preloader().ObserveRead(node, request.GetArgument<fuse_read_in>());
    if (!is_preload) context.listing_preloader().ObserveRead();
    context.ObserveAccess(request, call, read);
  }
  // `zenith prefetch` reads with O_DIRECT, and relies on the disk cache afterwards.
  if (read.is_direct) {
    if (IsWarmingRead(request)) ++context.warming_read_count();
    ZENITH_ASSIGN_OR_RETURN(const bool is_stored,
                            context.client().TryStoreBlocks(read, call.loads()));
    if (!is_stored) return call.DelayNextAttempt(vfs_tuning::kCacheWriteRetryDelay);
  }
  const auto buffer = std::make_unique_for_overwrite<char[]>(read.length);  // NOLINT(*-c-arrays)
  ZENITH_RETURN_IF_ERROR(context.client().Read(read, {buffer.get(), read.length}, call.loads()));
  context.table().RecordSentContent(node.id, read.length);
  context.channel().SendReply(request, {buffer.get(), read.length});
  CountContentBytes(read.length, is_preload);
  return OkStatus();
}

}  // namespace

uint64_t GetWarmerKey(const fuse_in_header& caller) {
  const std::string status = ReadProcessFile(caller.pid, "status");
  return uint64_t{caller.uid} << 32 |
         ParseUint64(GetProcessStatusField(status, "Tgid")).value_or(0);
}

// The key covers the content hash, so an inode never yields the bytes of another version.
StatusOr<EntryPtr> FindFileEntry(const MountContext& context, const Node& node,
                                 const Revision& revision, const TreeReader& reader) {
  ZENITH_ASSIGN_OR_RETURN(
      EntryPtr entry,
      context.GetTreeView(reader, revision, /*is_live=*/false).FindEntry(node.path));
  if (entry == nullptr || entry->is_directory() || ComputeFileKey(node.path, *entry) != node.key) {
    return NotFoundError("revision {} does not hold the open version of the file", revision.number);
  }
  return entry;
}

Status UseFileEntry(MountContext& context, const Node& node, RequestContext& call,
                    absl::FunctionRef<Status(const EntryPtr& file, const Revision& revision)> use,
                    CacheCheck check_cache) {
  const TreeReader cache_reader = context.client().MakeCacheReader(call.loads());
  StatusOr<EntryPtr> entry = FindFileEntry(context, node, node.revision, cache_reader);
  if (IsPending(entry.status())) return entry.status();
  // If all lookups have found the same blocks, another revision has nothing else to offer.
  const bool may_differ = !entry.ok() || ComputeLayoutDigest(**entry) != node.layout_digest;
  // An earlier mount may have cached the file under a revision that has it in other blocks.
  const bool is_outage = IsOutage(context, call);
  if (may_differ || is_outage) {
    Status use_status = UnavailableError("no revision has cached the range");
    const auto use_if_cached = [&](const Revision& revision) -> Status {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr cached,
                              FindFileEntry(context, node, revision, cache_reader));
      ZENITH_RETURN_IF_ERROR(check_cache(*cached, cache_reader));
      use_status = use(cached, revision);
      return OkStatus();
    };
    const Status status = use_if_cached(node.revision);
    if (IsPending(status)) return status;
    if (!status.ok()) {
      const std::vector<Revision> revisions = ListOtherRevisions(
          context.table(), node,
          is_outage ? context.client().ListLoggedRevisions() : std::vector<Revision>());
      ZENITH_RETURN_IF_ERROR(TryRevisions(revisions, use_if_cached).status());
    }
    if (use_status.ok() || IsPending(use_status)) return use_status;
  }

  if (!entry.ok()) entry = FindFileEntry(context, node, node.revision, call.reader());
  Status status = entry.ok() ? use(*entry, node.revision) : entry.status();
  if (status.ok() || IsPending(status)) return status;
  ZENITH_ASSIGN_OR_RETURN(const bool is_expired, IsRevisionExpired(context, node.revision, call));
  if (!is_expired && !may_differ) return status;

  const auto use_and_move = [&](const Revision& revision) -> Status {
    if (is_expired) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_also_expired,
                              IsRevisionExpired(context, revision, call));
      if (is_also_expired) return NotFoundError("revision {} has expired", revision.number);
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr other,
                            FindFileEntry(context, node, revision, call.reader()));
    // The reply may end the kernel's last reference to `node`.
    const bool is_retained = context.table().RetainNode(node.id);
    Status use_status = use(other, revision);
    if (is_retained && use_status.ok()) context.table().SetFileRevision(node.id, revision);
    if (is_retained) context.table().ForgetLookups(node.id, 1);
    return use_status;
  };
  ZENITH_ASSIGN_OR_RETURN(const bool is_used,
                          TryRevisions(ListOtherRevisions(context.table(), node), use_and_move));
  if (is_used) return OkStatus();
  if (!is_expired) return status;
  return AddContext(status,
                    fmt::format("revision {} has been garbage-collected", node.revision.number));
}

Status SeekInFile(MountContext& context, const Request& request, const Node& node,
                  RequestContext& call) {
  const auto argument = request.GetArgument<fuse_lseek_in>();
  const auto check_cache = [&](const Entry& file, const TreeReader& cache_reader) {
    return FindSeekOffset(cache_reader, file, argument.offset, argument.whence).status();
  };
  const auto send_reply = [&](const EntryPtr& file, const Revision&) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> offset,
                            FindSeekOffset(call.reader(), *file, argument.offset, argument.whence));
    if (offset) {
      context.channel().SendReply(request, GetStructureBytes(fuse_lseek_out{*offset}));
    } else {
      context.channel().SendError(request, ENXIO);
    }
    return OkStatus();
  };
  return UseFileEntry(context, node, call, send_reply, check_cache);
}

Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       RequestContext& call) {
  const auto argument = request.GetArgument<fuse_read_in>();
  constexpr uint32_t kExecOpenFlag = 0x20;  // __FMODE_EXEC, which no user-space header defines.
  const auto check_cache = [&](const Entry& file, const TreeReader& cache_reader) {
    if (IsReservedPath(node.path)) return OkStatus();
    return CheckRangeIsCached(context.client(), file, cache_reader, argument.offset, argument.size);
  };
  const auto read_file = [&](const EntryPtr& file, const Revision& revision) -> Status {
    Access read = MakeAccess(Access::Kind::kRead, request, node, file);
    read.tree = {revision, node.is_live() && revision == node.revision};
    read.offset = std::min<uint64_t>(argument.offset, file->size);
    read.length = std::min<uint64_t>(argument.size, file->size - read.offset);
    read.is_executed = (argument.flags & kExecOpenFlag) != 0;
    read.is_direct = (argument.flags & O_DIRECT) != 0;
    // A READ locks all its pages while it waits. After the refusal, the kernel asks for each page
    // that a program needs, which may be cached.
    if (IsReadAhead(argument) && IsOutage(context, call)) {
      const Status status = check_cache(*file, context.client().MakeCacheReader(call.loads()));
      if (IsPending(status)) return status;
      if (!status.ok() && context.read_ahead_filter().TryRefuseOnce(request, read.tree)) {
        context.channel().SendError(request, EPERM);
        return OkStatus();
      }
    }
    if (!IsReservedPath(node.path)) return ReadPublishedFile(context, request, node, call, read);
    ReadReservedFile(context, request, read);
    return OkStatus();
  };
  // `zenith prefetch` checks for the blocks of its own revision, whichever others are cached.
  if (const std::optional<Revision> warmed =
          IsWarmingRead(request) ? context.warmed_revisions().Find(GetWarmerKey(request.header()))
                                 : std::nullopt) {
    const StatusOr<EntryPtr> file = FindFileEntry(context, node, *warmed, call.reader());
    const Status status = file.ok() ? read_file(*file, *warmed) : file.status();
    if (status.ok() || IsPending(status)) return status;
  }
  return UseFileEntry(context, node, call, read_file, check_cache);
}

}  // namespace zenith
