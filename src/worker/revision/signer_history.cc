#include "worker/revision/signer_history.h"

#include <algorithm>
#include <atomic>

#include "base/hash.h"

namespace zenith {
namespace {

constexpr uint64_t kUnknownKeyDigest = 1;

uint64_t ComputeKeyDigest(const PublicKey& key) { return ComputeHash(key.ToHex()).GetPrefix() | 2; }

}  // namespace

void SignerHistory::AddManifest(const PublicKey& signing_key, uint64_t revision) {
  AddRevision(ComputeKeyDigest(signing_key), revision);
}

void SignerHistory::AddUnknownSigner(uint64_t revision) {
  AddRevision(kUnknownKeyDigest, revision);
}

void SignerHistory::AddRevision(uint64_t key_digest, uint64_t revision) {
  auto* signer = std::ranges::find(signers_, key_digest, &Signer::key_digest);
  if (signer == signers_.end()) {
    signer = std::ranges::min_element(signers_, {}, &Signer::highest_revision);
    signer->highest_revision = 0;
    std::atomic_ref(signer->key_digest).store(key_digest);
  }
  std::atomic_ref(signer->highest_revision).store(std::max(signer->highest_revision, revision));
}

uint64_t SignerHistory::GetHighestRevision() const {
  return std::ranges::max(signers_, {}, &Signer::highest_revision).highest_revision;
}

std::optional<uint64_t> SignerHistory::FindVoidedRevision(const KeyList& list) const {
  for (const RevokedSigningKey& revoked : list.revoked_signing_keys) {
    const uint64_t key_digest = ComputeKeyDigest(revoked.key);
    for (const Signer& signer : signers_) {
      if ((signer.key_digest == key_digest || signer.key_digest == kUnknownKeyDigest) &&
          signer.highest_revision > revoked.last_valid_revision) {
        return signer.highest_revision;
      }
    }
  }
  return std::nullopt;
}

}  // namespace zenith
