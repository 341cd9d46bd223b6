#include "replica/garbage_collector.h"

#include <absl/container/flat_hash_set.h>

#include "base/metrics.h"
#include "catalog/revision_index.h"
#include "format/catalog_codec.h"
#include "replica/object_walker.h"
#include "replica/pack_usage.h"
#include "replica/tag_usage.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

class GarbageCollector {
 public:
  GarbageCollector(Repository& repository, const CollectOptions& options,
                   std::stop_token stop_token, const ExpiryPlan* plan)
      : repository_(repository),
        options_(options),
        stop_token_(std::move(stop_token)),
        plan_(plan),
        retirement_cutoff_(GetMonotonicTime() - options.grace_period),
        mtime_cutoff_ns_(GetUnixNanoseconds() - options.grace_period.count()) {}

  StatusOr<CollectReport> Run() {
    ZENITH_RETURN_IF_ERROR(AddContext(MarkAll(), "nothing was deleted, because marking failed"));
    if (plan_ != nullptr) {
      ZENITH_RETURN_IF_ERROR(CheckNextManifestFits());
      ZENITH_RETURN_IF_ERROR(MarkRecentManifests());  // Fails if the head has changed meanwhile.
      plan_->on_deletion();
    }
    if (!options_.dry_run) {
      ZENITH_RETURN_IF_ERROR(repository_.retired_manifests().RemoveBefore(retirement_cutoff_));
    }
    for (size_t bucket = 0; bucket < ObjectStore::kBucketCount; ++bucket) {
      ZENITH_RETURN_IF_ERROR(SweepBucket(bucket));
    }
    report_.deferred_objects += walker_.visited_count() - report_.live_objects;
    report_.deferred_bytes += walker_.visited_bytes() - report_.live_bytes;
    if (options_.dry_run) {
      ZENITH_ASSIGN_OR_RETURN(report_.tagged_revisions, MeasureTags(marked_head_->manifest));
    }
    return report_;
  }

 private:
  StatusOr<std::vector<TagUsage>> MeasureTags(const Manifest& manifest) {
    ZENITH_ASSIGN_OR_RETURN(const auto index,
                            RevisionIndex::Open(reader_, manifest.revision_index));
    const auto visit = [&](const Reference& reference) {
      return ReadReferences(reference, nullptr);
    };
    return MeasureTagUsage(index, manifest.root, visit, thread_count_);
  }

