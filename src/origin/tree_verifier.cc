#include "origin/tree_verifier.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "catalog/purge_list.h"
#include "format/catalog_codec.h"
#include "origin/index_rebuilder.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

// About two billion entries.
constexpr size_t kMaxCatalogCount = size_t{1} << 21;
// About twice what that many ordinary catalogs need.
constexpr uint64_t kMaxReferenceBytes = 1536 * kMiB;
// Hashing more would take longer than a session lasts.
constexpr uint64_t kMaxVerifiedFileBytes = 4096 * kGiB;

uint64_t GetReferenceBytes(std::span<const Shard> shards, std::span<const ObjectRef> packs) {
  uint64_t bytes = shards.size_bytes() + packs.size_bytes();
  for (const Shard& shard : shards) bytes += shard.first_name.size() + shard.last_name.size();
  return bytes;
}

// Released nodes cannot decode a catalog of a newer version, whatever it holds.
Status CheckFormatVersion(Repository& repository, ObjectStore& objects, const ObjectRef& catalog) {
  const uint64_t max_version = repository.GetHead()->manifest.format_version;
  if (max_version == kNewestFormatVersion) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, objects.Get(catalog));
  if (GetCatalogVersion(bytes) <= max_version) return OkStatus();
  return InvalidArgumentError("catalog {} has format version {}, but the repository has {}",
                              catalog.hash, GetCatalogVersion(bytes), max_version);
}

// A batch that either a thread of the shared pool or the thread of its catalog runs.
struct BatchTask {
  void RunUnlessStarted() {
    if (!is_started.exchange(true)) task();
  }

  std::packaged_task<Status()> task;
  std::atomic<bool> is_started = false;
};

std::vector<std::span<const Entry* const>> SplitIntoBatches(std::span<const Entry* const> files) {
  std::vector<std::span<const Entry* const>> batches;
  while (!files.empty()) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < files.size() && bytes < origin_tuning::kVerificationBatchBytes;
         ++count) {
      bytes += files[count]->size;
    }
    batches.push_back(files.first(count));
    files = files.subspan(count);
  }
  return batches;
}

}  // namespace

TreeVerifier::TreeVerifier(Repository& repository, const ContentStorage& storage,
                           ThreadPool& file_threads)
    : repository_(repository),
      storage_(storage),
      file_threads_(file_threads),
      lease_(std::make_unique<ObjectLease>(&repository.leases())) {}

TreeVerifier::~TreeVerifier() {
  stop_source_.request_stop();
  MutexLock lock(mutex_);
  while (running_count_ > 0) became_idle_.wait(lock);
  lease_.reset();  // The requested sweep skips leased packs.
  // A commit removes its packs from the purge list, so a listed pack was uploaded without one.
  const auto head = repository_.GetHead();
  const auto is_purged = [&](const ObjectRef& object) {
    return IsPackPurged(storage_.reader, head->manifest, object.hash).value_or(true);
  };
  if (std::ranges::any_of(present_objects_, is_purged)) repository_.RequestPurgeSweep();
}

void TreeVerifier::ReleaseIdleThreads() {
  std::unique_ptr<ThreadPool> released;
  // A request may hold the lock while it waits for a thread.
  const MutexLock lock(mutex_, std::try_to_lock);
  if (lock.owns_lock() && running_count_ == 0) released = std::move(catalog_threads_);
}

StatusOr<bool> TreeVerifier::LeaseObject(const ObjectRef& object) {
  if (const MutexLock lock(mutex_); present_objects_.contains(object)) return true;
  lease_->Add(object.hash);
  if (!storage_.objects.Verify(object.hash).ok()) return false;
  ZENITH_ASSIGN_OR_RETURN(const bool is_present, storage_.objects.Contains(object));
  if (const MutexLock lock(mutex_); is_present) present_objects_.insert(object);
  return is_present;
}

