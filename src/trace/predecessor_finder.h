// Decides whose traces a new release inherits, by paths alone. See docs/prefetch.md.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/lru_cache.h"
#include "trace/tree_changes.h"

namespace zenith {

struct Succession {
  std::string release;
  std::string predecessor;  // Has traces. Equals `release` after a change in place.

  friend bool operator==(const Succession&, const Succession&) = default;
};

// Caches a sample of each bundle's paths. Thread-safe.
class PredecessorFinder {
 public:
  using SuccessionFilter = std::function<bool(const Succession&)>;

  // A release whose bundle cannot be loaded is no predecessor. `reader` must outlive this.
  PredecessorFinder(const TreeReader& reader, ObjectLoader load_bundle)
      : reader_(reader), load_bundle_(std::move(load_bundle)) {}

  // `changes` lead to the tree `root`. The successions in place come first. Apart from those, a
  // release occurs at most once.
  StatusOr<std::vector<Succession>> FindSuccessors(const EntryPtr& root, const TreeChanges& changes,
                                                   const ReleaseMap& releases);

  // Searches at and below `directories`, breadth first and with bounded effort.
  StatusOr<std::vector<Succession>> SearchDirectories(const EntryPtr& root,
                                                      std::span<const std::string> directories,
                                                      const ReleaseMap& releases,
                                                      const SuccessionFilter& filter = nullptr);

  // Caches what a later search needs of `bundle`, which may take a tenth of a second to decode.
  void PrepareCandidate(const ObjectRef& bundle) { LoadSample(bundle); }

 private:
  struct Candidate;
  struct Sample;

  static std::vector<Candidate> ListCandidates(const ReleaseMap& releases);
  std::shared_ptr<const Sample> LoadSample(const ObjectRef& bundle);
  // With `needs_similar_name`, the name of the predecessor or of its parent must match that of
  // `path`, apart from version numbers.
  StatusOr<std::optional<std::string>> SelectPredecessor(const std::string& path,
                                                         const EntryPtr& directory,
                                                         std::span<const Candidate> candidates,
                                                         bool needs_similar_name,
                                                         const SuccessionFilter& filter);

  const TreeReader& reader_;
  const ObjectLoader load_bundle_;
  LruCache<ObjectRef, std::shared_ptr<const Sample>> samples_{4096};  // Each costs 1.
};

// Returns the successions that the origin finds when a commit turns `old_root` into `new_root`.
StatusOr<std::vector<Succession>> FindSuccessors(const TreeReader& reader, const EntryPtr& old_root,
                                                 const EntryPtr& new_root, const TraceIndex& index,
                                                 ObjectLoader load_bundle);

}  // namespace zenith
