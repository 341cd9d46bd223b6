#include "publish/shard_prefetcher.h"

#include <algorithm>
#include <memory>

namespace zenith {
namespace {

constexpr int kPrefetchCount = 16;

}  // namespace

ShardPrefetcher::ShardPrefetcher(const TreeReader& reader, const Listing& listing)
    : reader_(reader), pool_("prefetch", kPrefetchCount, kPrefetchCount) {
  AddShards(listing);
}

Status ShardPrefetcher::PrepareShard(const Shard& shard) {
  while (!upcoming_shards_.empty() && upcoming_shards_.front().shard != shard) {
    upcoming_shards_.pop_front();
  }
  if (!upcoming_shards_.empty()) {
    StartLoads();
    upcoming_shards_.front().loaded.wait();
    upcoming_shards_.pop_front();
  }
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader_.LoadShard(shard));
  AddShards(*listing);
  StartLoads();
  return OkStatus();
}

void ShardPrefetcher::AddShards(const Listing& listing) {
  std::for_each(listing.shards().rbegin(), listing.shards().rend(),
                [this](const Shard& shard) { upcoming_shards_.push_front({.shard = shard}); });
  std::for_each(listing.entries().rbegin(), listing.entries().rend(), [this](const Entry& entry) {
    if (entry.is_directory()) AddShards(*entry.listing);
  });
}

void ShardPrefetcher::StartLoads() {
  const size_t count = std::min<size_t>(upcoming_shards_.size(), kPrefetchCount);
  for (size_t index = 0; index < count; ++index) {
    UpcomingShard& upcoming = upcoming_shards_[index];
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
