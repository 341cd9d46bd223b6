// Builds signed revisions in memory, as a source for tests of the repository.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/revision_index.h"
#include "catalog/testing/memory_object_store.h"
#include "format/key_list.h"
#include "replica/repository.h"

namespace zenith {

// A tree with one directory per release. Each release has its own catalogs, and one pack per file.
// Not thread-safe, except for the loader.
class TestPublisher {
 public:
  TestPublisher();

  // Returns the manifest of a new revision. `releases` maps each directory's name to the seed of
  // its content. Unless `keep_history`, all earlier revisions expire.
  std::string Publish(const std::map<std::string, int>& releases, bool keep_history = true);

  // Options with which Repository::Commit fetches from this publisher.
  RepositoryCommitOptions GetSyncOptions() { return {objects_.GetLoader(), /*thread_count=*/1}; }

  // Returns the catalog that holds the files of a release.
  ObjectRef WriteRelease(int seed);

  MemoryObjectStore& objects() { return objects_; }
  const PrivateKey& root_key() const { return root_key_; }
  const PrivateKey& signing_key() const { return signing_key_; }

  static constexpr int kFilesPerRelease = 3;

 private:
  const PrivateKey root_key_ = PrivateKey::Generate();
  const PrivateKey signing_key_ = PrivateKey::Generate();
  MemoryObjectStore objects_;
  const TreeReader reader_{objects_.GetLoader()};
  RevisionIndex index_ = RevisionIndex::CreateEmpty(reader_);
  ObjectRef key_list_;
  uint64_t next_revision_ = 0;
};

// Returns an error unless every object that the head reaches is intact.
Status VerifyHead(Repository& repository);

// Returns the number of files under objects/.
size_t CountStoredObjects(Repository& repository);

}  // namespace zenith
