// Brings the deduplication index up to date with a repository, after the index was lost or the
// repository was recovered from the replicas.
#pragma once

#include <span>
#include <stop_token>

#include "origin/file_verifier.h"

namespace zenith {

// Notes that the files of `catalogs` and of everything below them are indexed.
void MarkCatalogsIndexed(ContentIndex& index, std::span<const ObjectRef> catalogs);

// Indexes the files that `root_catalog` reaches, skipping marked catalogs, and returns the number
// of catalogs that it read. It marks each catalog after those below it, so an interrupted rebuild
// resumes where it stopped. A catalog that cannot be indexed is logged and left unmarked.
uint64_t RebuildIndex(const ContentStorage& storage, const ObjectRef& root_catalog,
                      const std::stop_token& stop_token);

}  // namespace zenith
