// The hashes by which a CernVM-FS repository names its objects and paths.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

struct evp_md_ctx_st;

namespace zenith::cvmfs {

// The values are those in the flags of a catalog's entry.
enum class HashAlgorithm : uint8_t { kSha1, kRipemd160, kShake128 };

struct ContentHash {
  static constexpr size_t kSize = 20;

  // Parses 40 hexadecimal digits, followed by "-rmd160" or "-shake128" unless it is a SHA-1.
  static StatusOr<ContentHash> Parse(std::string_view text);
  std::string ToString() const;

  friend auto operator<=>(const ContentHash&, const ContentHash&) = default;

  HashAlgorithm algorithm = HashAlgorithm::kSha1;
  std::array<char, kSize> bytes{};
};

// Not thread-safe.
class ContentHasher {
 public:
  explicit ContentHasher(HashAlgorithm algorithm);

  void Update(std::string_view bytes);
  // Fails if OpenSSL lacks the algorithm.
  StatusOr<ContentHash> Finish();

 private:
  const HashAlgorithm algorithm_;
  const std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
  bool is_ok_;
};

StatusOr<ContentHash> ComputeContentHash(HashAlgorithm algorithm, std::string_view bytes);

// Returns the key of a path such as "/a/b" in a catalog: the halves of its MD5. The root is "".
StatusOr<std::array<int64_t, 2>> ComputePathKey(std::string_view path);

}  // namespace zenith::cvmfs
