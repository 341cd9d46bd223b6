// The rules by which a node that trusts a root key accepts manifests.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "format/key_list.h"
#include "format/manifest.h"

namespace zenith {

struct VerifiedManifest {
  Manifest manifest;
  KeyList key_list;
  std::string bytes;  // The manifest as stored.
  // Stored key lists, from the manifest's own back to the newest that has the trusted root key.
  std::vector<std::string> key_list_chain;
  // The key_list_chain of an earlier manifest, if that rotated the root key and this chain omits
  // the rotation. It keeps the old root key retired.
  std::vector<std::string> lost_rotation_chain;
  // The signing keys that the list of an earlier manifest revoked, and that `key_list` does not.
  std::vector<PublicKey> lost_revocations;

  bool HasLostKeyChange() const {
    return !lost_rotation_chain.empty() || !lost_revocations.empty();
  }
  bool IsRevoked(const PublicKey& signing_key) const;
};

// Verifies the manifest `bytes` through its chain of key lists back to `trusted_root`. `previous`,
// if not null, is the last manifest that this node accepted: the chain must then pass through its
// key list, and `loader` is called only for newer lists. Use CompareManifests on the result.
//
// Errors: kDataLoss if malformed; kUnauthenticated if not trusted; kFailedPrecondition if its key
// list is older than that of `previous`, as on a lagging replica; or the error of `loader`.
StatusOr<VerifiedManifest> VerifyManifest(std::string_view bytes, const PublicKey& trusted_root,
                                          const VerifiedManifest* previous,
                                          const ObjectLoader& loader);

// Like VerifyManifest, but allows for `previous` having an unconfirmed key list that the origin has
// lost. It also accepts a higher revision whose chain omits that list, if that list permits its
// signing key, or does not revoke it and the same root key has since issued a list of that number.
// A revoked key thus cannot undo its own revocation. The result keeps the revocations that only
// the omitted lists contained.
//
// After a rotation of the root key, only a list that preceded the rotation or descends from a list
// with the new root key is accepted, so the old root key can issue none. A rotation back to an
// earlier root key does not retire the intermediate one, whose lists also descend from that key.
StatusOr<VerifiedManifest> VerifyNextManifest(std::string_view bytes, const PublicKey& trusted_root,
                                              const VerifiedManifest* previous,
                                              const ObjectLoader& loader);

// Returns kFailedPrecondition if the new list `bytes` would take a former root key too far back in
// the chain for VerifyManifest. The last eighth of that distance is reserved for changes of the
// signing keys. A rotation of the root key gives up the former keys that have reached the reserve.
Status CheckFormerRootKeysStayInReach(std::string_view bytes, const ObjectLoader& loader);

// True if `list` revokes the signing key of `manifest` for its revision.
bool IsVoidedBy(const Manifest& manifest, const KeyList& list);

enum class ManifestOrder {
  kOlder,
  kSame,
  kNewer,
  // The candidate's key list voids the current manifest, whatever their revision numbers.
  kVoidsCurrent,
  // Same revision number, different manifest. Only a stolen or misused signing key causes this.
  kConflicting,
};

// Returns how `candidate` relates to `current`.
ManifestOrder CompareManifests(const VerifiedManifest& candidate, const VerifiedManifest& current);

// A self-contained record for a node's disk: decoding verifies it again, without the network.
std::string EncodeTrustRecord(const VerifiedManifest& verified);
StatusOr<VerifiedManifest> DecodeTrustRecord(std::string_view bytes, const PublicKey& trusted_root);

}  // namespace zenith
