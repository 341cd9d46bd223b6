// Notices that the origin has lost the only copy of an object that an unconfirmed revision needs.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/lru_cache.h"
#include "replica/repository.h"
#include "replica/scrubber.h"

namespace zenith {

// No replica could ever sync past such a revision, so the origin has to abandon it, as it would
// after losing its whole disk. Not thread-safe.
class LossDetector {
 public:
  LossDetector(Repository* repository, Scrubber* scrubber);

  // Saves the revision below which nothing may be abandoned. The fault assumption already rules
  // that out; this is for failures beyond it, where an operator may still find a copy of the
  // object.
  void RecordConfirmedRevision(uint64_t revision);
  uint64_t confirmed_revision() const { return confirmed_revision_; }

  // `missing_objects` are those that blocked replicas could not fetch. Returns true if one is
  // needed, corrupt here and beyond repair. It is then removed, and no catalog counts as complete.
  bool DetectLoss(std::span<const Hash> missing_objects);

 private:
  bool IsLost(const Hash& hash);

  Repository& repository_;
  Scrubber& scrubber_;
  const std::string path_;
  uint64_t confirmed_revision_ = 0;
  // The head revision that did not need each object. Finding that out reads every catalog.
  LruCache<Hash, uint64_t> unneeded_objects_{1024};
};

}  // namespace zenith
