#include "origin/purge/content_scanner.h"

#include <algorithm>
#include <bit>
#include <bitset>

#include "base/compression.h"
#include "base/mutex.h"
#include "catalog/purge_list.h"
#include "publish/chunker.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
// Shorter or more uniform windows of common file formats would match most packs.
constexpr size_t kMinEdgeWindowBytes = 16;
constexpr size_t kMinEdgeWindowValueCount = 4;
constexpr size_t kMaxEdgeWindowBytes = 256;
constexpr size_t kRunEndWindowBytes = 32;
constexpr size_t kMinRunEndWindowBytes = 8;
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";

uint64_t AppendByte(uint64_t hash, char byte) {
  return hash * kMultiplier + static_cast<uint8_t>(byte);
}

uint64_t HashWindow(std::string_view window) {
  uint64_t hash = 0;
  for (const char byte : window) hash = AppendByte(hash, byte);
  return hash;
}

uint64_t RaiseMultiplier(uint64_t exponent) {
  uint64_t result = 1;
  for (uint64_t base = kMultiplier; exponent > 0; exponent /= 2, base *= base) {
    if (exponent % 2 == 1) result *= base;
  }
  return result;
}

bool IsOneRepeatedByte(std::string_view bytes) {
  return bytes.find_first_not_of(bytes.front()) == std::string_view::npos;
}

size_t CountByteValues(std::string_view bytes) {
  std::bitset<256> values;
  for (const char byte : bytes) values.set(static_cast<uint8_t>(byte));
  return values.count();
}

void AddWindows(std::string_view content, Fingerprints& fingerprints,
                size_t max_length = kScanWindowBytes) {
  const size_t length = std::bit_floor(std::min(content.size(), max_length));
  for (size_t offset = 0; offset < content.size(); offset += length) {
    const std::string_view window =
        content.substr(std::min(offset, content.size() - length), length);
    if (!IsOneRepeatedByte(window)) fingerprints.AddHash(length, HashWindow(window));
  }
}

// The publisher's last chunk before a run of zeros, or before the end of a segment, may have any
// size, and may be the only chunk of the file in its pack.
void AddRunEnds(std::string_view segment, Fingerprints& fingerprints) {
  for (const Chunk& chunk : SplitIntoChunks(segment, publish_tuning::kSegmentBytes)) {
    std::string_view run = segment.substr(0, chunk.size);
    segment.remove_prefix(chunk.size);
    const size_t last_index = run.find_last_not_of(run.back());
    if (last_index == std::string_view::npos) continue;
    run = run.substr(0, last_index + 2);  // Padding would match any pack.
    const size_t length = std::bit_floor(std::min(run.size(), kRunEndWindowBytes));
    if (length >= kMinRunEndWindowBytes) AddWindows(run.substr(run.size() - length), fingerprints);
  }
}

// Ensures that the bytes of `segment` from `begin` to `end` hold a window.
void AddEdgeWindow(std::string_view segment, size_t begin, size_t end, Fingerprints& fingerprints) {
  for (size_t offset = (begin + kScanWindowBytes - 1) / kScanWindowBytes * kScanWindowBytes;
       offset + kScanWindowBytes <= end; offset += kScanWindowBytes) {
    if (!IsOneRepeatedByte(segment.substr(offset, kScanWindowBytes))) return;
  }
  const size_t length = std::bit_floor(std::min(end - begin, kMaxEdgeWindowBytes));
  if (length < kMinEdgeWindowBytes) return;
  std::string_view best_window;
  for (size_t offset = begin; offset < end; offset += length) {
    const std::string_view window = segment.substr(std::min(offset, end - length), length);
    if (CountByteValues(window) > CountByteValues(best_window)) best_window = window;
  }
  if (CountByteValues(best_window) >= kMinEdgeWindowValueCount) {
    fingerprints.AddHash(length, HashWindow(best_window));
  }
}

// A start pack may hold the first or the last page of a chunk alone, and those may have any size.
// No record has the chunk size of an expired file, so this tries each that a publisher uses.
void AddChunkEdges(std::string_view segment, Fingerprints& fingerprints) {
  for (size_t chunk_bytes = kFingerprintBytes; chunk_bytes < kMaxBlockContentBytes;
       chunk_bytes *= 2) {
    size_t end = 0;
    for (const Chunk& chunk : SplitIntoChunks(segment, chunk_bytes)) {
      const size_t begin = std::exchange(end, end + chunk.size);
      if (chunk.is_zero_run) continue;
      const size_t first_page_end = begin - begin % kFingerprintBytes + kFingerprintBytes;
      const size_t last_page_begin = (end - 1) - (end - 1) % kFingerprintBytes;
      AddEdgeWindow(segment, begin, std::min(end, first_page_end), fingerprints);
      AddEdgeWindow(segment, std::max(begin, last_page_begin), end, fingerprints);
    }
  }
}

