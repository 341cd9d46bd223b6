#include "replica/epoch_offer_message.h"

#include <algorithm>

#include "http/url.h"
#include "replica/signed_message.h"
#include "replica/verified_head.h"
#include "replication/json_decoding.h"

namespace zenith {
namespace {

constexpr std::string_view kOfferType = "zenith-epoch 1";
// In hexadecimal, these fit into the 8 MiB that every release accepts as a request body.
constexpr uint64_t kMaxIncludedKeyListBytes = 3840 * kKiB;
constexpr size_t kMaxIncludedKeyListCount = 1024;
// An origin of 0.3.0 includes all its key lists.
constexpr size_t kMaxOfferValueCount = 65'536;

nlohmann::json EncodeRecord(const EpochOffer& offer) {
  nlohmann::json value = {{"epoch", EncodeEpoch(offer.epoch)},
                          {"replica_urls", offer.replica_urls}};
  AddRepositoryIdentity(offer.repository, value);
  if (offer.key_list) value["key_list"] = offer.key_list->ToHex();
  return value;
}

StatusOr<EpochOffer> DecodeRecord(const nlohmann::json& value) {
  EpochOffer offer{DecodeEpoch(value.at("epoch")),
                   value.at("replica_urls").get<std::vector<std::string>>()};
  ZENITH_ASSIGN_OR_RETURN(offer.key_list, DecodeOptionalHash(value, "key_list"));
  ZENITH_ASSIGN_OR_RETURN(offer.repository, DecodeRepositoryIdentity(value));
  return offer;
}

// Returns the list `newest`, and its predecessors back to the last list of the oldest root key
// within the limits. Verification stops at a list with the trusted root key, so it needs no others.
StatusOr<nlohmann::json> EncodeKeyLists(ObjectStore& objects, const ObjectRef& newest) {
  std::vector<std::pair<Hash, std::string>> lists;
  size_t needed_count = 1;
  uint64_t byte_count = 0;
  bool follows_rotation = false;
  for (std::optional<ObjectRef> next = newest; next && lists.size() < kMaxIncludedKeyListCount;) {
    byte_count += next->size;
    if (byte_count > kMaxIncludedKeyListBytes) break;
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, objects.Get(*next));
    ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(bytes));
    lists.emplace_back(next->hash, std::move(bytes));
    if (follows_rotation) needed_count = lists.size();
    follows_rotation = key_list.previous_root_key.has_value();
    next = key_list.previous;
  }
  lists.resize(needed_count);
  nlohmann::json encoded;
  for (const auto& [hash, bytes] : lists) encoded[hash.ToHex()] = EncodeHex(bytes);
  return encoded;
}

// Returns a loader of the lists in `key_lists`, and otherwise of those in `objects`.
ObjectLoader MakeKeyListLoader(const nlohmann::json& key_lists, ObjectStore& objects) {
  return [&](const ObjectRef& object) -> StatusOr<std::string> {
    if (object.size > kMaxKeyListBytes) {
      return DataLossError("key list {} is too large", object.hash);
    }
    const auto found = key_lists.find(object.hash.ToHex());
    if (found != key_lists.end() && found->is_string()) {
      return DecodeHex(found->get_ref<const std::string&>()).value_or("");
    }
    if (StatusOr<std::string> bytes = objects.Get(object); bytes.ok()) return bytes;
    return InvalidArgumentError("the epoch offer lacks key list {}", object.hash);
  };
}

Status MakeUnlistedKeyError(const PublicKey& signer, const KeyList& list) {
  return UnauthenticatedError("key {} is not a signing key of key list {}", signer.ToHex(),
                              list.number);
}

// Fails unless the key list of `offered` may authorize `signer`, which that of `current` omits.
Status VerifyNewSigner(const PublicKey& signer, const VerifiedManifest& offered,
                       const VerifiedManifest& current, const ObjectLoader& loader) {
  const KeyList& list = current.key_list;
  if (current.IsRevoked(signer)) {
    return UnauthenticatedError(
        "key {} is revoked; if the origin has lost that key change, repeat it", signer.ToHex());
  }
  if (offered.key_list.number < list.number) return MakeUnlistedKeyError(signer, list);
  PublicKey newest_root = list.root_key;
  if (!current.lost_rotation_chain.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const KeyList lost, DecodeKeyList(current.lost_rotation_chain.front()));
    newest_root = lost.root_key;
  }
  const Status status = VerifyManifest(offered.bytes, newest_root, nullptr, loader).status();
  return AddContext(status, fmt::format("key list {} may be signed by a retired root key",
                                        offered.key_list.number));
}

