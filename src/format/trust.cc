#include "format/trust.h"

#include <algorithm>
#include <map>

#include "base/byte_stream.h"

namespace zenith {
namespace {

// Bounds the work that an untrusted chain of key lists can cause.
constexpr uint64_t kMaxChainLength = 1024;
constexpr uint64_t kMaxChainBytes = 64 * kMiB;
constexpr std::string_view kTrustRecordMagic = "ZTRU";
constexpr uint64_t kTrustRecordVersion = 1;

// The key lists that a walk has read before it reaches some list.
struct ChainDistance {
  // Whether it is below `eighth_count` / 8 of both bounds.
  bool IsWithin(uint64_t eighth_count = 8) const {
    return length < kMaxChainLength / 8 * eighth_count &&
           byte_count < kMaxChainBytes / 8 * eighth_count;
  }
  void AddList(uint64_t list_bytes) {
    ++length;
    byte_count += list_bytes;
  }

  uint64_t length = 0;
  uint64_t byte_count = 0;
};

// Returns a loader that answers from `objects`, and otherwise from `fallback`.
ObjectLoader MakeLoader(std::span<const std::string> objects, ObjectLoader fallback) {
  std::map<ObjectRef, std::string> known;
  for (const std::string& bytes : objects) known[MakeObjectRef(bytes)] = bytes;
  return [known = std::move(known), fallback = std::move(fallback)](const ObjectRef& ref) {
    const auto found = known.find(ref);
    return found == known.end() ? fallback(ref) : found->second;
  };
}

// Walks back from the manifest's key list until it has met both the trusted root key and the list
// of `previous`, and fills in the key_list and key_list_chain of `verified`.
Status VerifyKeyListChain(const PublicKey& trusted_root, const VerifiedManifest* previous,
                          const ObjectLoader& loader, VerifiedManifest& verified) {
  bool met_trusted_root = false;
  bool met_previous = previous == nullptr;
  std::optional<KeyList> successor;
  ObjectRef ref = verified.manifest.key_list;
  for (ChainDistance distance; distance.IsWithin();) {
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, LoadVerifiedObject(loader, ref));
    ZENITH_ASSIGN_OR_RETURN(KeyList list, DecodeKeyList(bytes));
    distance.AddList(bytes.size());
    if (successor) {
      ZENITH_RETURN_IF_ERROR(ValidateKeyListSuccession(list, *successor));
    } else {
      verified.key_list = list;
    }
    if (!met_trusted_root) verified.key_list_chain.push_back(std::move(bytes));
    met_trusted_root |= list.root_key == trusted_root;
    met_previous = met_previous || ref == previous->manifest.key_list;
    if (met_trusted_root && met_previous) return OkStatus();
    if (!met_previous && list.number <= previous->key_list.number) {
      return UnauthenticatedError("key list {} does not descend from the recorded key list {}",
                                  verified.key_list.number, previous->key_list.number);
    }
    if (!list.previous) {
      return UnauthenticatedError("repository {} is not signed by the trusted root key {}",
                                  list.repository_name, trusted_root.ToHex());
    }
    ref = *list.previous;
    successor = std::move(list);
  }
  return UnauthenticatedError(
      "the trusted root key is not in the newest {} key lists or {} MiB of them; trust the current "
      "root key",
      kMaxChainLength, kMaxChainBytes / kMiB);
}

// See VerifyNextManifest.
bool MayReplaceKeyList(const VerifiedManifest& candidate, const VerifiedManifest& current) {
  const KeyList& list = current.key_list;
  const PublicKey& signer = candidate.manifest.signing_key;
  if (candidate.manifest.revision <= current.manifest.revision || current.IsRevoked(signer)) {
    return false;
  }
  // A later list of the chain may have rotated the root key.
  const auto replaces_list = [&](const std::string& bytes) {
    const StatusOr<KeyList> other = DecodeKeyList(bytes);
    return other.ok() && other->root_key == list.root_key && other->number >= list.number;
  };
  return list.HasSigningKey(signer) || std::ranges::any_of(candidate.key_list_chain, replaces_list);
}

// Fails unless the key list of `candidate` precedes a list of `rotation_chain`, or descends
// from a list with the newest root key of that chain. In the first case, `candidate` keeps the
// chain.
Status EnforceRootRotation(const std::vector<std::string>& rotation_chain,
                           const ObjectLoader& loader, VerifiedManifest& candidate) {
  if (rotation_chain.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const KeyList newest, DecodeKeyList(rotation_chain.front()));
  const Status status = VerifyManifest(candidate.bytes, newest.root_key, nullptr,
                                       MakeLoader(candidate.key_list_chain, loader))
                            .status();
  if (!absl::IsUnauthenticated(status)) return status;
  for (const std::string& bytes : rotation_chain) {
    ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(bytes));
    if (list.previous == candidate.manifest.key_list) {
      candidate.lost_rotation_chain = rotation_chain;
      return OkStatus();
    }
  }
  return UnauthenticatedError(
      "key list {} is signed by a retired root key; if the origin has lost the rotation to root "
      "key {}, repeat it",
      candidate.key_list.number, newest.root_key.ToHex());
}

