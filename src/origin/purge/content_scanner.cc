#include "origin/purge/content_scanner.h"

#include <algorithm>
#include <bit>

#include "base/compression.h"
#include "base/mutex.h"
#include "catalog/purge_list.h"
#include "publish/chunker.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
// Shorter windows of common file formats would match most packs.
constexpr size_t kMinPartialPageBytes = 64;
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

void AddWindows(std::string_view content, Fingerprints& fingerprints) {
  const size_t length = std::bit_floor(std::min(content.size(), kScanWindowBytes));
  for (size_t offset = 0; offset < content.size(); offset += length) {
    const std::string_view window =
        content.substr(std::min(offset, content.size() - length), length);
    if (window.find_first_not_of(window.front()) == std::string_view::npos) continue;
    fingerprints.AddHash(length, HashWindow(window));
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

}  // namespace

void AddFingerprints(std::string_view content, Fingerprints& fingerprints) {
  AddWindows(content, fingerprints);
  // A file of one page is one chunk.
  for (size_t offset = 0; content.size() > kFingerprintBytes && offset < content.size();
       offset += publish_tuning::kSegmentBytes) {
    AddRunEnds(content.substr(offset, publish_tuning::kSegmentBytes), fingerprints);
  }
  // The last, partial page may be stored without the page before it.
  const size_t partial_page_bytes = content.size() % kFingerprintBytes;
  if (partial_page_bytes >= kMinPartialPageBytes) {
    AddWindows(content.substr(content.size() - partial_page_bytes), fingerprints);
  }
}

bool ContainsWindow(std::string_view bytes, const Fingerprints& fingerprints, size_t min_length) {
  for (const auto& [length, hashes] : fingerprints.hashes()) {
    if (bytes.size() < length) break;
    if (length < min_length) continue;
    uint64_t dropped_byte_factor = 1;
    for (uint64_t index = 0; index < length; ++index) dropped_byte_factor *= kMultiplier;
    uint64_t hash = HashWindow(bytes.substr(0, length));
    for (size_t end = length; end < bytes.size(); ++end) {
      if (fingerprints.MayContainHash(hash) && hashes.contains(hash)) return true;
      hash = AppendByte(hash, bytes[end]) -
             dropped_byte_factor * static_cast<uint8_t>(bytes[end - length]);
    }
    if (hashes.contains(hash)) return true;
  }
  return false;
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