  // `usage` may be null.
  StatusOr<std::vector<Reference>> ReadReferences(const Reference& reference, PackUsage* usage) {
    if (stop_token_.stop_requested()) return CancelledError("the server is stopping");
    if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, repository_.objects().Get(reference.object));
    if (usage != nullptr && reference.kind == ObjectKind::kCatalog) {
      ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, DecodeCatalog(bytes));
      usage->AddListing(*listing);
      return ListReferences(*listing);
    }
    if (usage != nullptr && reference.kind == ObjectKind::kExtentPage) {
      ZENITH_ASSIGN_OR_RETURN(const std::vector<Extent> extents, DecodeExtentPage(bytes));
      usage->AddExtents(extents);
    }
    return ListReferences(reference.kind, bytes);
  }

  Status Mark(std::span<const Reference> roots, PackUsage* usage = nullptr,
              const ObjectWalker::Filter& should_skip = nullptr) {
    const auto visit = [&](const Reference& reference) { return ReadReferences(reference, usage); };
    return walker_.Walk(roots, visit, should_skip);
  }

  // Returns the root catalogs that only the expiring revisions of a dry run have.
  StatusOr<absl::flat_hash_set<ObjectRef>> FindExpiringRoots(const Manifest& manifest) {
    absl::flat_hash_set<ObjectRef> roots;
    if (!options_.dry_run || options_.expiring_revisions.empty()) return roots;
    const absl::flat_hash_set<uint64_t> expiring(options_.expiring_revisions.begin(),
                                                 options_.expiring_revisions.end());
    ZENITH_ASSIGN_OR_RETURN(const auto index,
                            RevisionIndex::Open(reader_, manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
    for (const RevisionRecord& record : records) roots.insert(record.root);
    for (const RevisionRecord& record : records) {
      if (!expiring.contains(record.revision)) roots.erase(record.root);
    }
    return roots;
  }

  // Marks the retained trees first, so that whatever remains to be visited belongs to the index.
  Status MarkReducedHead() {
    const Manifest& manifest = plan_->head->manifest;
    ZENITH_ASSIGN_OR_RETURN(const auto index,
                            RevisionIndex::Open(reader_, manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
    const absl::flat_hash_set<uint64_t> expiring(options_.expiring_revisions.begin(),
                                                 options_.expiring_revisions.end());
    std::vector<Reference> retained_roots;
    absl::flat_hash_set<ObjectRef> roots;
    for (const RevisionRecord& record : records) {
      roots.insert(record.root);
      if (!expiring.contains(record.revision))
        retained_roots.push_back({ObjectKind::kCatalog, record.root});
    }
    ZENITH_RETURN_IF_ERROR(Mark(retained_roots));
    ZENITH_RETURN_IF_ERROR(Mark(ListReferences(manifest), nullptr, [&](const Reference& next) {
      if (walker_.HasVisited(next) || roots.contains(next.object)) return true;
      index_catalogs_.insert(next.object.hash);
      return false;
    }));
    report_.live_objects = walker_.visited_count();
    report_.live_bytes = walker_.visited_bytes();
    marked_head_ = plan_->head;
    return OkStatus();
  }

  // Compares the unmarked objects that the next manifest reaches with the space after the sweep.
  Status CheckNextManifestFits() {
    constexpr uint64_t kBlockBytes = 4 * kKiB;
    const auto round_up = [](uint64_t size) {
      return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    };
    std::atomic<uint64_t> needed_bytes = 0;
    const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
      needed_bytes += round_up(reference.object.size);
      if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
      ZENITH_ASSIGN_OR_RETURN(const std::string bytes, plan_->load_next_object(reference.object));
      return ListReferences(reference.kind, bytes);
    };
    ZENITH_RETURN_IF_ERROR(
        ObjectWalker(thread_count_)
            .Walk(ListReferences(plan_->next_manifest), visit,
                  [&](const Reference& next) { return walker_.HasVisited(next); }));
    uint64_t free_bytes = 0;
    for (size_t bucket = 0; bucket < ObjectStore::kBucketCount; ++bucket) {
      ZENITH_ASSIGN_OR_RETURN(const auto hashes, repository_.objects().ListBucket(bucket));
      for (const Hash& hash : hashes) {
        if (walker_.HasVisited(hash)) continue;
        free_bytes += round_up(repository_.objects().GetObjectInfo(hash).value_or(FileInfo()).size);
      }
    }
    ZENITH_ASSIGN_OR_RETURN(const DiskSpace space,
                            repository_.file_system().GetDiskSpace(repository_.directory()));
    free_bytes += space.available_bytes;
    // The manifest and the files of state/ need a few blocks too.
    if (needed_bytes + 16 * kBlockBytes <= free_bytes) return OkStatus();
    return ResourceExhaustedError(
        "revision {} needs {}, but only {} would be free without the expired revisions, which "
        "therefore stay; enlarge the disk, or remove more on the origin",
        plan_->next_manifest.revision, FormatByteSize(needed_bytes), FormatByteSize(free_bytes));
  }

  Status MarkAll() {
    if (plan_ != nullptr) return MarkReducedHead();
    const auto head = repository_.GetHead();
    if (head == nullptr) return FailedPreconditionError("the repository has no manifest");
    ZENITH_ASSIGN_OR_RETURN(const auto expiring_roots, FindExpiringRoots(head->manifest));
    PackUsage usage;
    ZENITH_RETURN_IF_ERROR(Mark(ListReferences(head->manifest), &usage, [&](const Reference& next) {
      return next.kind == ObjectKind::kCatalog && expiring_roots.contains(next.object);
    }));
    report_.live_objects = walker_.visited_count();
    report_.live_bytes = walker_.visited_bytes();
    report_.dead_bytes_in_live_packs = usage.GetUnusedBytes();
    for (const ObjectRef& root : expiring_roots) {
      const Reference reference{ObjectKind::kCatalog, root};
      if (options_.grace_period > Duration(0)) ZENITH_RETURN_IF_ERROR(Mark({&reference, 1}));
    }
    return MarkRecentManifests();
  }

  // Nothing repairs an absent or corrupt catalog of a retired manifest. `partial_walker_` marks the
  // rest of such a manifest: in `walker_`, it would hide objects from a later, complete manifest.
  Status MarkRetiredManifest(const Manifest& manifest) {
    const auto visit = [&](const Reference& next) { return ReadReferences(next, nullptr); };
    const auto is_marked = [&](const Reference& next) { return walker_.HasVisited(next); };
    const Status status =
        ObjectWalker(thread_count_).Walk(ListReferences(manifest), visit, is_marked);
    if (!IsAbsentOrCorrupt(status)) return Mark(ListReferences(manifest));
    const auto visit_if_intact = [&](const Reference& next) {
      StatusOr<std::vector<Reference>> references = visit(next);
      if (IsAbsentOrCorrupt(references.status())) references.emplace();
      return references;
    };
    return partial_walker_.Walk(ListReferences(manifest), visit_if_intact, is_marked);
  }

  // Marks from the current and the stored manifest, and from those replaced since the grace period
  // began.
  Status MarkRecentManifests() {
    ZENITH_ASSIGN_OR_RETURN(const auto stored_manifest, repository_.ReadStoredManifest());
    if (plan_ != nullptr) {
      // Marking from another manifest would stop at the pages that it shares with the index.
      const bool has_changed =
          repository_.GetHead()->text != plan_->head->text ||
          stored_manifest.value_or(Manifest()).revision != plan_->head->manifest.revision;
      return has_changed ? AbortedError("the replica has stored another manifest") : OkStatus();
    }
    if (stored_manifest) ZENITH_RETURN_IF_ERROR(Mark(ListReferences(*stored_manifest)));
    // Every successor of `head` is replaced after this time, so the next call needs no earlier
    // manifest. Reading all again would fall ever further behind continuous commits.
    const MonotonicTime start_time = GetMonotonicTime();
    const auto head = repository_.GetHead();
    if (head == marked_head_) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const auto manifests,
                            repository_.retired_manifests().ListSince(unmarked_since_));
    ZENITH_RETURN_IF_ERROR(Mark(ListReferences(head->manifest)));
    for (const Manifest& manifest : manifests)
      ZENITH_RETURN_IF_ERROR(MarkRetiredManifest(manifest));
    marked_head_ = head;
    unmarked_since_ = start_time;
    return OkStatus();
  }

  // Runs under the sweep's lock. Afterwards no complete catalog reaches an unmarked object.
  Status PrepareRemoval(const ObjectLeases::LeaseCounts& leased) {
    ZENITH_RETURN_IF_ERROR(MarkRecentManifests());
    if (pruned_head_ == marked_head_) return OkStatus();
    std::vector<Reference> leased_catalogs;
    for (const auto& [hash, count] : leased) {
      if (const auto member = repository_.complete_set().Find(hash)) {
        leased_catalogs.push_back(*member);
      }
    }
    ZENITH_RETURN_IF_ERROR(Mark(leased_catalogs));
    pruned_head_ = marked_head_;
    if (options_.dry_run) return OkStatus();
    return repository_.complete_set().RetainOnly([&](const Reference& member) {
      return walker_.HasVisited(member) && !index_catalogs_.contains(member.object.hash);
    });
  }

  Status SweepObject(const Hash& hash, bool is_leased) {
    const StatusOr<FileInfo> info = repository_.objects().GetObjectInfo(hash);
    if (absl::IsNotFound(info.status())) {
      if (!options_.dry_run && !is_leased) repository_.objects().ClearCorruptionMark(hash);
      return OkStatus();
    }
    ZENITH_RETURN_IF_ERROR(info.status());
    if (is_leased || info->mtime_ns >= mtime_cutoff_ns_ || partial_walker_.HasVisited(hash)) {
      ++report_.deferred_objects;
      report_.deferred_bytes += info->size;
      return OkStatus();
    }
    if (!options_.dry_run) ZENITH_RETURN_IF_ERROR(repository_.objects().Remove(hash));
    ++report_.removed_objects;
    report_.removed_bytes += info->size;
    return OkStatus();
  }

  Status SweepBucket(size_t bucket) {
    if (stop_token_.stop_requested()) return CancelledError("the server is stopping");
    ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> candidates, repository_.objects().ListBucket(bucket));
    // Of garbage that another process has removed, only the corruption mark is left to sweep.
    for (const Hash& hash : repository_.objects().ListCorruptObjects()) {
      if (hash.bytes[0] == bucket && !repository_.objects().GetObjectInfo(hash).ok()) {
        candidates.push_back(hash);
      }
    }
    ZENITH_RETURN_IF_ERROR(MarkRecentManifests());  // Most of this work needs no lock.
    std::erase_if(candidates, [&](const Hash& hash) { return walker_.HasVisited(hash); });
    // Short batches bound how long a commit waits for the lock.
    constexpr size_t kBatchSize = 64;
    for (std::span<const Hash> rest = candidates; !rest.empty();) {
      const std::span<const Hash> batch = rest.first(std::min(kBatchSize, rest.size()));
      rest = rest.subspan(batch.size());
      ZENITH_RETURN_IF_ERROR(repository_.leases().RunSweep([&](const auto& leased) {
        ZENITH_RETURN_IF_ERROR(PrepareRemoval(leased));
        for (const Hash& hash : batch) {
          if (walker_.HasVisited(hash)) continue;
          ZENITH_RETURN_IF_ERROR(SweepObject(hash, leased.contains(hash)));
        }
        return OkStatus();
      }));
    }
    return OkStatus();
  }

  Repository& repository_;
  const CollectOptions& options_;
  const std::stop_token stop_token_;
  // Set by CollectExpiredRevisions, with the catalogs that may reach what it deletes.
  const ExpiryPlan* const plan_;
  absl::flat_hash_set<Hash> index_catalogs_;
  const MonotonicTime retirement_cutoff_;
  MonotonicTime unmarked_since_ = retirement_cutoff_;
  const int64_t mtime_cutoff_ns_;
  const TreeReader reader_{
      [this](const ObjectRef& object) { return repository_.objects().Get(object); }};
  const int thread_count_ = std::min(GetCoreCount(), replica_tuning::kMaxMarkThreadCount);
  ObjectWalker walker_{thread_count_};
  ObjectWalker partial_walker_{thread_count_};
  std::shared_ptr<const RepositoryHead> marked_head_;
  std::shared_ptr<const RepositoryHead> pruned_head_;  // When the complete set was last pruned.
  CollectReport report_;
};

