// The in-memory form of catalogs. docs/format.md describes the stored form.
//
// A directory holds a Listing: either its entries, stored inline in the same catalog, or shards
// that refer to other catalogs. One shard is a nested catalog; several are a split directory.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/block.h"
#include "format/entry_metadata.h"
#include "format/object_ref.h"

namespace zenith {

inline constexpr uint64_t kMaxFileBytes = (uint64_t{1} << 63) - 1;
inline constexpr uint32_t kMaxShardLevel = 8;

enum class EntryType : uint8_t { kFile = 0, kDirectory = 1, kSymlink = 2 };

struct Timestamp {
  // `unix_nanoseconds` must not be negative.
  static Timestamp FromUnixNanoseconds(int64_t unix_nanoseconds) {
    return {unix_nanoseconds / 1'000'000'000,
            static_cast<uint32_t>(unix_nanoseconds % 1'000'000'000)};
  }

  int64_t seconds = 0;       // Since 1970, possibly negative.
  uint32_t nanoseconds = 0;  // Below 1,000,000,000.

  friend auto operator<=>(const Timestamp&, const Timestamp&) = default;
};

// `length` bytes of a file: those at `block_offset` in the content of `block`, or zeros.
struct Extent {
  std::optional<BlockRef> block;
  uint32_t block_offset = 0;
  uint64_t length = 0;  // Never 0.

  friend bool operator==(const Extent&, const Extent&) = default;
};

// An object that holds the extents of `length` consecutive bytes of a file.
struct ExtentPageRef {
  ObjectRef object;
  uint64_t length = 0;

  friend bool operator==(const ExtentPageRef&, const ExtentPageRef&) = default;
};

// Totals over a listing and everything below it. Sums saturate.
struct SubtreeCounts {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;  // Sizes of regular files.

  SubtreeCounts& operator+=(const SubtreeCounts& other);
  friend bool operator==(const SubtreeCounts&, const SubtreeCounts&) = default;
};

// Refers to the catalog whose top listing holds a directory's names from first_name to last_name.
struct Shard {
  ObjectRef catalog;
  uint32_t level = 0;  // 0 if that listing holds entries, else one more than its shards' level.
  std::string first_name;
  std::string last_name;
  uint64_t name_count = 0;  // Direct children only. Never 0.
  SubtreeCounts counts;

  friend bool operator==(const Shard&, const Shard&) = default;
};

class Listing;
using ListingPtr = std::shared_ptr<const Listing>;

// Copying an entry shares its listing.
struct Entry {
  bool is_file() const { return type == EntryType::kFile; }
  bool is_directory() const { return type == EntryType::kDirectory; }
  bool is_symlink() const { return type == EntryType::kSymlink; }
  bool is_hard_link() const { return metadata != nullptr && metadata->hard_link.has_value(); }
  // Returns an empty value if `metadata` is null.
  const EntryMetadata& GetMetadata() const;
  void SetHardLink(const std::optional<HardLink>& link);
  void SetAttributes(ExtendedAttributes attributes);

  // Compares everything, including where the content is stored. Equal entries have equal
  // subtrees. The cost is bounded by one catalog.
  friend bool operator==(const Entry& left, const Entry& right);

  std::string name;
  EntryType type = EntryType::kFile;
  uint32_t mode = 0;  // Permission bits, at most 07777.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Timestamp mtime;
  uint64_t size = 0;  // Of a file's content or a symlink's target; 0 for a directory.

  // Files. The lengths sum to `size` in one of the two vectors, and the other is empty.
  Hash content_hash;
  std::vector<Extent> extents;
  std::vector<ExtentPageRef> extent_pages;

  std::string symlink_target;  // Symlinks.
  ListingPtr listing;          // Directories; never null.

  std::shared_ptr<const EntryMetadata> metadata;  // Null instead of empty.
};
using EntryPtr = std::shared_ptr<const Entry>;

// Immutable. Entries and shards are in ascending byte order of their names, and at most one of the
// two vectors is non-empty.
class Listing {
 public:
  static ListingPtr FromEntries(std::vector<Entry> entries);
  static ListingPtr FromShards(std::vector<Shard> shards);

  const std::vector<Entry>& entries() const { return entries_; }
  const std::vector<Shard>& shards() const { return shards_; }
  uint64_t name_count() const { return name_count_; }  // Direct children, in all shards.
  const SubtreeCounts& counts() const { return counts_; }

  friend bool operator==(const Listing&, const Listing&) = default;

 private:
  uint64_t name_count_ = 0;
  SubtreeCounts counts_;
  std::vector<Entry> entries_;
  std::vector<Shard> shards_;
};

// Returns an empty directory with mode 0755, owned by root.
Entry MakeDirectoryEntry(std::string name, Timestamp mtime = {});
Entry MakeSymlinkEntry(std::string name, std::string target, Timestamp mtime = {});

// These two accept null, which stands for an absent entry.
inline bool IsDirectory(const Entry* entry) { return entry != nullptr && entry->is_directory(); }
inline bool AreEntriesEqual(const Entry* left, const Entry* right) {
  return left == right || (left != nullptr && right != nullptr && *left == *right);
}

// Returns "file", "directory" or "symlink".
std::string_view GetTypeName(const Entry& entry);

// Returns the totals of `entry` itself and everything below it.
SubtreeCounts GetSubtreeCounts(const Entry& entry);

// True if stat, read, readlink and getxattr cannot tell the entries apart. Ignores the name, the
// location of the content, and a directory's children.
bool HaveSameAttributesAndContent(const Entry& left, const Entry& right);

// Returns the lowest format version that can hold `listing` and the listings inlined below it.
uint64_t GetRequiredFormatVersion(const Listing& listing);

// Returns the shard that describes the non-empty `listing`, stored as the top of `catalog`. A
// shard is valid for a catalog exactly if it equals this result.
Shard MakeShard(const ObjectRef& catalog, const Listing& listing);

}  // namespace zenith
