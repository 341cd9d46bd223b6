#include "worker/vfs/listing_cookie.h"

#include <bit>

namespace zenith {
namespace {

// Offsets outlive a reload, so changing a layout requires a new kSharedStateVersion.
struct WideLayout {
  uint64_t index : 26;
  uint64_t is_compact : 1;
  uint64_t page_word_count : 13;
  uint64_t nonce : 7;
  uint64_t version : 16;
  uint64_t sign : 1;
};

struct CompactLayout {
  uint64_t index : 13;
  uint64_t low_version : 10;
  uint64_t low_extra : 3;
  uint64_t is_compact : 1;
  uint64_t high_extra : 3;
  uint64_t has_nonce : 1;  // The six extra bits are the nonce, and not the rest of the version.
  uint64_t zero : 33;
};
constexpr int kLowVersionBitCount = 10;
constexpr uint32_t kLowVersionMask = (1 << kLowVersionBitCount) - 1;

}  // namespace

ListingCookie ListingCookie::Decode(uint64_t offset, bool is_live) {
  const auto wide = std::bit_cast<WideLayout>(offset);
  ListingCookie cookie;
  cookie.index = wide.index;
  if (!is_live) {
    cookie.format = Format::kPinned;
  } else if (wide.is_compact == 0) {
    cookie.page_word_count = wide.page_word_count;
    cookie.nonce = wide.nonce;
    cookie.version = wide.version;
  } else {
    const auto compact = std::bit_cast<CompactLayout>(offset);
    const uint32_t extra = compact.high_extra << 3 | compact.low_extra;
    cookie.format = Format::kCompact;
    cookie.index = compact.index;
    cookie.version = compact.low_version;
    if (compact.has_nonce != 0) {
      cookie.nonce = extra;
      cookie.version_mask = kLowVersionMask;
    } else {
      cookie.version |= extra << kLowVersionBitCount;
    }
  }
  return cookie;
}

uint64_t ListingCookie::Encode() const {
  if (format == Format::kPinned) return index;
  if (format == Format::kWide) {
    return std::bit_cast<uint64_t>(WideLayout{
        .index = index, .page_word_count = page_word_count, .nonce = nonce, .version = version});
  }
  const uint32_t extra = nonce != 0 ? nonce : version >> kLowVersionBitCount;
  return std::bit_cast<uint64_t>(CompactLayout{.index = index,
                                               .low_version = version & kLowVersionMask,
                                               .low_extra = extra & 7,
                                               .is_compact = 1,
                                               .high_extra = extra >> 3,
                                               .has_nonce = nonce != 0 ? 1U : 0U});
}

}  // namespace zenith
