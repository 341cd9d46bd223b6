#include "worker/preload/listing_preloader.h"

#include "base/poll_policy.h"
#include "worker/content/memory_budget.h"
#include "worker/inode/tree_view.h"

namespace zenith {
namespace {

constexpr uint64_t kMinLookupCount = 2;
// A listing of this many entries delays a job about as much as one lookup.
constexpr uint64_t kEntriesPerLookup = 32;
constexpr uint64_t kMaxListedEntries = 8192;
constexpr uint64_t kMinListingsOfTreeWalk = 16;
constexpr uint64_t kBudgetPerListing = 4;
constexpr uint64_t kMaxListingBudget = 1024;

// The inodes of a listing count against the mount's cgroup instead of the job's, and can grow
// faster than reclaim frees them.
bool MayListAhead(const Preloader& preloader) {
  return preloader.IsAvailable() && !IsMemoryScarce();
}

// Adds the subdirectories in the cached shards of `listing`, one per unit of `budget`. They are in
// reverse order, so that the job and the process do not wait for the same request.
void AddSubdirectories(std::string_view path, const Listing& listing, const TreeReader& reader,
                       uint64_t& budget, LookupTaskEncoder& task) {
  for (size_t index = listing.shards().size(); budget > 0 && index-- > 0;) {
    const Shard& shard = listing.shards()[index];
    if (!reader.IsCached(shard.catalog)) continue;
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    if (child.ok()) AddSubdirectories(path, **child, reader, budget, task);
  }
  for (size_t index = listing.entries().size(); budget > 0 && index-- > 0;) {
    const Entry& entry = listing.entries()[index];
    if (!entry.is_directory() || entry.listing->name_count() > kMaxListedEntries) continue;
    --budget;
    // The kernel caches a listing only once a reader has reached its end.
    task.AddDirectory(JoinPath(path, entry.name), entry.listing->name_count() + 1);
  }
}

}  // namespace

void ListingPreloader::ObserveLookup(const Request& request, const Node& directory,
                                     const Listing& listing, const TreeReader& reader) {
  const uint64_t min_lookup_count = kMinLookupCount + listing.name_count() / kEntriesPerLookup;
  if (!MayListAhead(preloader_) || preloader_.IsOwnRequest(request) ||
      listing.name_count() <= 2 * min_lookup_count || listing.name_count() > kMaxListedEntries) {
    return;
  }
  const MutexLock lock(mutex_);
  lookup_counts_by_inode_.Insert(directory.key[0]);
  uint64_t& lookup_count = *lookup_counts_by_inode_.Find(directory.key[0]);
  const auto is_cached = [&](const Shard& shard) {
    return shard.level == 0 && reader.IsCached(shard.catalog);
  };
  if (++lookup_count != min_lookup_count || !std::ranges::all_of(listing.shards(), is_cached))
    return;
  LookupTaskEncoder task({directory.revision, directory.is_live()});
  task.AddDirectory(directory.path, listing.name_count());
  if (!IsMachineFull()) preloader_.SubmitGuess(std::move(task));
}

bool ListingPreloader::IsTreeWalk() const { return listings_since_read_ >= kMinListingsOfTreeWalk; }

void ListingPreloader::ObserveListing(const Request& request, const Node& directory,
                                      const Listing& listing, const TreeReader& reader) {
  if (!MayListAhead(preloader_)) return;
  const MutexLock lock(mutex_);
  if (!preloader_.IsOwnRequest(request)) {
    ++listings_since_read_;
    listing_budget_ = std::min(listing_budget_ + kBudgetPerListing, kMaxListingBudget);
  }
  if (!IsTreeWalk()) listing_budget_ = 0;
  LookupTaskEncoder task({directory.revision, directory.is_live()});
  AddSubdirectories(directory.path, listing, reader, listing_budget_, task);
  if (task.record_count() > 0 && !IsMachineFull()) preloader_.SubmitGuess(std::move(task));
}

}  // namespace zenith
