// The signed encoding of an EpochOffer.
#pragma once

#include <string>
#include <string_view>

#include "base/signing.h"
#include "replica/repository.h"
#include "replication/epoch_offer.h"

namespace zenith {

// An origin POSTs an EpochOffer here. The replica answers with its status, accepted or not.
inline constexpr std::string_view kEpochUrlPath = "/epoch";

// Includes the manifest and key list of `repository`, so that an empty replica can verify it, and
// earlier lists back to a rotation of the root key, as far as they fit into a request.
StatusOr<std::string> EncodeEpochOffer(const EpochOffer& offer, Repository& repository,
                                       const PrivateKey& signing_key);

// Accepts a message only from a signing key of the repository's key list, or of a list that is at
// least as new and that no retired root key has signed.
StatusOr<EpochOffer> VerifyEpochOffer(std::string_view message, Repository& repository,
                                      const PublicKey& trusted_root);

}  // namespace zenith
