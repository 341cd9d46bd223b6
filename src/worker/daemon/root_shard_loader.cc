#include "worker/daemon/root_shard_loader.h"

#include "worker/content/block_store.h"

namespace zenith {
namespace {

// Bounds the traffic of a cache that cannot keep the shards.
constexpr std::chrono::minutes kCheckInterval{5};

// Returns false if a listing of shards is not in memory yet.
bool StartShardLoads(const Client& client, const TreeReader& reader, const Listing& listing) {
  bool is_complete = true;
  for (const Shard& shard : listing.shards()) {
    if (shard.level == 0 && client.IsCached(MakeWholeObjectBlock(shard.catalog))) continue;
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    if (shard.level > 0) is_complete &= child.ok() && StartShardLoads(client, reader, **child);
  }
  return is_complete;
}

}  // namespace

void RootShardLoader::StartLoads(const Revision& live_revision) {
  const MutexLock lock(mutex_);
  const MonotonicTime now = GetMonotonicTime();
  if ((live_revision.root == last_root_ && now < next_check_time_) || !client_.IsOnline()) return;
  const auto loads = LoadContext::Create(FetchPriority::kSpeculative);
  const TreeReader reader = client_.MakeReader(*loads);
  const StatusOr<EntryPtr> root = reader.LoadRoot(live_revision.root);
  if (!root.ok()) return;
  const Listing& listing = *(*root)->listing;
  if (listing.name_count() <= kMaxNameCount && !StartShardLoads(client_, reader, listing)) return;
  last_root_ = live_revision.root;
  next_check_time_ = now + kCheckInterval;
}

}  // namespace zenith
