// Finds the catalogs that hold the extended attributes of a purged file, which may be secret too.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <span>
#include <stop_token>

#include "format/entry.h"
#include "store/hash_prefix.h"
#include "store/object_store.h"

namespace zenith {

// Returns `listing` itself if no file with one of `content_hashes` has attributes in it.
ListingPtr RedactListing(const ListingPtr& listing, const std::set<Hash>& content_hashes);

// Running jobs still load the catalogs that a purge replaces. So each of these gets a copy without
// those attributes, which has the same shard. The arguments must outlive it. Not thread-safe.
class CatalogRedactor {
 public:
  CatalogRedactor(ObjectStore& objects, const ObjectWriter& writer,
                  const std::set<Hash>& content_hashes)
      : objects_(objects), writer_(writer), content_hashes_(content_hashes) {}

  // Examines those of `hashes` that are new to it. Reads only the first bytes of a pack.
  Status RedactCatalogs(std::vector<Hash> hashes, const std::stop_token& stop_token);

  // By the hash of the original.
  const std::map<Hash, ObjectRef>& redacted_catalogs() const { return redacted_catalogs_; }
  const std::set<ObjectRef>& original_catalogs() const { return original_catalogs_; }

 private:
  ObjectStore& objects_;
  const ObjectWriter& writer_;
  const std::set<Hash>& content_hashes_;
  absl::flat_hash_set<HashPrefix> examined_objects_;
  std::map<Hash, ObjectRef> redacted_catalogs_;
  std::set<ObjectRef> original_catalogs_;
};

}  // namespace zenith
