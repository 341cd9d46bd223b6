#include "catalog/shard_prefetcher.h"

#include <algorithm>
#include <memory>

#include "catalog/tuning.h"

namespace zenith {

using namespace catalog_tuning;

ShardPrefetcher::ShardPrefetcher(const TreeReader& reader, const Listing& listing)
    : reader_(reader), pool_("prefetch", kShardPrefetchCount, kShardPrefetchCount) {
  AddShards(listing);
}

Status ShardPrefetcher::PrepareShard(const Shard& shard) {
  while (!upcoming_shards_.empty() && upcoming_shards_.front().shard != shard) {
    upcoming_shards_.pop_front();
  }
  if (!upcoming_shards_.empty()) {
    StartLoads();
    if (const auto& loaded = upcoming_shards_.front().loaded; loaded.valid()) loaded.wait();
    upcoming_shards_.pop_front();
  }
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader_.LoadShard(shard));
  AddShards(*listing);
  // The common shards are known only after the other tree has entered its corresponding shard.
  if (other_tree_ == nullptr) StartLoads();
  return OkStatus();
}

void ShardPrefetcher::AddShards(const Listing& listing) {
  std::for_each(listing.shards().rbegin(), listing.shards().rend(), [this](const Shard& shard) {
    upcoming_shards_.push_front({.shard = shard});
    found_catalogs_.insert(shard.catalog.hash);
  });
  std::for_each(listing.entries().rbegin(), listing.entries().rend(), [this](const Entry& entry) {
    if (entry.is_directory()) AddShards(*entry.listing);
  });
}

void ShardPrefetcher::StartLoads() {
  int load_count = 0;
  for (UpcomingShard& upcoming : upcoming_shards_) {
    const Hash& hash = upcoming.shard.catalog.hash;
    if (other_tree_ != nullptr && other_tree_->found_catalogs_.contains(hash)) continue;
    if (++load_count > kShardPrefetchCount) return;
    if (upcoming.loaded.valid()) continue;
    auto loaded = std::make_shared<std::promise<void>>();
    upcoming.loaded = loaded->get_future();
    pool_.Submit([this, loaded, shard = upcoming.shard] {
      reader_.LoadShard(shard).IgnoreError();  // The walk repeats a failed load that it needs.
      loaded->set_value();
    });
  }
}

}  // namespace zenith
