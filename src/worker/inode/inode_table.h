#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/lru_cache.h"
#include "worker/inode/node_graph.h"

namespace zenith {

// The state of a node at one instant, which is the instant that a request's answer describes.
struct Node {
  NodeId id = 0;
  NodeKind kind = NodeKind::kFree;
  NodeKey key = {};
  std::string path;  // From the root of its tree, without a leading slash.
  uint64_t inode_number = 0;
  uint64_t parent_inode_number = 0;
  Revision revision;       // The revision to read it from.
  NodeId revision_id = 0;  // 0 if it follows the live revision.
  uint32_t sequence = 0;   // The number of switches so far.
  uint32_t listing_version = 0;
  uint32_t previous_listing_version = 0;
  uint32_t layout_digest = 0;  // Of a file. See NodeRecord.
  bool is_switching = false;
  // Its tree was first looked up unresolved, so the keys of its directories omit the root's hash.
  bool has_number_keys = false;

  bool is_live() const { return revision_id == 0; }
};

// A name in a live directory that the kernel may know.
struct KnownChild {
  NodeId id;
  NodeId parent_id;
  NodeKind kind;
  NodeKey key;
  std::string name;
  bool is_cached;
  bool is_regular_file;
};

// A file of which the kernel may cache content.
struct CachedFile {
  NodeKey key;
  NodeId revision_id;  // 0 if the live tree has a dentry for it.
  uint32_t page_count;
};

// The outcome of a lookup: its node, and which parts of the reply the kernel may keep for good.
struct LookupResult {
  NodeId id = 0;
  bool may_cache_entry = false;
  bool may_cache_attributes = false;
  uint64_t inode_number = 0;
};

// Records what the kernel knows of the mount: every inode, and every name that it caches as absent
// from the live tree. Because a reply may be cached only after it is recorded here, a switch can
// find all that it has to invalidate. The records are in shared memory and survive the process.
// Thread-safe. Node IDs must be ones that the kernel or a running switch still holds. Once a node
// is freed, its ID names another node or none, for which GetNode returns one of the kind kFree.
class InodeTable {
 public:
  // The upper bound of max_negative_count.
  static constexpr size_t kMaxNegativeCount = 1 << 18;

  // `first_revision` becomes the live one if `storage` is empty. Absent names, whose lengths any
  // user chooses, do not grow `storage` beyond the size of `max_weighted_count` typical nodes.
  // Three times that many files get 32-bit inode numbers.
  InodeTable(NodeStorage* storage, const Revision& first_revision,
             size_t max_weighted_count = UINT32_MAX);

  // The weighted node count beyond which unused inodes must be dropped: `max_weighted_count`, or a
  // third of what `storage` can hold. The rest is for the growth during a drop, and for gaps.
  size_t max_weighted_count() const { return max_weighted_count_; }
  // Beyond this many recorded absent names, further ones are not cached.
  size_t max_negative_count() const { return std::min(kMaxNegativeCount, max_weighted_count_ / 2); }

  // While growth is suspended, callers delay the lookups that would add a node.
  void SetGrowthSuspended(bool is_suspended) { is_growth_suspended_ = is_suspended; }
  bool IsGrowthSuspended() const { return is_growth_suspended_; }

  Node GetNode(NodeId id) const;
  Revision GetLiveRevision() const;
  uint32_t GetSequence() const;
  // Returns the revision that was live at `sequence`, or nullopt if that is too many switches ago.
  std::optional<Revision> FindLiveRevision(uint32_t sequence) const;
  // Returns 0 if there is no such node.
  NodeId FindNode(const NodeKey& key) const;
  // Like GetNode, for a node that may have been freed.
  std::optional<Node> GetNodeByKey(const NodeKey& key) const;
  // Returns the inode number that a node with `key` has, or will get. No other file ever gets it.
  uint64_t AssignInodeNumber(const NodeKey& key, bool is_hard_link = false);
  size_t GetNodeCount() const;
  // Like GetNodeCount, but nodes with long names count as several. A nearly full table counts as at
  // least twice max_weighted_count, however much of it is gaps.
  size_t GetWeightedNodeCount() const;
  size_t GetNegativeCount() const;

  // Counts one lookup of the child `name`. The ID is 0 if the table is full.
  LookupResult AddLookup(const Node& parent, std::string_view name, NodeKind kind,
                         const NodeKey& key, bool is_regular_file = false,
                         uint32_t layout_digest = 0, bool is_hard_link = false);
  // False for two unresolved numbers above 2^63, whose keys are those of the root and a variable.
  static bool HasRevisionKey(const Revision& revision);
  // Counts one lookup of the root of a pinned tree. `revision` may be unresolved, and must satisfy
  // HasRevisionKey.
  NodeId AddRevisionLookup(const Revision& revision);
  // Stores `revision` in the unresolved root that has its number, if there is one.
  void ResolveRevision(const Revision& revision);
  // Returns true if the kernel may cache the absence of the child `name`.
  bool AddNegativeLookup(const Node& parent, std::string_view name, const NodeKey& key);
  // Counts one more lookup of `id`, which may be free. Returns false if the kernel holds none.
  bool RetainNode(NodeId id);
  // True if the kernel has the inode `id`, which may be free.
  bool HasLookups(NodeId id) const;
  void ForgetLookups(NodeId id, uint64_t lookup_count);

