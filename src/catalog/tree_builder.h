#pragma once

#include <deque>
#include <optional>

#include "catalog/listing_builder.h"

namespace zenith {

// Builds the catalogs of a tree from its entries in depth-first order, with the names of each
// directory ascending in byte order. Objects reach `writer` after all that they refer to. Memory
// is one catalog per open directory. Deterministic. Not thread-safe.
class TreeBuilder {
 public:
  explicit TreeBuilder(ObjectWriter writer) : writer_(std::move(writer)) {}
  TreeBuilder(const TreeBuilder&) = delete;
  TreeBuilder& operator=(const TreeBuilder&) = delete;

  // Later entries are children of `directory`, whose listing is ignored, until EndDirectory.
  Status BeginDirectory(Entry directory);
  Status EndDirectory();
  // Adds a file with all its extents, a symlink, or a directory that already has its listing.
  Status AddEntry(Entry entry);

  // Writes the root catalog of the one top-level entry, whose name is ignored.
  StatusOr<ObjectRef> Finish();

 private:
  struct OpenDirectory {
    Entry entry;
    ListingBuilder children;
  };

  const ObjectWriter writer_;
  std::deque<OpenDirectory> open_directories_;
  std::optional<Entry> root_;
};

}  // namespace zenith
