#include "worker/vfs/pinned_trees.h"

#include <unistd.h>

#include <cerrno>

#include "worker/fuse/thread_inspection.h"
#include "worker/vfs/covered_files.h"
#include "worker/vfs/pinned_callers.h"

namespace zenith {
namespace {

MountTable ReadSenderMounts(const Request& request) {
  return ParseMountTable(ReadProcessFile(request.header().pid, "mountinfo"));
}

}  // namespace

bool IsPinningRequest(const Request& request) {
  const uint32_t opcode = request.header().opcode;
  return (opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR) &&
         ReadProcessFile(request.header().pid, "comm") == fmt::format("{}\n", kPinningThreadName);
}

Status PinnedTrees::LookUpRoot(const Request& request, const Node& parent) {
  const std::optional<uint64_t> number = ParseUint64(request.GetName());
  Revision revision = {.number = number.value_or(0)};
  for (const Revision& known : {context_.client().GetAdoptedRevision(), parent.revision}) {
    if (known.number == number) revision = known;
  }
  // A directory cannot have two names, so "07" is not revision 7.
  if (!number || std::to_string(*number) != request.GetName() ||
      !InodeTable::HasRevisionKey(revision)) {
    context_.channel().SendError(request, ENOENT);
    return OkStatus();
  }
  const NodeId id = context_.table().AddRevisionLookup(revision);
  if (id == 0) return ResourceExhaustedError("the inode table is full");
  const Node node = context_.table().GetNode(id);
  EntryPtr root;
  if (IsResolved(node.revision)) {
    reaper_.RecordUse(*number);
    root = context_.client().GetMemoryReader().LoadRoot(node.revision.root).value_or(nullptr);
  }
  // An older mount daemon cannot resolve a root, so after a downgrade it must get a new LOOKUP.
  const fuse_entry_out reply =
      context_.EncodeEntry(root != nullptr ? *root : MakeDirectoryEntry(""), node.key,
                           {id, IsResolved(node.revision), root != nullptr, node.inode_number});
  context_.channel().SendReply(request, GetStructureBytes(reply));
  return OkStatus();
}

Status PinnedTrees::ResolveNode(Node& node, RequestContext& call) {
  Revision revision = context_.table().GetLiveRevision();
  if (revision.number != node.revision.number) {
    ZENITH_ASSIGN_OR_RETURN(revision, context_.FindRevision(node.revision.number, call));
  }
  reaper_.RecordUse(revision.number);
  context_.table().ResolveRevision(revision);
  node = context_.table().GetNode(node.id);
  return OkStatus();
}

Status PinnedTrees::HandleFailedAttempt(const Request& request, const Node& node,
                                        RequestContext& call, const Status& status) {
  if (MayReplyProvisionally(request, node, call, status)) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_sent, TryReplyProvisionally(request, node, call));
    if (is_sent) return OkStatus();
  }
  if (IsPending(status) || IsResolved(node.revision)) return status;
  const uint64_t number = node.revision.number;
  // The mounts of a sender outside the daemon's PID namespace are unknown.
  const bool is_job = request.header().pid == 0 ? expected_numbers_.Contains(number)
                                                : HasMountedTree(ReadSenderMounts(request), number);
  if (!absl::IsNotFound(status)) {
    if (is_job) call.AllowRetry();
    return status;
  }
  if (is_job && number > context_.client().GetAdoptedRevision().number) {
    call.AllowRetry();
    return status;
  }
  // ENOENT would tell a job that its revision lacks the file.
  context_.channel().SendError(request, is_job ? EIO : ENOENT);
  return OkStatus();
}

bool PinnedTrees::TryKeepDirectory(const Request& request, const Node& parent) {
  if (request.header().opcode != FUSE_LOOKUP || parent.is_live()) return false;
  const Entry directory = MakeDirectoryEntry(std::string(request.GetName()));
  const NodeKey key = ComputeChildKey(parent, directory);
  if (context_.table().FindNode(key) == 0) return false;
  LookupResult result =
      context_.table().AddLookup(parent, directory.name, NodeKind::kDirectory, key);
  if (result.id == 0) return false;
  result.may_cache_entry = result.may_cache_attributes = false;
  context_.channel().SendReply(request,
                               GetStructureBytes(context_.EncodeEntry(directory, key, result)));
  return true;
}

