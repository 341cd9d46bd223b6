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

// A group of preloaded files has this many blocks, and is followed by its checkpoint.
constexpr size_t kBlocksPerGroup = 6;
// Preloading turns the hit rate into an estimate, so that is first measured on this many bytes.
constexpr uint64_t kMinHitBytesForPreloading = 4 * kMiB;

// Appends a step for the start of each file in `listing`. `prefix` is empty or ends with a slash.
// Returns false if a catalog is not cached.
bool ListFiles(const TreeReader& reader, const ListingPtr& listing, const std::string& prefix,
               bool is_recursive, std::vector<PrefetchStep>& steps) {
  bool is_complete = true;
  for (const Shard& shard : listing->shards()) {
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    is_complete &= child.ok() && ListFiles(reader, *child, prefix, is_recursive, steps);
  }
  for (const Entry& entry : listing->entries()) {
    if (entry.is_directory() && is_recursive) {
      is_complete &= ListFiles(reader, entry.listing, prefix + entry.name + "/", true, steps);
    }
    if (entry.extents.empty()) continue;
    steps.push_back({PrefetchStep::Kind::kRange, prefix + entry.name, EntryPtr(listing, &entry), 0,
                     std::min(entry.size, kMaxBytesPerFile)});
  }
  return is_complete;
}

void VisitBlocks(const PrefetchStep& step, absl::FunctionRef<void(const BlockRef&)> visit) {
  uint64_t offset = 0;
  for (const Extent& extent : step.entry->extents) {
    if (offset >= step.length) return;
    if (extent.block) visit(*extent.block);
    offset += extent.length;
  }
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
  std::string prefix;
  for (const std::string& name : std::span(event.path).first(depth)) prefix += name + "/";
  std::vector<PrefetchStep> steps;
  if (!ListFiles(context_.non_blocking_reader, directory->listing, prefix, is_recursive, steps)) {
    return false;
  }
  for (const PrefetchStep& step : steps) VisitBlocks(step, add_block);
  uint64_t stored_bytes = 0;
  uint64_t content_bytes = 0;
  for (const BlockRef& block : blocks) {
    stored_bytes += block.stored_size;
    content_bytes += block.content_size;
  }
  if (!budget_.TrySpend(stored_bytes)) return false;
  for (const BlockRef& block : blocks) blocks_.Insert(block.hash);
  if (context_.may_preload && context_.executor.CanFillPageCache() &&
      budget_.IsTrusted(kMinHitBytesForPreloading)) {
    PreloadFiles(std::move(steps), std::move(hashes));
  } else {
    context_.prefetcher.PrefetchBlocks(std::move(blocks), content_bytes <= kMaxDecodedBytes);
  }
  return true;
}

void DirectoryReadAhead::PreloadFiles(std::vector<PrefetchStep> steps,
                                      absl::flat_hash_set<Hash> new_blocks) {
  Group group;
  for (PrefetchStep& step : steps) {
    // ReadAhead must see the start of a larger file.
    step.is_checkpoint = group.blocks.size() >= kBlocksPerGroup || step.length < step.entry->size ||
                         &step == &steps.back();
    VisitBlocks(step, [&](const BlockRef& block) {
      if (new_blocks.erase(block.hash) > 0) group.blocks.push_back(block);
    });
    if (!step.is_checkpoint) {
      group.steps.push_back({step.path, step.length, 0, step.length});
      continue;
    }
    groups_by_checkpoint_.Insert(step.path, std::exchange(group, {}));
  }
  context_.executor.Submit(context_.job,
                           {context_.tree, PrefetchDepth::kPageCache, std::move(steps)});
}

DirectoryReadAhead::Group DirectoryReadAhead::TakeGroup(const std::string& checkpoint_path) {
  Group* group = groups_by_checkpoint_.Find(checkpoint_path);
  return group == nullptr ? Group() : std::exchange(*group, {});
}

}  // namespace zenith
