#include "worker/vfs/extended_attributes.h"

#include <cerrno>

#include "worker/vfs/file_reader.h"

namespace zenith {
namespace {

bool IsListRequest(const Request& request) { return request.header().opcode == FUSE_LISTXATTR; }

std::string_view GetAttributeName(const Request& request) {
  return request.GetName(sizeof(fuse_getxattr_in));
}

void SendValue(const Channel& channel, const Request& request, std::string_view value) {
  const uint32_t capacity = request.GetArgument<fuse_getxattr_in>().size;
  if (capacity == 0) {
    const fuse_getxattr_out reply = {.size = static_cast<uint32_t>(value.size())};
    channel.SendReply(request, GetStructureBytes(reply));
  } else if (value.size() > capacity) {
    channel.SendError(request, ERANGE);
  } else {
    channel.SendReply(request, value);
  }
}

void SendAttributes(const Channel& channel, const Request& request, const Entry& entry) {
  const ExtendedAttributes& attributes = entry.GetMetadata().attributes;
  if (IsListRequest(request)) return SendValue(channel, request, FormatAttributeNames(attributes));
  const auto found = attributes.find(GetAttributeName(request));
  if (found == attributes.end()) return channel.SendError(request, ENODATA);
  SendValue(channel, request, found->second);
}

}  // namespace

bool TryAnswerAttributeRequest(const MountContext& context, const Request& request) {
  const Channel& channel = context.channel();
  if (!context.serves_attributes() ||
      context.client().GetFormatVersion() < kMetadataFormatVersion) {
    IsListRequest(request) ? SendValue(channel, request, "") : channel.SendError(request, ENOSYS);
    return true;
  }
  if (IsListRequest(request) || GetAttributeName(request).starts_with(kUserAttributePrefix)) {
    return false;
  }
  // The permission checks of the kernel and of fuse-overlayfs fail for any other error of an ACL.
  const bool is_acl = GetAttributeName(request).starts_with("system.posix_acl_");
  channel.SendError(request, is_acl ? ENODATA : EOPNOTSUPP);
  return true;
}

Status AnswerAttributeRequest(MountContext& context, WalkGuard& walks, const Request& request,
                              const Node& node, RequestContext& call) {
  if (node.kind == NodeKind::kFile) {
    return UseFileEntry(context, node, call, [&](const EntryPtr& entry, const Revision&) {
      SendAttributes(context.channel(), request, *entry);
      return OkStatus();
    });
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, context.GetTreeView(node, call).FindEntry(node.path));
  const WalkGuard::Verdict verdict = walks.CheckDirectoryWalk(request, node, entry);
  if (verdict == WalkGuard::Verdict::kRetry) return call.DelayNextAttempt(kWalkRetryDelay);
  if (verdict == WalkGuard::Verdict::kRestarted) return OkStatus();
  if (!IsDirectory(entry.get()) && node.is_live()) {
    // The directory was opened before a switch removed it.
    if (const auto revision = context.table().FindLiveRevision(node.listing_version - 1)) {
      ZENITH_ASSIGN_OR_RETURN(
          entry,
          context.GetTreeView(call.reader(), *revision, /*is_live=*/true).FindEntry(node.path));
    }
  }
  if (IsDirectory(entry.get())) {
    SendAttributes(context.channel(), request, *entry);
  } else {
    context.channel().SendError(request, ESTALE);  // Its last revision is no longer kept.
  }
  return OkStatus();
}

}  // namespace zenith
