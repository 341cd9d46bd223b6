// Finds copies of content in packs without the help of catalogs, which name none that is dead.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <stop_token>
#include <string_view>
#include <vector>

#include "catalog/purge_list.h"
#include "publish/deltas/delta.h"
#include "store/object_store.h"

namespace zenith {

// A start pack may hold a single page of a file, so each page has a fingerprint.
inline constexpr size_t kFingerprintBytes = 4096;

// Unrelated files often share shorter windows.
inline constexpr size_t kSharingWindowBytes = kScanWindowBytes / 2;

// The rolling hashes of windows of content.
class Fingerprints {
 public:
  using HashesByLength = std::map<uint64_t, absl::flat_hash_set<uint64_t>>;

  void AddHash(uint64_t window_length, uint64_t hash) {
    hashes_[window_length].insert(hash);
    filter_[GetFilterIndex(hash)] = true;
  }
  // A scan calls this for every byte, which is much cheaper than a lookup in `hashes`.
  bool MayContainHash(uint64_t hash) const { return filter_[GetFilterIndex(hash)]; }
  const HashesByLength& hashes() const { return hashes_; }
  size_t CountHashes() const;

 private:
  static constexpr int kFilterIndexBits = 22;
  static size_t GetFilterIndex(uint64_t hash) { return hash >> (64 - kFilterIndexBits); }

  HashesByLength hashes_;
  std::vector<bool> filter_ = std::vector<bool>(size_t{1} << kFilterIndexBits);
};

// Adds the windows of `content`, which starts at a multiple of kFingerprintBytes in its file, and
// at one of the publisher's segments if it spans several. Shorter content gets windows of a power
// of two. A window of one repeated byte is omitted. Each intersection of a page with a chunk holds
// a window, unless it has less than 16 bytes or four different byte values.
void AddFingerprints(std::string_view content, Fingerprints& fingerprints);

// Adds windows of kSharingWindowBytes, of which any kScanWindowBytes of `content` hold one.
void AddSharingFingerprints(std::string_view content, Fingerprints& fingerprints);

// Whether `bytes` contain one of the windows at any offset.
bool ContainsWindow(std::string_view bytes, const Fingerprints& fingerprints);

// Estimates how many of `bytes` are in windows of at least kSharingWindowBytes.
uint64_t CountSharedBytes(std::string_view bytes, const Fingerprints& fingerprints);

// Whether `bytes`, or a zstd frame in them, contain one of the windows at any offset.
bool ContainsFingerprint(std::string_view bytes, const Fingerprints& fingerprints);

// Reads those of `hashes` that `inventory` lacks, and returns the packs with a window.
// Adds those objects to `inventory`, except corrupt ones, whose intact copies have other bytes.
StatusOr<std::vector<ObjectRef>> ScanPacks(ObjectStore& objects, std::vector<Hash> hashes,
                                           Inventory& inventory, const Fingerprints& fingerprints,
                                           const std::stop_token& stop_token);

}  // namespace zenith
