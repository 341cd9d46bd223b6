#include "worker/vfs/walk_guard.h"

#include <cerrno>

#include "base/metrics.h"
#include "worker/vfs/system_call.h"

namespace zenith {
namespace {

// Everything counts as different in older revisions than these.
constexpr uint32_t kMaxComparedRevisionCount = 16;

// The sequence numbers of the last switches that changed an entry, or 0 if no running walk precedes
// such a switch.
struct EntryChanges {
  uint32_t inode_sequence = 0;      // The name may have led to another inode, or to none.
  uint32_t attribute_sequence = 0;  // That, or the attributes of the directory differed.
  uint32_t existence_sequence = 0;  // The directory is known to have been added or removed.
};

TreeView GetLocalTree(const MountContext& context, const Revision& revision) {
  return {context.client.GetMemoryReader(), revision, /*is_live=*/true, &context.variants};
}

// Compares `entry`, which is at `path` in the revision of `node` and may be null, with the
// revisions in which a running walk may have begun. Uses only the catalogs in memory.
EntryChanges FindChanges(const MountContext& context, const Node& node, std::string_view path,
                         const Entry* entry) {
  EntryChanges changes;
  const uint32_t oldest_sequence = context.walks.GetOldestSequence();
  const size_t separator = path.rfind('/');
  const std::string_view parent_path = separator == path.npos ? "" : path.substr(0, separator);
  for (uint32_t sequence = node.sequence; node.is_live() && sequence > oldest_sequence;
       --sequence) {
    const auto mark_change = [sequence](uint32_t& field) { field = std::max(field, sequence); };
    std::optional<Revision> revision;
    if (node.sequence - sequence < kMaxComparedRevisionCount)
      revision = context.table.FindLiveRevision(sequence - 1);
    StatusOr<EntryPtr> old_entry = absl::UnknownError("");
    if (revision) {
      const TreeView tree = GetLocalTree(context, *revision);
      // No walk gets past an added directory, so all that is in a new release may be cached.
      const StatusOr<EntryPtr> old_parent = tree.FindEntry(parent_path);
      if (old_parent.ok() && !IsDirectory(old_parent->get())) continue;
      old_entry = tree.FindEntry(path);
    }
    if (old_entry.ok()) {
      const Entry* old = old_entry->get();
      if (old && entry ? HaveSameAttributesAndContent(*old, *entry) : old == entry) continue;
      if (IsDirectory(old) != IsDirectory(entry)) mark_change(changes.existence_sequence);
    }
    mark_change(changes.attribute_sequence);
    if (!old_entry.ok() || !IsDirectory(old_entry->get()) || !IsDirectory(entry))
      mark_change(changes.inode_sequence);
    if (!revision) break;
  }
  return changes;
}

EntryChanges FindChildChanges(const MountContext& context, const Node& parent,
                              std::string_view name, const Entry* entry) {
  if (!parent.is_live() || parent.sequence <= context.walks.GetOldestSequence()) return {};
  return FindChanges(context, parent, JoinPath(parent.path, name), entry);
}

fuse_entry_out AddLookup(MountContext& context, const Node& parent, const Entry& entry,
                         const NodeKey& key, const EntryChanges& changes) {
  const NodeKind kind = entry.is_directory() ? NodeKind::kDirectory : NodeKind::kFile;
  LookupResult result = context.table.AddLookup(parent, entry.name, kind, key, entry.is_file(),
                                                ComputeLayoutDigest(entry));
  if (!entry.is_directory()) {
    result.may_cache_entry &= changes.inode_sequence == 0;
  } else if (changes.attribute_sequence != 0 || context.walks.IsRestartDirectory(result.id)) {
    result.may_cache_attributes = false;
  }
  return context.attributes.EncodeEntry(entry, key, result);
}

void RestartWalk(MountContext& context, const Request& request) {
  static Counter& restart_count = GetCounter("zenith_mount_walk_restarts_total",
                                             "Replies that made the kernel resolve a path again.");
  restart_count.Increment();
  context.walks.RecordReply(request, WalkTracker::Reply::kRestart);
  context.channel.InvalidateAttributes(request.header().nodeid);
  context.channel.SendError(request, ESTALE);
}

// Answers a request for a live directory that a switch has removed, given what is in its way now.
// ESTALE makes the kernel repeat the path walk, which then meets that entry. An anonymous walk may
// have come through a link that has moved since.
void SendRemovedDirectoryError(MountContext& context, const Request& request,
                               const EntryPtr& obstacle) {
  context.walks.RecordReply(request, WalkTracker::Reply::kIntermediate);
  const bool is_absent = obstacle == nullptr && !IsAnonymousRequest(request.header());
  context.channel.SendError(request, is_absent ? ENOENT : ESTALE);
}

void SendDirectoryAttributes(MountContext& context, const Request& request, const Node& node,
                             const Entry& directory, bool may_cache) {
  context.walks.RecordReply(request, WalkTracker::Reply::kIntermediate);
  context.channel.SendReply(request, GetStructureBytes(context.attributes.EncodeAttributes(
                                         directory, node.inode_number, may_cache)));
}

// Returns false if the LOOKUP of `link` in `parent` has to wait for the running switch.
bool PassLinkGate(MountContext& context, const Request& request, const Node& parent,
                  const Entry& link) {
  if (!parent.is_live() || !IsAnonymousRequest(request.header())) return true;
  const std::optional<Revision> next = context.gate.GetNextRevision();
  if (!next || *next == parent.revision) return true;
  std::string path = JoinPath(parent.path, link.name);
  // A link whose new version is not in the cache is taken to change.
  const StatusOr<EntryPtr> new_entry = GetLocalTree(context, *next).FindEntry(path);
  return (new_entry.ok() && !IsLinkRedirected(link, *new_entry)) ||
         context.gate.TryPass(request, {std::move(path), link.symlink_target});
}

// Returns true if a switch has overtaken `request`, and nothing would restart its walk.
bool IsUntrackedOldWalk(MountContext& context, const Request& request, const Node& parent) {
  return parent.is_live() && context.table.GetSequence() != parent.sequence &&
         !context.walks.MayPrecede(request, parent.sequence + 1);
}

}  // namespace

StatusOr<bool> TrySendLookupReply(MountContext& context, const Request& request, const Node& parent,
                                  const EntryPtr& directory, const EntryPtr& entry) {
  if (!IsDirectory(directory.get())) {
    if (context.walks.MayPrecede(request, parent.sequence)) {
      RestartWalk(context, request);
    } else {
      SendRemovedDirectoryError(context, request, directory);
    }
    return true;
  }
  if (entry != nullptr && entry->is_symlink() && !PassLinkGate(context, request, parent, *entry))
    return false;
  const std::string_view name = request.GetName();
  const NodeKey key = entry != nullptr ? ComputeChildKey(parent, *entry)
                                       : ComputeNegativeKey(JoinPath(parent.path, name));
  const EntryChanges changes = FindChildChanges(context, parent, name, entry.get());
  // An error in the revalidation of a directory's dentry would detach the mounts below it, so the
  // GETATTR that follows restarts the walk instead.
  if (context.walks.MayPrecede(request, changes.inode_sequence) &&
      !(IsDirectory(entry.get()) && context.table.FindNode(key) != 0)) {
    RestartWalk(context, request);
    return true;
  }
  const bool is_final = entry == nullptr || entry->is_file();
  fuse_entry_out reply = AttributeEncoder::EncodeAbsence(/*may_cache=*/false);
  if (entry != nullptr) {
    reply = AddLookup(context, parent, *entry, key, changes);
    if (reply.nodeid == 0) return ResourceExhaustedError("the inode table is full");
  } else if (changes.inode_sequence == 0) {
    reply = context.negatives.AddLookup(parent, name, key);
  }
  if (!is_final && IsUntrackedOldWalk(context, request, parent)) {
    context.table.ForgetLookups(reply.nodeid, 1);
    return false;
  }
  context.walks.RecordReply(
      request, is_final ? WalkTracker::Reply::kFinal : WalkTracker::Reply::kIntermediate);
  context.channel.SendReply(request, GetStructureBytes(reply));
  return true;
}

bool TrySendDirectoryAttributes(MountContext& context, const Request& request, const Node& node,
                                const EntryPtr& directory) {
  const bool is_removed = !IsDirectory(directory.get());
  const EntryChanges changes = is_removed
                                   ? EntryChanges{node.sequence, node.sequence, node.sequence}
                                   : FindChanges(context, node, node.path, directory.get());
  if (context.walks.MayPrecede(request, changes.attribute_sequence)) {
    const SystemCallKind kind = ReadSystemCallKind(request.header().pid, node.inode_number);
    if (kind == SystemCallKind::kNotBlocked) return false;
    if (kind == SystemCallKind::kWatch && is_removed) {
      // The reply serves only a permission check. A call that ends here succeeds, as in the old
      // revision. One that continues sends a LOOKUP, which restarts it.
      SendDirectoryAttributes(context, request, node, MakeDirectoryEntry(""), /*may_cache=*/false);
      return true;
    }
    if (kind == SystemCallKind::kPath ||
        (kind == SystemCallKind::kUnknown &&
         context.walks.MayPrecede(request, changes.existence_sequence))) {
      RestartWalk(context, request);
      return true;
    }
  }
  if (is_removed) {
    SendRemovedDirectoryError(context, request, directory);
    return true;
  }
  const bool may_cache = context.table.RecordAttributeRequest(node, request.header().pid) &&
                         changes.attribute_sequence == 0 &&
                         !context.walks.IsRestartDirectory(node.id);
  SendDirectoryAttributes(context, request, node, *directory, may_cache);
  return true;
}

fuse_entry_out AddEntryLookup(MountContext& context, const Node& parent, const Entry& entry,
                              const NodeKey& key) {
  return AddLookup(context, parent, entry, key,
                   FindChildChanges(context, parent, entry.name, &entry));
}

}  // namespace zenith
