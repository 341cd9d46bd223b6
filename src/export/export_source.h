#pragma once

#include <memory>
#include <span>

#include "catalog/revision_index.h"
#include "export/export_options.h"
#include "export/store_writer.h"
#include "fetch/export_fetcher.h"
#include "format/references.h"
#include "format/trust.h"
#include "replica/object_walker.h"

namespace zenith {

// The repository that is exported, at the manifest that was current when it was opened.
class ExportSource {
 public:
  // `options` must outlive the result.
  static StatusOr<std::unique_ptr<ExportSource>> Open(const ExportOptions& options);

  const VerifiedManifest& manifest() const { return manifest_; }
  Fetcher& fetcher() const { return *fetcher_; }
  const TreeReader& reader() const { return reader_; }
  bool is_store() const { return source_store_ != nullptr; }

  // From now on, every object that is loaded is kept in `store`, and is fetched only if that lacks
  // it. `store` must outlive the loads.
  void SetStore(StoreWriter* store);
  // From now on, a catalog that a purge has withdrawn is replaced by its redacted copy. Loads the
  // parts of the purge list with which a mount reads the trees that purges have replaced.
  Status LoadPurgeList();
  // Never returns kNotFound, which therefore always means an absent path or revision. Returns
  // kAborted if the object is absent and there is a newer manifest. Thread-safe.
  StatusOr<std::string> LoadObject(const ObjectRef& object);

  // False for a revision that the manifest retains, but that the source, a store, has not exported.
  bool HasRevision(uint64_t number) const;
  // `name` is a number or a tag. Nullopt is the newest revision that the source has.
  StatusOr<RevisionRecord> FindRevision(const std::optional<std::string>& name) const;

  // Returns the outermost of the paths without symlinks that `paths` need: their targets, and the
  // links that lead there. Those of `optional_paths` may be absent. `passed_directories`, unless
  // null, receives those of UsedPaths.
  StatusOr<std::vector<TreePath>> ResolvePaths(
      const EntryPtr& root, std::span<const std::string> paths,
      const std::set<std::string>& optional_paths = {},
      std::vector<TreePath>* passed_directories = nullptr) const;

  // Loads in parallel all that `references` reach but packs, and returns the packs. Omits what an
  // earlier call has visited.
  StatusOr<std::vector<ObjectRef>> LoadMetadata(std::span<const Reference> references);
  // The same for everything at or below `paths`, which exist.
  StatusOr<std::vector<ObjectRef>> LoadMetadata(const EntryPtr& root,
                                                std::span<const TreePath> paths);
  Status LoadPacks(std::span<const ObjectRef> packs);
  // Returns the content of the files that LoadMetadata has visited.
  std::vector<ExportedRange> ListRanges();

 private:
  void AddExtents(std::span<const Extent> extents);
  explicit ExportSource(const ExportOptions& options);
  TreeReader MakeReader();
  // Returns the redacted copy of `object` if it is withdrawn, else `object`. Thread-safe.
  StatusOr<ObjectRef> FindReplacement(const ObjectRef& object) const;
  StatusOr<VerifiedManifest> FetchManifest() const;

  const ExportOptions& options_;
  std::shared_ptr<const ExportReader> source_store_;
  std::unique_ptr<Fetcher> fetcher_;
  VerifiedManifest manifest_;
  StoreWriter* store_ = nullptr;
  std::set<Hash> withdrawn_hashes_;
  TreeReader reader_ = MakeReader();
  ObjectWalker walker_;
  Mutex mutex_;
  std::vector<ExportedRange> ranges_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