  // Returns true if the kernel may cache the attributes of `node` that are sent to `thread_id`.
  bool RecordAttributeRequest(const Node& node, uint32_t thread_id);

  // While callers are checked, the kernel may cache the attributes of no live directory.
  void SetCallersChecked(bool is_checked);
  bool AreCallersChecked() const;
  // Counts one more lookup of each live directory that the kernel holds, and returns them.
  std::vector<NodeId> RetainLiveDirectories();

  // Returns the revision in which live directory `id` last had the listing whose version has the
  // low 16 bits `version`, or nullopt if that is too many switches ago.
  std::optional<Revision> FindListingRevision(NodeId id, uint16_t version) const;

  // Returns the revisions that nodes are read from, other than the live one.
  std::vector<Revision> ListRevisions() const;
  // Makes file `id` read from `revision`, which must hold the same file.
  void SetFileRevision(NodeId id, const Revision& revision);

  // Call when `byte_count` bytes of file `id` are sent to the kernel.
  void RecordSentContent(NodeId id, uint64_t byte_count);
  std::vector<CachedFile> ListCachedFiles() const;
  // Returns the files and directories. Any of them may have been freed on return.
  std::vector<NodeId> ListInodes() const;

  // Numbers that survive the process. A variable whose value is 0 is not listed and uses no memory.
  void SetVariable(uint32_t variable_id, uint64_t value);
  absl::flat_hash_map<uint32_t, uint64_t> ListVariables() const;

  // Returns all absent names, and marks each until it is looked up again. Call these two between
  // BeginSwitch and EndSwitch, the second once the kernel has dropped the dentries of `ids`.
  std::vector<NodeId> MarkNegatives();
  void RemoveMarkedNegatives(std::span<const NodeId> ids);

  // The steps of a switch, in order; one switch at a time. EndSwitch may follow any step.
  //
  // The nodes that ListChildren and MarkNegatives return are held until EndSwitch, with their
  // ancestors. All others are freed as usual, however long the switch takes.
  void BeginSwitch();
  std::vector<KnownChild> ListChildren(NodeId directory_id) const;
  KnownChild GetKnownChild(NodeId id) const;
  // From here on, no reply about the live tree may be cached.
  void SuspendCaching();
  // Returns what CommitSwitch would return now.
  bool HasUnlistedPathNode();
  // Makes `next` the live revision. The kernel must have dropped the dentries of
  // `invalidated_ids`, and the attributes and listings of `changed_directory_ids`. Returns true
  // if, since the last switch, a walk may have passed a directory or link that ListChildren missed.
  bool CommitSwitch(const Revision& next, std::span<const NodeId> invalidated_ids,
                    std::span<const NodeId> changed_directory_ids);
  void EndSwitch();

 private:
  // Releases mutex_ regularly, so that requests go on.
  void VisitRecords(absl::FunctionRef<void(NodeId, NodeRecord&)> visit) const;
  Node MakeNode(NodeId id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  const Revision& GetHistoryEntry(uint32_t sequence) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the root that was looked up by `revision.number` alone, after resolving it, or 0.
  NodeId ResolveNumberedRoot(const Revision& revision) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  NodeId FindOrAddRevision(const Revision& revision) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsCacheable(const Node& node) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  KnownChild MakeKnownChild(NodeId id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void MarkDirectoryChanged(NodeId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsKnownToKernel(NodeId id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable AdaptiveMutex mutex_;
  NodeStorage& storage_ ABSL_GUARDED_BY(mutex_);
  bool has_unlisted_path_node_ ABSL_GUARDED_BY(mutex_);  // See CommitSwitch.
  mutable NodeGraph graph_ ABSL_GUARDED_BY(mutex_);      // ListChildren holds nodes.
  const size_t max_weighted_count_;
  std::atomic<bool> is_growth_suspended_ = false;
  bool is_switch_running_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_caching_suspended_ ABSL_GUARDED_BY(mutex_) = false;
  bool are_callers_checked_ ABSL_GUARDED_BY(mutex_) = false;
  // By directory and listing version, the last sequence number of a version that its record no
  // longer holds. Without an entry, the version's first sequence number serves.
  mutable LruCache<std::pair<NodeKey, uint16_t>, uint32_t> last_listing_sequences_{16384};
  // By directory and thread, the GETATTR requests for settling directories since the last switch.
  absl::flat_hash_map<std::pair<NodeId, uint32_t>, int> attribute_request_counts_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
