#include "proxy/parts/part_cache.h"

#include <algorithm>
#include <bit>

namespace zenith {
namespace {

// The key of a range is four words: its pack's prefix; a tag, the offset and the size; two zeros.
using KeyWords = std::array<uint64_t, 4>;
constexpr int kFieldBits = 25;
constexpr uint64_t kFieldMask = (uint64_t{1} << kFieldBits) - 1;
constexpr uint64_t kRangeTag = 0x2a5b;
static_assert(kMaxObjectBytes <= kFieldMask);

// Each insertion checks this many entries of the index, which bounds those that were evicted.
constexpr int kSweptEntriesPerInsertion = 3;

// An entry is the bytes of its range and then this checksum, which detects a decayed disk.
Hash ComputeChecksum(const Hash& key, std::string_view range_bytes) {
  Hasher hasher;
  hasher.Update(key.AsBytes());
  hasher.Update(range_bytes);
  return hasher.Finish();
}

}  // namespace

Hash PartCache::Entry::MakeKey() const {
  const KeyWords words = {pack, (kRangeTag << kFieldBits | offset) << kFieldBits | size};
  return {std::bit_cast<decltype(Hash::bytes)>(words)};
}

std::optional<PartCache::Entry> PartCache::ParseKey(const Hash& key) {
  const auto words = std::bit_cast<KeyWords>(key.bytes);
  const Entry entry{words[0], static_cast<uint32_t>(words[1] >> kFieldBits & kFieldMask),
                    static_cast<uint32_t>(words[1] & kFieldMask)};
  return entry.MakeKey() == key ? std::optional(entry) : std::nullopt;
}

bool PartCache::IsEntryIntact(const Hash& key, std::string_view bytes) {
  const std::optional<Entry> entry = ParseKey(key);
  if (!entry) return ComputeHash(bytes) == key;
  return bytes.size() == entry->size + Hash::kSize &&
         bytes.ends_with(ComputeChecksum(key, bytes.substr(0, entry->size)).AsBytes());
}

PartCache::PartCache(ProxyCache& entries) : entries_(entries) {
  absl::btree_set<Entry> index;
  entries_.VisitEntries([&](const Hash& key, uint64_t size) {
    const std::optional<Entry> entry = ParseKey(key);
    if (entry && size == entry->size + Hash::kSize) index.insert(*entry);
  });
  index_ = std::move(index);
}

std::vector<PartCache::Entry> PartCache::ListEntries(const Hash& hash,
                                                     const RangeList& ranges) const {
  const HashPrefix pack = GetHashPrefix(hash);
  std::vector<Entry> result;
  const ReaderLock lock(mutex_);
  for (auto entry = index_.lower_bound({pack}); entry != index_.end() && entry->pack == pack;
       ++entry) {
    const auto range =
        std::ranges::upper_bound(ranges, entry->offset, {}, &ByteRange::GetEndOffset);
    if (ranges.empty() ||
        (range != ranges.end() && range->offset < entry->GetRange().GetEndOffset())) {
      result.push_back(*entry);
    }
  }
  return result;
}

RangeList PartCache::ListCachedRanges(const ObjectPart& part) const {
  std::vector<ByteRange> ranges;
  for (const Entry& entry : ListEntries(part.object.hash, part.ranges)) {
    if (entries_.Contains(entry.MakeKey())) ranges.push_back(entry.GetRange());
  }
  return ranges.empty() ? ranges : IntersectRanges(part.ListRanges(), MergeRanges(ranges));
}

bool PartCache::Contains(const ObjectPart& part) const {
  return ContainsObject(part.object.hash) ||
         (!part.IsWhole() && CountRangeBytes(ListCachedRanges(part)) == part.CountBytes());
}

bool PartCache::EnsureOnDisk(const ObjectPart& part) {
  if (entries_.EnsureOnDisk(part.object.hash)) return true;
  if (part.IsWhole()) return false;
  std::vector<ByteRange> ranges;
  for (const Entry& entry : ListEntries(part.object.hash, part.ranges)) {
    if (entries_.EnsureOnDisk(entry.MakeKey())) ranges.push_back(entry.GetRange());
  }
  return !ranges.empty() &&
         CountRangeBytes(IntersectRanges(part.ranges, MergeRanges(ranges))) == part.CountBytes();
}

std::optional<HttpBody> PartCache::Find(const ObjectPart& part) {
  return ReadPart(part,
                  [this](const Hash& key, ByteRange range) { return entries_.Find(key, range); });
}

std::optional<HttpBody> PartCache::Load(const ObjectPart& part) {
  return ReadPart(part, [&](const Hash& key, ByteRange range) {
    // An entry may hold many ranges of `part`, and needs to be verified only once.
    std::optional<HttpBody> body = part.IsWhole() ? std::nullopt : entries_.Find(key, range);
    return body ? body : entries_.Load(key);
  });
}

std::optional<HttpBody> PartCache::ReadPart(const ObjectPart& part, EntryReader read_entry) {
  const Hash& hash = part.object.hash;
  if (part.IsWhole()) return read_entry(hash, {0, UINT64_MAX});
  if (ContainsObject(hash)) {
    const uint64_t begin_offset = part.ranges.front().offset;
    const uint64_t end_offset = part.ranges.back().GetEndOffset();
    const std::optional<HttpBody> object =
        read_entry(hash, {begin_offset, end_offset - begin_offset});
    if (!object || object->size() < end_offset) return std::nullopt;
    return object->Select(part.ranges);
  }
  const std::vector<Entry> entries = ListEntries(hash, part.ranges);
  auto entry = entries.begin();
  std::vector<HttpBody> slices;
  for (ByteRange range : part.ranges) {
    while (range.size > 0) {
      if (entry == entries.end() || entry->offset > range.offset) return std::nullopt;
      const uint64_t end_offset = std::min(range.GetEndOffset(), entry->GetRange().GetEndOffset());
      const ByteRange slice{range.offset - entry->offset, end_offset - range.offset};
      const std::optional<HttpBody> entry_body =
          end_offset > range.offset ? read_entry(entry->MakeKey(), slice) : std::nullopt;
      if (!entry_body) {
        ++entry;
        continue;
      }
      slices.push_back(entry_body->Slice(slice));
      range = {end_offset, range.size - slice.size};
    }
  }
  return HttpBody::Concatenate(slices);
}

HttpBody PartCache::Store(const ObjectPart& part, std::string bytes, uint64_t inventory_count,
                          bool is_demand) {
  if (part.IsWhole()) {
    HttpBody body = entries_.Store(part.object.hash, std::move(bytes), inventory_count, is_demand);
    if (ContainsObject(part.object.hash)) DropRanges(part.object.hash);
    return body;
  }
  std::vector<HttpBody> slices;
  std::string_view rest = bytes;
  for (const ByteRange& range : part.ranges) {
    const Entry entry{GetHashPrefix(part.object.hash), static_cast<uint32_t>(range.offset),
                      static_cast<uint32_t>(range.size)};
    const Hash key = entry.MakeKey();
    const std::string_view range_bytes = rest.substr(0, range.size);
    rest.remove_prefix(range.size);
    std::string entry_bytes =
        std::string(range_bytes).append(ComputeChecksum(key, range_bytes).AsBytes());
    slices.push_back(entries_.Store(key, std::move(entry_bytes), inventory_count, is_demand)
                         .Slice({0, range.size}));
    AddToIndex(entry);
  }
  return HttpBody::Concatenate(slices);
}

void PartCache::AddToIndex(const Entry& entry) {
  const WriterLock lock(mutex_);
  index_.insert(entry);
  for (int count = 0; count < kSweptEntriesPerInsertion && !index_.empty(); ++count) {
    auto next = index_.upper_bound(sweep_position_);
    if (next == index_.end()) next = index_.begin();
    sweep_position_ = *next;
    if (!entries_.Contains(next->MakeKey())) index_.erase(next);
  }
}

bool PartCache::DropRanges(const Hash& hash) {
  const std::vector<Entry> entries = ListEntries(hash, {});
  if (entries.empty()) return false;
  const WriterLock lock(mutex_);
  for (const Entry& entry : entries) {
    index_.erase(entry);
    entries_.Forget(entry.MakeKey());
  }
  return true;
}

}  // namespace zenith
