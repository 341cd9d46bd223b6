#include "trace/file_aligner.h"

#include <algorithm>

namespace zenith {

std::shared_ptr<const OffsetMap> FileAligner::AlignFiles(const Entry& old_file,
                                                         const Entry& new_file) {
  const std::pair key(old_file.content_hash, new_file.content_hash);
  if (auto cached = maps_.Find(key)) return *std::move(cached);
  const auto make_reader = [this](const Entry& file) {
    return [this, &file](uint64_t offset, uint64_t size) {
      return ReadFileRange(reader_, load_block_, file, offset, size).value_or("");
    };
  };
  auto map = std::make_shared<const OffsetMap>(
      old_file.size, new_file.size, FindElfAnchors(make_reader(old_file), make_reader(new_file)));
  maps_.Insert(key, map, map->EstimateMemoryBytes());
  return map;
}

StatusOr<std::string> ReadFileRange(const TreeReader& reader, const BlockLoader& load_block,
                                    const Entry& file, uint64_t offset, uint64_t size) {
  if (offset >= file.size || size == 0) return "";
  std::string bytes(std::min(size, file.size - offset), '\0');
  ZENITH_ASSIGN_OR_RETURN(auto extents, reader.GetExtents(file, offset, bytes.size()));
  // In a start pack, many extents share a block. Sort `extents` by block to decode each block once.
  std::erase_if(extents, [](const FileExtent& item) { return !item.extent.block; });
  std::ranges::sort(extents, {}, [](const FileExtent& item) { return item.extent.block; });
  const BlockRef* decoded_block = nullptr;
  std::string content;
  for (const auto& [file_offset, extent] : extents) {
    if (decoded_block == nullptr || *decoded_block != *extent.block) {
      decoded_block = &*extent.block;
      ZENITH_ASSIGN_OR_RETURN(const std::string stored, load_block(*decoded_block));
      ZENITH_ASSIGN_OR_RETURN(content, DecodeBlock(*decoded_block, stored));
    }
    const uint64_t begin = std::max(file_offset, offset);
    const uint64_t end = std::min(file_offset + extent.length, offset + bytes.size());
    content.copy(&bytes[begin - offset], end - begin, extent.block_offset + begin - file_offset);
  }
  return bytes;
}

}  // namespace zenith
