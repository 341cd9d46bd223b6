#include "replica/status_signature.h"

#include <algorithm>

#include "base/hash.h"
#include "base/text.h"

namespace zenith {
namespace {

// Any client chooses `nonce`. Hashing keeps it from imitating the start of `body`.
std::string MakeSignedText(std::string_view nonce, std::string_view body) {
  return fmt::format("zenith-status 1\n{}\n{}", ComputeHash(nonce), ComputeHash(body));
}

}  // namespace

std::string SignStatus(const PrivateKey& key, std::string_view nonce, std::string_view body) {
  return EncodeHex(key.Sign(MakeSignedText(nonce, body)));
}

bool VerifyStatusSignature(std::span<const PublicKey> keys, std::string_view header,
                           std::string_view nonce, std::string_view body) {
  return std::ranges::any_of(keys, [&](const PublicKey& key) {
    return key.Verify(MakeSignedText(nonce, body), DecodeHex(header).value_or(""));
  });
}

}  // namespace zenith