bool PinnedTrees::TryHideSymlink(const Request& request, const Node& parent,
                                 const EntryPtr& entry) {
  if (parent.is_live() || entry == nullptr || !entry->is_symlink() ||
      context_.table().FindNode(ComputeChildKey(parent, MakeDirectoryEntry(entry->name))) == 0) {
    return false;
  }
  const std::string path = JoinPath(parent.path, entry->name);
  return (HasMountAtOrBelow(getpid(), device_number_, path) ||
          HasMountAtOrBelow(request.header().pid, device_number_, path)) &&
         TryKeepDirectory(request, parent);
}

bool PinnedTrees::TryRefuseHiddenSymlink(const Request& request, const Node& directory,
                                         const EntryPtr& entry) {
  if (directory.is_live() || entry == nullptr || !entry->is_symlink()) return false;
  if (!TryKeepDirectory(request, directory)) context_.channel().SendError(request, EIO);
  return true;
}

bool PinnedTrees::IsSenderPinned(const Request& request) const {
  const MountTable table = ReadSenderMounts(request);
  const auto shows_live_tree = [&](const MountInfo& mount) {
    return mount.device_number == device_number_ && !GetRelativePath(mount.root, "/.zenith") &&
           FindTopMount(table, mount.mount_point) == &mount;
  };
  return HasMountedTree(table, /*number=*/std::nullopt) &&
         (std::ranges::none_of(table, shows_live_tree) ||
          MayBePinned(request.header().pid, device_number_));
}

bool PinnedTrees::HasMountedTree(const MountTable& table, std::optional<uint64_t> number) const {
  const std::string prefix =
      number ? fmt::format("{}/{}/", kRevisionsRoot, *number) : fmt::format("{}/", kRevisionsRoot);
  return std::ranges::any_of(table, [&](const MountInfo& mount) {
    return mount.device_number == device_number_ && mount.root != kRevisionsRoot &&
           (mount.root + "/").starts_with(prefix);
  });
}

bool PinnedTrees::MayReplyProvisionally(const Request& request, const Node& node,
                                        const RequestContext& call, const Status& status) const {
  if (IsPending(status) && !call.loads().WasInterrupted() &&
      !provisional_thread_ids_.Contains(request.header().pid)) {
    return false;
  }
  const bool may_be_mistyped = absl::IsNotFound(status) ||
                               node.revision.number > context_.client().GetAdoptedRevision().number;
  return (!may_be_mistyped || expected_numbers_.Contains(node.revision.number)) &&
         IsPinningRequest(request);
}

StatusOr<bool> PinnedTrees::TryReplyProvisionally(const Request& request, const Node& node,
                                                  RequestContext& call) {
  if (node.kind == NodeKind::kFile) return false;
  const bool is_lookup = request.header().opcode == FUSE_LOOKUP;
  const std::string path = is_lookup ? JoinPath(node.path, request.GetName()) : node.path;
  const TreeView live_tree(call.reader(), context_.table().GetLiveRevision(), /*is_live=*/true);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, live_tree.FindEntry(path));
  if (directory == nullptr || !directory->is_directory()) return false;
  provisional_thread_ids_.Insert(request.header().pid, {}, /*cost=*/1);
  if (!is_lookup) {
    context_.SendAttributes(request, node, *directory, /*may_cache=*/false);
    return true;
  }
  const NodeKey key = ComputeChildKey(node, *directory);
  LookupResult result =
      context_.table().AddLookup(node, directory->name, NodeKind::kDirectory, key);
  if (result.id == 0) return ResourceExhaustedError("the inode table is full");
  // Every revision has the reserved directories, and a failed revalidation would detach the job's
  // mount on them.
  result.may_cache_entry = IsReservedPath(path);
  result.may_cache_attributes = false;
  context_.channel().SendReply(request,
                               GetStructureBytes(context_.EncodeEntry(*directory, key, result)));
  return true;
}

}  // namespace zenith
