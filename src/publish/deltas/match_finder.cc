#include "publish/deltas/match_finder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/hash.h"

namespace zenith {
namespace {

constexpr uint64_t kWindowBytes = 32;
// The strides are coprime, so a probe meets an indexed window in every match.
constexpr uint64_t kIndexStride = 64;
constexpr uint64_t kProbeStride = 3;
static_assert(kIndexStride * kProbeStride + kWindowBytes <= MatchFinder::kMinMatchBytes);
// A slot holds the number of its window, from 1, above this many bits of the window's hash.
constexpr int kTagBits = 8;
constexpr uint32_t kTagMask = (1U << kTagBits) - 1;

uint64_t HashWindow(const char* window) {
  std::array<uint64_t, 4> words;
  std::memcpy(words.data(), window, kWindowBytes);
  return MixBits(words[0] * 0x9e3779b97f4a7c15 + std::rotl(words[1] * 0xc2b2ae3d27d4eb4f, 21) +
                 std::rotl(words[2] * 0x165667b19e3779f9, 42) + words[3]);
}

uint64_t GetCommonPrefixSize(std::string_view left, std::string_view right) {
  const uint64_t max_size = std::min(left.size(), right.size());
  uint64_t size = 0;
  while (size + kWindowBytes <= max_size &&
         std::memcmp(&left[size], &right[size], kWindowBytes) == 0) {
    size += kWindowBytes;
  }
  while (size < max_size && left[size] == right[size]) ++size;
  return size;
}

// Returns the longest match around the two offsets that starts at `min_offset` or later. Its length
// is 0 unless their windows are equal.
Match ExtendMatch(std::string_view content, uint64_t offset, uint64_t min_offset,
                  std::string_view base, uint64_t base_offset) {
  if (base_offset + kWindowBytes > base.size() ||
      std::memcmp(&content[offset], &base[base_offset], kWindowBytes) != 0) {
    return {};
  }
  Match match{offset, base_offset,
              GetCommonPrefixSize(content.substr(offset), base.substr(base_offset))};
  while (match.offset > min_offset && match.base_offset > 0 &&
         content[match.offset - 1] == base[match.base_offset - 1]) {
    match = {match.offset - 1, match.base_offset - 1, match.length + 1};
  }
  return match;
}

}  // namespace

uint64_t MatchFinder::LookUpWindow(const char* window) {
  const auto get_slot = [this](uint64_t hash) -> uint32_t& {
    return slots_[(hash >> kTagBits) & (slots_.size() - 1)];
  };
  if (slots_.empty()) {
    slots_.resize(std::bit_ceil(2 * base_.size() / kIndexStride));
    for (uint64_t offset = 0; offset + kWindowBytes <= base_.size(); offset += kIndexStride) {
      const uint64_t hash = HashWindow(&base_[offset]);
      uint32_t& slot = get_slot(hash);
      if (slot == 0) slot = (offset / kIndexStride + 1) << kTagBits | (hash & kTagMask);
    }
  }
  const uint64_t hash = HashWindow(window);
  const uint32_t slot = get_slot(hash);
  if (slot == 0 || (slot & kTagMask) != (hash & kTagMask)) return base_.size();
  return ((slot >> kTagBits) - 1) * kIndexStride;
}

std::vector<Match> MatchFinder::FindMatches(std::string_view content,
                                            uint64_t expected_base_offset) {
  std::vector<Match> matches;
  Match previous{.base_offset = expected_base_offset};
  for (uint64_t offset = 0; offset + kWindowBytes <= content.size();) {
    const uint64_t min_offset = previous.offset + previous.length;
    Match match = ExtendMatch(content, offset, min_offset, base_,
                              previous.base_offset + (offset - previous.offset));
    if (match.length == 0) {
      match = ExtendMatch(content, offset, min_offset, base_, LookUpWindow(&content[offset]));
    }
    if (match.length >= kMinMatchBytes) previous = matches.emplace_back(match);
    // A long match that overlaps the end of a short one is still found, since it extends backwards.
    offset = std::max(offset + kProbeStride, match.offset + match.length);
  }
  return matches;
}

}  // namespace zenith