// Calls `visit` with the length of each window of at least `min_length` bytes in `bytes`, until it
// returns false. The hashes of all lengths follow from those of the prefixes of `bytes`.
template <typename Visitor>
void VisitMatches(std::string_view bytes, const Fingerprints& fingerprints, size_t min_length,
                  const Visitor& visit) {
  constexpr size_t kStepBytes = 4 * kFingerprintBytes;
  std::vector<uint64_t> prefix_hashes(std::min(bytes.size(), kStepBytes + kFingerprintBytes) + 1);
  for (size_t offset = 0; offset < bytes.size(); offset += kStepBytes) {
    const std::string_view part = bytes.substr(offset, kStepBytes + kFingerprintBytes);
    uint64_t prefix_hash = 0;
    for (size_t index = 0; index < part.size(); ++index) {
      prefix_hashes[index + 1] = prefix_hash = AppendByte(prefix_hash, part[index]);
    }
    for (const auto& [length, hashes] : fingerprints.hashes()) {
      if (part.size() < length) break;
      if (length < min_length) continue;
      const uint64_t factor = RaiseMultiplier(length);
      const size_t window_count = std::min(kStepBytes, part.size() - length + 1);
      for (size_t begin = 0; begin < window_count; ++begin) {
        const uint64_t hash = prefix_hashes[begin + length] - prefix_hashes[begin] * factor;
        if (fingerprints.MayContainHash(hash) && hashes.contains(hash) && !visit(length)) return;
      }
    }
  }
}

}  // namespace

size_t Fingerprints::CountHashes() const {
  size_t count = 0;
  for (const auto& [length, hashes] : hashes_) count += hashes.size();
  return count;
}

void AddFingerprints(std::string_view content, Fingerprints& fingerprints) {
  AddWindows(content, fingerprints);
  // A file of one page is one chunk.
  for (size_t offset = 0; content.size() > kFingerprintBytes && offset < content.size();
       offset += publish_tuning::kSegmentBytes) {
    const std::string_view segment = content.substr(offset, publish_tuning::kSegmentBytes);
    AddRunEnds(segment, fingerprints);
    AddChunkEdges(segment, fingerprints);
  }
}

void AddSharingFingerprints(std::string_view content, Fingerprints& fingerprints) {
  if (content.size() >= kScanWindowBytes) AddWindows(content, fingerprints, kSharingWindowBytes);
}

uint64_t CountSharedBytes(std::string_view bytes, const Fingerprints& fingerprints) {
  std::map<size_t, uint64_t> byte_counts;  // By the length of the windows.
  uint64_t max_byte_count = 0;
  VisitMatches(bytes, fingerprints, kSharingWindowBytes, [&](size_t length) {
    max_byte_count = std::max(max_byte_count, byte_counts[length] += length);
    return max_byte_count < bytes.size();
  });
  return max_byte_count;
}

bool ContainsWindow(std::string_view bytes, const Fingerprints& fingerprints) {
  bool has_match = false;
  VisitMatches(bytes, fingerprints, /*min_length=*/0, [&](size_t /*length*/) {
    has_match = true;
    return false;
  });
  return has_match;
}

bool ContainsFingerprint(std::string_view bytes, const Fingerprints& fingerprints) {
  for (size_t offset = bytes.find(kZstdMagic); offset != std::string_view::npos;
       offset = bytes.find(kZstdMagic, offset + 1)) {
    const auto content = DecompressFirstFrame(bytes.substr(offset), kMaxBlockContentBytes);
    if (content.ok() && ContainsWindow(*content, fingerprints)) return true;
  }
  return ContainsWindow(bytes, fingerprints);
}

StatusOr<std::vector<ObjectRef>> ScanPacks(ObjectStore& objects, std::vector<Hash> hashes,
                                           Inventory& inventory, const Fingerprints& fingerprints,
                                           const std::stop_token& stop_token) {
  std::erase_if(hashes,
                [&](const Hash& hash) { return !inventory.insert(GetHashPrefix(hash)).second; });
  Mutex mutex;
  std::vector<ObjectRef> packs;
  if (fingerprints.hashes().empty()) return packs;
  const auto scan_object = [&](size_t index) -> Status {
    if (stop_token.stop_requested()) return UnavailableError("the origin is stopping");
    const StatusOr<std::string> bytes = objects.ReadUnverified(hashes[index]);
    if (!bytes.ok() || ComputeHash(*bytes) != hashes[index]) {
      const MutexLock lock(mutex);
      inventory.erase(GetHashPrefix(hashes[index]));
    }
    if (absl::IsNotFound(bytes.status())) return OkStatus();  // A collection has deleted it.
    ZENITH_RETURN_IF_ERROR(bytes.status());
    if (!ContainsFingerprint(*bytes, fingerprints) || IsMetadataObject(*bytes)) return OkStatus();
    const MutexLock lock(mutex);
    packs.push_back({hashes[index], bytes->size()});
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(RunInParallel(hashes.size(), GetCoreCount(), scan_object));
  return packs;
}

}  // namespace zenith