StatusOr<CollectReport> RunCollector(Repository* repository, const CollectOptions& options,
                                     const std::stop_token& stop_token, const ExpiryPlan* plan) {
  static Counter& removed_bytes =
      GetCounter("zenith_gc_removed_bytes_total", "Bytes deleted by garbage collection.");
  const StatusOr<FileDescriptor> lock = LockFile(repository->GetCollectionLockPath());
  if (absl::IsFailedPrecondition(lock.status())) {
    return FailedPreconditionError("another garbage collection is running");
  }
  ZENITH_RETURN_IF_ERROR(lock.status());
  ZENITH_ASSIGN_OR_RETURN(const CollectReport report,
                          GarbageCollector(*repository, options, stop_token, plan).Run());
  if (!options.dry_run) removed_bytes.Increment(static_cast<double>(report.removed_bytes));
  return report;
}

}  // namespace

StatusOr<CollectReport> CollectGarbage(Repository* repository, const CollectOptions& options,
                                       const std::stop_token& stop_token) {
  return RunCollector(repository, options, stop_token, nullptr);
}

StatusOr<CollectReport> CollectExpiredRevisions(Repository* repository, const ExpiryPlan& plan,
                                                const std::stop_token& stop_token) {
  return RunCollector(repository,
                      {.grace_period = Duration(0), .expiring_revisions = plan.expired_revisions},
                      stop_token, &plan);
}

StatusOr<std::string> RunCollectRequest(Repository* repository, std::string_view request,
                                        const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const CollectOptions options, DecodeCollectOptions(request));
  ZENITH_ASSIGN_OR_RETURN(const CollectReport report,
                          CollectGarbage(repository, options, stop_token));
  return EncodeCollectReport(report);
}

}  // namespace zenith
