#include "worker/vfs/sparse_file.h"

#include <unistd.h>

namespace zenith {
namespace {

constexpr uint64_t kSectorBytes = 512;

// `extents` begin at `position` in the file.
std::optional<uint64_t> FindInExtents(const std::vector<Extent>& extents, uint64_t position,
                                      uint64_t offset, uint32_t whence) {
  for (const Extent& extent : extents) {
    if (position + extent.length > offset && extent.block.has_value() == (whence == SEEK_DATA))
      return std::max(position, offset);
    position += extent.length;
  }
  return std::nullopt;
}

}  // namespace

uint64_t CountAllocatedSectors(const Entry& entry) {
  // tar takes a file without any sector for a single hole.
  if (!entry.extent_pages.empty()) return std::max<uint64_t>(entry.size / kSectorBytes, 2) - 1;
  uint64_t byte_count = entry.size;
  for (const Extent& extent : entry.extents) {
    if (!extent.block) byte_count -= extent.length;
  }
  return (byte_count + kSectorBytes - 1) / kSectorBytes;
}

StatusOr<std::optional<uint64_t>> FindSeekOffset(const TreeReader& reader, const Entry& file,
                                                 uint64_t offset, uint32_t whence) {
  std::optional<uint64_t> result = FindInExtents(file.extents, 0, offset, whence);
  // The files in `.zenith` have data, but no extents.
  if (file.extents.empty() && file.extent_pages.empty() && whence == SEEK_DATA &&
      offset < file.size)
    result = offset;
  uint64_t position = 0;
  for (const ExtentPageRef& page : file.extent_pages) {
    if (!result && position + page.length > offset) {
      ZENITH_ASSIGN_OR_RETURN(const ExtentPagePtr extents, reader.LoadExtentPage(page));
      result = FindInExtents(*extents, position, offset, whence);
    }
    position += page.length;
  }
  if (!result && whence == SEEK_HOLE && offset < file.size) result = file.size;
  return result;
}

}  // namespace zenith
