#include "worker/content/catalog_renewal.h"

#include <algorithm>
#include <ctime>
#include <future>

#include "worker/content/file_reader.h"

namespace zenith {
namespace {

// Every worker pays this at a publish that replaces a large release which it has cached.
constexpr uint64_t kMaxLoadedBytes = 4 * kMiB;
// Delays the adoption, which the freshness bound includes.
constexpr std::chrono::seconds kMaxWaitTime{2};
// The prefetches and cache writes that a request has caused end within this time.
constexpr Duration kTreeUseLifetime = std::chrono::seconds(60);
// The pause after a renewal in the background is this multiple of its CPU time, up to a limit.
constexpr int kPauseFactor = 50;
constexpr Duration kMaxPause = std::chrono::seconds(30);
constexpr Duration kRetryDelay = std::chrono::seconds(5);
// A few catalogs can describe a tree of any size and depth.
constexpr uint64_t kMaxVisitedEntryCount = 10'000'000;
constexpr size_t kMaxVisitedDepth = 256;

Duration GetThreadCpuTime() {
  timespec time = {};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool IsMovedFile(const Entry& old_entry, const EntryPtr& new_entry) {
  return old_entry.is_file() && new_entry != nullptr &&
         old_entry.content_hash == new_entry->content_hash &&
         (old_entry.extents != new_entry->extents ||
          old_entry.extent_pages != new_entry->extent_pages);
}

// One attempt. It starts every load that it can, so each attempt gets one level further.
class RenewalAttempt {
 public:
  RenewalAttempt(const CatalogStore& catalogs, TreeReader old_reader, TreeReader new_reader)
      : catalogs_(catalogs),
        old_reader_(std::move(old_reader)),
        new_reader_(std::move(new_reader)) {}

  Status Run(const ObjectRef& old_root, const ObjectRef& new_root) {
    const EntryPtr old_entry = TakeResult(old_reader_.LoadRoot(old_root));
    const EntryPtr new_entry = TakeResult(new_reader_.LoadRoot(new_root));
    if (old_entry != nullptr && new_entry != nullptr)
      VisitChange(*old_entry->listing, *new_entry, /*depth=*/0);
    return is_pending_ ? MakePendingError() : OkStatus();
  }

  bool has_moved_cached_file() const { return has_moved_cached_file_; }

 private:
  // Returns null for an error.
  template <typename Pointer>
  Pointer TakeResult(StatusOr<Pointer> result) {
    is_pending_ |= IsPending(result.status());
    return std::move(result).value_or(nullptr);
  }

  // `old_listing` is that of a directory, or of one of its shards. The walk is depth-first, because
  // the decoded catalogs that it holds are outside the memory budget.
  void VisitChange(const Listing& old_listing, const Entry& new_directory, size_t depth) {
    if (depth == kMaxVisitedDepth) return;
    const std::vector<Shard>& new_shards = new_directory.listing->shards();
    for (const Shard& shard : old_listing.shards()) {
      if (std::ranges::count(new_shards, shard.catalog, &Shard::catalog) != 0) continue;
      if (ListingPtr listing = TakeResult(old_reader_.LoadShard(shard)))
        VisitChange(*listing, new_directory, depth);
    }
    for (const Entry& old_entry : old_listing.entries()) {
      EntryPtr new_entry = TakeResult(new_reader_.LookUp(new_directory, old_entry.name));
      has_moved_cached_file_ |=
          IsMovedFile(old_entry, new_entry) && catalogs_.HasCachedContent(old_entry);
      if (old_entry.is_directory() && new_entry != nullptr && new_entry->is_directory() &&
          *old_entry.listing != *new_entry->listing) {
        VisitChange(*old_entry.listing, *new_entry, depth + 1);
      }
    }
  }

  const CatalogStore& catalogs_;
  const TreeReader old_reader_;
  const TreeReader new_reader_;
  bool is_pending_ = false;
  bool has_moved_cached_file_ = false;
};

// Fetches the catalogs of a new tree on the paths of an old tree's cached files. With
// `migrates_content`, it also fetches the new blocks of the cached ranges of moved files. Blocks.
class CachedFileRenewal {
 public:
  CachedFileRenewal(CatalogStore& catalogs, const std::atomic<bool>& is_stopping,
                    bool migrates_content)
      : catalogs_(catalogs), is_stopping_(is_stopping), migrates_content_(migrates_content) {}

  // Returns false if no source answered.
  bool Run(const ObjectRef& old_root, const ObjectRef& new_root) {
    const EntryPtr old_entry = catalogs_.local_reader().LoadRoot(old_root).value_or(nullptr);
    new_root_ = catalogs_.blocking_reader().LoadRoot(new_root).value_or(nullptr);
    return old_entry == nullptr || (new_root_ != nullptr && VisitListing(*old_entry->listing));
  }

 private:
  bool VisitListing(const Listing& old_listing) {
    for (const Shard& shard : old_listing.shards()) {
      const StatusOr<ListingPtr> listing = catalogs_.local_reader().LoadShard(shard);
      if (listing.ok() && !VisitListing(**listing)) return false;
    }
    for (const Entry& old_entry : old_listing.entries()) {
      if (is_stopping_) return false;
      if (++visited_count_ > kMaxVisitedEntryCount || path_.size() == kMaxVisitedDepth) break;
      path_.push_back(old_entry.name);
      if (!VisitEntry(old_entry)) return false;
      path_.pop_back();
    }
    return true;
  }

  bool VisitEntry(const Entry& old_entry) {
    if (old_entry.is_directory()) {
      const StatusOr<EntryPtr> new_entry = catalogs_.local_reader().LookUpPath(new_root_, path_);
      const bool is_removed_or_equal =
          new_entry.ok() &&
          (!IsDirectory(new_entry->get()) || *(*new_entry)->listing == *old_entry.listing);
      return is_removed_or_equal || VisitListing(*old_entry.listing);
    }
    if (!catalogs_.HasCachedContent(old_entry)) return true;
    EntryPtr new_entry;
    const bool is_answered = RunAttempts([&](LoadContext& loads) -> Status {
      ZENITH_ASSIGN_OR_RETURN(new_entry, catalogs_.MakeReader(loads).LookUpPath(new_root_, path_));
      return OkStatus();
    });
    if (!migrates_content_ || !IsMovedFile(old_entry, new_entry)) return is_answered;
    if (!MigrateExtents(old_entry.extents, 0, *new_entry)) return false;
    uint64_t offset = 0;
    for (const ExtentPageRef& page : old_entry.extent_pages) {
      const StatusOr<ExtentPagePtr> extents = catalogs_.local_reader().LoadExtentPage(page);
      if (extents.ok() && !MigrateExtents(**extents, offset, *new_entry)) return false;
      offset += page.length;
    }
    return true;
  }

  // `old_extents` begin at `offset` of the file.
  bool MigrateExtents(const std::vector<Extent>& old_extents, uint64_t offset,
                      const Entry& new_file) {
    for (const Extent& extent : old_extents) {
      bool is_stored =
          !extent.block || catalogs_.blocks().Locate(*extent.block) != BlockStore::Location::kLocal;
      const auto try_store = [&](LoadContext& loads) -> Status {
        is_stored = true;  // What the sources deny is skipped.
        ZENITH_ASSIGN_OR_RETURN(
            const std::vector<FileExtent> extents,
            catalogs_.MakeReader(loads).GetExtents(new_file, offset, extent.length));
        ZENITH_ASSIGN_OR_RETURN(is_stored,
                                catalogs_.blocks().TryStoreBlocks(ListBlocks(extents), loads));
        return OkStatus();
      };
      // A full write backlog also leaves the rest to a later round.
      if (!is_stored && (is_stopping_ || !RunAttempts(try_store) || !is_stored)) return false;
      offset += extent.length;
    }
    return true;
  }

  // Returns false if no source answered.
  static bool RunAttempts(const Attempt& attempt) {
    bool is_answered = true;
    RunSynchronously(FetchPriority::kDemand, [&](LoadContext& loads) {
      is_answered = !loads.HasTransientFailure();
      return attempt(loads);
    }).IgnoreError();
    return is_answered;
  }

  CatalogStore& catalogs_;
  const std::atomic<bool>& is_stopping_;
  const bool migrates_content_;
  EntryPtr new_root_;
  std::vector<std::string> path_;
  uint64_t visited_count_ = 0;
};

// The state that the attempts share. They never overlap.
struct Renewal {
  Status RunAttempt(CatalogStore& catalogs, LoadContext& loads) {
    std::set<ObjectRef> pending_catalogs;  // A load is started once, however many names need it.
    const auto load = [&](const ObjectRef& catalog) -> StatusOr<std::string> {
      if (pending_catalogs.contains(catalog)) return MakePendingError();
      if (!loaded_catalogs.contains(catalog)) {
        is_over_limit = loaded_bytes >= kMaxLoadedBytes;
        if (is_over_limit) return CancelledError("over the limit");
        loaded_bytes += catalog.size;
        loaded_catalogs.insert(catalog);
      }
      const StatusOr<SharedBytes> bytes = catalogs.LoadObject(catalog, loads);
      if (IsPending(bytes.status())) pending_catalogs.insert(catalog);
      ZENITH_RETURN_IF_ERROR(bytes.status());
      return std::string(bytes->view);
    };
    has_transient_failure = loads.HasTransientFailure();
    RenewalAttempt attempt(catalogs, catalogs.MakeCacheReader(loads),
                           TreeReader(load, catalogs.local_reader().cache()));
    Status status = attempt.Run(old_root, new_root);
    has_moved_cached_file = attempt.has_moved_cached_file();
    return status;
  }

  ObjectRef old_root;
  ObjectRef new_root;
  std::set<ObjectRef> loaded_catalogs;
  uint64_t loaded_bytes = 0;
  bool is_over_limit = false;
  bool has_transient_failure = false;
  bool has_moved_cached_file = false;
  std::promise<void> ended;
};

}  // namespace

void CatalogRenewer::RenewCatalogs(const ObjectRef& old_root, const ObjectRef& new_root) {
  MutexLock lock(mutex_);
  last_new_root_ = new_root;
  lock.unlock();
  const auto renewal = std::make_shared<Renewal>(Renewal{old_root, new_root});
  const std::future<void> ended = renewal->ended.get_future();
  catalogs_.RunOperation(
      FetchPriority::kDemand,
      [&catalogs = catalogs_, renewal](const TreeReader&, LoadContext& loads) {
        return renewal->RunAttempt(catalogs, loads);
      },
      [renewal](const Status&) { renewal->ended.set_value(); });
  const bool is_complete = ended.wait_for(kMaxWaitTime) == std::future_status::ready &&
                           !renewal->is_over_limit && !renewal->has_transient_failure;
  if (is_complete && renewal->has_moved_cached_file) keep_root_(old_root);
  lock.lock();
  if (!is_complete) pending_roots_.insert(old_root);
}

void CatalogRenewer::RecordTreeUse(const ObjectRef& root) {
  const MutexLock lock(mutex_);
  use_times_by_root_[root] = std::nullopt;
}

void CatalogRenewer::RecordRewrittenTree(const ObjectRef& old_root, const ObjectRef& new_root) {
  const MutexLock lock(mutex_);
  if (std::exchange(new_roots_by_old_root_[old_root], new_root) != new_root)
    pending_roots_.insert(old_root);
}

void CatalogRenewer::ScheduleRenewal(const ObjectRef& target_root, uint64_t written_bytes) {
  std::vector<ObjectRef> expiring_roots = list_expiring_roots_();
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  const bool has_written = std::exchange(written_bytes_, written_bytes) != written_bytes;
  for (auto item = use_times_by_root_.begin(); item != use_times_by_root_.end();) {
    auto& [root, use_time] = *item;
    if (has_written) pending_roots_.insert(root);
    if (!use_time) use_time = now;
    item = now - *use_time > kTreeUseLifetime ? use_times_by_root_.erase(item) : std::next(item);
  }
  if (last_new_root_.value_or(target_root) == target_root) pending_roots_.erase(target_root);
  std::set<ObjectRef> migrated_roots;
  for (const ObjectRef& root : expiring_roots) migrated_roots.insert(migrated_roots_.extract(root));
  std::erase_if(expiring_roots,
                [&](const ObjectRef& root) { return migrated_roots.contains(root); });
  migrated_roots_ = std::move(migrated_roots);
  if ((pending_roots_.empty() && expiring_roots.empty()) || now < next_start_time_) return;
  next_start_time_ = MonotonicTime::max();
  thread_.Submit(
      [this, target_root, expiring_roots] { RenewPendingRoots(target_root, expiring_roots); });
}

bool CatalogRenewer::RenewRoot(const ObjectRef& old_root, const ObjectRef& new_root) {
  Renewal renewal = {old_root, new_root};
  RunSynchronously(FetchPriority::kDemand, [&](LoadContext& loads) {
    return renewal.RunAttempt(catalogs_, loads);
  }).IgnoreError();
  if (renewal.has_moved_cached_file || renewal.is_over_limit) keep_root_(old_root);
  return !renewal.has_transient_failure &&
         (!renewal.is_over_limit ||
          CachedFileRenewal(catalogs_, is_stopping_, /*migrates_content=*/false)
              .Run(old_root, new_root));
}

void CatalogRenewer::RenewPendingRoots(const ObjectRef& target_root,
                                       const std::vector<ObjectRef>& expiring_roots) {
  const Duration start_cpu_time = GetThreadCpuTime();
  MutexLock lock(mutex_);
  const std::set<ObjectRef> roots = std::exchange(pending_roots_, {});
  const std::map<ObjectRef, ObjectRef> new_roots_by_old_root = new_roots_by_old_root_;
  lock.unlock();
  std::set<ObjectRef> incomplete_roots;
  for (const ObjectRef& root : roots) {
    if (is_stopping_) return;
    const auto rewritten = new_roots_by_old_root.find(root);
    if (!RenewRoot(root, target_root) ||
        (rewritten != new_roots_by_old_root.end() && !RenewRoot(root, rewritten->second)))
      incomplete_roots.insert(root);
  }
  std::vector<ObjectRef> migrated_roots;
  for (const ObjectRef& root : expiring_roots) {
    if (!CachedFileRenewal(catalogs_, is_stopping_, /*migrates_content=*/true)
             .Run(root, target_root))
      break;
    migrated_roots.push_back(root);
  }
  const bool is_complete = incomplete_roots.empty() && migrated_roots == expiring_roots;
  lock.lock();
  migrated_roots_.insert(migrated_roots.begin(), migrated_roots.end());
  // A renewal from `target_root` that has begun meanwhile may have missed these catalogs.
  const bool is_target_replaced = last_new_root_.value_or(target_root) != target_root;
  for (const ObjectRef& root : is_target_replaced ? roots : incomplete_roots)
    pending_roots_.insert(root);
  // The migrated blocks are named by `target_root`, which a later tree may have moved again.
  if (is_target_replaced && !expiring_roots.empty()) pending_roots_.insert(target_root);
  const Duration pause = std::min(kPauseFactor * (GetThreadCpuTime() - start_cpu_time), kMaxPause);
  next_start_time_ = GetMonotonicTime() + (is_complete ? pause : std::max(pause, kRetryDelay));
}

}  // namespace zenith
