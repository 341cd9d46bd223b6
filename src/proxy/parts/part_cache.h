// The proxy's stored objects and ranges of packs.
#pragma once

#include "absl/container/btree_set.h"
#include "format/object_part.h"
#include "proxy/proxy_cache.h"

namespace zenith {

// Each range is an entry of a ProxyCache, whose key starts with the HashPrefix of its pack. So
// eviction and purges treat it like an object. The pack's hash cannot verify a range: only a client
// that verifies blocks may get one. A whole object replaces its ranges, and so repairs a corrupt
// one. The index takes about 25 bytes of memory per range. Thread-safe.
class PartCache {
 public:
  // The DiskCache of `entries` must use IsEntryIntact.
  explicit PartCache(ProxyCache& entries);

  static bool IsEntryIntact(const Hash& key, std::string_view bytes);

  // These never block.
  bool ContainsObject(const Hash& hash) const { return entries_.Contains(hash); }
  bool Contains(const ObjectPart& part) const;
  // Returns the ranges of `part` that are cached, whether or not the whole object is.
  RangeList ListCachedRanges(const ObjectPart& part) const;
  size_t CountCachedRanges(const Hash& hash) const { return ListEntries(hash, {}).size(); }
  // See ProxyCache::Find.
  std::optional<HttpBody> FindObject(const Hash& hash, ByteRange range = {0, UINT64_MAX}) {
    return entries_.Find(hash, range);
  }
  // Returns the object or the concatenated ranges. May miss a part that Load would return.
  std::optional<HttpBody> Find(const ObjectPart& part);
  // Drops the cached ranges of the pack `hash`. Returns false if there are none.
  bool DropRanges(const Hash& hash);

  // These may wait for the disk. See the methods of ProxyCache.
  std::optional<HttpBody> Load(const ObjectPart& part);
  bool EnsureOnDisk(const ObjectPart& part);
  HttpBody Store(const ObjectPart& part, std::string bytes, uint64_t inventory_count,
                 bool is_demand = false);

  // The bytes that other processes have removed from the disk.
  uint64_t GetRemovedBytes() const { return entries_.GetStatistics().removed_bytes; }
  uint64_t GetEvictedBytes() const { return entries_.GetStatistics().evicted_bytes; }
  uint64_t inventory_count() const { return entries_.inventory_count(); }
  uint64_t applied_inventory_count() const { return entries_.applied_inventory_count(); }
  SuspectObjects& suspects() { return entries_.suspects(); }

 private:
  struct Entry {
    auto operator<=>(const Entry&) const = default;
    ByteRange GetRange() const { return {offset, size}; }
    Hash MakeKey() const;

    HashPrefix pack = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  // Returns the entry `key`, of which `range` will be used.
  using EntryReader = absl::FunctionRef<std::optional<HttpBody>(const Hash& key, ByteRange range)>;

  static std::optional<Entry> ParseKey(const Hash& key);
  // Returns the indexed entries that overlap `ranges`, or all if that is empty, by their offsets.
  // They may overlap each other, and may have left `entries_`.
  std::vector<Entry> ListEntries(const Hash& hash, const RangeList& ranges) const;
  std::optional<HttpBody> ReadPart(const ObjectPart& part, EntryReader read_entry);
  void AddToIndex(const Entry& entry);

  ProxyCache& entries_;
  mutable SharedMutex mutex_;
  absl::btree_set<Entry> index_ ABSL_GUARDED_BY(mutex_);
  Entry sweep_position_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
