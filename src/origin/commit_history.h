// What the origin remembers of earlier commits, to recognize retries and conflicting changes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lru_cache.h"
#include "catalog/revision_index.h"
#include "format/change_set.h"
#include "format/manifest.h"

namespace zenith {

inline constexpr size_t kRecentCommitCount = 200'000;

struct AppliedPublish {
  // Compares types, paths, tags and a message, but not content. A repetition may omit the message.
  bool HasSameOperations(const ChangeSet& change_set) const;
  // True if either hash is unknown.
  bool HasSameArguments(uint64_t hash) const {
    return hash == 0 || arguments_hash == 0 || hash == arguments_hash;
  }

  uint64_t revision = 0;
  std::string publisher;
  std::string description;
  bool tree_changed = false;
  uint64_t key_list_number = 0;
  std::string operations_digest;
  uint64_t message_hash = 0;
  uint64_t arguments_hash = 0;
};

// The durable record is the revision index, which replicas hold too, so nothing here is lost with
// the origin's disk. Not thread-safe.
class CommitHistory {
 public:
  // `reader` must outlive the history. The newest `recent_count` commits are remembered even after
  // their revisions have expired.
  explicit CommitHistory(const TreeReader& reader, size_t recent_count = kRecentCommitCount)
      : reader_(reader), recent_count_(recent_count) {}

  // Loads the revision index of `manifest`, unless that is the last commit added. In that case
  // it forgets the old, expired commits, once per `recent_count` commits.
  Status Synchronize(const Manifest& manifest);

  void AddCommit(const RevisionRecord& record, bool tree_changed);

  // Returns the commits with `publish_id`, of all publishers.
  std::vector<AppliedPublish> FindPublishes(const std::string& publish_id);

  // Returns the root catalog that `change_set` is compared with to find conflicts, or kAborted if
  // its base revision is unknown. `head` is the current manifest. A purge rewrites that root, and
  // `session_revision` tells which one the publisher has read.
  StatusOr<ObjectRef> FindBaseRoot(const ChangeSet& change_set, const Manifest& head,
                                   uint64_t session_revision);

 private:
  // By revision. It includes expired ones, which the sessions that began at them have leased.
  using RootCache = LruCache<uint64_t, ObjectRef>;

  Status ForgetExpiredPublishes(const Manifest& manifest);

  const TreeReader& reader_;
  const size_t recent_count_;
  absl::flat_hash_map<std::string, std::vector<AppliedPublish>> publishes_;  // By publish id.
  std::unique_ptr<RootCache> roots_ = std::make_unique<RootCache>(recent_count_);
  // `added_count_` commits have followed `pruning_revision_`.
  uint64_t pruning_revision_ = 0;
  size_t added_count_ = 0;
  std::optional<uint64_t> last_revision_;
};

}  // namespace zenith