StatusOr<bool> TreeVerifier::LeaseReusablePack(const ObjectRef& pack) {
  if (const MutexLock lock(mutex_); reusable_objects_.contains(pack)) return true;
  if (!IsMarkedCommitted(storage_.index, pack)) return false;
  ZENITH_ASSIGN_OR_RETURN(const bool is_present, LeaseObject(pack));
  if (const MutexLock lock(mutex_); is_present) reusable_objects_.insert(pack);
  return is_present;
}

Status TreeVerifier::StoreObject(const ObjectRef& object, std::string_view bytes, bool is_catalog) {
  if (const Status status = VerifyObject(object, bytes); !status.ok()) {
    return UnavailableError("an upload was corrupted in transit: {}", status);
  }
  lease_->Add(object.hash);
  ZENITH_RETURN_IF_ERROR(storage_.objects.Put(object.hash, bytes));

  const MutexLock lock(mutex_);
  present_objects_.insert(object);
  reusable_objects_.insert(object);
  if (const auto waiting = waiting_catalogs_.extract(object)) {
    for (const ObjectRef& catalog : waiting.mapped()) {
      ZENITH_RETURN_IF_ERROR(ScheduleCatalog(catalog));
    }
  }
  return is_catalog ? ScheduleCatalog(object) : OkStatus();
}

StatusOr<bool> TreeVerifier::WaitUntilVerified(std::span<const ObjectRef> root_catalogs,
                                               MonotonicTime deadline) {
  MutexLock lock(mutex_);
  // Failed catalogs get another attempt: a concurrent publish may have stored what they lacked.
  std::vector<ObjectRef> retries(root_catalogs.begin(), root_catalogs.end());
  for (const auto& [catalog, state] : catalogs_) {
    if (absl::IsNotFound(state.status)) retries.push_back(catalog);
  }
  waiting_catalogs_.clear();
  for (const ObjectRef& catalog : retries) ZENITH_RETURN_IF_ERROR(ScheduleCatalog(catalog));
  if (!became_idle_.wait_until(lock, deadline, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        return running_count_ == 0;
      })) {
    return false;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<ObjectRef> catalogs, CheckTrees(root_catalogs));
  ZENITH_RETURN_IF_ERROR(CheckDepth(catalogs));
  return true;
}

CheckedCatalogs TreeVerifier::CheckLargeTrees() {
  const auto head = repository_.GetHead();
  CheckedCatalogs checked{.purge_revision = head->manifest.purge_revision};
  MutexLock lock(mutex_);
  if (present_objects_.size() < origin_tuning::kMinPrecheckedObjectCount) return {};
  const std::vector<ObjectRef> objects(present_objects_.begin(), present_objects_.end());
  for (const auto& [catalog, state] : catalogs_) {
    if (state.is_running || !state.status.ok() || state.is_committed) continue;
    std::vector<Reference>& shards = checked.shards_by_catalog[catalog];
    for (const Shard& shard : state.shards) shards.push_back({ObjectKind::kCatalog, shard.catalog});
  }
  lock.unlock();
  ObjectStore& store = storage_.objects;
  const auto check_presence = [&](size_t index) {
    const ObjectRef& object = objects[index];
    return store.Contains(object).value_or(false) &&
                   !IsPackPurged(storage_.reader, head->manifest, object.hash).value_or(true)
               ? OkStatus()
               : NotFoundError("object {} is absent or purged", object.hash);
  };
  const bool is_complete =
      store.Sync(store.GetLostObjectCount()).ok() &&
      RunInParallel(objects.size(), origin_tuning::kDecayDetectionThreadCount, check_presence).ok();
  return is_complete ? checked : CheckedCatalogs();
}

void TreeVerifier::MarkTreesCommitted(std::span<const ObjectRef> root_catalogs) {
  std::vector<ObjectRef> packs;
  std::vector<ObjectRef> new_catalogs;
  {
    const MutexLock lock(mutex_);
    for (const ObjectRef& catalog : CheckTrees(root_catalogs).value_or(std::vector<ObjectRef>())) {
      const CatalogState& state = catalogs_.at(catalog);
      packs.insert(packs.end(), state.packs.begin(), state.packs.end());
      if (!state.is_committed) new_catalogs.push_back(catalog);
    }
  }
  MarkCommitted(storage_.index, packs);
  MarkCommitted(storage_.index, new_catalogs);
}

