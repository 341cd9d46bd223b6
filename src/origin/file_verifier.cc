#include "origin/file_verifier.h"

#include <algorithm>
#include <set>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "format/wire_fields.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

using namespace origin_tuning;

bool HasSingleStoredExtent(const Entry& file) {
  return file.extents.size() == 1 && file.extents.front().block.has_value();
}

// Stands for the fact that the extents of `file` have its content hash.
IndexEntry MakeFileMarker(const Entry& file) {
  IndexEntry marker;
  ByteWriter writer;
  writer.WriteString("verified file");
  writer.WriteHash(file.content_hash);
  writer.WriteVarint(file.extents.size());
  for (const Extent& extent : file.extents) {
    writer.WriteVarint(extent.length);
    writer.WriteVarint(extent.block ? uint64_t{extent.block_offset} + 1 : 0);
    if (!extent.block) continue;
    WriteBlockRef(writer, *extent.block);
    marker.marker_owner = extent.block->pack;
  }
  for (const ExtentPageRef& page : file.extent_pages) {
    WriteObjectRef(writer, page.object);
    writer.WriteVarint(page.length);
    marker.marker_owner = page.object;
  }
  marker.hash = ComputeHash(writer.bytes());
  return marker;
}

void AppendShards(const Listing& listing, std::vector<Shard>& shards) {
  shards.insert(shards.end(), listing.shards().begin(), listing.shards().end());
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory()) AppendShards(*entry.listing, shards);
  }
}

}  // namespace

std::vector<const Entry*> ListFiles(const Listing& listing) {
  std::vector<const Entry*> files;
  for (const Entry& entry : listing.entries()) {
    if (entry.is_file()) files.push_back(&entry);
    if (entry.is_directory()) std::ranges::copy(ListFiles(*entry.listing), back_inserter(files));
  }
  return files;
}

std::vector<Shard> ListShards(const Listing& listing) {
  std::vector<Shard> shards;
  AppendShards(listing, shards);
  // Copies of a directory repeat its shards.
  std::ranges::sort(shards, {}, &Shard::catalog);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  shards.shrink_to_fit();
  return shards;
}

FileVerifier::~FileVerifier() { FlushToIndex(); }

Status FileVerifier::VerifyFile(const Entry& file) {
  if (stop_token_.stop_requested()) return CancelledError("verification was cancelled");
  Hash content_hash = file.size == 0 ? ComputeHash("") : Hash();
  if (HasSingleStoredExtent(file)) {
    if (IsIndexed({file.content_hash, file.extents.front()})) return OkStatus();
    LoadedExtent loaded{file.extents.front()};
    ZENITH_RETURN_IF_ERROR(LoadExtent(loaded, /*may_be_split=*/false));
    content_hash = loaded.content_hash;
    new_entries_.push_back({content_hash, loaded.extent});
  } else if (file.size > 0) {
    const IndexEntry marker = MakeFileMarker(file);
    if (storage_.index.HasMarker(marker.hash)) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(content_hash, HashLargeFile(file));
    if (content_hash == file.content_hash) new_entries_.push_back(marker);
  }
  if (content_hash == file.content_hash) return OkStatus();
  return DataLossError("its extents have content hash {}, not {}", content_hash, file.content_hash);
}

Status FileVerifier::IndexCommittedFile(const Entry& file) {
  if (!HasSingleStoredExtent(file)) return VerifyFile(file);
  const IndexEntry candidate{file.content_hash, file.extents.front()};
  if (!IsIndexed(candidate)) new_entries_.push_back(candidate);
  return OkStatus();
}

std::string_view FileVerifier::LoadedExtent::GetContent() const {
  return std::string_view(*block_content).substr(extent.block_offset, extent.length);
}

bool FileVerifier::IsIndexed(const IndexEntry& candidate) const {
  const std::vector<Extent> copies = storage_.index.FindExtents(candidate.hash);
  return std::ranges::find(copies, candidate.extent) != copies.end();
}

