#include "base/hash.h"

#include <endian.h>
#include <openssl/evp.h>

#include "base/text.h"

namespace zenith {
namespace {

// Fetched once: the implicit fetch of EVP_sha256() takes a global lock on every use.
const EVP_MD* GetSha256() {
  static const EVP_MD* const digest = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return digest;
}

}  // namespace

StatusOr<Hash> Hash::FromHex(std::string_view text) {
  const std::optional<std::string> raw = text.size() == 2 * kSize ? DecodeHex(text) : std::nullopt;
  if (!raw) {
    return InvalidArgumentError("invalid hash {}: expected 64 lower-case hexadecimal digits",
                                Quote(text.substr(0, 80)));
  }
  return FromBytes(*raw);
}

Hash Hash::FromBytes(std::string_view raw) {
  ZENITH_CHECK(raw.size() == kSize);
  Hash hash;
  std::memcpy(hash.bytes.data(), raw.data(), kSize);
  return hash;
}

std::string Hash::ToHex() const { return EncodeHex(AsBytes()); }

uint64_t Hash::GetPrefix() const {
  uint64_t prefix = 0;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  return le64toh(prefix);
}

Hash ComputeHash(std::string_view data) {
  thread_local Hasher hasher;
  hasher.Update(data);
  return hasher.Finish();
}

Hasher::Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  ZENITH_CHECK(context_ && EVP_DigestInit_ex2(context_.get(), GetSha256(), nullptr) == 1);
}

void Hasher::Update(std::string_view data) {
  ZENITH_CHECK(EVP_DigestUpdate(context_.get(), data.data(), data.size()) == 1);
}

Hash Hasher::Finish() {
  Hash hash;
  ZENITH_CHECK(EVP_DigestFinal_ex(context_.get(), hash.bytes.data(), nullptr) == 1);
  ZENITH_CHECK(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return hash;
}

}  // namespace zenith
