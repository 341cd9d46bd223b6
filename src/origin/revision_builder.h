// Applies a change set to the current revision, in memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "catalog/revision_index.h"
#include "format/change_set.h"
#include "origin/authorization.h"
#include "origin/concurrent_links.h"
#include "publish/review/link_guard.h"
#include "replica/repository.h"

namespace zenith {

// A revision that is neither stored nor signed yet.
struct RevisionDraft {
  Manifest manifest;
  KeyList key_list;
  RevisionRecord record;
  // The catalogs on the changed paths, and a new key list.
  absl::flat_hash_map<ObjectRef, std::string> new_objects;
};

struct RevisionRequest {
  const ChangeSet& change_set;  // Authorized, and with verified content.
  const Principal& principal;
  std::string publish_id;
  uint64_t revision = 0;
  Timestamp publish_time;
  // The content of a dry run was never uploaded, so an empty directory stands in for it.
  bool dry_run = false;
  ObjectRef base_root;  // The root catalog of change_set.base_revision.
  // A tag that a later revision has changed is a conflict.
  uint64_t start_revision = 0;
  uint64_t head_age_ms = 0;  // See HeadAgeClock.
  OutgoingLinks outgoing_links;
  std::optional<ConcurrentLinks> concurrent_links;  // Unset: the search starts at `base_root`.
  uint64_t arguments_hash = 0;
};

// Writes nothing, so a refused change leaves no trace.
StatusOr<RevisionDraft> BuildRevision(const ObjectLoader& loader,
                                      const std::shared_ptr<CatalogCache>& cache,
                                      const RepositoryHead& head, const RevisionRequest& request);

}  // namespace zenith
