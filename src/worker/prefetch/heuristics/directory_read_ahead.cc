#include "worker/prefetch/heuristics/directory_read_ahead.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "worker/prefetch/tree_walk.h"

namespace zenith {
namespace {

constexpr SpeculationBudget::Limits kBudget{.initial_bytes = 3 * kMiB / 2,
                                            .waste_ratio = 0.02,
                                            .trusted_hit_rate = 0.72,
                                            .max_credit_bytes = 64 * kMiB};
// Preloading turns the hit rate into an estimate, so that is first measured on this many bytes.
constexpr uint64_t kMinHitBytesForPreloading = 4 * kMiB;
constexpr uint64_t kMaxEntryCount = 4096;
// In bytes of content. ReadAhead takes over inside a larger file.
constexpr uint64_t kMaxBytesPerFile = kMiB;
constexpr uint64_t kMaxDecodedBytes = 32 * kMiB;

// Calls `visit` for the leading extents, except runs of zeros, of the files in `listing`. It also
// gets the path of their directory, which starts with `prefix` and ends with a slash. Returns false
// if a catalog is not cached.
bool VisitExtents(
    const TreeReader& reader, const Listing& listing, const std::string& prefix, bool is_recursive,
    absl::FunctionRef<void(const std::string&, const Entry&, const FileExtent&)> visit) {
  bool is_complete = true;
  for (const Shard& shard : listing.shards()) {
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    is_complete &= child.ok() && VisitExtents(reader, **child, prefix, is_recursive, visit);
  }
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory() && is_recursive) {
      is_complete &= VisitExtents(reader, *entry.listing, prefix + entry.name + "/", true, visit);
    }
    uint64_t offset = 0;
    for (auto extent = entry.extents.begin();
         extent != entry.extents.end() && offset < kMaxBytesPerFile; offset += extent++->length) {
      if (extent->block) visit(prefix, entry, {offset, *extent});
    }
  }
  return is_complete;
}

}  // namespace

DirectoryReadAhead::DirectoryReadAhead(const SpeculationContext& context, PreloadSampler& sampler)
    : context_(context),
      sampler_(sampler),
      budget_(kBudget.CapCredit(context.max_lookahead_bytes)) {}

void DirectoryReadAhead::Reset() {
  budget_.Reset();
  directories_.Clear();
  blocks_.Clear();
}

void DirectoryReadAhead::HandleRead(const ReadEvent& event) {
  for (const BlockRef& block : event.ListUsedBlocks()) {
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
  // credit.
  if (entry_count > std::min(kMaxEntryCount, budget_.credit_bytes() / kKiB)) return false;
  std::vector<BlockRef> blocks;
  absl::flat_hash_set<Hash> hashes;
  const auto add_block = [&](const std::string&, const Entry&, const FileExtent& item) {
    const BlockRef& block = *item.extent.block;
    if (!blocks_.Contains(block.hash) && hashes.insert(block.hash).second) blocks.push_back(block);
  };
  if (!VisitExtents(context_.non_blocking_reader, listing, "", is_recursive, add_block))
    return false;
  uint64_t stored_bytes = 0;
  uint64_t content_bytes = 0;
  for (const BlockRef& block : blocks) {
    stored_bytes += block.stored_size;
    content_bytes += block.content_size;
  }
  if (!budget_.TrySpend(stored_bytes)) return false;
  for (const BlockRef& block : blocks) blocks_.Insert(block.hash);
  context_.prefetcher.PrefetchBlocks(std::move(blocks), content_bytes <= kMaxDecodedBytes);
  if (!context_.preloads.IsEnabled() || !budget_.IsTrusted(kMinHitBytesForPreloading)) return true;
  const auto add_extent = [&](const std::string& prefix, const Entry& file,
                              const FileExtent& item) {
    if (hashes.contains(item.extent.block->hash))
      sampler_.AddExtent(prefix + file.name, file, item);
  };
  std::string prefix;
  for (const std::string& name : std::span(event.path).first(depth)) prefix += name + "/";
  VisitExtents(context_.non_blocking_reader, listing, prefix, is_recursive, add_extent);
  sampler_.Submit(event.root);
  return true;
}

}  // namespace zenith