Status TreeVerifier::ScheduleCatalog(const ObjectRef& catalog) {
  if (catalogs_.size() >= kMaxCatalogCount) {
    return ResourceExhaustedError("one publish may have at most {} catalogs", kMaxCatalogCount);
  }
  const auto [position, is_new] = catalogs_.try_emplace(catalog);
  CatalogState& state = position->second;
  // Incorrect content stays incorrect, and may have been expensive to verify.
  if (!is_new && (state.is_running || state.status.ok() || absl::IsInvalidArgument(state.status))) {
    return OkStatus();
  }
  state.is_running = true;
  ++running_count_;
  if (catalog_threads_ == nullptr) {
    catalog_threads_ = std::make_unique<ThreadPool>(
        "verify-catalog", std::clamp(GetCoreCount(), 2, 16), kMaxCatalogCount);
  }
  catalog_threads_->Submit([this, catalog] { RunCatalogTask(catalog); });
  return OkStatus();
}

// Checks every shard against its catalog, and returns the catalogs that the roots reach.
StatusOr<std::vector<ObjectRef>> TreeVerifier::CheckTrees(
    std::span<const ObjectRef> root_catalogs) const {
  std::vector<ObjectRef> reached(root_catalogs.begin(), root_catalogs.end());
  absl::flat_hash_set<ObjectRef> seen(reached.begin(), reached.end());
  for (size_t i = 0; i < reached.size(); ++i) {
    const CatalogState& state = catalogs_.at(reached[i]);
    ZENITH_RETURN_IF_ERROR(state.status);
    for (const Shard& shard : state.shards) {
      const CatalogState& child = catalogs_.at(shard.catalog);
      if (child.status.ok() && child.summary != shard) {
        return InvalidArgumentError("catalog {} has wrong names, counts or level for catalog {}",
                                    reached[i].hash, shard.catalog.hash);
      }
      if (seen.insert(shard.catalog).second) reached.push_back(shard.catalog);
    }
  }
  return reached;
}

Status TreeVerifier::CheckDepth(std::span<const ObjectRef> catalogs) const {
  if (catalogs.size() <= kMaxPathDepth) return OkStatus();
  struct Node {
    uint32_t pending_parent_count = 0;
    uint32_t depth = 0;  // The most catalogs of entries above it. Each holds a level of a path.
  };
  absl::flat_hash_map<ObjectRef, Node> nodes;
  for (const ObjectRef& catalog : catalogs) {
    for (const Shard& shard : catalogs_.at(catalog).shards) {
      ++nodes[shard.catalog].pending_parent_count;
    }
  }
  std::vector<std::pair<ObjectRef, uint32_t>> ready;
  for (const ObjectRef& catalog : catalogs) {
    if (!nodes.contains(catalog)) ready.emplace_back(catalog, 0);
  }
  while (!ready.empty()) {
    const auto [catalog, depth] = ready.back();
    ready.pop_back();
    if (depth > kMaxPathDepth) {
      return InvalidArgumentError("the tree is more than {} directory levels deep", kMaxPathDepth);
    }
    const CatalogState& state = catalogs_.at(catalog);
    for (const Shard& shard : state.shards) {
      Node& child = nodes.at(shard.catalog);
      child.depth = std::max(child.depth, depth + (state.summary.level == 0 ? 1 : 0));
      if (--child.pending_parent_count == 0) ready.emplace_back(shard.catalog, child.depth);
    }
  }
  return OkStatus();
}

