// Takes content out of all retained revisions. journal/purge.md has the reasons for the design.
#pragma once

#include <set>

#include "origin/purge/purge_messages.h"
#include "origin/revision_builder.h"

namespace zenith {

// Where the content may be stored without a retained file that refers to it.
struct StoredCopies {
  std::vector<ObjectRef> packs;  // The result of ScanPacks.
  std::vector<Extent> extents;   // From the deduplication index, which also knows collected packs.
};

struct PurgeDraft {
  PurgeReport report;
  // The given manifest with a new root, revision index and purge list. Not set by a dry run.
  Manifest manifest;
  std::set<ObjectRef> replaced_objects;  // See TreeRewriter.
};

// Replaces the packs that hold the content by packs without it, and the catalogs that refer to
// them. Reads all catalogs three times, and only adds
// objects: `loader` must be thread-safe, and return what `writer` has received unless this is a dry
// run.
StatusOr<PurgeDraft> BuildPurge(const ObjectLoader& loader, const ObjectWriter& writer,
                                const Manifest& manifest, const PurgeRequest& request,
                                const StoredCopies& copies);

// Keeps the rule that a manifest reaches no pack of its purge list. If `draft` reaches one, a
// change from before the purge is a conflict. A later change has uploaded the pack again, which
// takes it off the list. Costs in proportion to the change.
Status ReconcilePurgeList(const ObjectLoader& loader, const Repository& repository,
                          uint64_t base_revision, RevisionDraft& draft);

}  // namespace zenith
