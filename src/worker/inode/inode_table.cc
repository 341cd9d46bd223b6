#include "worker/inode/inode_table.h"

#include <atomic>
#include <thread>

#include "worker/fuse/request.h"

namespace zenith {
namespace {

// The kernel marks an inode's attributes valid before it stores them, and stat takes no lock, so a
// cacheable reply can expose the old attributes for an instant. Hence replies for a changed
// directory are not cacheable until the new attributes are stored. A thread's next request proves
// that its last reply was processed. The kernel may discard one reply in favour of a late one from
// the old revision, so the third is the first that is safe.
constexpr int kSettlingRequestCount = 3;
constexpr size_t kMaxAttributeRequestCounts = 65536;
// A listing version that lasted this few switches is found almost as long by its first one.
constexpr uint32_t kMaxUnrecordedVersionAge = 16;
constexpr size_t kTypicalRecordBytes = 96;
constexpr size_t kNumberWordsPerNode = 4;
constexpr uint64_t kPageBytes = 4096;
// After this many nodes, which take a few milliseconds, waiting requests get the mutex.
constexpr size_t kNodesPerLock = 16384;
constexpr std::chrono::microseconds kLockPause{200};

// The second word is 0 for an unresolved `revision`.
NodeKey ComputeRevisionKey(const Revision& revision) {
  return {MixBits(revision.number + 1), revision.root.hash.GetPrefix()};
}

NodeKey ComputeVariableKey(uint32_t variable_id) {
  return {MixBits(~uint64_t{variable_id}), variable_id};
}

}  // namespace

InodeTable::InodeTable(NodeStorage* storage, const Revision& first_revision,
                       size_t max_weighted_count)
    : storage_(*storage),
      has_unlisted_path_node_(storage->end_id != 0),
      graph_(storage, kNumberWordsPerNode * max_weighted_count),
      max_weighted_count_(std::min(max_weighted_count, storage->GetWordLimit() * sizeof(uint64_t) /
                                                           kTypicalRecordBytes / 3)) {
  if (GetHistoryEntry(storage_.sequence).root.size == 0) storage_.history[0] = first_revision;
}

Node InodeTable::GetNode(NodeId id) const {
  const MutexLock lock(mutex_);
  return graph_.HasRecord(id) ? MakeNode(id) : Node();
}

std::optional<Node> InodeTable::GetNodeByKey(const NodeKey& key) const {
  const MutexLock lock(mutex_);
  const NodeId id = graph_.FindNode(key);
  return id == 0 ? std::nullopt : std::optional(MakeNode(id));
}

Node InodeTable::MakeNode(NodeId id) const {
  const NodeRecord& record = graph_.GetRecord(id);
  Node node;
  node.id = id;
  node.kind = record.kind;
  node.key = record.key;
  node.path = graph_.BuildPath(id);
  node.inode_number = graph_.GetInodeNumber(id);
  node.parent_inode_number = graph_.GetInodeNumber(record.parent_id == 0 ? id : record.parent_id);
  node.revision_id = record.kind == NodeKind::kRevision ? id : record.revision_id;
  node.sequence = storage_.sequence;
  node.revision =
      node.is_live() ? GetHistoryEntry(node.sequence) : graph_.GetStoredRevision(node.revision_id);
  node.has_number_keys = !node.is_live() && graph_.GetRecord(node.revision_id).key[1] == 0;
  if (record.kind == NodeKind::kFile) {
    node.layout_digest = record.layout_digest;
  } else {
    node.listing_version = record.listing_version > node.sequence ? record.previous_listing_version
                                                                  : record.listing_version;
    node.previous_listing_version = record.previous_listing_version;
  }
  node.is_switching = is_caching_suspended_;
  return node;
}

Revision InodeTable::GetLiveRevision() const {
  const MutexLock lock(mutex_);
  return storage_.GetLiveRevision();
}

uint32_t InodeTable::GetSequence() const {
  const MutexLock lock(mutex_);
  return storage_.sequence;
}

std::optional<Revision> InodeTable::FindLiveRevision(uint32_t sequence) const {
  const MutexLock lock(mutex_);
  if (storage_.sequence - sequence >= NodeStorage::kHistorySize - 1) return std::nullopt;
  return GetHistoryEntry(sequence);
}

NodeId InodeTable::FindNode(const NodeKey& key) const {
  const MutexLock lock(mutex_);
  return graph_.FindNode(key);
}

uint64_t InodeTable::AssignInodeNumber(const NodeKey& key, bool is_hard_link) {
  const MutexLock lock(mutex_);
  return graph_.AssignInodeNumber(key, is_hard_link);
}

size_t InodeTable::GetNodeCount() const {
  const MutexLock lock(mutex_);
  return graph_.node_count();
}

size_t InodeTable::GetWeightedNodeCount() const {
  const MutexLock lock(mutex_);
  return std::max({graph_.node_count(), graph_.record_bytes() / kTypicalRecordBytes,
                   graph_.IsNearlyFull() ? 2 * max_weighted_count_ : 0});
}

size_t InodeTable::GetNegativeCount() const {
  const MutexLock lock(mutex_);
  return graph_.negative_count();
}

LookupResult InodeTable::AddLookup(const Node& parent, std::string_view name, NodeKind kind,
                                   const NodeKey& key, bool is_regular_file, uint32_t layout_digest,
                                   bool is_hard_link) {
  const MutexLock lock(mutex_);
  const bool is_cacheable = IsCacheable(parent);
  NodeRecord initial = {};
  initial.kind = kind;
  initial.key = key;
  initial.parent_id = parent.id;
  initial.revision_id = parent.revision_id;
  if (kind == NodeKind::kFile) {
    initial.layout_digest = layout_digest;
    initial.sent_page_count = 0;
  } else {
    initial.listing_version = parent.is_live() ? storage_.sequence : 0;
  }
  const NodeId id = graph_.FindOrAddNode(initial, name, is_hard_link);
  if (id == 0) return {};
  NodeRecord& record = graph_.GetRecord(id);
  ++record.lookup_count;
  record.is_regular_file = is_regular_file;
  has_unlisted_path_node_ |= !is_cacheable && !is_regular_file;
  if (parent.is_live() && is_cacheable) {
    graph_.SetParent(id, parent.id);
    record.is_cached = true;
  }
  if (kind == NodeKind::kFile) {
    if (record.layout_digest != layout_digest) record.layout_digest = 0;
    // Unless `is_cacheable`, bind the node to `parent.revision` instead of the live revision, since
    // the running switch may not invalidate it.
    graph_.SetRevision(id, is_cacheable ? parent.revision_id : FindOrAddRevision(parent.revision));
    return {id, is_cacheable, true, graph_.GetInodeNumber(id)};
  }
  if (!is_cacheable) {
    record.is_settling = true;
    // The plan of the running switch may predate the node, so assume that the directory changes.
    if (is_caching_suspended_ && !record.is_cached) MarkDirectoryChanged(id);
  }
  const bool is_checked = parent.is_live() && are_callers_checked_;
  return {id, is_cacheable, !record.is_settling && !is_checked, graph_.GetInodeNumber(id)};
}

bool InodeTable::HasRevisionKey(const Revision& revision) {
  const NodeKey key = ComputeRevisionKey(revision);
  return key != kRootNodeKey && key != ComputeVariableKey(static_cast<uint32_t>(key[1]));
}

NodeId InodeTable::AddRevisionLookup(const Revision& revision) {
  const MutexLock lock(mutex_);
  // If the revalidation of a root returned another node, the kernel would detach the mounts in it.
  // So a number keeps its node even if a purge has since given `revision` another root catalog.
  NodeId id = 0;
  for (const NodeId known_id : graph_.revision_ids()) {
    if (graph_.GetRecord(known_id).lookup_count > 0 &&
        graph_.GetStoredRevision(known_id).number == revision.number)
      id = known_id;
  }
  if (id == 0) id = FindOrAddRevision(revision);
  if (id != 0) ++graph_.GetRecord(id).lookup_count;
  return id;
}

void InodeTable::ResolveRevision(const Revision& revision) {
  const MutexLock lock(mutex_);
  ResolveNumberedRoot(revision);
}

bool InodeTable::AddNegativeLookup(const Node& parent, std::string_view name, const NodeKey& key) {
  if (!parent.is_live()) return true;
  const MutexLock lock(mutex_);
  if (!IsCacheable(parent)) return false;
  const bool is_storage_full =
      storage_.end_id * sizeof(uint64_t) / kTypicalRecordBytes > max_weighted_count_ &&
      !graph_.HasFreeRecord(name.size());
  if ((graph_.negative_count() >= max_negative_count() || is_storage_full) &&
      graph_.FindNode(key) == 0)
    return false;
  NodeRecord initial = {};
  initial.kind = NodeKind::kNegative;
  initial.key = key;
  initial.parent_id = parent.id;
  const NodeId id = graph_.FindOrAddNode(initial, name);
  if (id == 0) return false;
  graph_.GetRecord(id).is_cached = true;
  graph_.GetRecord(id).is_settling = false;
  return true;
}

bool InodeTable::RetainNode(NodeId id) {
  const MutexLock lock(mutex_);
  if (!IsKnownToKernel(id)) return false;
  ++graph_.GetRecord(id).lookup_count;
  return true;
}

bool InodeTable::HasLookups(NodeId id) const {
  const MutexLock lock(mutex_);
  return IsKnownToKernel(id);
}

void InodeTable::ForgetLookups(NodeId id, uint64_t lookup_count) {
  const MutexLock lock(mutex_);
  if (!graph_.HasRecord(id)) return;
  NodeRecord& record = graph_.GetRecord(id);
  record.lookup_count -= std::min(lookup_count, record.lookup_count);
  if (record.lookup_count > 0) return;
  // The dentries of the inode and of its children are gone with it.
  record.is_cached = false;
  for (const NodeId child_id : graph_.ListChildren(id)) {
    if (graph_.GetRecord(child_id).kind != NodeKind::kNegative) continue;
    graph_.GetRecord(child_id).is_cached = false;
    graph_.FreeIfUnused(child_id);
  }
  graph_.FreeIfUnused(id);
}

bool InodeTable::RecordAttributeRequest(const Node& node, uint32_t thread_id) {
  if (node.kind == NodeKind::kFile || !node.is_live()) return true;
  const MutexLock lock(mutex_);
  if (!IsCacheable(node) || are_callers_checked_) return false;
  NodeRecord& record = graph_.GetRecord(node.id);
  if (!record.is_settling) return true;
  if (attribute_request_counts_.size() >= kMaxAttributeRequestCounts)
    attribute_request_counts_.clear();
  record.is_settling = ++attribute_request_counts_[{node.id, thread_id}] < kSettlingRequestCount;
  return !record.is_settling;
}

void InodeTable::SetCallersChecked(bool is_checked) {
  const MutexLock lock(mutex_);
  are_callers_checked_ = is_checked;
}

bool InodeTable::AreCallersChecked() const {
  const MutexLock lock(mutex_);
  return are_callers_checked_;
}

std::vector<NodeId> InodeTable::RetainLiveDirectories() {
  std::vector<NodeId> ids;
  VisitRecords([&](NodeId id, NodeRecord& record) {
    if (record.kind != NodeKind::kDirectory || record.revision_id != 0 || record.lookup_count == 0)
      return;
    ++record.lookup_count;
    ids.push_back(id);
  });
  return ids;
}

std::optional<Revision> InodeTable::FindListingRevision(NodeId id, uint16_t version) const {
  const MutexLock lock(mutex_);
  const NodeRecord& record = graph_.GetRecord(id);
  uint32_t age = static_cast<uint16_t>(storage_.sequence - version);
  if (version == static_cast<uint16_t>(record.listing_version)) {
    age = 0;
  } else if (version == static_cast<uint16_t>(record.previous_listing_version)) {
    age = storage_.sequence - (record.listing_version - 1);
  } else if (const auto last_sequence = last_listing_sequences_.Find({record.key, version})) {
    age = storage_.sequence - *last_sequence;
  }
  // The oldest entry of the history is the one that the next switch overwrites.
  if (age >= NodeStorage::kHistorySize - 1 || age > storage_.sequence) return std::nullopt;
  return GetHistoryEntry(storage_.sequence - age);
}

std::vector<Revision> InodeTable::ListRevisions() const {
  const MutexLock lock(mutex_);
  std::vector<Revision> revisions;
  for (const NodeId id : graph_.revision_ids()) revisions.push_back(graph_.GetStoredRevision(id));
  return revisions;
}

void InodeTable::SetFileRevision(NodeId id, const Revision& revision) {
  const MutexLock lock(mutex_);
  if (!graph_.HasRecord(id)) return;
  if (const NodeId revision_id = FindOrAddRevision(revision)) graph_.SetRevision(id, revision_id);
}

void InodeTable::RecordSentContent(NodeId id, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  if (!graph_.HasRecord(id)) return;
  uint32_t& page_count = graph_.GetRecord(id).sent_page_count;
  page_count =
      std::min<uint64_t>(page_count + (byte_count + kPageBytes - 1) / kPageBytes, UINT32_MAX);
}

void InodeTable::VisitRecords(absl::FunctionRef<void(NodeId, NodeRecord&)> visit) const {
  MutexLock lock(mutex_);
  for (NodeId id = 0, count = 1; (id = graph_.FindNextRecord(id + 1)) != 0; ++count) {
    visit(id, graph_.GetRecord(id));
    if (count % kNodesPerLock != 0) continue;
    lock.unlock();
    std::this_thread::sleep_for(kLockPause);
    lock.lock();
  }
}

std::vector<CachedFile> InodeTable::ListCachedFiles() const {
  std::vector<CachedFile> files;
  VisitRecords([&](NodeId, const NodeRecord& record) {
    if (record.kind == NodeKind::kFile && record.sent_page_count > 0)
      files.push_back(
          {record.key, record.is_cached ? 0 : record.revision_id, record.sent_page_count});
  });
  return files;
}

std::vector<NodeId> InodeTable::ListInodes() const {
  std::vector<NodeId> ids;
  VisitRecords([&](NodeId id, const NodeRecord& record) {
    if (record.kind == NodeKind::kFile || record.kind == NodeKind::kDirectory) ids.push_back(id);
  });
  return ids;
}

void InodeTable::SetVariable(uint32_t variable_id, uint64_t value) {
  const MutexLock lock(mutex_);
  NodeRecord initial = {};
  initial.kind = NodeKind::kVariable;
  initial.key = ComputeVariableKey(variable_id);
  const NodeId id = graph_.FindOrAddNode(initial, "");
  if (id == 0) return;
  std::atomic_ref(graph_.GetRecord(id).lookup_count).store(value, std::memory_order_release);
  graph_.FreeIfUnused(id);
}

absl::flat_hash_map<uint32_t, uint64_t> InodeTable::ListVariables() const {
  const MutexLock lock(mutex_);
  absl::flat_hash_map<uint32_t, uint64_t> values;
  for (const NodeId id : graph_.ListNodes(NodeKind::kVariable)) {
    const NodeRecord& record = graph_.GetRecord(id);
    if (record.lookup_count != 0) values[record.key[1]] = record.lookup_count;
  }
  return values;
}

std::vector<NodeId> InodeTable::MarkNegatives() {
  const MutexLock lock(mutex_);
  std::vector<NodeId> ids = graph_.ListNodes(NodeKind::kNegative);
  for (const NodeId id : ids) {
    graph_.GetRecord(id).is_settling = true;
    graph_.HoldNode(id);
  }
  return ids;
}

void InodeTable::RemoveMarkedNegatives(std::span<const NodeId> ids) {
  const MutexLock lock(mutex_);
  for (const NodeId id : ids) {
    if (graph_.GetRecord(id).is_settling) graph_.GetRecord(id).is_cached = false;
  }
}

void InodeTable::BeginSwitch() {
  const MutexLock lock(mutex_);
  is_switch_running_ = true;
}

std::vector<KnownChild> InodeTable::ListChildren(NodeId directory_id) const {
  const MutexLock lock(mutex_);
  std::vector<KnownChild> children;
  for (const NodeId id : graph_.ListChildren(directory_id)) {
    children.push_back(MakeKnownChild(id));
    if (is_switch_running_) graph_.HoldNode(id);
  }
  return children;
}

KnownChild InodeTable::GetKnownChild(NodeId id) const {
  const MutexLock lock(mutex_);
  return MakeKnownChild(id);
}

void InodeTable::SuspendCaching() {
  const MutexLock lock(mutex_);
  is_caching_suspended_ = true;
}

bool InodeTable::HasUnlistedPathNode() {
  const MutexLock lock(mutex_);
  has_unlisted_path_node_ |= graph_.TakeFreedPathNodeFlag();
  return has_unlisted_path_node_;
}

bool InodeTable::CommitSwitch(const Revision& next, std::span<const NodeId> invalidated_ids,
                              std::span<const NodeId> changed_directory_ids) {
  const MutexLock lock(mutex_);
  const NodeId old_revision_id = FindOrAddRevision(GetHistoryEntry(storage_.sequence));
  if (old_revision_id != 0) graph_.HoldNode(old_revision_id);
  for (const NodeId id : invalidated_ids) {
    NodeRecord& record = graph_.GetRecord(id);
    if (record.kind == NodeKind::kFile && record.revision_id == 0)
      graph_.SetRevision(id, old_revision_id);
    std::atomic_ref(record.is_cached).store(false, std::memory_order_release);
    graph_.FreeIfUnused(id);
  }
  for (const NodeId id : changed_directory_ids) MarkDirectoryChanged(id);
  attribute_request_counts_.clear();
  const uint32_t next_sequence = storage_.sequence + 1;
  storage_.history[next_sequence % NodeStorage::kHistorySize] = next;
  std::atomic_ref(storage_.sequence).store(next_sequence, std::memory_order_release);
  is_caching_suspended_ = false;
  has_unlisted_path_node_ |= graph_.TakeFreedPathNodeFlag();
  return std::exchange(has_unlisted_path_node_, false);
}

void InodeTable::EndSwitch() {
  MutexLock lock(mutex_);
  is_caching_suspended_ = false;
  is_switch_running_ = false;
  while (!graph_.ReleaseHeldNodes(kNodesPerLock)) {
    lock.unlock();
    std::this_thread::sleep_for(kLockPause);
    lock.lock();
  }
}

const Revision& InodeTable::GetHistoryEntry(uint32_t sequence) const {
  return storage_.history[sequence % NodeStorage::kHistorySize];
}

NodeId InodeTable::ResolveNumberedRoot(const Revision& revision) {
  const NodeId id = graph_.FindNode(ComputeRevisionKey({.number = revision.number}));
  if (id == 0 || graph_.GetRecord(id).kind != NodeKind::kRevision) return 0;
  if (!IsResolved(revision)) return id;
  if (!IsResolved(graph_.GetStoredRevision(id))) graph_.StoreRevision(id, revision);
  return graph_.GetStoredRevision(id) == revision ? id : 0;
}

NodeId InodeTable::FindOrAddRevision(const Revision& revision) {
  if (const NodeId id = ResolveNumberedRoot(revision)) return id;
  NodeRecord initial = {};
  initial.kind = NodeKind::kRevision;
  initial.key = ComputeRevisionKey(revision);
  return graph_.FindOrAddNode(initial, GetStructureBytes(revision));
}

bool InodeTable::IsCacheable(const Node& node) const {
  return !node.is_live() || (!is_caching_suspended_ && node.sequence == storage_.sequence);
}

bool InodeTable::IsKnownToKernel(NodeId id) const {
  if (!graph_.HasRecord(id)) return false;
  const NodeRecord& record = graph_.GetRecord(id);
  return record.kind != NodeKind::kVariable && record.kind != NodeKind::kNumberTable &&
         record.lookup_count > 0;
}

KnownChild InodeTable::MakeKnownChild(NodeId id) const {
  const NodeRecord& record = graph_.GetRecord(id);
  return {id,
          record.parent_id,
          record.kind,
          record.key,
          std::string(record.name()),
          record.is_cached,
          record.is_regular_file};
}

void InodeTable::MarkDirectoryChanged(NodeId id) {
  NodeRecord& record = graph_.GetRecord(id);
  record.is_settling = true;
  if (record.listing_version > storage_.sequence) return;
  if (record.listing_version - record.previous_listing_version > kMaxUnrecordedVersionAge) {
    last_listing_sequences_.Insert({record.key, record.previous_listing_version},
                                   record.listing_version - 1, /*cost=*/1);
  }
  record.previous_listing_version = record.listing_version;
  std::atomic_ref(record.listing_version).store(storage_.sequence + 1, std::memory_order_release);
}

}  // namespace zenith