void TreeVerifier::RunCatalogTask(const ObjectRef& catalog) {
  std::optional<ObjectRef> absent_object;
  StatusOr<CatalogState> result = VerifyCatalog(catalog, absent_object);
  CatalogState state = result.ok() ? *std::move(result) : CatalogState{false, result.status()};
  if (absl::IsDataLoss(state.status)) {
    state.status = InvalidArgumentError("catalog {} is invalid: {}", catalog.hash, state.status);
  }

  const uint64_t reference_bytes = GetReferenceBytes(state.shards, state.packs);
  const MutexLock lock(mutex_);
  if (reference_bytes_ + reference_bytes > kMaxReferenceBytes) {
    state = {false,
             InvalidArgumentError("the catalogs of one publish may hold at most {} of references",
                                  FormatByteSize(kMaxReferenceBytes))};
  } else {
    reference_bytes_ += reference_bytes;
  }
  for (const Shard& shard : state.shards) state.status.Update(ScheduleCatalog(shard.catalog));
  catalogs_[catalog] = std::move(state);
  if (absent_object && present_objects_.contains(*absent_object)) {
    ScheduleCatalog(catalog).IgnoreError();  // The object arrived while this task ran.
  } else if (absent_object) {
    waiting_catalogs_[*absent_object].push_back(catalog);
  }
  if (--running_count_ == 0) became_idle_.notify_all();
}

StatusOr<TreeVerifier::CatalogState> TreeVerifier::VerifyCatalog(
    const ObjectRef& catalog, std::optional<ObjectRef>& absent_object) {
  if (stop_source_.stop_requested()) return CancelledError("verification was cancelled");
  ZENITH_RETURN_IF_ERROR(RequireObject(catalog, absent_object));
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, storage_.reader.LoadCatalog(catalog));
  ZENITH_RETURN_IF_ERROR(CheckFormatVersion(repository_, storage_.objects, catalog));
  CatalogState state;
  state.summary = MakeShard(catalog, *listing);
  state.is_committed = repository_.IsComplete(catalog);
  if (state.is_committed) return state;
  const auto require = [&](const ObjectRef& object) {
    return RequireObject(object, absent_object);
  };
  ZENITH_ASSIGN_OR_RETURN(state.packs, ListPacks(storage_.objects, *listing, require));
  ZENITH_RETURN_IF_ERROR(VerifyFiles(ListFiles(*listing)));
  state.shards = ListShards(*listing);
  return state;
}

Status TreeVerifier::RequireObject(const ObjectRef& object,
                                   std::optional<ObjectRef>& absent_object) {
  ZENITH_ASSIGN_OR_RETURN(const bool is_present, LeaseObject(object));
  if (is_present) return OkStatus();
  absent_object = object;
  return NotFoundError(
      "object {} of {} bytes is missing: it was not uploaded, or the origin has lost it; "
      "publish again",
      object.hash, object.size);
}

Status TreeVerifier::VerifyFiles(std::span<const Entry* const> files) {
  const auto verify_batch = [this](std::span<const Entry* const> batch) -> Status {
    FileVerifier verifier(storage_, stop_source_.get_token());
    for (const Entry* file : batch) {
      const Status status = verifier.VerifyFile(*file);
      if (!status.ok()) return AddContext(status, "file " + Quote(file->name));
    }
    return OkStatus();
  };
  for (const Entry* file : files) {
    if (file->size <= kMaxVerifiedFileBytes) continue;
    return InvalidArgumentError("file {} has {} bytes; the limit is {}", Quote(file->name),
                                file->size, FormatByteSize(kMaxVerifiedFileBytes));
  }
  const std::vector<std::span<const Entry* const>> batches = SplitIntoBatches(files);
  if (batches.size() == 1 && files.back()->size < origin_tuning::kVerificationBatchBytes)
    return verify_batch(files);

  std::vector<std::shared_ptr<BatchTask>> tasks;
  std::vector<std::future<Status>> results;
  for (const std::span<const Entry* const> batch : batches) {
    const auto task = tasks.emplace_back(std::make_shared<BatchTask>());
    task->task = std::packaged_task<Status()>(std::bind_front(verify_batch, batch));
    results.push_back(task->task.get_future());
    file_threads_.TrySubmit([task] { task->RunUnlessStarted(); });
  }
  // The large files of another publish may occupy the whole pool.
  for (const std::shared_ptr<BatchTask>& task : tasks) task->RunUnlessStarted();
  Status status;
  for (std::future<Status>& result : results) status.Update(result.get());
  return status;
}

}  // namespace zenith