Status VerifySigner(const PublicKey& signer, std::string_view manifest_text,
                    const Repository& repository, const PublicKey& trusted_root,
                    const ObjectLoader& loader) {
  const StatusOr<VerifiedManifest> offered =
      VerifyManifest(manifest_text, trusted_root, nullptr, loader);
  const auto head = repository.GetHead();
  if (head == nullptr || absl::IsUnauthenticated(offered.status())) {
    ZENITH_RETURN_IF_ERROR(offered.status());
  } else {
    StatusOr<VerifiedManifest> stored = VerifyHeadManifest(repository, *head, trusted_root, loader);
    if (absl::IsUnauthenticated(stored.status()) && offered.ok()) {
      // The head may predate the rotation to `trusted_root`. The offer must verify under both keys.
      const PublicKey& stored_root = head->key_list.root_key;
      ZENITH_RETURN_IF_ERROR(VerifyManifest(manifest_text, stored_root, nullptr, loader).status());
      if (!offered->key_list.HasSigningKey(signer)) {
        return MakeUnlistedKeyError(signer, offered->key_list);
      }
      stored = VerifyHeadManifest(repository, *head, stored_root, loader);
    }
    ZENITH_ASSIGN_OR_RETURN(const VerifiedManifest current, std::move(stored));
    // The origin may be behind, or ahead by more key lists than an offer includes.
    if (current.key_list.HasSigningKey(signer) && !current.IsRevoked(signer)) return OkStatus();
    ZENITH_RETURN_IF_ERROR(offered.status());
    ZENITH_RETURN_IF_ERROR(VerifyNewSigner(signer, *offered, current, loader));
  }
  const KeyList& list = offered->key_list;
  return list.HasSigningKey(signer) ? OkStatus() : MakeUnlistedKeyError(signer, list);
}

}  // namespace

StatusOr<std::string> EncodeEpochOffer(const EpochOffer& offer, Repository& repository,
                                       const PrivateKey& signing_key) {
  const std::shared_ptr<const RepositoryHead> head = repository.GetHead();
  nlohmann::json payload = EncodeRecord(offer);
  payload["admitted_instance"] = offer.admitted_instance;
  if (!offer.replica_names.empty()) payload["replica_names"] = offer.replica_names;
  if (!offer.origin_url.empty()) payload["origin_url"] = offer.origin_url;
  if (offer.heartbeat_key) payload["heartbeat_key"] = offer.heartbeat_key->ToHex();
  AddReplicaKeys(offer.replica_keys, payload);
  payload["manifest"] = head->text;
  AddRepositoryIdentity(head->identity, payload);
  ZENITH_ASSIGN_OR_RETURN(payload["key_lists"],
                          EncodeKeyLists(repository.objects(), head->manifest.key_list));
  return EncodeSignedMessage(kOfferType, SerializeJson(payload), signing_key);
}

StatusOr<EpochOffer> VerifyEpochOffer(std::string_view message, Repository& repository,
                                      const PublicKey& trusted_root) {
  ZENITH_ASSIGN_OR_RETURN(const SignedMessage envelope, DecodeSignedMessage(kOfferType, message));
  const auto verify = [&](const nlohmann::json& payload) -> StatusOr<EpochOffer> {
    const auto& text = payload.at("manifest").get_ref<const std::string&>();
    ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(text));
    const std::shared_ptr<const RepositoryHead> head = repository.GetHead();
    if (head != nullptr && head->manifest.repository_name != manifest.repository_name) {
      return FailedPreconditionError("this replica holds repository {}, not {}",
                                     head->manifest.repository_name, manifest.repository_name);
    }
    ZENITH_RETURN_IF_ERROR(
        VerifySigner(envelope.signer, text, repository, trusted_root,
                     MakeKeyListLoader(payload.at("key_lists"), repository.objects())));
    ZENITH_ASSIGN_OR_RETURN(EpochOffer offer, DecodeRecord(payload));
    offer.key_list = manifest.key_list.hash;
    offer.signer = envelope.signer;
    if (!offer.repository) offer.repository = RepositoryIdentity{manifest.repository_name};
    offer.admitted_instance = payload.at("admitted_instance").get<std::string>();
    offer.replica_names = payload.value("replica_names", ReplicaNames());
    ZENITH_ASSIGN_OR_RETURN(offer.replica_keys, DecodeReplicaKeys(payload));
    if (payload.contains("heartbeat_key")) {
      ZENITH_ASSIGN_OR_RETURN(offer.heartbeat_key,
                              PublicKey::FromHex(payload.at("heartbeat_key").get<std::string>()));
    }
    if (payload.contains("origin_url")) {
      ZENITH_ASSIGN_OR_RETURN(offer.origin_url,
                              NormalizeUrl(payload.at("origin_url").get<std::string>()));
    }
    return offer;
  };
  return DecodeJson<EpochOffer>("epoch offer", envelope.payload, verify, kMaxOfferValueCount);
}

}  // namespace zenith
