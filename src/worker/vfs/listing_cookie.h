#pragma once

#include <cstdint>

namespace zenith {

// The offset that the kernel passes back to continue a listing. 0 starts one.
//
// A 32-bit program without large-file support fails on an offset of more than 31 bits. All offsets
// of a pinned tree fit, and those of a live directory of up to kMaxCompactIndex entries.
struct ListingCookie {
  enum class Format {
    kPinned,   // Only `index`.
    kCompact,  // No `page_word_count`.
    kWide,
  };
  static constexpr uint32_t kMaxIndex = (1 << 26) - 1;
  static constexpr uint32_t kMaxCompactIndex = (1 << 13) - 1;
  static constexpr uint32_t kMaxNonce = (1 << 6) - 1;
  static constexpr uint32_t kFullVersionMask = (1 << 16) - 1;

  static ListingCookie Decode(uint64_t offset, bool is_live);
  uint64_t Encode() const;

  bool HasVersion(uint32_t listing_version) const {
    return nonce == 0 && version == (listing_version & version_mask);
  }

  Format format = Format::kWide;
  uint32_t index = 0;  // Of the next entry; "." and ".." are the first two.
  // How full the last page of the kernel's cache of this listing is, in 8-byte words.
  uint32_t page_word_count = 0;
  // Not 0 if the kernel must not keep the listing. The kernel caches a chain of matching cookies,
  // so the value keeps two such listings from completing each other's chain.
  uint32_t nonce = 0;
  // The bits under `version_mask` of the directory's listing version or, with a nonce, of the
  // sequence number of the listed revision.
  uint32_t version = 0;
  uint32_t version_mask = kFullVersionMask;
};

}  // namespace zenith
