#pragma once

#include <vector>

#include "format/entry.h"

namespace zenith {

// Builds the listing of one directory, and decides where catalogs begin and end.
//
// A directory that is small, with everything inlined below it, stays inline. A larger one is cut
// into catalogs of about 56 KiB at boundaries chosen by the names, so the same content gives the
// same catalogs whatever its history. Memory: one catalog, and about 150 bytes per finished one.
// Not thread-safe.
class ListingBuilder {
 public:
  // `writer` must outlive the builder.
  explicit ListingBuilder(const ObjectWriter& writer) : writer_(writer) {}

  // Names must ascend in byte order. Moves a long extent list into extent pages, and a large inline
  // listing into catalogs. An invalid entry is kInvalidArgument.
  Status AddEntry(Entry entry);

  // True if the next entry would start a catalog.
  bool IsAtBoundary() const { return pending_entries_.empty(); }
  bool IsEmpty() const { return pending_entries_.empty() && leaves_.empty(); }
  // Reuses a stored level-0 shard. Requires IsAtBoundary().
  void AddLeaf(const Shard& leaf);

  // Call once.
  StatusOr<ListingPtr> Finish();

 private:
  Status WritePendingEntries();

  const ObjectWriter& writer_;
  std::vector<Entry> pending_entries_;
  uint64_t pending_weight_ = 0;
  std::vector<Shard> leaves_;
};

// Writes `root` as a root catalog, with extent pages if it needs them.
StatusOr<ObjectRef> WriteRootCatalog(const ObjectWriter& writer, Entry root);

}  // namespace zenith
