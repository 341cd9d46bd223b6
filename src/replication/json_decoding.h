// Reading untrusted JSON into structs.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bounded_json.h"
#include "base/hash.h"
#include "base/signing.h"
#include "base/status.h"
#include "replication/epoch.h"
#include "replication/repository_identity.h"

namespace zenith {

// Parses `text` and returns what `decode` makes of it. A missing or mistyped field is kDataLoss.
template <typename T, typename Function>
StatusOr<T> DecodeJson(std::string_view description, std::string_view text, const Function& decode,
                       size_t max_value_count = kUnlimitedJsonValues) {
  StatusOr<nlohmann::json> value = ParseBoundedJson(text, max_value_count);
  if (!value.ok()) return DataLossError("malformed {}: {}", description, value.status());
  try {
    return decode(*std::move(value));
  } catch (const nlohmann::json::exception& error) {
    return DataLossError("malformed {}: {}", description, error.what());
  }
}

inline nlohmann::json EncodeOptionalNumber(const std::optional<uint64_t>& number) {
  return number ? nlohmann::json(*number) : nlohmann::json();
}

// Throws unless `value` is an unsigned integer. A plain conversion would accept any number.
inline uint64_t DecodeNumber(const nlohmann::json& value) {
  return value.get_ref<const nlohmann::json::number_unsigned_t&>();
}

inline std::optional<uint64_t> DecodeOptionalNumber(const nlohmann::json& value) {
  return value.is_null() ? std::nullopt : std::optional(DecodeNumber(value));
}

inline StatusOr<std::optional<Hash>> DecodeOptionalHash(const nlohmann::json& object,
                                                        const char* key) {
  if (!object.contains(key)) return std::nullopt;
  return Hash::FromHex(object.at(key).get<std::string>());
}

inline void AddRepositoryIdentity(const std::optional<RepositoryIdentity>& identity,
                                  nlohmann::json& value) {
  if (!identity) return;
  value["repository"] = identity->name;
  if (identity->first_key_list) value["first_key_list"] = identity->first_key_list->ToHex();
}

inline StatusOr<std::optional<RepositoryIdentity>> DecodeRepositoryIdentity(
    const nlohmann::json& value) {
  if (!value.contains("repository")) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const auto first_key_list, DecodeOptionalHash(value, "first_key_list"));
  return RepositoryIdentity{value.at("repository").get<std::string>(), first_key_list};
}

inline nlohmann::json EncodeEpoch(const Epoch& epoch) {
  return {{"id", epoch.id},
          {"first_revision", epoch.first_revision},
          {"limit", epoch.limit},
          {"replaceable_limit", epoch.replaceable_limit},
          {"last_revision", EncodeOptionalNumber(epoch.last_revision)}};
}

inline Epoch DecodeEpoch(const nlohmann::json& value) {
  return {.id = DecodeNumber(value.at("id")),
          .first_revision = DecodeNumber(value.at("first_revision")),
          .limit = DecodeNumber(value.at("limit")),
          .replaceable_limit = DecodeNumber(value.at("replaceable_limit")),
          .last_revision = DecodeOptionalNumber(value.at("last_revision"))};
}

inline void AddReplicaKeys(const std::vector<PublicKey>& keys, nlohmann::json& value) {
  for (const PublicKey& key : keys) value["replica_keys"].push_back(key.ToHex());
}

inline StatusOr<std::vector<PublicKey>> DecodeReplicaKeys(const nlohmann::json& value) {
  std::vector<PublicKey> keys;
  for (const std::string& text : value.value("replica_keys", std::vector<std::string>())) {
    ZENITH_ASSIGN_OR_RETURN(keys.emplace_back(), PublicKey::FromHex(text));
  }
  return keys;
}

}  // namespace zenith
