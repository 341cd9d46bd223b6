// A parallel traversal of the objects that a set of references reaches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>
#include <vector>

#include "base/status.h"
#include "format/references.h"

namespace zenith {

// Visits each distinct object once, over all calls of Walk. The order is close to depth-first, so
// memory is about 50 bytes per visited object, however many paths lead to it. Not thread-safe.
class ObjectWalker {
 public:
  // Returns the references to follow from an object. Called on several threads at once.
  using Visitor = std::function<StatusOr<std::vector<Reference>>(const Reference&)>;
  // Returns true for a reference that is not to be visited. Called with a lock held.
  using Filter = std::function<bool(const Reference&)>;

  explicit ObjectWalker(int max_threads) : max_threads_(max_threads) {}

  // Stops at the first error of `visit`, after which this walker must not be used again.
  Status Walk(std::span<const Reference> roots, const Visitor& visit,
              const Filter& should_skip = nullptr);

  bool HasVisited(const Hash& hash) const { return visited_kinds_.contains(hash); }
  // Whether the object has been visited as this kind.
  bool HasVisited(const Reference& reference) const;
  uint64_t visited_count() const { return visited_kinds_.size(); }
  uint64_t visited_bytes() const { return visited_bytes_; }

 private:
  class Traversal;

  // Returns false if `reference` has been visited before.
  bool MarkVisited(const Reference& reference);

  const int max_threads_;
  // One bit per ObjectKind: a published file may have the same bytes as a catalog.
  absl::flat_hash_map<Hash, uint8_t> visited_kinds_;
  uint64_t visited_bytes_ = 0;
};

}  // namespace zenith
