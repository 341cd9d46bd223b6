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

bool StatusSignaturePolicy::VerifySignature(std::string_view header, std::string_view nonce,
                                            std::string_view body) const {
  return std::ranges::any_of(keys, [&](const PublicKey& key) {
    return key.Verify(MakeSignedText(nonce, body), DecodeHex(header).value_or(""));
  });
}

Status StatusSignaturePolicy::CheckStatus(bool is_signed) const {
  if (is_signed || !is_required) return OkStatus();
  return UnauthenticatedError("{}, or else give the origin --allow-unverified-replicas",
                              DescribeUnsignedStatus());
}

std::string StatusSignaturePolicy::DescribeUnsignedStatus() const {
  if (keys.empty()) {
    return "the origin has no key to verify the replica's status; put replica.pub beside the "
           "origin's --key and restart it (`zenith key generate replica.key` creates the pair)";
  }
  return "the status is not signed with the key of the origin's replica.pub; put replica.key "
         "beside the replica's --trust and restart it with a version after 0.4.0";
}

}  // namespace zenith
