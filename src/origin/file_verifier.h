// Checks files against their stored content, and feeds the deduplication index with the results.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/lru_cache.h"
#include "catalog/tree_reader.h"
#include "origin/content_index.h"
#include "store/object_store.h"

namespace zenith {

// What verification reads and writes. Every part is thread-safe and outlives its users.
struct ContentStorage {
  ObjectStore& objects;
  const TreeReader& reader;
  ContentIndex& index;
};

// Returns the files of `listing` and of the directories inlined below it, in depth-first order.
std::vector<const Entry*> ListFiles(const Listing& listing);
// Returns the distinct shards of `listing` and of the directories inlined below it.
std::vector<Shard> ListShards(const Listing& listing);

// Only content that this class has hashed itself enters the index, so no publisher can make the
// index lie to another. A file that the index already vouches for is not read. Memory is about
// 20 MiB at most, and 64 MiB more for start blocks, whatever the size of a file. Not thread-safe.
class FileVerifier {
 public:
  FileVerifier(const ContentStorage& storage, std::stop_token stop_token)
      : storage_(storage), stop_token_(std::move(stop_token)) {}
  // Adds what was verified to the index.
  ~FileVerifier();

  // Checks that every block of `file` has its hash and size, and that the extents together have
  // its content hash. A mismatch is kDataLoss. Does not check that the packs are still present.
  Status VerifyFile(const Entry& file);

  // Indexes a file of a committed revision. Reads it only if it has several extents, because the
  // catalog holds no hashes of those.
  Status IndexCommittedFile(const Entry& file);

 private:
  struct LoadedExtent {
    Extent extent;
    std::shared_ptr<const std::string> block_content;  // Null for zeros.
    Hash content_hash;
    std::optional<Hash> block_content_hash;  // Set if the whole block is to be indexed too.
    std::string_view GetContent() const;
  };

  bool IsIndexed(const IndexEntry& candidate) const;
  Status LoadExtent(LoadedExtent& loaded, bool may_be_split);
  Status HashExtents(std::span<const LoadedExtent> extents, Hasher& hasher) const;
  // Returns the hash of the whole content, and indexes the extents.
  StatusOr<Hash> HashLargeFile(const Entry& file);
  void FlushToIndex();

  const ContentStorage storage_;
  const std::stop_token stop_token_;
  using BlockCache = LruCache<std::string, std::shared_ptr<const std::string>>;
  BlockCache blocks_{2 * kMiB};
  // A file alternates between its start blocks, because those are in reading order.
  BlockCache split_blocks_{64 * kMiB};
  std::vector<IndexEntry> new_entries_;
};

}  // namespace zenith
