#include "format/testing/random_entries.h"

#include <set>

#include "format/path.h"

namespace zenith {

uint64_t EntryGenerator::GenerateNumber(uint64_t max_value) {
  const uint64_t choice = random_() % 10;
  if (choice < 2) return choice * max_value;
  return max_value == UINT64_MAX ? random_() : random_() % (max_value + 1);
}

std::string EntryGenerator::GenerateText(size_t max_size) {
  std::string text(1 + GenerateNumber(random_() % 16 == 0 ? max_size - 1 : 12), '\0');
  for (char& byte : text) byte = static_cast<char>(1 + random_() % 255);
  return text;
}

std::string EntryGenerator::GenerateName() {
  std::string name;
  while (!IsValidName(name)) name = GenerateText(kMaxNameBytes);
  return name;
}

ObjectRef EntryGenerator::GenerateObjectRef() {
  return {ComputeHash(std::to_string(random_())), 1 + GenerateNumber(kMaxObjectBytes - 1)};
}

BlockRef EntryGenerator::GenerateBlock() {
  BlockRef block{.pack = GenerateObjectRef(), .hash = GenerateObjectRef().hash};
  if (!blocks_.empty() && random_() % 4 != 0) {
    const BlockRef& earlier = blocks_[GenerateNumber(blocks_.size() - 1)];
    if (random_() % 2 == 0) return earlier;
    block.pack = earlier.pack;
  }
  block.content_size = 1 + GenerateNumber(kMaxBlockContentBytes - 1);
  block.stored_size =
      1 + GenerateNumber(std::min<uint64_t>(block.content_size, block.pack.size) - 1);
  block.pack_offset = GenerateNumber(block.pack.size - block.stored_size);
  return blocks_.emplace_back(block);
}

std::vector<Extent> EntryGenerator::GenerateExtents(size_t count) {
  std::vector<Extent> extents(count);
  for (Extent& extent : extents) {
    extent.length = 1 + GenerateNumber(8 * kGiB);
    if (random_() % 5 == 0) continue;
    extent.block = GenerateBlock();
    extent.block_offset = GenerateNumber(extent.block->content_size - 1);
    extent.length = 1 + GenerateNumber(extent.block->content_size - extent.block_offset - 1);
  }
  return extents;
}

Entry EntryGenerator::GenerateLeafEntry() {
  Entry entry{.name = GenerateName()};
  if (random_() % 5 == 0) {
    entry = MakeSymlinkEntry(entry.name, GenerateText(kMaxSymlinkTargetBytes));
  } else {
    entry.extents = GenerateExtents(GenerateNumber(3));
    entry.content_hash = GenerateObjectRef().hash;
    for (const Extent& extent : entry.extents) entry.size += extent.length;
  }
  entry.mode = GenerateNumber(07777);
  entry.uid = GenerateNumber(UINT32_MAX);
  entry.gid = GenerateNumber(UINT32_MAX);
  entry.mtime.seconds = static_cast<int64_t>(GenerateNumber(UINT64_MAX));
  entry.mtime.nanoseconds = GenerateNumber(999'999'999);
  return entry;
}

ListingPtr EntryGenerator::GenerateListing(int max_depth) {
  std::set<std::string> names;
  for (uint64_t count = 1 + GenerateNumber(8); names.size() < count;) names.insert(GenerateName());
  std::vector<Entry> entries;
  std::vector<Shard> shards;
  const bool has_shards = random_() % 6 == 0;
  const auto level = static_cast<uint32_t>(GenerateNumber(kMaxShardLevel));
  for (const std::string& name : names) {
    shards.push_back(
        {GenerateObjectRef(), level, name, name, 1, {GenerateNumber(UINT64_MAX), random_()}});
    Entry entry = GenerateLeafEntry();
    if (max_depth > 0 && random_() % 3 == 0) {
      entry = MakeDirectoryEntry("", entry.mtime);
      if (random_() % 4 != 0) entry.listing = GenerateListing(max_depth - 1);
    } else if (entry.is_file() && random_() % 4 == 0) {
      for (const Extent& extent : std::exchange(entry.extents, {})) {
        entry.extent_pages.push_back({GenerateObjectRef(), extent.length});
      }
    }
    entry.name = name;
    entries.push_back(std::move(entry));
  }
  return has_shards ? Listing::FromShards(shards) : Listing::FromEntries(entries);
}

}  // namespace zenith
