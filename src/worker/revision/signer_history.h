// Which keys have signed the manifests that a mount has relied on.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "format/key_list.h"

namespace zenith {

// A forged manifest can name any tree for any revision number, and the kernel keeps the trees that
// it has seen. So a revocation voids the whole mount, under every daemon that serves it.
//
// Part of the shared state: all zeros is the empty history, and a kill between any two stores
// leaves a valid one. Not thread-safe.
class SignerHistory {
 public:
  // Call before anything from the manifest of `revision` is used.
  void AddManifest(const PublicKey& signing_key, uint64_t revision);
  // For a revision that a daemon of version 0.3.0 or older has adopted. Any revocation can void it.
  void AddUnknownSigner(uint64_t revision);

  uint64_t GetHighestRevision() const;
  // Returns a revision whose manifest `list` voids, if there is one.
  std::optional<uint64_t> FindVoidedRevision(const KeyList& list) const;

 private:
  struct Signer {
    uint64_t key_digest;
    uint64_t highest_revision;
  };

  void AddRevision(uint64_t key_digest, uint64_t revision);

  // A further key replaces the one with the lowest revision.
  std::array<Signer, 32> signers_;
};

}  // namespace zenith
