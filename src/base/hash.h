// SHA-256, which names every object, block and file content.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

struct evp_md_ctx_st;

namespace zenith {

// Usable as a key of Abseil's hash containers and of ordered containers. fmt prints it as hex.
struct Hash {
  static constexpr size_t kSize = 32;

  // Accepts exactly 64 lower-case hexadecimal digits.
  static StatusOr<Hash> FromHex(std::string_view text);
  // `raw` must hold kSize bytes.
  static Hash FromBytes(std::string_view raw);

  std::string ToHex() const;
  std::string_view AsBytes() const { return {reinterpret_cast<const char*>(bytes.data()), kSize}; }
  // The first eight bytes, little-endian: a uniform number for sharding.
  uint64_t GetPrefix() const;

  friend auto operator<=>(const Hash&, const Hash&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const Hash& hash) {
    return State::combine_contiguous(std::move(state), hash.bytes.data(), 16);
  }

  std::array<uint8_t, kSize> bytes{};
};

// Thread-safe.
Hash ComputeHash(std::string_view data);

// Hashes a stream. Not thread-safe.
class Hasher {
 public:
  Hasher();

  void Update(std::string_view data);
  // Returns the hash of everything since construction or the previous Finish.
  Hash Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// A fast 64-bit mixing function (the SplitMix64 finalizer). Not cryptographic.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace zenith

template <>
struct fmt::formatter<zenith::Hash> : fmt::formatter<fmt::string_view> {
  auto format(const zenith::Hash& hash, fmt::format_context& context) const {
    return fmt::formatter<fmt::string_view>::format(hash.ToHex(), context);
  }
};
