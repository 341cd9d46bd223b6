// A repository directory, as an origin or a replica holds it.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "format/key_list.h"
#include "format/manifest.h"
#include "store/object_leases.h"
#include "store/object_store.h"

namespace zenith {

// The manifest that a repository holds, with everything that it reaches.
struct RepositoryHead {
  std::string text;
  Manifest manifest;
  KeyList key_list;
};

// DIRECTORY/manifest and DIRECTORY/objects/ are static files that any web server can serve.
// DIRECTORY/state/ holds bookkeeping and no secret. The manifest changes only through Commit, which
// enforces that every object it reaches is durable first. Thread-safe.
class Repository {
 public:
  // Creates what is missing of the layout. Fails if another process has the directory open.
  static absl::StatusOr<std::unique_ptr<Repository>> Open(FileSystem* file_system,
                                                          const std::string& directory);

  ObjectStore& objects();
  ObjectLeases& leases();
  const std::string& state_directory() const;

  // Null while there is no manifest.
  std::shared_ptr<const RepositoryHead> GetHead() const;

  // Whether the catalog or extent page `object` is known to be durable with all that it reaches.
  // True only for objects that a committed manifest has reached. An in-memory lookup.
  bool IsComplete(const ObjectRef& object) const;

  // Walks from the manifest down to the complete catalogs, makes every object durable, and then
  // replaces the manifest atomically. The caller has verified its signature and revision. Fails with
  // NotFound, naming the object, if one is absent.
  absl::Status Commit(std::string_view manifest_text);
};

}  // namespace zenith