// Fails if `previous` keeps the signer of `candidate` revoked. Otherwise `candidate` keeps the
// revocations that its own list lacks.
Status EnforceRevocations(const VerifiedManifest& previous, VerifiedManifest& candidate) {
  const PublicKey& signer = candidate.manifest.signing_key;
  if (std::ranges::count(previous.lost_revocations, signer) > 0) {
    return UnauthenticatedError(
        "revision {} is signed by the revoked key {}; if the origin has lost that key change, "
        "repeat it",
        candidate.manifest.revision, signer.ToHex());
  }
  std::set<PublicKey> keys(previous.lost_revocations.begin(), previous.lost_revocations.end());
  for (const auto& revoked : previous.key_list.revoked_signing_keys) keys.insert(revoked.key);
  for (const auto& revoked : candidate.key_list.revoked_signing_keys) keys.erase(revoked.key);
  candidate.lost_revocations.assign(keys.begin(), keys.end());
  return OkStatus();
}

}  // namespace

bool VerifiedManifest::IsRevoked(const PublicKey& signing_key) const {
  return std::ranges::count(key_list.revoked_signing_keys, signing_key, &RevokedSigningKey::key) >
             0 ||
         std::ranges::count(lost_revocations, signing_key) > 0;
}

StatusOr<VerifiedManifest> VerifyManifest(std::string_view bytes, const PublicKey& trusted_root,
                                          const VerifiedManifest* previous,
                                          const ObjectLoader& loader) {
  if (previous != nullptr && bytes == previous->bytes) return *previous;
  VerifiedManifest verified{.bytes = std::string(bytes)};
  ZENITH_ASSIGN_OR_RETURN(verified.manifest, DecodeManifest(bytes));
  const Manifest& manifest = verified.manifest;
  if (previous != nullptr && manifest.key_list_number < previous->key_list.number) {
    return FailedPreconditionError("revision {} has key list {}, older than the recorded list {}",
                                   manifest.revision, manifest.key_list_number,
                                   previous->key_list.number);
  }
  ZENITH_RETURN_IF_ERROR(VerifyKeyListChain(
      trusted_root, previous,
      previous == nullptr ? loader : MakeLoader(previous->key_list_chain, loader), verified));
  if (manifest.key_list_number != verified.key_list.number ||
      manifest.repository_name != verified.key_list.repository_name) {
    return UnauthenticatedError("the manifest of revision {} does not match its key list",
                                manifest.revision);
  }
  if (!verified.key_list.HasSigningKey(manifest.signing_key)) {
    return UnauthenticatedError("revision {} is signed by {}, which key list {} does not permit",
                                manifest.revision, manifest.signing_key.ToHex(),
                                verified.key_list.number);
  }
  return verified;
}

StatusOr<VerifiedManifest> VerifyNextManifest(std::string_view bytes, const PublicKey& trusted_root,
                                              const VerifiedManifest* previous,
                                              const ObjectLoader& loader) {
  StatusOr<VerifiedManifest> descendant = VerifyManifest(bytes, trusted_root, previous, loader);
  const bool is_refused = absl::IsFailedPrecondition(descendant.status()) ||
                          absl::IsUnauthenticated(descendant.status());
  if (previous == nullptr) return descendant;
  if (descendant.ok()) {
    ZENITH_RETURN_IF_ERROR(EnforceRootRotation(previous->lost_rotation_chain, loader, *descendant));
    ZENITH_RETURN_IF_ERROR(EnforceRevocations(*previous, *descendant));
  }
  if (!is_refused) return descendant;
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(bytes));
  if (manifest.revision <= previous->manifest.revision ||
      IsVoidedBy(manifest, previous->key_list)) {
    return descendant;
  }
  ZENITH_ASSIGN_OR_RETURN(
      VerifiedManifest fork,
      VerifyManifest(bytes, trusted_root, nullptr, MakeLoader(previous->key_list_chain, loader)));
  if (!MayReplaceKeyList(fork, *previous)) return descendant;
  const bool is_rotation_lost = !previous->lost_rotation_chain.empty();
  ZENITH_RETURN_IF_ERROR(EnforceRootRotation(
      is_rotation_lost ? previous->lost_rotation_chain : previous->key_list_chain, loader, fork));
  ZENITH_RETURN_IF_ERROR(EnforceRevocations(*previous, fork));
  return fork;
}

