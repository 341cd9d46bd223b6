#include "replica/epoch_store.h"

#include "base/logging.h"
#include "format/trust.h"
#include "replica/json_decoding.h"
#include "replica/signed_message.h"

namespace zenith {
namespace {

constexpr std::string_view kOfferType = "zenith-epoch 1";
constexpr std::string_view kFileType = "zenith-epoch-record 1";

nlohmann::json EncodeRecord(const EpochOffer& offer) {
  return {{"epoch", EncodeEpoch(offer.epoch)}, {"replica_urls", offer.replica_urls}};
}

EpochOffer DecodeRecord(const nlohmann::json& value) {
  return {DecodeEpoch(value.at("epoch")), value.at("replica_urls").get<std::vector<std::string>>()};
}

std::string MakeFileHeader(std::string_view body) {
  return fmt::format("{} {}\n", kFileType, ComputeHash(body));
}

StatusOr<EpochOffer> DecodeFile(std::string_view text) {
  const std::string_view body = text.substr(text.find('\n') + 1);
  if (!text.starts_with(MakeFileHeader(body))) return DataLossError("wrong header or checksum");
  return DecodeJson<EpochOffer>("epoch record", body, DecodeRecord);
}

// Returns the key list of the manifest that an offer includes.
StatusOr<KeyList> VerifyIncludedManifest(const nlohmann::json& payload,
                                         const PublicKey& trusted_root) {
  const auto load_key_list = [&](const ObjectRef& object) -> StatusOr<std::string> {
    const nlohmann::json& key_lists = payload.at("key_lists");
    const auto found = key_lists.find(object.hash.ToHex());
    if (found == key_lists.end() || !found->is_string()) {
      return InvalidArgumentError("the epoch offer lacks key list {}", object.hash);
    }
    return DecodeHex(found->get<std::string>()).value_or("");
  };
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest verified,
                          VerifyManifest(payload.at("manifest").get<std::string>(), trusted_root,
                                         nullptr, load_key_list));
  return std::move(verified.key_list);
}

}  // namespace

StatusOr<std::string> EncodeEpochOffer(const EpochOffer& offer, Repository& repository,
                                       const PrivateKey& signing_key) {
  const std::shared_ptr<const RepositoryHead> head = repository.GetHead();
  nlohmann::json payload = EncodeRecord(offer);
  payload["admitted_instance"] = offer.admitted_instance;
  payload["manifest"] = head->text;
  for (std::optional<ObjectRef> next = head->manifest.key_list; next;) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, repository.objects().Get(*next));
    ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(bytes));
    payload["key_lists"][next->hash.ToHex()] = EncodeHex(bytes);
    next = key_list.previous;
  }
  return EncodeSignedMessage(kOfferType, SerializeJson(payload), signing_key);
}

StatusOr<EpochOffer> VerifyEpochOffer(std::string_view message, Repository& repository,
                                      const PublicKey& trusted_root) {
  ZENITH_ASSIGN_OR_RETURN(const SignedMessage envelope, DecodeSignedMessage(kOfferType, message));
  const auto verify = [&](const nlohmann::json& payload) -> StatusOr<EpochOffer> {
    ZENITH_ASSIGN_OR_RETURN(KeyList key_list, VerifyIncludedManifest(payload, trusted_root));
    if (const std::shared_ptr<const RepositoryHead> head = repository.GetHead()) {
      if (head->key_list.repository_name != key_list.repository_name) {
        return FailedPreconditionError("this replica holds repository {}, not {}",
                                       head->key_list.repository_name, key_list.repository_name);
      }
      if (head->key_list.number > key_list.number) key_list = head->key_list;
    }
    if (!key_list.HasSigningKey(envelope.signer)) {
      return UnauthenticatedError("key {} is not a signing key of key list {}",
                                  envelope.signer.ToHex(), key_list.number);
    }
    EpochOffer offer = DecodeRecord(payload);
    offer.admitted_instance = payload.at("admitted_instance").get<std::string>();
    return offer;
  };
  return DecodeJson<EpochOffer>("epoch offer", envelope.payload, verify);
}

EpochStore::EpochStore(Repository* repository)
    : file_system_(repository->file_system()), path_(repository->state_directory() + "/epoch") {
  const StatusOr<std::string> text = ReadFile(file_system_, path_, kMiB);
  const StatusOr<EpochOffer> record = text.ok() ? DecodeFile(*text) : text.status();
  if (record.ok()) {
    epoch_ = record->epoch;
    replica_urls_ = record->replica_urls;
  } else if (!absl::IsNotFound(record.status())) {
    was_corrupt_ = true;
    LogError("ignoring the epoch record {}: {}", Quote(path_), record.status());
  }
}

std::optional<Epoch> EpochStore::GetEpoch() const {
  const MutexLock lock(mutex_);
  return epoch_;
}

std::vector<std::string> EpochStore::GetReplicaUrls() const {
  const MutexLock lock(mutex_);
  return replica_urls_;
}

Status EpochStore::WriteRecord(const EpochOffer& offer) {
  const std::string body = SerializeJson(EncodeRecord(offer)) + "\n";
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(file_system_, path_, MakeFileHeader(body) + body));
  const MutexLock lock(mutex_);
  epoch_ = offer.epoch;
  replica_urls_ = offer.replica_urls;
  return OkStatus();
}

Status EpochStore::Store(const EpochOffer& offer) {
  const MutexLock write_lock(write_mutex_);
  return WriteRecord(offer);
}

StatusOr<bool> EpochStore::Accept(const EpochOffer& offer) {
  const MutexLock write_lock(write_mutex_);
  const std::optional<Epoch> stored = GetEpoch();
  if (stored == offer.epoch) return true;
  if (stored && !CanReplaceEpoch(*stored, offer.epoch)) return false;
  const uint64_t max_limit =
      stored ? std::min(stored->limit + kMaxLimitIncrease, kMaxEpochLimit) : kMaxEpochLimit / 2;
  if (offer.epoch.limit > max_limit) {
    return InvalidArgumentError("the epoch's limit {} exceeds {}", offer.epoch.limit, max_limit);
  }
  ZENITH_RETURN_IF_ERROR(WriteRecord(offer));
  return true;
}

}  // namespace zenith
