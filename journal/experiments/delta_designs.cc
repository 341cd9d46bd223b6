// Compares two encodings of a job's changed content against the predecessor's working set: short
// extents into the predecessor's blocks, and blocks that zstd compresses against base blocks. Every
// encoding is decoded and compared. journal/deltas.md has the results.
//
//   g++ -std=c++20 -O2 -fopenmp delta_designs.cc -lzstd -o delta_designs
//   delta_designs OLD_DIRECTORY OLD_PROFILE NEW_DIRECTORY NEW_PROFILE GRANULARITY_BYTES
//
// The profiles come from `zenith profile record`. Their ranges are widened to the granularity.
#include <zstd.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

constexpr size_t kBlockBytes = 128 << 10;
constexpr size_t kReferenceBytes = 40;  // Of a block in a catalog.
constexpr size_t kBaseBlockCount = 4;

// The bytes that the job reads of each file, by path.
using WorkingSet = std::map<std::string, std::string>;

WorkingSet LoadWorkingSet(const std::string& directory, const char* profile, size_t granularity) {
  std::map<std::string, std::set<size_t>> units;
  std::ifstream input(profile);
  for (std::string line; getline(input, line);) {
    size_t offset, length, size;
    std::string path;
    if (!(std::istringstream(line) >> offset >> length >> size >> path)) continue;
    for (size_t unit = offset / granularity; unit * granularity < offset + length; ++unit) {
      units[path].insert(unit);
    }
  }
  WorkingSet files;
  std::string buffer(granularity, '\0');
  for (const auto& [path, indexes] : units) {
    std::ifstream file(directory + "/" + path);
    for (const size_t index : indexes) {
      file.seekg(index * granularity).read(buffer.data(), granularity);
      files[path].append(buffer, 0, file.gcount());
    }
  }
  return files;
}

