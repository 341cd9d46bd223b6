#include "publish/deltas/delta.h"

#include <algorithm>
#include <set>

namespace zenith {
namespace {

uint64_t GetEndOffset(const FileExtent& match) { return match.file_offset + match.extent.length; }

// Returns the offset of the scan window that holds the byte at `offset`.
uint64_t GetWindowOffset(uint64_t offset) { return offset - offset % kScanWindowBytes; }

// A range of a file.
struct Content {
  // Whether a purge searches for the window at `offset`, a multiple of kScanWindowBytes.
  bool IsScanWindow(uint64_t offset) const {
    if (offset < file_offset || offset + kScanWindowBytes > file_offset + bytes.size())
      return false;
    const std::string_view window = bytes.substr(offset - file_offset, kScanWindowBytes);
    return window.find_first_not_of(window.front()) != std::string_view::npos;
  }

  std::string_view bytes;
  uint64_t file_offset = 0;
};

void RemoveBlocksWithoutWindow(const Content& content, Matches& matches) {
  std::set<BlockRef> blocks;
  for (const FileExtent& match : matches) {
    for (uint64_t offset = GetWindowOffset(match.file_offset + kScanWindowBytes - 1);
         offset + kScanWindowBytes <= GetEndOffset(match); offset += kScanWindowBytes) {
      if (!content.IsScanWindow(offset)) continue;
      blocks.insert(*match.extent.block);
      break;
    }
  }
  std::erase_if(matches,
                [&](const FileExtent& match) { return !blocks.contains(*match.extent.block); });
}

// Returns the offset of the window with the most literal bytes, or nullopt if there is none.
std::optional<uint64_t> SelectLiteralWindow(const Content& content, const Matches& matches) {
  const uint64_t first_offset = GetWindowOffset(content.file_offset);
  std::vector<uint64_t> literal_sizes(content.bytes.size() / kScanWindowBytes + 2);
  VisitLiterals(
      matches, content.file_offset, content.bytes.size(), [&](uint64_t offset, uint64_t length) {
        for (const uint64_t end_offset = offset + length; offset < end_offset;) {
          const uint64_t next_offset =
              std::min(GetWindowOffset(offset) + kScanWindowBytes, end_offset);
          literal_sizes[(offset - first_offset) / kScanWindowBytes] += next_offset - offset;
          offset = next_offset;
        }
      });
  std::optional<size_t> best_index;
  for (size_t index = 0; index < literal_sizes.size(); ++index) {
    if ((!best_index || literal_sizes[index] > literal_sizes[*best_index]) &&
        content.IsScanWindow(first_offset + index * kScanWindowBytes)) {
      best_index = index;
    }
  }
  return best_index ? std::optional(first_offset + *best_index * kScanWindowBytes) : std::nullopt;
}

Matches RemoveRange(const Matches& matches, uint64_t begin_offset, uint64_t end_offset) {
  Matches result;
  for (const FileExtent& match : matches) {
    if (match.file_offset < begin_offset) {
      result.emplace_back(match).extent.length =
          std::min(GetEndOffset(match), begin_offset) - match.file_offset;
    }
    if (GetEndOffset(match) <= end_offset) continue;
    const uint64_t removed_bytes = end_offset - std::min(end_offset, match.file_offset);
    FileExtent& suffix = result.emplace_back(match);
    suffix.file_offset += removed_bytes;
    suffix.extent.block_offset += removed_bytes;
    suffix.extent.length -= removed_bytes;
  }
  return result;
}

}  // namespace

uint64_t CountMatchedBytes(const Matches& matches) {
  uint64_t byte_count = 0;
  for (const FileExtent& match : matches) byte_count += match.extent.length;
  return byte_count;
}

void VisitLiterals(const Matches& matches, uint64_t file_offset, uint64_t size,
                   const std::function<void(uint64_t offset, uint64_t length)>& visit) {
  uint64_t offset = file_offset;
  for (const FileExtent& match : matches) {
    if (offset < match.file_offset) visit(offset, match.file_offset - offset);
    offset = GetEndOffset(match);
  }
  if (offset < file_offset + size) visit(offset, file_offset + size - offset);
}

void AppendLiterals(const Matches& matches, uint64_t file_offset, std::string_view content,
                    std::string& output) {
  VisitLiterals(matches, file_offset, content.size(), [&](uint64_t offset, uint64_t length) {
    output += content.substr(offset - file_offset, length);
  });
}

std::vector<FileExtent> ListDeltaExtents(const Matches& matches, uint64_t file_offset,
                                         Extent literals) {
  std::vector<FileExtent> extents = matches;
  VisitLiterals(matches, file_offset, CountMatchedBytes(matches) + literals.length,
                [&](uint64_t offset, uint64_t length) {
                  extents.push_back({offset, {literals.block, literals.block_offset, length}});
                  literals.block_offset += length;
                });
  std::ranges::sort(extents, {}, &FileExtent::file_offset);
  return extents;
}

void PreserveScanWindows(std::string_view content, uint64_t file_offset, Matches& matches) {
  RemoveBlocksWithoutWindow({content, file_offset}, matches);
  if (matches.empty() || CountMatchedBytes(matches) == content.size()) return;
  // A remaining match holds a window, so there is one.
  const uint64_t offset = SelectLiteralWindow({content, file_offset}, matches).value_or(0);
  matches = RemoveRange(matches, offset, offset + kScanWindowBytes);
  RemoveBlocksWithoutWindow({content, file_offset}, matches);
}

}  // namespace zenith
