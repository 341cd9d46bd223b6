#include "worker/vfs/file_reader.h"

#include <memory>

#include "worker/preload/content_counters.h"

namespace zenith {
namespace {

constexpr size_t kMaxFallbackRevisionCount = 64;

// The key covers the content hash, so an inode never yields the bytes of another version.
StatusOr<EntryPtr> FindFileEntry(const MountContext& context, const Node& node,
                                 const Revision& revision, RequestContext& call) {
  ZENITH_ASSIGN_OR_RETURN(
      EntryPtr entry,
      TreeView(call.reader(), revision, /*is_live=*/false, &context.variants).FindEntry(node.path));
  if (entry == nullptr || entry->is_directory() || ComputeFileKey(node.path, *entry) != node.key) {
    return NotFoundError("revision {} does not hold the open version of the file", revision.number);
  }
  return entry;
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
    context.channel.SendReply(
        request, FormatRevisionFile(read.tree.revision).substr(read.offset, read.length));
  } else if (context.read_ahead_filter.AcceptTestRead(request)) {
    context.channel.SendReply(request, std::string(read.length, '\0'));
  } else {
    context.channel.SendError(request, EPERM);
  }
}

bool ShouldRefuseRead(MountContext& context, const Request& request, const Access& read) {
  AccessObserver* observer = context.client.GetAccessObserver();
  return observer != nullptr && ReadAheadFilter::IsReadAhead(request.GetArgument<fuse_read_in>()) &&
         observer->NeedsExactPages(read) && context.read_ahead_filter.CanRefuseReadAhead(read.tree);
}

Status ReadPublishedFile(MountContext& context, const Request& request, const Node& node,
                         RequestContext& call, const Access& read) {
  const bool is_preload = context.preloader.IsOwnRequest(request);
  if (!read.entry->extent_pages.empty()) {
    ZENITH_RETURN_IF_ERROR(
        call.reader().GetExtents(*read.entry, read.offset, read.length).status());
  }
  if (!call.is_observed()) {
    if (!is_preload && ShouldRefuseRead(context, request, read)) {
      context.channel.SendError(request, EPERM);
      return OkStatus();
    }
    context.preloader.ObserveRead(node, request.GetArgument<fuse_read_in>());
    if (!is_preload) context.listing_preloader.ObserveRead();
    context.ObserveAccess(request, call, read);
  }
  const auto buffer = std::make_unique_for_overwrite<char[]>(read.length);  // NOLINT(*-c-arrays)
  ZENITH_RETURN_IF_ERROR(context.client.Read(read, {buffer.get(), read.length}, call.loads()));
  context.channel.SendReply(request, {buffer.get(), read.length});
  CountContentBytes(read.length, is_preload);
  return OkStatus();
}

}  // namespace

Status UseFileEntry(MountContext& context, const Node& node, RequestContext& call,
                    absl::FunctionRef<Status(const EntryPtr& file, const Revision& revision)> use) {
  StatusOr<EntryPtr> entry = FindFileEntry(context, node, node.revision, call);
  Status status = entry.ok() ? use(*entry, node.revision) : entry.status();
  if (status.ok() || IsPending(status)) return status;
  ZENITH_ASSIGN_OR_RETURN(bool is_expired, IsRevisionExpired(context, node.revision, call));
  if (!is_expired) return status;

  std::vector<Revision> revisions = context.table.ListRevisions();
  revisions.push_back(context.table.GetLiveRevision());
  std::ranges::sort(revisions, std::greater(), &Revision::number);
  revisions.resize(std::min(revisions.size(), kMaxFallbackRevisionCount));
  for (const Revision& revision : revisions) {
    ZENITH_ASSIGN_OR_RETURN(is_expired, IsRevisionExpired(context, revision, call));
    if (is_expired) continue;
    entry = FindFileEntry(context, node, revision, call);
    if (absl::IsNotFound(entry.status())) continue;
    ZENITH_RETURN_IF_ERROR(entry.status());
    context.table.SetFileRevision(node.id, revision);
    return use(*entry, revision);
  }
  return AddContext(status,
                    fmt::format("revision {} has been garbage-collected", node.revision.number));
}

Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       RequestContext& call) {
  const auto argument = request.GetArgument<fuse_read_in>();
  constexpr uint32_t kExecOpenFlag = 0x20;  // __FMODE_EXEC, which no user-space header defines.
  return UseFileEntry(context, node, call, [&](const EntryPtr& file, const Revision& revision) {
    Access read = MakeAccess(Access::Kind::kRead, request, node, file);
    read.tree = {revision, node.is_live() && revision == node.revision};
    read.offset = std::min<uint64_t>(argument.offset, file->size);
    read.length = std::min<uint64_t>(argument.size, file->size - read.offset);
    read.is_executed = (argument.flags & kExecOpenFlag) != 0;
    if (!IsReservedPath(node.path)) return ReadPublishedFile(context, request, node, call, read);
    ReadReservedFile(context, request, read);
    return OkStatus();
  });
}

}  // namespace zenith
