// The signature by which a replica authenticates its status. See docs/replication.md.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/signing.h"

namespace zenith {

inline constexpr std::string_view kStatusSignatureHeader = "Zenith-Status-Signature";
// The default files: beside a replica's --trust, and beside an origin's --key.
inline constexpr char kReplicaKeyFileName[] = "replica.key";
inline constexpr char kReplicaPublicKeyFileName[] = "replica.pub";

// Returns the value of kStatusSignatureHeader. `nonce` ties it to one request, and the instance id
// in `body` to one replica process.
std::string SignStatus(const PrivateKey& key, std::string_view nonce, std::string_view body);

// Whether `header` is the result of SignStatus for one of `keys`.
bool VerifyStatusSignature(std::span<const PublicKey> keys, std::string_view header,
                           std::string_view nonce, std::string_view body);

}  // namespace zenith
