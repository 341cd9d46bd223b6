#include "worker/vfs/file_reader.h"

#include <memory>

#include "base/metrics.h"

namespace zenith {
namespace {

constexpr size_t kMaxFallbackRevisionCount = 64;

// The key covers the content hash, so an inode never yields the bytes of another version.
StatusOr<EntryPtr> FindFileEntry(const MountContext& context, const Node& node,
                                 const Revision& revision, FetchMode mode) {
  ZENITH_ASSIGN_OR_RETURN(
      EntryPtr entry, context.GetTreeView(revision, /*is_live=*/false, mode).FindEntry(node.path));
  if (entry == nullptr || entry->is_directory() || ComputeFileKey(node.path, *entry) != node.key) {
    return NotFoundError("revision {} does not hold the open version of the file", revision.number);
  }
  return entry;
}

bool IsRevisionExpired(const MountContext& context, const Revision& revision) {
  return absl::IsNotFound(context.client.FindRevision(revision.number).status());
}

}  // namespace

Status UseFileEntry(MountContext& context, const Node& node, FetchMode mode,
                    absl::FunctionRef<Status(const Entry& file, const Revision& revision)> use) {
  StatusOr<EntryPtr> entry = FindFileEntry(context, node, node.revision, mode);
  Status status = entry.ok() ? use(**entry, node.revision) : entry.status();
  if (status.ok() || mode == FetchMode::kNonBlocking) return status;
  if (node.revision == context.client.GetAdoptedRevision() ||
      !IsRevisionExpired(context, node.revision))
    return status;

  std::vector<Revision> revisions = context.table.ListRevisions();
  revisions.push_back(context.table.GetLiveRevision());
  std::ranges::sort(revisions, std::greater(), &Revision::number);
  revisions.resize(std::min(revisions.size(), kMaxFallbackRevisionCount));
  for (const Revision& revision : revisions) {
    if (IsRevisionExpired(context, revision)) continue;
    entry = FindFileEntry(context, node, revision, mode);
    if (absl::IsNotFound(entry.status())) continue;
    ZENITH_RETURN_IF_ERROR(entry.status());
    context.table.SetFileRevision(node.id, revision);
    return use(**entry, revision);
  }
  return AddContext(status,
                    fmt::format("revision {} has been garbage-collected", node.revision.number));
}

Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       FetchMode mode) {
  static Counter& read_bytes =
      GetCounter("zenith_mount_read_bytes_total", "File content passed to the kernel.");
  static Counter& preloaded_bytes =
      GetCounter("zenith_mount_preloaded_bytes_total",
                 "File content passed to the kernel before a job read it.");
  const auto argument = request.GetArgument<fuse_read_in>();
  constexpr uint32_t kExecOpenFlag = 0x20;  // __FMODE_EXEC, which no user-space header defines.
  const bool is_executed = (argument.flags & kExecOpenFlag) != 0;
  const bool is_preload = context.preloader.IsOwnRequest(request);
  if (!is_preload) context.preloader.ObserveRead(node);
  return UseFileEntry(
      context, node, mode, [&](const Entry& file, const Revision& revision) -> Status {
        const uint64_t offset = std::min<uint64_t>(argument.offset, file.size);
        const size_t size = std::min<uint64_t>(argument.size, file.size - offset);
        if (node.path == kRevisionFilePath) {
          context.channel.SendReply(request, FormatRevisionFile(revision).substr(offset, size));
          return OkStatus();
        }
        const auto buffer = std::make_unique_for_overwrite<char[]>(size);  // NOLINT(*-c-arrays)
        ZENITH_ASSIGN_OR_RETURN(
            const size_t read_size,
            context.client.Read(file, offset, {buffer.get(), size},
                                {revision.root, node.path, is_executed, is_preload}, mode));
        // The kernel would take a short reply for the end of the file.
        if (read_size != size)
          return DataLossError("read {} of {} bytes at offset {}", read_size, size, offset);
        context.channel.SendReply(request, {buffer.get(), size});
        read_bytes.Increment(static_cast<double>(size));
        if (is_preload) preloaded_bytes.Increment(static_cast<double>(size));
        return OkStatus();
      });
}

}  // namespace zenith