Status CheckFormerRootKeysStayInReach(std::string_view bytes, const ObjectLoader& loader) {
  constexpr uint64_t kUnreservedEighthCount = 7;
  ZENITH_ASSIGN_OR_RETURN(const KeyList next, DecodeKeyList(bytes));
  bool may_use_reserve = false;
  ChainDistance from_current;
  ChainDistance from_next{1, bytes.size()};
  std::optional<ChainDistance> from_rotation;  // From the first list with the root key of `next`.
  if (next.previous_root_key) from_rotation = from_next;
  KeyList list = next;
  // A key that is out of reach already has no nodes left.
  while (list.previous && from_current.IsWithin() &&
         from_rotation.value_or(ChainDistance()).IsWithin(kUnreservedEighthCount)) {
    if (list.previous_root_key &&
        !from_next.IsWithin(may_use_reserve ? 8 : kUnreservedEighthCount)) {
      return FailedPreconditionError(
          "nodes that trust the former root key {} follow at most {} later key lists or {} MiB of "
          "them, and {} lists with {} MiB leave too little of that. Give all nodes the current "
          "root "
          "key as --trust, and then rotate the root key again, which gives up the former one",
          list.previous_root_key->ToHex(), kMaxChainLength, kMaxChainBytes / kMiB, from_next.length,
          from_next.byte_count / kMiB);
    }
    StatusOr<std::string> loaded = LoadVerifiedObject(loader, *list.previous);
    // The keys behind a lost list are out of reach too.
    if (absl::IsNotFound(loaded.status()) || absl::IsDataLoss(loaded.status())) break;
    ZENITH_ASSIGN_OR_RETURN(const std::string list_bytes, std::move(loaded));
    ZENITH_ASSIGN_OR_RETURN(list, DecodeKeyList(list_bytes));
    if (from_current.length == 0) may_use_reserve = list.signing_keys != next.signing_keys;
    if (!from_rotation && list.previous_root_key) from_rotation.emplace();
    if (from_rotation) from_rotation->AddList(list_bytes.size());
    from_current.AddList(list_bytes.size());
    from_next.AddList(list_bytes.size());
  }
  return OkStatus();
}

bool IsVoidedBy(const Manifest& manifest, const KeyList& list) {
  return std::ranges::any_of(list.revoked_signing_keys, [&](const RevokedSigningKey& revoked) {
    return revoked.key == manifest.signing_key && manifest.revision > revoked.last_valid_revision;
  });
}

ManifestOrder CompareManifests(const VerifiedManifest& candidate, const VerifiedManifest& current) {
  if (candidate.manifest == current.manifest) return ManifestOrder::kSame;
  if (candidate.key_list.number < current.key_list.number &&
      !MayReplaceKeyList(candidate, current)) {
    return ManifestOrder::kOlder;
  }
  if (IsVoidedBy(current.manifest, candidate.key_list)) return ManifestOrder::kVoidsCurrent;
  if (candidate.manifest.revision == current.manifest.revision) return ManifestOrder::kConflicting;
  return candidate.manifest.revision < current.manifest.revision ? ManifestOrder::kOlder
                                                                 : ManifestOrder::kNewer;
}

std::string EncodeTrustRecord(const VerifiedManifest& verified) {
  ByteWriter writer;
  writer.WriteBytes(kTrustRecordMagic);
  writer.WriteVarint(kTrustRecordVersion);
  writer.WriteString(verified.bytes);
  writer.WriteVarint(verified.key_list_chain.size() + verified.lost_rotation_chain.size());
  for (const std::string& key_list : verified.key_list_chain) writer.WriteString(key_list);
  for (const std::string& key_list : verified.lost_rotation_chain) writer.WriteString(key_list);
  // Absent as a rule, so that earlier releases can read the record.
  for (const PublicKey& key : verified.lost_revocations) writer.WriteString(key.ToHex());
  return writer.TakeBytes();
}

StatusOr<VerifiedManifest> DecodeTrustRecord(std::string_view bytes,
                                             const PublicKey& trusted_root) {
  ByteReader reader(bytes);
  if (reader.ReadBytes(kTrustRecordMagic.size()) != kTrustRecordMagic ||
      reader.ReadVarint() != kTrustRecordVersion) {
    return DataLossError("not a trust record of version {}", kTrustRecordVersion);
  }
  const std::string_view manifest = reader.ReadString();
  std::vector<std::string> key_lists(reader.ReadVarint(2 * kMaxChainLength));
  for (std::string& key_list : key_lists) key_list = reader.ReadString();
  std::vector<PublicKey> lost_revocations;
  while (!reader.IsFullyConsumed()) {
    const StatusOr<PublicKey> key = PublicKey::FromHex(reader.ReadString());
    if (!key.ok()) return DataLossError("the trust record is malformed");
    lost_revocations.push_back(*key);
  }
  const auto report_absence = [](const ObjectRef& ref) -> StatusOr<std::string> {
    return UnauthenticatedError("the trust record lacks key list {}", ref.hash);
  };
  ZENITH_ASSIGN_OR_RETURN(
      VerifiedManifest verified,
      VerifyManifest(manifest, trusted_root, nullptr, MakeLoader(key_lists, report_absence)));
  verified.lost_revocations = std::move(lost_revocations);
  if (key_lists.size() > verified.key_list_chain.size()) {
    verified.lost_rotation_chain.assign(key_lists.begin() + std::ssize(verified.key_list_chain),
                                        key_lists.end());
  }
  return verified;
}

}  // namespace zenith
