#include "cvmfs/content_hash.h"

#include <endian.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/text.h"

namespace zenith::cvmfs {
namespace {

constexpr std::array<std::string_view, 3> kSuffixes = {"", "-rmd160", "-shake128"};

const EVP_MD* GetDigest(HashAlgorithm algorithm) {
  if (algorithm == HashAlgorithm::kSha1) return EVP_sha1();
  return algorithm == HashAlgorithm::kRipemd160 ? EVP_ripemd160() : EVP_shake128();
}

}  // namespace

StatusOr<ContentHash> ContentHash::Parse(std::string_view text) {
  const std::string_view digits = text.substr(0, 2 * kSize);
  const std::string bytes = DecodeHex(digits).value_or("");
  const auto* const suffix = std::ranges::find(kSuffixes, text.substr(digits.size()));
  if (bytes.size() != kSize || suffix == kSuffixes.end()) {
    return DataLossError("{} is no CernVM-FS hash", Quote(text.substr(0, 4 * kSize)));
  }
  ContentHash hash{static_cast<HashAlgorithm>(suffix - kSuffixes.begin())};
  std::ranges::copy(bytes, hash.bytes.begin());
  return hash;
}

std::string ContentHash::ToString() const {
  return EncodeHex({bytes.data(), kSize}).append(kSuffixes.at(static_cast<size_t>(algorithm)));
}

ContentHasher::ContentHasher(HashAlgorithm algorithm)
    : algorithm_(algorithm),
      context_(EVP_MD_CTX_new(), EVP_MD_CTX_free),
      is_ok_(context_ && EVP_DigestInit_ex(context_.get(), GetDigest(algorithm), nullptr) == 1) {}

void ContentHasher::Update(std::string_view bytes) {
  is_ok_ = is_ok_ && EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1;
}

StatusOr<ContentHash> ContentHasher::Finish() {
  ContentHash hash{algorithm_};
  auto* const output = reinterpret_cast<unsigned char*>(hash.bytes.data());
  if (is_ok_ && (algorithm_ == HashAlgorithm::kShake128
                     ? EVP_DigestFinalXOF(context_.get(), output, ContentHash::kSize)
                     : EVP_DigestFinal_ex(context_.get(), output, nullptr)) == 1) {
    return hash;
  }
  return UnimplementedError("OpenSSL does not provide {}", EVP_MD_get0_name(GetDigest(algorithm_)));
}

StatusOr<ContentHash> ComputeContentHash(HashAlgorithm algorithm, std::string_view bytes) {
  ContentHasher hasher(algorithm);
  hasher.Update(bytes);
  return hasher.Finish();
}

StatusOr<std::array<int64_t, 2>> ComputePathKey(std::string_view path) {
  std::array<int64_t, 2> key{};
  if (EVP_Digest(path.data(), path.size(), reinterpret_cast<unsigned char*>(key.data()), nullptr,
                 EVP_md5(), nullptr) != 1) {
    return UnimplementedError("OpenSSL does not provide MD5");
  }
  for (int64_t& half : key) half = static_cast<int64_t>(le64toh(half));
  return key;
}

}  // namespace zenith::cvmfs
