// Finds the symlinks that lead into a path from anywhere in a tree.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "catalog/tree_reader.h"
#include "publish/review/incoming_links.h"

namespace zenith {

// For each catalog, it keeps the keys of the names, and of the pairs of consecutive names, in its
// links' targets. Those do not depend on the catalog's path, so copies share them. A query reads
// only the catalogs that are new since the last one, and those with a match. It is in memory, and
// empty until the first query. It has only the links with `..` or an absolute target: any other one
// is in a directory above its target, where the publisher finds it. Thread-safe.
class LinkIndex {
 public:
  static constexpr uint64_t kDefaultMaxBytes = 2 * kGiB;

  explicit LinkIndex(ObjectLoader loader, uint64_t max_bytes = kDefaultMaxBytes)
      : loader_(std::move(loader)), max_bytes_(max_bytes) {}

  // Returns nullopt if another query runs, or if catalogs remain to be read at `deadline`. The next
  // call then continues. Returns kFailedPrecondition if the index or the search is too large. It
  // skips an unreadable catalog, which must not prevent the removal of another directory.
  StatusOr<std::optional<std::vector<TreePath>>> FindIncomingLinks(const ObjectRef& root_catalog,
                                                                   const IncomingLinkQuery& query,
                                                                   MonotonicTime deadline);

 private:
  struct Node {
    ObjectRef catalog;
    bool is_root = false;
    bool is_loaded = false;
    uint64_t walk_number = 0;    // Of the last walk that has reached it.
    std::vector<uint32_t> keys;  // Sorted.
    // With the directories whose entries they list, relative to this one, as by FormatTreePath.
    std::vector<std::pair<std::string, Node*>> children;
  };
  struct Content;
  class Search;

  StatusOr<Content> ReadCatalog(const Node& node) const;
  Node* FindOrAddNode(const ObjectRef& catalog, bool is_root) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status LoadNodes(std::span<Node* const> nodes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false at `deadline`. Otherwise the index then has exactly the nodes of `root_catalog`.
  StatusOr<bool> UpdateNodes(const ObjectRef& root_catalog, MonotonicTime deadline)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static uint64_t EstimateBytes(const Node& node);

  const ObjectLoader loader_;
  const uint64_t max_bytes_;
  Mutex mutex_;
  absl::flat_hash_map<std::pair<Hash, bool>, std::unique_ptr<Node>> nodes_ ABSL_GUARDED_BY(mutex_);
  uint64_t byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t walk_number_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
