#pragma once

#include "base/lru_cache.h"
#include "worker/client.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/job_ledger.h"
#include "worker/fuse/request_context.h"
#include "worker/inode/inode_table.h"
#include "worker/inode/tree_view.h"
#include "worker/preload/listing_preloader.h"
#include "worker/preload/read_ahead_filter.h"
#include "worker/vfs/attributes.h"
#include "worker/vfs/negative_cache.h"

namespace zenith {

// Owns the kernel-facing state of a served mount, and combines it with the Client for the steps
// that several FUSE operations share. Thread-safe.
class MountContext {
 public:
  // `nodes`, `first_revision` and `max_inode_count` are for the InodeTable.
  MountContext(Client* client, VariantLinks variants, Channel channel, NodeStorage* nodes,
               const Revision& first_revision, size_t max_inode_count, bool serves_attributes,
               std::atomic<bool>* hides_set_id_bits)
      : client_(*client),
        serves_attributes_(serves_attributes),
        variants_(std::move(variants)),
        channel_(std::move(channel)),
        table_(nodes, first_revision, max_inode_count),
        attributes_(hides_set_id_bits) {}

  // The views expand variant symlinks.
  TreeView GetTreeView(const TreeReader& reader, const Revision& revision, bool is_live) const {
    return {reader, revision, is_live, &variants_};
  }
  TreeView GetTreeView(const Node& node, const RequestContext& call) const {
    return GetTreeView(call.reader(), node.revision, node.is_live());
  }

  // Like Client::FindRevision, but returns a pending error instead of blocking.
  StatusOr<Revision> FindRevision(uint64_t number, RequestContext& call) {
    if (const Revision adopted = client_.GetAdoptedRevision(); adopted.number == number)
      return adopted;
    return call.AwaitTask<Revision>(fmt::format("the search for revision {}", number),
                                    TaskKind::kRevisionSearch,
                                    [this, number] { return client_.FindRevision(number); });
  }

  // Passes `access` to the JobLedger and the AccessObserver, once per request of a job.
  void ObserveAccess(const Request& request, RequestContext& call, const Access& access) {
    AccessObserver* observer = client_.GetAccessObserver();
    if (!call.MarkObserved() || preloader_.IsOwnRequest(request) || IsReservedPath(access.path))
      return;
    if (access.kind == Access::Kind::kRead)
      jobs_.RecordUse(GetUsageKey(access.path), GetUnixSeconds());
    if (observer != nullptr) observer->ObserveAccess(access);
  }

  // Answers a GETATTR of `node`.
  void SendAttributes(const Request& request, const Node& node, const Entry& entry,
                      bool may_cache) const {
    channel_.SendReply(request, GetStructureBytes(attributes_.EncodeAttributes(
                                    entry, node.inode_number, may_cache)));
  }
  fuse_entry_out EncodeEntry(const Entry& entry, const NodeKey& key,
                             const LookupResult& result) const {
    return attributes_.EncodeEntry(entry, key, result);
  }

  const AttributeEncoder& attributes() const { return attributes_; }
  Client& client() const { return client_; }
  bool serves_attributes() const { return serves_attributes_; }
  const VariantLinks& variants() const { return variants_; }
  const Channel& channel() const { return channel_; }
  // Call only while no request is being answered.
  void SetErrorObserver(Channel::ErrorObserver observer) {
    channel_.SetErrorObserver(std::move(observer));
  }
  InodeTable& table() { return table_; }
  const InodeTable& table() const { return table_; }
  JobLedger& jobs() { return jobs_; }
  NegativeCache& negatives() { return negatives_; }
  Preloader& preloader() { return preloader_; }
  ReadAheadFilter& read_ahead_filter() { return read_ahead_filter_; }
  ListingPreloader& listing_preloader() { return listing_preloader_; }
  // Counts the attempts at reads with kCacheWarmingOpenFlags.
  std::atomic<uint64_t>& warming_read_count() { return warming_read_count_; }
  // The revision that each `zenith prefetch` has named, by GetWarmerKey. Its reads name none.
  LruCache<uint64_t, Revision>& warmed_revisions() { return warmed_revisions_; }

 private:
  Client& client_;
  const bool serves_attributes_;
  const VariantLinks variants_;
  Channel channel_;
  InodeTable table_;
  const AttributeEncoder attributes_;
  JobLedger jobs_;
  Preloader preloader_;
  ReadAheadFilter read_ahead_filter_{&preloader_};
  ListingPreloader listing_preloader_{&preloader_};
  NegativeCache negatives_{&table_, &channel_, GetKernelRelease()};
  std::atomic<uint64_t> warming_read_count_ = 0;
  LruCache<uint64_t, Revision> warmed_revisions_{/*capacity=*/256};
};

// The result refers to the path of `node`.
inline Access MakeAccess(Access::Kind kind, const Request& request, const Node& node,
                         EntryPtr entry) {
  return {.kind = kind,
          .thread_id = request.header().pid,
          .user_id = request.header().uid,
          .tree = {node.revision, node.is_live()},
          .path = node.path,
          .entry = std::move(entry)};
}

inline NodeKey ComputeChildKey(const Node& parent, const Entry& entry) {
  const std::string path = JoinPath(parent.path, entry.name);
  if (!entry.is_directory()) return ComputeFileKey(path, entry);
  return ComputeDirectoryKey(
      path, parent.has_number_keys ? Revision{parent.revision.number} : parent.revision,
      parent.is_live());
}

}  // namespace zenith