size_t GetStoredSize(std::string_view content, std::string_view prefix = {}) {
  if (content.empty()) return 0;
  thread_local ZSTD_CCtx* encoder = ZSTD_createCCtx();
  thread_local ZSTD_DCtx* decoder = ZSTD_createDCtx();
  std::string frame(ZSTD_compressBound(content.size()), '\0'), decoded(content.size(), '\0');
  ZSTD_CCtx_reset(encoder, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(encoder, ZSTD_c_compressionLevel, 7);
  if (!prefix.empty()) {
    ZSTD_CCtx_setParameter(encoder, ZSTD_c_windowLog, 20);
    ZSTD_CCtx_setParameter(encoder, ZSTD_c_hashLog, 19);
    ZSTD_CCtx_setParameter(encoder, ZSTD_c_chainLog, 21);
  }
  ZSTD_CCtx_refPrefix(encoder, prefix.data(), prefix.size());
  const size_t size =
      ZSTD_compress2(encoder, frame.data(), frame.size(), content.data(), content.size());
  ZSTD_DCtx_refPrefix(decoder, prefix.data(), prefix.size());
  ZSTD_decompressDCtx(decoder, decoded.data(), decoded.size(), frame.data(), size);
  assert(decoded == content);
  return size;
}

uint64_t HashWindow(const char* bytes) {
  uint64_t words[2];
  memcpy(words, bytes, 16);
  return (words[0] * 0x9e3779b97f4a7c15 + words[1]) * 0xbf58476d1ce4e5b9;
}

struct Match {
  size_t offset, base_offset, length;  // In the new and the old stream.
};

// Returns the matches of at least `min_length` bytes between two ranges of the streams.
std::vector<Match> FindMatches(std::string_view stream, size_t begin, size_t end,
                               std::string_view base, size_t base_begin, size_t base_end,
                               size_t min_length) {
  std::unordered_map<uint64_t, size_t> windows;
  for (size_t offset = base_begin; offset + 16 <= base_end; offset += 16) {
    windows.try_emplace(HashWindow(&base[offset]), offset);
  }
  std::vector<Match> matches;
  size_t shift = base_begin - begin;
  for (size_t offset = begin; offset + 16 <= end;) {
    const auto extend = [&](size_t base_offset) {
      Match match{offset, base_offset, 0};
      if (base_offset >= base_end || stream[offset] != base[base_offset]) return match;
      while (match.offset > begin && match.base_offset > base_begin &&
             stream[match.offset - 1] == base[match.base_offset - 1]) {
        --match.offset, --match.base_offset;
      }
      while (match.offset + match.length < end && match.base_offset + match.length < base_end &&
             stream[match.offset + match.length] == base[match.base_offset + match.length]) {
        ++match.length;
      }
      return match;
    };
    Match match = extend(offset + shift);
    const size_t next_offset =
        std::max(offset + 1, std::min(match.offset + match.length, offset + 8));
    if (match.length < min_length) {
      const auto found = windows.find(HashWindow(&stream[offset]));
      if (found != windows.end()) match = extend(found->second);
    }
    if (match.length < min_length) {
      offset = next_offset;
      continue;
    }
    matches.push_back(match);
    shift = match.base_offset - match.offset;
    offset = begin = match.offset + match.length;
  }
  return matches;
}

// One block of changed content.
struct Unit {
  double plain_bytes = 0;
  double delta_bytes = 0;  // With its catalog bytes.
  size_t extent_count = 0;
  std::set<size_t> base_blocks;
};

void AppendVarint(uint64_t value, std::string& bytes) {
  for (; value >= 128; value >>= 7) bytes += static_cast<char>(value | 128);
  bytes += static_cast<char>(value);
}

// Uses the varints of a catalog's `extents` column.
Unit EncodeAsExtents(std::string_view stream, size_t begin, size_t end, std::string_view base,
                     const std::vector<Match>& matches) {
  Unit unit;
  std::string literals, column, decoded;
  std::map<size_t, std::pair<size_t, size_t>> numbers_and_ends;
  const auto add_extent = [&](size_t block, size_t offset, size_t length) {
    auto& [number, previous_end] =
        numbers_and_ends.try_emplace(block, numbers_and_ends.size(), 0).first->second;
    const int64_t distance = offset - previous_end;
    for (uint64_t value : {3 + number, uint64_t(distance << 1 ^ distance >> 63), length})
      AppendVarint(value, column);
    previous_end = offset + length;
    ++unit.extent_count;
  };
  const auto add_literals = [&](size_t until) {
    const std::string_view bytes =
        stream.substr(begin + decoded.size(), until - begin - decoded.size());
    if (!bytes.empty()) add_extent(SIZE_MAX, literals.size(), bytes.size());
    literals += bytes, decoded += bytes;
  };
  auto match = std::ranges::partition_point(
      matches, [&](auto& next) { return next.offset + next.length <= begin; });
  for (; match != matches.end() && match->offset < end; ++match) {
    size_t offset = std::max(begin, match->offset);
    add_literals(offset);
    while (offset < std::min(end, match->offset + match->length)) {
      const size_t base_offset = match->base_offset + offset - match->offset;
      const size_t length = std::min({end - offset, match->offset + match->length - offset,
                                      kBlockBytes - base_offset % kBlockBytes});
      add_extent(base_offset / kBlockBytes, base_offset % kBlockBytes, length);
      unit.base_blocks.insert(base_offset / kBlockBytes);
      decoded += base.substr(base_offset, length), offset += length;
    }
  }
  add_literals(end);
  assert(decoded == stream.substr(begin, end - begin));
  unit.delta_bytes =
      GetStoredSize(literals) + GetStoredSize(column) + kReferenceBytes * numbers_and_ends.size();
  return unit;
}

// The bases are the blocks with the most matching bytes.
Unit EncodeAsBlockDelta(std::string_view stream, size_t begin, size_t end, std::string_view base,
                        const std::vector<Match>& matches) {
  std::map<size_t, size_t> matched_bytes;
  auto match = std::ranges::partition_point(
      matches, [&](auto& next) { return next.offset + next.length <= begin; });
  for (; match != matches.end() && match->offset < end; ++match) {
    for (size_t offset = std::max(begin, match->offset);
         offset < std::min(end, match->offset + match->length); ++offset) {
      ++matched_bytes[(match->base_offset + offset - match->offset) / kBlockBytes];
    }
  }
  Unit unit;
  while (unit.base_blocks.size() < kBaseBlockCount && !matched_bytes.empty()) {
    const auto best =
        std::ranges::max_element(matched_bytes, {}, [](auto& next) { return next.second; });
    if (best->second > 256) unit.base_blocks.insert(best->first);
    matched_bytes.erase(best);
  }
  std::string prefix;
  for (const size_t block : unit.base_blocks)
    prefix += base.substr(block * kBlockBytes, kBlockBytes);
  unit.delta_bytes = GetStoredSize(stream.substr(begin, end - begin), prefix) +
                     kReferenceBytes * (1 + unit.base_blocks.size());
  return unit;
}

// A cold worker fetches a delta on top of bases of about the plain size. So the units with the
// smallest deltas are chosen, until those add up to a share of the working set.
void PrintCosts(const std::string& name, std::vector<Unit> units, double total_bytes) {
  std::ranges::sort(units, {},
                    [](const Unit& unit) { return unit.delta_bytes / unit.plain_bytes; });
  printf("%-14s", name.c_str());
  for (const double share : {0.1, 10.0}) {
    double warm_bytes = 0, added_bytes = 0, extent_count = 0;
    for (const Unit& unit : units) {
      const bool is_chosen = unit.delta_bytes < unit.plain_bytes &&
                             added_bytes + unit.delta_bytes <= share * total_bytes;
      warm_bytes += is_chosen ? unit.delta_bytes : unit.plain_bytes;
      if (is_chosen) added_bytes += unit.delta_bytes, extent_count += unit.extent_count;
    }
    printf(" | warm %6.2f MB, cold %.2f times, %8.0f extents", warm_bytes / 1e6,
           1 + added_bytes / total_bytes, extent_count);
  }
  puts("");
}

int main(int, char** argv) {
  const WorkingSet old_files = LoadWorkingSet(argv[1], argv[2], atol(argv[5]));
  const WorkingSet new_files = LoadWorkingSet(argv[3], argv[4], atol(argv[5]));
  const auto remove_digits = [](std::string path) { return std::erase_if(path, isdigit), path; };
  std::string base, stream, unchanged_stream;
  std::map<std::string, std::pair<size_t, size_t>> base_ranges;
  std::unordered_set<std::string_view> old_contents;
  for (const auto& [path, content] : old_files) {
    base_ranges[path] =
        base_ranges[remove_digits(path)] = {base.size(), base.size() + content.size()};
    base += content;
    old_contents.insert(content);
  }
  struct ChangedFile {
    size_t begin, end, base_begin, base_end;
  };
  std::vector<ChangedFile> changed_files;
  for (const auto& [path, content] : new_files) {
    const auto [base_begin, base_end] =
        base_ranges[base_ranges.contains(path) ? path : remove_digits(path)];
    if (!old_contents.contains(content))
      changed_files.push_back(
          {stream.size(), stream.size() + content.size(), base_begin, base_end});
    (old_contents.contains(content) ? unchanged_stream : stream) += content;
  }
  const auto get_block_sizes = [](std::string_view bytes) {
    std::vector<double> sizes((bytes.size() + kBlockBytes - 1) / kBlockBytes);
#pragma omp parallel for schedule(dynamic)
    for (size_t index = 0; index < sizes.size(); ++index)
      sizes[index] =
          kReferenceBytes + GetStoredSize(bytes.substr(index * kBlockBytes, kBlockBytes));
    return sizes;
  };
  const std::vector<double> plain_sizes = get_block_sizes(stream);
  double changed_bytes = 0, total_bytes = 0;
  for (const double size : plain_sizes) changed_bytes += size, total_bytes += size;
  for (const double size : get_block_sizes(unchanged_stream)) total_bytes += size;
  printf("cold %.1f MB, of which changed files %.1f MB\n", total_bytes / 1e6, changed_bytes / 1e6);

  for (const size_t min_length : {32, 64, 256, 1024, 4096}) {
    std::vector<std::vector<Match>> matches_by_file(changed_files.size());
#pragma omp parallel for schedule(dynamic)
    for (size_t index = 0; index < changed_files.size(); ++index) {
      const ChangedFile& file = changed_files[index];
      matches_by_file[index] = FindMatches(stream, file.begin, file.end, base, file.base_begin,
                                           file.base_end, min_length);
    }
    std::vector<Match> matches;
    for (const auto& next : matches_by_file)
      matches.insert(matches.end(), next.begin(), next.end());
    for (const auto encode : {EncodeAsBlockDelta, EncodeAsExtents}) {
      if (encode == EncodeAsBlockDelta && min_length != 32) continue;
      std::vector<Unit> units(plain_sizes.size());
#pragma omp parallel for schedule(dynamic)
      for (size_t index = 0; index < units.size(); ++index) {
        units[index] = encode(stream, index * kBlockBytes,
                              std::min(stream.size(), (index + 1) * kBlockBytes), base, matches);
        units[index].plain_bytes = plain_sizes[index];
      }
      PrintCosts(
          encode == EncodeAsExtents ? "extents " + std::to_string(min_length) : "block deltas",
          units, total_bytes);
    }
  }
}
