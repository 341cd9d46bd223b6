// Brings the deduplication index up to date with a repository, after the index was lost or the
// repository was recovered from the replicas.
#pragma once

#include <span>
#include <stop_token>

#include "origin/file_verifier.h"

namespace zenith {

// Returns the packs of `listing` and of its extent pages. `require` sees each pack and each page
// before the page is read, and its error ends the call.
StatusOr<std::vector<ObjectRef>> ListPacks(ObjectStore& objects, const Listing& listing,
                                           absl::FunctionRef<Status(const ObjectRef&)> require);

// Notes that a committed revision reaches `objects`. For a catalog, this also states that all files
// below it are indexed and their packs are marked, so packs come first.
void MarkCommitted(ContentIndex& index, std::span<const ObjectRef> objects);
bool IsMarkedCommitted(const ContentIndex& index, const ObjectRef& object);

// Indexes the files that the committed `root_catalog` reaches, skipping marked catalogs, and
// returns the number of catalogs that it read. It marks each catalog after those below it, so an
// interrupted rebuild resumes where it stopped. A catalog that cannot be indexed is logged and left
// unmarked.
uint64_t RebuildIndex(const ContentStorage& storage, const ObjectRef& root_catalog,
                      const std::stop_token& stop_token);

}  // namespace zenith
