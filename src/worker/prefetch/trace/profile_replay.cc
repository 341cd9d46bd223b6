#include "worker/prefetch/trace/profile_replay.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr uint64_t kInitialBlockLookaheadBytes = 16 * kMiB;
constexpr uint64_t kMaxBlockLookaheadBytes = 128 * kMiB;
// The pack lookahead must exceed the WAN's bandwidth-delay product: 125 MB at 10 Gbit/s, 100 ms.
constexpr SpeculationBudget::Limits kPackBudget{
    .initial_bytes = 128 * kMiB, .waste_ratio = 2, .max_credit_bytes = kGiB};
constexpr uint64_t kDecodeLookaheadBytes = 6 * kMiB;
constexpr size_t kMaxDecodeLookaheadBlocks = 128;
constexpr size_t kMinDecodeBatch = 12;
constexpr uint64_t kMinBatchBytes = 2 * kMiB;
constexpr size_t kMaxBlockCount = 131072;
// The catalogs of this many ranges are fetched at once. They must fit the catalog cache.
constexpr size_t kResolutionWindow = 16384;
constexpr size_t kMaxPieceExtents = 8;
// Only a run of zeros is longer.
constexpr uint64_t kMaxPieceBytes = kMaxPieceExtents * kMaxBlockContentBytes;
// Pieces are appended in batches, so that adjacent blocks can share a request.
constexpr size_t kPieceBatchSize = 1024;
constexpr int kMaxCatalogDepth = 64;
constexpr size_t kMaxUnorderedPackCount = 32;

size_t HashPath(std::string_view path) { return std::hash<std::string>()(MaskVersions(path)); }

}  // namespace

ProfileReplay::ProfileReplay(const SpeculationContext& context, const ObjectRef& root,
                             TreePath release)
    : context_(context),
      root_(root),
      release_(std::move(release)),
      block_sequence_(
          {.initial_bytes = kInitialBlockLookaheadBytes,
           .waste_ratio = 1,
           .max_credit_bytes = std::min(kMaxBlockLookaheadBytes, context.max_lookahead_bytes)}),
      pack_sequence_(kPackBudget) {}

void ProfileReplay::SetProfile(const Profile& profile) {
  absl::flat_hash_set<size_t> hashes;
  size_t first_hash = 0;
  for (const ProfileRange& range : profile) {
    const size_t hash = HashPath(JoinProfilePath(release_, range.path).value_or(""));
    if (hashes.empty()) first_hash = hash;
    hashes.insert(hash);
  }
  const std::lock_guard lock(mutex_);
  first_path_hash_ = first_hash;
  path_hashes_ = std::move(hashes);
}

bool ProfileReplay::Matches(std::span<const std::string> recent_paths) const {
  const std::lock_guard lock(mutex_);
  int match_count = 0;
  for (const std::string& path : recent_paths) {
    const size_t hash = HashPath(path);
    if (path_hashes_.contains(hash)) match_count += hash == first_path_hash_ ? 2 : 1;
  }
  return match_count >= 2;
}

size_t ProfileReplay::CountItems() const {
  const std::lock_guard lock(mutex_);
  return path_hashes_.size() / 8 + segments_.range_count() / 4 + blocks_.size();
}

Status ProfileReplay::ResolveRange(ProfileResolver& resolver, const TreeReader& reader,
                                   const ProfileRange& range, std::vector<Piece>& pieces) const {
  ZENITH_ASSIGN_OR_RETURN(const auto resolved, resolver.Resolve(reader, range));
  if (!resolved) return OkStatus();
  const uint64_t length = std::min(resolved->length, 16 * kGiB);
  ZENITH_ASSIGN_OR_RETURN(const auto extents,
                          reader.GetExtents(*resolved->file, resolved->offset, length));
  for (size_t index = 0; index < extents.size(); index += kMaxPieceExtents) {
    const auto part =
        std::span(extents).subspan(index, std::min(kMaxPieceExtents, extents.size() - index));
    const uint64_t begin = std::max(resolved->offset, part.front().file_offset);
    const uint64_t end =
        std::min(resolved->offset + length, part.back().file_offset + part.back().extent.length);
    pieces.push_back(
        {resolved->path, begin, std::min(end - begin, kMaxPieceBytes), ListBlocks(part)});
  }
  return OkStatus();
}

// An attempt to resolve a path starts the fetch of its next catalog, so each level of the tree
// takes one round trip for all paths together. The packs that are known already keep the WAN busy
// meanwhile.
void ProfileReplay::LookAhead(ProfileResolver& resolver, const Profile& profile, size_t index,
                              Lookahead& lookahead) {
  lookahead.end_index = std::max(lookahead.end_index, index + 1);
  while (lookahead.end_index < std::min(profile.size(), index + kResolutionWindow)) {
    lookahead.blocked_indexes.push_back(lookahead.end_index++);
  }
  std::vector<Piece> pieces;
  std::erase_if(lookahead.blocked_indexes, [&](size_t later) {
    if (pieces.size() > kResolutionWindow) pieces.resize(kResolutionWindow);
    return later <= index ||
           !IsPending(ResolveRange(resolver, context_.non_blocking_reader, profile[later], pieces));
  });
  const std::lock_guard lock(mutex_);
  for (const Piece& piece : pieces) {
    for (const BlockRef& block : piece.blocks) {
      if (packs_.size() >= kMaxUnorderedPackCount) break;
      if (context_.blocks.Locate(block) == BlockStore::Location::kAbsent) AppendPack(block.pack);
    }
  }
  RequestDueItems();
}