// Safe to call from several threads.
Status FileVerifier::LoadExtent(LoadedExtent& loaded, bool may_be_split) {
  static Counter& verified_bytes =
      GetCounter("zenith_origin_verified_bytes_total", "Content decompressed for verification.");
  if (!loaded.extent.block) return OkStatus();
  const BlockRef& block = *loaded.extent.block;
  // The key is the whole reference: a block's hash does not vouch for its pack or its offset.
  ByteWriter key;
  WriteBlockRef(key, block);
  const bool is_split = may_be_split && loaded.extent.length < block.content_size;
  BlockCache& cache = is_split ? split_blocks_ : blocks_;
  loaded.block_content = cache.Find(key.bytes()).value_or(nullptr);
  if (loaded.block_content == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(
        const std::string stored,
        storage_.objects.ReadRange(block.pack.hash, block.pack_offset, block.stored_size));
    ZENITH_ASSIGN_OR_RETURN(std::string content, DecodeBlock(block, stored));
    loaded.block_content = std::make_shared<const std::string>(std::move(content));
    if (is_split) loaded.block_content_hash = ComputeHash(*loaded.block_content);
    cache.Insert(key.bytes(), loaded.block_content, block.content_size);
    verified_bytes.Increment(block.content_size);
  }
  loaded.content_hash = ComputeHash(loaded.GetContent());
  return OkStatus();
}

Status FileVerifier::HashExtents(std::span<const LoadedExtent> extents, Hasher& hasher) const {
  static const std::string kZeros(64 * kKiB, '\0');
  for (const LoadedExtent& loaded : extents) {
    if (loaded.block_content != nullptr) {
      hasher.Update(loaded.GetContent());
      continue;
    }
    for (uint64_t done = 0; done < loaded.extent.length; done += kZeros.size()) {
      if (stop_token_.stop_requested()) return CancelledError("verification was cancelled");
      hasher.Update(std::string_view(kZeros).substr(0, loaded.extent.length - done));
    }
  }
  return OkStatus();
}

StatusOr<Hash> FileVerifier::HashLargeFile(const Entry& file) {
  const int thread_count = file.size >= kMinParallelFileBytes ? kLargeFileThreadCount : 1;
  Hasher hasher;
  std::vector<LoadedExtent> previous_window;
  auto next_page = file.extent_pages.begin();
  uint64_t page_end = file.extent_pages.empty() ? file.size : 0;
  for (uint64_t offset = 0; offset < file.size;) {
    // A window stays within one extent page, which bounds the number of its extents.
    while (page_end <= offset) page_end += next_page++->length;
    if (stop_token_.stop_requested()) return CancelledError("verification was cancelled");
    ZENITH_ASSIGN_OR_RETURN(
        const std::vector<FileExtent> extents,
        storage_.reader.GetExtents(file, offset,
                                   std::min(kVerificationWindowBytes, page_end - offset)));
    std::vector<LoadedExtent> window;
    std::set<BlockRef> window_blocks;
    for (uint64_t loaded_bytes = 0; const FileExtent& next : extents) {
      window.push_back({next.extent});
      offset += next.extent.length;
      if (next.extent.block && window_blocks.insert(*next.extent.block).second) {
        loaded_bytes += next.extent.block->content_size;
      }
      if (loaded_bytes >= kVerificationWindowBytes) break;
    }
    // Task 0 hashes the previous window while the others load this one.
    ZENITH_RETURN_IF_ERROR(RunInParallel(window.size() + 1, thread_count, [&](size_t task) {
      return task == 0 ? HashExtents(previous_window, hasher)
                       : LoadExtent(window[task - 1], /*may_be_split=*/true);
    }));
    for (const LoadedExtent& loaded : window) {
      const IndexEntry candidate{loaded.content_hash, loaded.extent};
      if (loaded.extent.block && !IsIndexed(candidate)) new_entries_.push_back(candidate);
      if (!loaded.block_content_hash) continue;
      // Publishers look up a chunk by its whole content, also if start blocks replace parts of it.
      const BlockRef& block = *loaded.extent.block;
      const IndexEntry whole_block{*loaded.block_content_hash, {block, 0, block.content_size}};
      if (!IsIndexed(whole_block)) new_entries_.push_back(whole_block);
    }
    if (new_entries_.size() >= kMaxBufferedEntryCount) FlushToIndex();
    previous_window = std::move(window);
  }
  ZENITH_RETURN_IF_ERROR(HashExtents(previous_window, hasher));
  return hasher.Finish();
}

void FileVerifier::FlushToIndex() { storage_.index.AddEntries(std::exchange(new_entries_, {})); }

}  // namespace zenith
