#include "cvmfs/checkpoint_planner.h"

#include "base/text.h"

namespace zenith::cvmfs {
namespace {

// With the default size, a checkpoint has at most a million entries and 4,096 catalogs.
constexpr double kEntryWeightBytes = 8 * kKiB;
constexpr double kCatalogWeightBytes = 2 * kMiB;
// Each checkpoint of a first import is twice as large as the previous one, so that an interruption
// loses at most half of the work.
constexpr double kFirstCheckpointFraction = 1.0 / 32;
constexpr size_t kMaxCheckpointFileCount = 100'000;  // Their paths are held in memory.
constexpr size_t kPrefetchedCatalogCount = 32;
constexpr int kMaxNestingDepth = 256;

struct ChangedCatalog : NestedCatalog {
  std::optional<CatalogRef> old_ref;  // The catalog that held its directory in the previous import.
};

struct PendingFiles {
  std::vector<CheckpointFile> files;
  double byte_count = 0;
};

class CheckpointPlanner {
 public:
  CheckpointPlanner(ObjectCache& cache, const std::set<std::string>& stored_names,
                    uint64_t checkpoint_bytes, bool is_first_import, const CheckpointWriter& write)
      : cache_(cache),
        stored_names_(stored_names),
        max_checkpoint_bytes_(static_cast<double>(checkpoint_bytes)),
        checkpoint_bytes_(max_checkpoint_bytes_ * (is_first_import ? kFirstCheckpointFraction : 1)),
        write_(write) {}

  Status VisitCatalog(const ChangedCatalog& changed, int depth) {
    if (depth > kMaxNestingDepth) {
      return InvalidArgumentError("catalogs nest more than {} levels deep", kMaxNestingDepth);
    }
    RequestCatalogs(changed);
    ZENITH_ASSIGN_OR_RETURN(const auto catalog, Catalog::Open(cache_, changed.ref));
    std::shared_ptr<const Catalog> old_catalog;
    if (changed.old_ref) {
      ZENITH_ASSIGN_OR_RETURN(old_catalog, OpenOldCatalog(cache_, *changed.old_ref));
    }
    const std::vector<ChangedCatalog> children =
        ListChangedChildren(*catalog, old_catalog.get(), changed.old_ref);
    for (size_t index = 0, requested_count = 0; index < children.size(); ++index) {
      while (requested_count < std::min(index + kPrefetchedCatalogCount, children.size())) {
        RequestCatalogs(children[requested_count++]);
      }
      ZENITH_RETURN_IF_ERROR(VisitCatalog(children[index], depth + 1));
    }
    ZENITH_ASSIGN_OR_RETURN(const SubtreeCounts counts, catalog->CountEntries());
    const double catalog_bytes = static_cast<double>(counts.byte_count) +
                                 kEntryWeightBytes * static_cast<double>(counts.entry_count);
    // A changed catalog takes its unchanged files from its predecessor, in the final commit.
    if (changed.old_ref)
      return WriteFiles(*catalog, old_catalog.get(), changed.path, changed_files_);
    if (catalog_bytes > checkpoint_bytes_) {
      PendingFiles pending;
      ZENITH_RETURN_IF_ERROR(WriteFiles(*catalog, nullptr, changed.path, pending));
    }
    if (depth == 0) return OkStatus();
    while (!pending_.empty() && pending_.back().path.starts_with(changed.path + '/')) {
      pending_.pop_back();
    }
    pending_.push_back({changed.path, changed.ref});
    pending_bytes_ += kCatalogWeightBytes + catalog_bytes;
    if (pending_bytes_ < checkpoint_bytes_) return OkStatus();
    pending_bytes_ = 0;
    GrowCheckpoints();
    return write_.write_catalogs(std::exchange(pending_, {}));
  }

 private:
  void GrowCheckpoints() {
    checkpoint_bytes_ = std::min(2 * checkpoint_bytes_, max_checkpoint_bytes_);
  }

  Status WriteFiles(const Catalog& catalog, const Catalog* old_catalog, const std::string& path,
                    PendingFiles& pending) {
    return VisitNewFiles(catalog, old_catalog, path, [&](CheckpointFile file) {
      auto& [files, byte_count] = pending;
      byte_count += kEntryWeightBytes + static_cast<double>(file.size);
      files.push_back(std::move(file));
      if (byte_count < checkpoint_bytes_ && files.size() < kMaxCheckpointFileCount)
        return OkStatus();
      byte_count = 0;
      GrowCheckpoints();
      return write_.write_files(std::exchange(files, {}));
    });
  }

  void RequestCatalogs(const ChangedCatalog& changed) {
    for (const std::optional<CatalogRef>& ref : {std::optional(changed.ref), changed.old_ref}) {
      if (ref) cache_.RequestDatabase(ref->GetObjectName(), ref->stored_size);
    }
  }

  std::vector<ChangedCatalog> ListChangedChildren(const Catalog& catalog,
                                                  const Catalog* old_catalog,
                                                  const std::optional<CatalogRef>& old_ref) const {
    std::vector<ChangedCatalog> children;
    for (const auto& [path, ref] : catalog.nested_catalogs()) {
      ChangedCatalog child{{path, ref}};
      if (old_catalog != nullptr && old_catalog->nested_catalogs().contains(path)) {
        child.old_ref = old_catalog->nested_catalogs().at(path);
      } else if (old_catalog != nullptr && old_catalog->LoadTopEntry(path).ok()) {
        child.old_ref = old_ref;  // A directory has become a nested catalog.
      }
      const bool is_unchanged = child.old_ref && child.old_ref->hash == ref.hash;
      // The hidden directory of snapshots is a nested catalog too.
      if (is_unchanged || path == "/.cvmfs" || stored_names_.contains(ref.hash.ToString()))
        continue;
      children.push_back(std::move(child));
    }
    return children;
  }

  ObjectCache& cache_;
  const std::set<std::string>& stored_names_;
  const double max_checkpoint_bytes_;
  double checkpoint_bytes_;
  const CheckpointWriter& write_;
  std::vector<NestedCatalog> pending_;  // None lies below another.
  double pending_bytes_ = 0;
  PendingFiles changed_files_;  // The new files of all changed catalogs.
};

}  // namespace

Status WriteCheckpoints(ObjectCache& cache, const CatalogRef& root,
                        const std::optional<CatalogRef>& old_root,
                        const std::set<std::string>& stored_names, uint64_t checkpoint_bytes,
                        const CheckpointWriter& write) {
  return CheckpointPlanner(cache, stored_names, checkpoint_bytes, !old_root, write)
      .VisitCatalog({{"", root}, old_root}, /*depth=*/0);
}

}  // namespace zenith::cvmfs
