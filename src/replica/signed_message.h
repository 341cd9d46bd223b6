// The signed envelope of requests that change a replica's state.
#pragma once

#include <string>
#include <string_view>

#include "base/signing.h"

namespace zenith {

struct SignedMessage {
  PublicKey signer;
  std::string payload;
};

// Lines of `type`, the signer, the signature, and then the payload. The signature covers `type`,
// which includes a format version, so that it is valid for no other kind of message.
std::string EncodeSignedMessage(std::string_view type, std::string_view payload,
                                const PrivateKey& key);

// Verifies the signature, but not who the signer is.
StatusOr<SignedMessage> DecodeSignedMessage(std::string_view type, std::string_view text);

}  // namespace zenith
