#include "worker/prefetch/heuristics/directory_read_ahead.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {
namespace {

constexpr SpeculationBudget::Limits kBudget{.initial_bytes = 3 * kMiB / 2,
                                            .waste_ratio = 0.02,
                                            .trusted_hit_rate = 0.72,
                                            .max_bytes = 64 * kMiB};
constexpr uint64_t kMaxEntryCount = 4096;
// In bytes of content. ReadAhead takes over inside a larger file.
constexpr uint64_t kMaxBytesPerFile = kMiB;
constexpr uint64_t kMaxDecodedBytes = 32 * kMiB;

// Calls `visit` for the leading blocks of the files in `listing`. Returns false if a catalog is not
// cached.
bool VisitBlocks(const TreeReader& reader, const Listing& listing, bool is_recursive,
                 absl::FunctionRef<void(const BlockRef&)> visit) {
  bool is_complete = true;
  for (const Shard& shard : listing.shards()) {
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    is_complete &= child.ok() && VisitBlocks(reader, **child, is_recursive, visit);
  }
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory() && is_recursive) {
      is_complete &= VisitBlocks(reader, *entry.listing, true, visit);
    }
    uint64_t offset = 0;
    for (auto extent = entry.extents.begin();
         extent != entry.extents.end() && offset < kMaxBytesPerFile; offset += extent++->length) {
      if (extent->block) visit(*extent->block);
    }
  }
  return is_complete;
}

}  // namespace

DirectoryReadAhead::DirectoryReadAhead(const HeuristicContext& context)
    : context_(context), budget_(kBudget.CapAt(context.max_lookahead_bytes)) {}

void DirectoryReadAhead::HandleRead(const ReadEvent& event) {
  for (const BlockRef& block : event.new_blocks) {
    budget_.RecordUse(block.stored_size, !blocks_.Insert(block.hash));
  }
  if (!event.is_first_read) return;
  std::vector<size_t> keys = {event.root.hash.GetPrefix()};
  for (size_t depth = 1; depth < event.path.size(); ++depth) {
    keys.push_back(absl::HashOf(keys.back(), event.path[depth - 1]));
  }
  // The job has been in another child of the deepest directory that it knows already.
  std::optional<size_t> known_depth;
  for (size_t depth = 0; depth < keys.size(); ++depth) {
    if (directories_.Insert(keys[depth])) continue;
    if (directories_.Find(keys[depth])->is_subtree_requested) return;
    known_depth = depth;
  }
  if (!event.is_in_job) return;
  const size_t own_depth = keys.size() - 1;
  if (DirectoryState* own = directories_.Find(keys[own_depth]);
      own != nullptr && !std::exchange(own->are_files_requested, true)) {
    TryPrefetch(event, own_depth, false);
    if (DirectoryState* known = known_depth ? directories_.Find(keys[*known_depth]) : nullptr) {
      known->is_subtree_requested = TryPrefetch(event, *known_depth, true);
    }
  }
}

bool DirectoryReadAhead::TryPrefetch(const ReadEvent& event, size_t depth, bool is_recursive) {
  const EntryPtr directory =
      FindEntry(context_.non_blocking_reader, event.root, std::span(event.path).first(depth));
  if (directory == nullptr) return false;
  const Listing& listing = *directory->listing;
  const uint64_t entry_count = is_recursive ? listing.counts().entry_count : listing.name_count();
  // Walking, and fetching catalogs, is pointless if even the smallest files would exceed the
  // budget.
  if (entry_count > std::min(kMaxEntryCount, budget_.available_bytes() / kKiB)) return false;
  std::vector<BlockRef> blocks;
  absl::flat_hash_set<Hash> hashes;
  const auto add_block = [&](const BlockRef& block) {
    if (!blocks_.Contains(block.hash) && hashes.insert(block.hash).second) blocks.push_back(block);
  };
  if (!VisitBlocks(context_.non_blocking_reader, listing, is_recursive, add_block)) return false;
  uint64_t stored_bytes = 0;
  uint64_t content_bytes = 0;
  for (const BlockRef& block : blocks) {
    stored_bytes += block.stored_size;
    content_bytes += block.content_size;
  }
  if (!budget_.TrySpend(stored_bytes)) return false;
  for (const BlockRef& block : blocks) blocks_.Insert(block.hash);
  context_.prefetcher.PrefetchBlocks(std::move(blocks), content_bytes <= kMaxDecodedBytes);
  return true;
}

}  // namespace zenith
