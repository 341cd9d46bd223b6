// When a new mount starts from the record of another mount of its cache.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "format/trust.h"

namespace zenith {

// The revision that a mount with --tag follows, and the manifest whose index names it.
struct FollowedRecord {
  uint64_t number = 0;
  std::shared_ptr<const VerifiedManifest> manifest;
};

struct MountRecord {
  std::shared_ptr<const VerifiedManifest> adopted;
  // What that mount shows under the new mount's tag, or without a tag. Number 0 may have no
  // manifest.
  FollowedRecord shown;
  // The new mount is a pilot's, and that mount has the same sources and tag.
  bool is_equivalent = false;
};

// The new mount, after it has loaded its own record and asked its sources.
struct MountStart {
  bool GoesBack() const { return adopted != nullptr && number < get_min_number(adopted->key_list); }

  const VerifiedManifest* adopted = nullptr;
  uint64_t number = 0;  // That it would show. 0 if it has yet to resolve its tag.
  bool is_online = false;
  std::function<uint64_t(const KeyList&)> get_min_number;  // Of its RevisionFloor.
};

// Returns one of `others` only if the mount would otherwise:
// - start on a manifest that one of them voids;
// - have no revision, because it has no record and is offline;
// - start a pilot below what its own sources have delivered to an equivalent mount;
// - go back, as after an upgrade from a version whose mounts shared one record.
// Never returns a revision that any of the manifests voids.
std::optional<MountRecord> SelectInheritedRecord(std::vector<MountRecord> others,
                                                 const MountStart& start);

}  // namespace zenith
