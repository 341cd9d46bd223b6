// Finds stored objects of a change that have decayed on the medium, which changes no inode.
#pragma once

#include <functional>

#include "catalog/tree_reader.h"
#include "replica/object_walker.h"
#include "replica/repository.h"

namespace zenith {

// Calls ObjectStore::Verify, which sets the corruption marks, for all that the added content
// reaches. Not thread-safe.
class DecayDetector {
 public:
  using ReferenceLoader = std::function<StatusOr<std::vector<Reference>>(const Reference&)>;

  struct Options {
    Duration timeout;  // From the construction. Afterwards, the methods fail.
    int thread_count = 1;
    ReferenceLoader load_references;  // Unset: each catalog is decoded.
  };

  DecayDetector(ObjectStore* objects, const Manifest& head, Options options)
      : objects_(*objects), head_(head), options_(std::move(options)) {}

  const TreeReader& reader() const { return reader_; }
  // Returns null if `path` is absent from `revision` of `manifest`, or cannot be read.
  EntryPtr FindEntry(const Manifest& manifest, uint64_t revision, const TreePath& path) const;

  void AddReference(const Reference& reference) { references_.push_back(reference); }
  // Adds the entries of `new_root` that differ from those of `old_root`. Either may be null.
  Status AddDifference(const EntryPtr& old_root, const EntryPtr& new_root);
  // Adds the entries of `root` that differ from what `tag` names in the head.
  Status AddTag(const std::string& tag, const EntryPtr& root);
  // Adds what the recorded operations of the revisions after the head give a path or tag.
  Status AddRevisions(const Manifest& next);

  Status VerifyObjects();

 private:
  Status CheckDeadline() const;
  StatusOr<std::vector<Reference>> LoadReferences(const Reference& reference) const;

  ObjectStore& objects_;
  const Manifest head_;
  const Options options_;
  const MonotonicTime deadline_ = GetMonotonicTime() + options_.timeout;
  const TreeReader reader_{std::bind_front(&ObjectStore::Get, &objects_)};
  ObjectWalker walker_{options_.thread_count};
  std::vector<Reference> references_;  // Not yet verified.
};

// For a replica that has stored the objects of `next`, before it adopts that manifest. Ends after
// replica_tuning::kDecayDetectionTimeout. Ignores errors, which the commit reports.
void MarkDecayedObjects(Repository& repository, const Manifest& next);

}  // namespace zenith
