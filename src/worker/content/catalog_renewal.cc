#include "worker/content/catalog_renewal.h"

#include <algorithm>
#include <future>
#include <set>

namespace zenith {
namespace {

// Every worker pays this at a publish that replaces a large release which it has cached.
constexpr uint64_t kMaxLoadedBytes = 4 * kMiB;
// Delays the adoption, which the freshness bound includes.
constexpr std::chrono::seconds kMaxWaitTime{2};

// One attempt. It starts every load that it can, so each attempt gets one level further.
class RenewalAttempt {
 public:
  RenewalAttempt(TreeReader old_reader, TreeReader new_reader)
      : old_reader_(std::move(old_reader)), new_reader_(std::move(new_reader)) {}

  Status Run(const ObjectRef& old_root, const ObjectRef& new_root) {
    const EntryPtr old_entry = TakeResult(old_reader_.LoadRoot(old_root));
    const EntryPtr new_entry = TakeResult(new_reader_.LoadRoot(new_root));
    if (old_entry != nullptr && new_entry != nullptr)
      changes_.push_back({old_entry->listing, new_entry});
    while (!changes_.empty()) {
      for (const Change& change : std::exchange(changes_, {})) VisitChange(change);
    }
    return is_pending_ ? MakePendingError() : OkStatus();
  }

 private:
  struct Change {
    ListingPtr old_listing;  // Of a directory, or of one of its shards.
    EntryPtr new_directory;
  };

  // Returns null for an error.
  template <typename Pointer>
  Pointer TakeResult(StatusOr<Pointer> result) {
    is_pending_ |= IsPending(result.status());
    return std::move(result).value_or(nullptr);
  }

  void VisitChange(const Change& change) {
    const std::vector<Shard>& new_shards = change.new_directory->listing->shards();
    for (const Shard& shard : change.old_listing->shards()) {
      if (std::ranges::count(new_shards, shard.catalog, &Shard::catalog) != 0) continue;
      if (ListingPtr listing = TakeResult(old_reader_.LoadShard(shard)))
        changes_.push_back({std::move(listing), change.new_directory});
    }
    for (const Entry& old_entry : change.old_listing->entries()) {
      EntryPtr new_entry = TakeResult(new_reader_.LookUp(*change.new_directory, old_entry.name));
      if (old_entry.is_directory() && new_entry != nullptr && new_entry->is_directory() &&
          *old_entry.listing != *new_entry->listing) {
        changes_.push_back({old_entry.listing, std::move(new_entry)});
      }
    }
  }

  const TreeReader old_reader_;
  const TreeReader new_reader_;
  std::vector<Change> changes_;
  bool is_pending_ = false;
};

// Shared by the attempts, which never overlap.
struct Renewal {
  std::set<ObjectRef> loaded_catalogs;
  uint64_t loaded_bytes = 0;
  std::promise<void> ended;
};

}  // namespace

void RenewCachedCatalogs(CatalogStore& catalogs, const ObjectRef& old_root,
                         const ObjectRef& new_root) {
  const auto renewal = std::make_shared<Renewal>();
  const std::future<void> ended = renewal->ended.get_future();
  const auto attempt = [&catalogs, renewal, old_root, new_root](const TreeReader& reader,
                                                                LoadContext& loads) {
    std::set<ObjectRef> pending_catalogs;  // A load is started once, however many names need it.
    const auto load = [&](const ObjectRef& catalog) -> StatusOr<std::string> {
      if (pending_catalogs.contains(catalog)) return MakePendingError();
      if (!renewal->loaded_catalogs.contains(catalog)) {
        if (renewal->loaded_bytes >= kMaxLoadedBytes) return CancelledError("over the limit");
        renewal->loaded_bytes += catalog.size;
        renewal->loaded_catalogs.insert(catalog);
      }
      const StatusOr<SharedBytes> bytes = catalogs.LoadObject(catalog, loads);
      if (IsPending(bytes.status())) pending_catalogs.insert(catalog);
      ZENITH_RETURN_IF_ERROR(bytes.status());
      return std::string(bytes->view);
    };
    return RenewalAttempt(catalogs.MakeCacheReader(loads), TreeReader(load, reader.cache()))
        .Run(old_root, new_root);
  };
  catalogs.RunOperation(FetchPriority::kDemand, attempt,
                        [renewal](const Status&) { renewal->ended.set_value(); });
  ended.wait_for(kMaxWaitTime);
}

}  // namespace zenith
