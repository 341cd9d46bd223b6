#include "publish/chunker.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <limits>

#include "base/hash.h"

namespace zenith {
namespace {

// One pseudo-random word per byte value, from the SplitMix64 generator with seed 0.
constexpr std::array<uint64_t, 256> MakeGearTable() {
  std::array<uint64_t, 256> table{};
  uint64_t state = 0;
  for (uint64_t& word : table) {
    state += 0x9e3779b97f4a7c15;
    word = MixBits(state);
  }
  return table;
}

constexpr std::array<uint64_t, 256> kGearTable = MakeGearTable();

// Returns the first position in (begin, end] at which the rolling hash has a boundary, which
// happens once in `mean_distance` bytes, or 0 if there is none.
size_t FindBoundary(std::string_view content, size_t begin, size_t end, size_t mean_distance) {
  const uint64_t threshold = std::numeric_limits<uint64_t>::max() / mean_distance;
  uint64_t hash = 0;
  // The hash depends on the last 64 bytes, so start that much earlier.
  for (size_t index = begin - 64; index < begin; ++index) {
    hash = (hash << 1) + kGearTable[static_cast<uint8_t>(content[index])];
  }
  for (size_t index = begin; index < end; ++index) {
    hash = (hash << 1) + kGearTable[static_cast<uint8_t>(content[index])];
    if (hash < threshold) return index + 1;
  }
  return 0;
}

size_t GetFirstChunkSize(std::string_view content, size_t target_bytes) {
  if (content.size() <= target_bytes) return content.size();
  const size_t max_bytes = std::min(content.size(), 2 * target_bytes);
  size_t size = FindBoundary(content, target_bytes / 2, target_bytes, target_bytes);
  if (size == 0) size = FindBoundary(content, target_bytes, max_bytes, target_bytes / 4);
  return size == 0 ? max_bytes : size;
}

void AppendDataChunks(std::string_view content, size_t target_bytes, std::vector<Chunk>& chunks) {
  while (!content.empty()) {
    chunks.push_back({.size = GetFirstChunkSize(content, target_bytes)});
    content.remove_prefix(chunks.back().size);
  }
}

// Returns the position of the first non-zero byte at or after `position`, or the size of `content`.
size_t SkipZeros(std::string_view content, size_t position) {
  static constexpr std::array<char, 256> kZeros{};
  while (position + kZeros.size() <= content.size() &&
         std::memcmp(&content[position], kZeros.data(), kZeros.size()) == 0) {
    position += kZeros.size();
  }
  return std::min(content.find_first_not_of('\0', position), content.size());
}

}  // namespace

std::vector<Chunk> SplitIntoChunks(std::string_view content, size_t target_bytes) {
  std::vector<Chunk> chunks;
  size_t data_begin = 0;
  // Every long enough run contains a probe, so the bytes between probes need no inspection.
  for (size_t probe = 0; probe < content.size(); probe += kMinZeroRunBytes) {
    if (content[probe] != '\0') continue;
    const size_t last_data = content.find_last_not_of('\0', probe);
    const size_t run_begin = last_data == std::string_view::npos ? 0 : last_data + 1;
    const size_t run_end = SkipZeros(content, probe);
    probe = run_end;
    if (run_end - run_begin < kMinZeroRunBytes) continue;
    AppendDataChunks(content.substr(data_begin, run_begin - data_begin), target_bytes, chunks);
    chunks.push_back({.size = run_end - run_begin, .is_zero_run = true});
    data_begin = run_end;
  }
  AppendDataChunks(content.substr(data_begin), target_bytes, chunks);
  return chunks;
}

}  // namespace zenith
