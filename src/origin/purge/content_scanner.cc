#include "origin/purge/content_scanner.h"

#include <algorithm>
#include <bit>

#include "base/compression.h"
#include "base/mutex.h"
#include "format/references.h"

namespace zenith {
namespace {

constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";

uint64_t AppendByte(uint64_t hash, char byte) {
  return hash * kMultiplier + static_cast<uint8_t>(byte);
}

uint64_t HashWindow(std::string_view window) {
  uint64_t hash = 0;
  for (const char byte : window) hash = AppendByte(hash, byte);
  return hash;
}

bool ContainsWindow(std::string_view bytes, const Fingerprints& fingerprints) {
  for (const auto& [length, hashes] : fingerprints.hashes()) {
    if (bytes.size() < length) break;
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

bool IsMetadata(std::string_view bytes) {
  return std::ranges::any_of(
      std::array{ObjectKind::kCatalog, ObjectKind::kExtentPage, ObjectKind::kKeyList},
      [&](ObjectKind kind) { return ListReferences(kind, bytes).ok(); });
}

}  // namespace

void AddFingerprints(std::string_view content, Fingerprints& fingerprints) {
  const size_t length = std::bit_floor(std::min(content.size(), kFingerprintBytes));
  for (size_t offset = 0; offset < content.size(); offset += length) {
    const std::string_view window =
        content.substr(std::min(offset, content.size() - length), length);
    if (window.find_first_not_of(window.front()) == std::string_view::npos) continue;
    fingerprints.AddHash(length, HashWindow(window));
  }
}

bool ContainsFingerprint(std::string_view bytes, const Fingerprints& fingerprints) {
  for (size_t offset = bytes.find(kZstdMagic); offset != std::string_view::npos;
       offset = bytes.find(kZstdMagic, offset + 1)) {
    const auto content = DecompressFirstFrame(bytes.substr(offset), kMaxBlockContentBytes);
    if (content.ok() && ContainsWindow(*content, fingerprints)) return true;
  }
  return ContainsWindow(bytes, fingerprints);
}

StatusOr<std::vector<ObjectRef>> ScanPacks(ObjectStore& objects, const Fingerprints& fingerprints,
                                           const std::stop_token& stop_token) {
  Mutex mutex;
  std::vector<ObjectRef> packs;
  if (fingerprints.hashes().empty()) return packs;
  const auto scan_bucket = [&](size_t bucket) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<Hash> hashes, objects.ListBucket(bucket));
    for (const Hash& hash : hashes) {
      if (stop_token.stop_requested()) return UnavailableError("the origin is stopping");
      const StatusOr<FileInfo> info = objects.GetObjectInfo(hash);
      const StatusOr<std::string> bytes =
          info.ok() ? objects.ReadRange(hash, 0, std::min(info->size, kMaxObjectBytes))
                    : info.status();
      if (absl::IsNotFound(bytes.status())) continue;  // A collection has deleted it.
      ZENITH_RETURN_IF_ERROR(bytes.status());
      if (!ContainsFingerprint(*bytes, fingerprints) || IsMetadata(*bytes)) continue;
      const MutexLock lock(mutex);
      packs.push_back({hash, bytes->size()});
    }
    return OkStatus();
  };
  // ListBucket omits the uploads that are still staged.
  ZENITH_RETURN_IF_ERROR(objects.Sync(objects.GetLostObjectCount()));
  ZENITH_RETURN_IF_ERROR(RunInParallel(ObjectStore::kBucketCount, GetCoreCount(), scan_bucket));
  return packs;
}

}  // namespace zenith
