// Takes content out of all retained revisions. journal/purge.md has the reasons for the design.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "origin/purge/purge_messages.h"
#include "origin/revision_builder.h"

namespace zenith {

// Where the content may be stored without a retained file that refers to it.
struct StoredCopies {
  Inventory searched_objects;    // Publishers may have uploaded others since.
  std::vector<ObjectRef> packs;  // The result of ScanPacks.
  std::vector<Extent> extents;   // From the deduplication index, which also knows collected packs.
};

struct PurgeDraft {
  PurgeReport report;
  // The given manifest with a new root, revision index and purge list. Not set by a dry run.
  Manifest manifest;
  // The catalogs of the retained revisions that reach no purged pack.
  absl::flat_hash_set<ObjectRef> unchanged_catalogs;
};

// Replaces the packs that hold the content by packs without it, and the catalogs that refer to
// them. Reads all catalogs four times, and only adds to `objects`. `loader` reads `objects`, and
// must be thread-safe.
StatusOr<PurgeDraft> BuildPurge(const ObjectLoader& loader, ObjectStore& objects,
                                const Manifest& head, const PurgeRequest& request,
                                const StoredCopies& copies);

// Keeps the rule that a manifest reaches no pack of its purge list. If `draft` reaches one, a
// change from before the purge is a conflict. A later change has uploaded the pack again, which
// takes it off the list. Costs in proportion to the change.
Status ReconcilePurgeList(const ObjectLoader& loader, const Repository& repository,
                          uint64_t base_revision, RevisionDraft& draft);

}  // namespace zenith
