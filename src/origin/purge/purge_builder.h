// Takes content out of all retained revisions. journal/purge.md has the reasons for the design.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "origin/purge/catalog_redactor.h"
#include "origin/purge/pack_purger.h"
#include "origin/purge/tree_rewriter.h"
#include "origin/revision_builder.h"

namespace zenith {

struct PurgeDraft {
  PurgeReport report;
  // The given manifest with a new root, revision index and purge list.
  Manifest manifest;
  // The catalogs of the retained revisions that reach no purged pack.
  absl::flat_hash_set<ObjectRef> unchanged_catalogs;
};

// Replaces the packs that hold the content by packs without it, and the catalogs that refer to
// them. It only adds to `objects`, from which no sweep may delete meanwhile. The first call reads
// all catalogs three times. A later one reads the catalogs that are new, unless those change how a
// pack of the older ones is rewritten. Not thread-safe.
class PurgeBuilder {
 public:
  // `loader` reads `objects`, and must be thread-safe. `writer` stores into them. The references
  // must outlive this object.
  PurgeBuilder(ObjectLoader loader, ObjectWriter writer, ObjectStore& objects,
               const PurgeRequest& request, StoredCopies copies);

  // Searches all new objects, and does the work for `head`. Commits may continue meanwhile.
  StatusOr<PurgeReport> Prepare(const Manifest& head, const std::stop_token& stop_token);

  // Of the objects that were uploaded since Prepare, this searches only those that `head` uses.
  // Servers delete the others, because the inventory omits them. Not for a dry run.
  StatusOr<PurgeDraft> Finish(const Manifest& head);

 private:
  StatusOr<PurgeDraft> RewriteRevisions(const Manifest& head);

  const ObjectLoader loader_;
  const ObjectWriter writer_;
  const PurgeRequest& request_;
  const TreeReader reader_;
  ObjectStore& objects_;
  PackPurger packs_;
  CatalogRedactor redactor_;
  std::unique_ptr<TreeRewriter> trees_;
  // Of all rounds, because the new packs keep a file's bytes even if its revisions expire.
  SharingPaths sharing_paths_;
};

// Keeps the rule that a manifest reaches no pack of its purge list. If `draft` reaches one, a
// change from before the purge is a conflict. A later change has uploaded the pack again, which
// takes it off the list. Costs in proportion to the change.
Status ReconcilePurgeList(const ObjectLoader& loader, const Repository& repository,
                          const CheckedCatalogs& checked_catalogs, uint64_t base_revision,
                          RevisionDraft& draft);

}  // namespace zenith