void ProfileReplay::AppendPack(const ObjectRef& pack) {
  if (pack_sequence_.Append(pack.hash, pack.size)) packs_.push_back(pack);
}

void ProfileReplay::Run(const Profile& profile) {
  const auto set_resolving = [this](bool is_resolving) {
    const std::lock_guard lock(mutex_);
    is_resolving_ = is_resolving;
  };
  set_resolving(true);
  ProfileResolver resolver(root_, release_);
  Lookahead lookahead;
  std::vector<Piece> pieces;
  for (size_t index = 0; index < profile.size(); ++index) {
    Status status = ResolveRange(resolver, context_.non_blocking_reader, profile[index], pieces);
    if (pieces.size() >= kPieceBatchSize || !status.ok()) {
      if (!AppendPieces(std::exchange(pieces, {}))) break;
    }
    for (int depth = 0; IsPending(status) && depth < kMaxCatalogDepth; ++depth) {
      LookAhead(resolver, profile, index, lookahead);
      // Waits for one catalog only, so that the later paths advance in step with this one.
      bool has_waited = false;
      const TreeReader reader(
          [&](const ObjectRef& object) -> StatusOr<std::string> {
            if (std::exchange(has_waited, true)) return MakePendingError();
            return context_.catalogs.WaitForObject(object);
          },
          context_.blocking_reader.cache());
      status = ResolveRange(resolver, reader, profile[index], pieces);
    }
    if (!status.ok() && !IsPending(status)) break;
  }
  AppendPieces(pieces);
  set_resolving(false);
}

bool ProfileReplay::AppendPieces(std::span<const Piece> pieces) {
  const std::lock_guard lock(mutex_);
  for (const Piece& piece : pieces) {
    const size_t first_index = blocks_.size();
    if (first_index >= kMaxBlockCount) break;
    for (const BlockRef& block : piece.blocks) {
      const bool is_absent = context_.blocks.Locate(block) == BlockStore::Location::kAbsent;
      if (!block_sequence_.Append(block.hash, is_absent ? block.stored_size : 0)) continue;
      blocks_.push_back(block);
      is_decoded_.push_back(false);
      if (is_absent) AppendPack(block.pack);
    }
    if (context_.preloads.IsEnabled() && segments_.range_count() < kMaxProfileRanges) {
      segments_.AppendRange(piece.path, piece.offset, piece.length, {first_index, blocks_.size()});
    }
  }
  RequestDueItems();
  return blocks_.size() < kMaxBlockCount;
}

void ProfileReplay::RequestDueItems() {
  std::vector<ObjectRef> packs;
  for (const size_t index : pack_sequence_.TakeDueItems(0)) packs.push_back(packs_[index]);
  context_.prefetcher.HintPacks(packs);
  std::vector<BlockRef> blocks;
  const uint64_t min_batch_bytes = std::min(kMinBatchBytes, context_.max_lookahead_bytes / 2);
  for (const size_t index : block_sequence_.TakeDueItems(min_batch_bytes)) {
    blocks.push_back(blocks_[index]);
    if (blocks.size() < kMaxDecodeLookaheadBlocks) continue;
    context_.prefetcher.PrefetchBlocks(std::exchange(blocks, {}), false);
  }
  context_.prefetcher.PrefetchBlocks(std::move(blocks), false);
  segments_.SubmitDueRanges(root_, blocks_, context_.preloads);
}

void ProfileReplay::DecodeAfter(size_t block_index) {
  std::vector<size_t> indexes;
  const size_t end_index = std::min(blocks_.size(), block_index + kMaxDecodeLookaheadBlocks);
  uint64_t lookahead_bytes = 0;
  for (size_t index = block_index + 1; index < end_index && lookahead_bytes < kDecodeLookaheadBytes;
       ++index) {
    const BlockRef& block = blocks_[index];
    lookahead_bytes += block.content_size;
    if (is_decoded_[index] || context_.blocks.Locate(block) != BlockStore::Location::kLocal) {
      continue;
    }
    indexes.push_back(index);
  }
  // Waking a decoder for each block would cost nearly as much as it saves.
  if (indexes.size() < kMinDecodeBatch &&
      (indexes.empty() || indexes[0] > block_index + kMinDecodeBatch)) {
    return;
  }
  std::vector<BlockRef> blocks;
  for (const size_t index : indexes) {
    is_decoded_[index] = true;
    blocks.push_back(blocks_[index]);
  }
  context_.prefetcher.PrefetchBlocks(std::move(blocks), true);
}

std::optional<size_t> ProfileReplay::RecordUse(const BlockRef& block) {
  const std::optional<size_t> index = block_sequence_.RecordUse(block.hash);
  if (!index) return std::nullopt;
  pack_sequence_.RecordUse(block.pack.hash);
  is_decoded_[*index] = true;
  return index;
}

bool ProfileReplay::HandleRead(const ReadEvent& event) {
  const std::lock_guard lock(mutex_);
  std::optional<size_t> last_index;
  for (const BlockRef& block : event.new_blocks) {
    if (const std::optional<size_t> index = RecordUse(block))
      last_index = std::max(last_index, index);
  }
  if (!last_index) {
    return is_resolving_ && path_hashes_.contains(HashPath(FormatTreePath(event.path).substr(1)));
  }
  const auto [begin, end] = segments_.RecordRead(*last_index);
  for (size_t index = begin; index < end; ++index) RecordUse(blocks_[index]);
  if (!context_.preloads.IsEnabled()) DecodeAfter(*last_index);
  RequestDueItems();
  return true;
}

}  // namespace zenith
