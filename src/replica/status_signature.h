// The signature by which a replica authenticates its status. See docs/replication.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/signing.h"

namespace zenith {

inline constexpr std::string_view kStatusSignatureHeader = "Zenith-Status-Signature";
// The default files: beside a replica's --trust, and beside an origin's --key.
inline constexpr char kReplicaKeyFileName[] = "replica.key";
inline constexpr char kReplicaPublicKeyFileName[] = "replica.pub";

// Returns the value of kStatusSignatureHeader. `nonce` ties it to one request, and the instance id
// in `body` to one replica process.
std::string SignStatus(const PrivateKey& key, std::string_view nonce, std::string_view body);

struct StatusSignaturePolicy {
  // Whether `header` is the result of SignStatus for one of `keys`.
  bool VerifySignature(std::string_view header, std::string_view nonce,
                       std::string_view body) const;
  // Fails if a status, for which VerifySignature has returned `is_signed`, must be ignored.
  Status CheckStatus(bool is_signed) const;
  // Returns the cause of a failed verification, and its remedy.
  std::string DescribeUnsignedStatus() const;

  std::vector<PublicKey> keys;
  bool is_required = false;
};

}  // namespace zenith
