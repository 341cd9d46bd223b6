// Notices that the origin has lost the only copy of an object that an unconfirmed revision needs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <stop_token>
#include <vector>

#include "replica/object_repairer.h"
#include "replica/object_walker.h"
#include "replica/repository.h"

namespace zenith {

// Returns `object` from `objects`, or from a source of `repairer`, for a commit to store. Returns
// kNotFound, and marks the object as irreparable, only if the stored copy is lost and every source
// denies having one.
StatusOr<std::string> LoadOrProveLoss(ObjectStore& objects, ObjectRepairer& repairer,
                                      const ObjectRef& object);

// No replica could ever sync past such a revision, so the origin has to abandon it, as it would
// after losing its whole disk. Not thread-safe.
class LossDetector {
 public:
  LossDetector(Repository* repository, ObjectRepairer* repairer, std::stop_token stop_token)
      : repository_(*repository), repairer_(*repairer), stop_token_(std::move(stop_token)) {}

  // Examines `missing_objects`, which replicas could not fetch, and the objects with a corruption
  // mark. Returns true if one is lost here, no reachable replica has it, and the head reaches it
  // but `replicated_manifest` does not. No catalog counts as complete afterwards.
  bool DetectLoss(const Manifest& replicated_manifest, std::span<const Hash> missing_objects);

 private:
  std::vector<Hash> ListLostObjects(std::span<const Hash> missing_objects, uint64_t head_revision);
  // Skips the catalogs that no node delivers.
  Status VisitObjects(const Manifest& manifest, ObjectWalker& walker);

  Repository& repository_;
  ObjectRepairer& repairer_;
  const std::stop_token stop_token_;
  // The lost objects that abandoning would not remove, with the head revision of that result, which
  // takes a read of every catalog. No later revision adds an object while it has a corruption mark.
  absl::flat_hash_map<Hash, uint64_t> examined_objects_;
};

}  // namespace zenith
