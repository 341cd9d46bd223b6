#include "replication/node_record.h"

#include <algorithm>
#include <array>

#include "replication/json_decoding.h"

namespace zenith::replication {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames = {"origin", "replica", "mirror"};
constexpr std::array<std::string_view, 3> kPhaseNames = {"first-sync", "unverified", "verified"};
constexpr std::array<std::string_view, 3> kStandbyCauseNames = {"none", "option", "replacement"};

std::string MakeHeader(std::string_view body) {
  return fmt::format("zenith-epoch-record 1 {}\n", ComputeHash(body));
}

template <typename Enum>
StatusOr<Enum> DecodeName(const nlohmann::json& value, std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, value.get<std::string>());
  if (found == names.end()) return DataLossError("unknown name {}", SerializeJson(value));
  return static_cast<Enum>(found - names.begin());
}

StatusOr<DecodedNodeRecord> DecodeFields(const nlohmann::json& value) {
  NodeRecord record;
  if (const Epoch epoch = DecodeEpoch(value.at("epoch")); epoch.limit > 0) record.epoch = epoch;
  value.at("replica_urls").get_to(record.replica_urls);
  ZENITH_ASSIGN_OR_RETURN(record.key_list, DecodeOptionalHash(value, "key_list"));
  ZENITH_ASSIGN_OR_RETURN(record.repository, DecodeRepositoryIdentity(value));
  if (!value.contains("role")) return DecodedNodeRecord{record, /*has_only_epoch=*/true};
  ZENITH_ASSIGN_OR_RETURN(record.role, DecodeName<Role>(value.at("role"), kRoleNames));
  ZENITH_ASSIGN_OR_RETURN(record.phase, DecodeName<SyncPhase>(value.at("phase"), kPhaseNames));
  value.at("replica_names").get_to(record.replica_names);
  record.origin_url = value.value("origin_url", "");
  record.followed_origins = value.value("followed_origins", FollowedOrigins());
  record.confirmed_revision = DecodeNumber(value.at("confirmed_revision"));
  value.at("requires_signatures").get_to(record.requires_signatures);
  if (value.contains("review")) {
    record.review = {DecodeNumber(value.at("review").at("own_revision")),
                     DecodeNumber(value.at("review").at("recovered_revision")),
                     value.at("review").value("changes_format_version", false),
                     value.at("review").value("changes_purge_list", false)};
  }
  if (value.contains("standby_cause")) {
    ZENITH_ASSIGN_OR_RETURN(
        record.standby_cause,
        DecodeName<StandbyCause>(value.at("standby_cause"), kStandbyCauseNames));
  }
  value.at("default_name").get_to(record.default_name);
  value.at("discovered_urls").get_to(record.discovered_urls);
  ZENITH_ASSIGN_OR_RETURN(record.replica_keys, DecodeReplicaKeys(value));
  record.own_lifetime_seconds = DecodeOptionalNumber(value.value("own_lifetime", nlohmann::json()));
  record.replica_names_limit = DecodeNumber(value.value("replica_names_limit", nlohmann::json(0U)));
  return DecodedNodeRecord{record};
}

}  // namespace

std::string EncodeNodeRecord(const NodeRecord& record) {
  nlohmann::json value = {{"role", kRoleNames[static_cast<size_t>(record.role)]},
                          {"phase", kPhaseNames[static_cast<size_t>(record.phase)]},
                          {"epoch", EncodeEpoch(record.epoch.value_or(Epoch()))},
                          {"replica_urls", record.replica_urls},
                          {"replica_names", record.replica_names},
                          {"confirmed_revision", record.confirmed_revision},
                          {"requires_signatures", record.requires_signatures},
                          {"default_name", record.default_name},
                          {"discovered_urls", record.discovered_urls},
                          // 0.5.0 needs this member.
                          {"reached_quorum", !record.discovered_urls.empty()}};
  if (record.own_lifetime_seconds) value["own_lifetime"] = *record.own_lifetime_seconds;
  if (record.replica_names_limit > 0) value["replica_names_limit"] = record.replica_names_limit;
  if (record.key_list) value["key_list"] = record.key_list->ToHex();
  if (!record.origin_url.empty()) value["origin_url"] = record.origin_url;
  if (!record.followed_origins.empty()) value["followed_origins"] = record.followed_origins;
  if (record.standby_cause != StandbyCause::kNone) {
    value["standby_cause"] = kStandbyCauseNames[static_cast<size_t>(record.standby_cause)];
  }
  AddRepositoryIdentity(record.repository, value);
  AddReplicaKeys(record.replica_keys, value);
  if (record.review) {
    value["review"] = {{"own_revision", record.review->own_revision},
                       {"recovered_revision", record.review->recovered_revision},
                       {"changes_format_version", record.review->changes_format_version},
                       {"changes_purge_list", record.review->changes_purge_list}};
  }
  const std::string body = SerializeJson(value) + "\n";
  return MakeHeader(body) + body;
}

StatusOr<DecodedNodeRecord> DecodeNodeRecord(std::string_view text) {
  const std::string_view body = text.substr(text.find('\n') + 1);
  if (!text.starts_with(MakeHeader(body))) return DataLossError("wrong header or checksum");
  return DecodeJson<DecodedNodeRecord>("epoch record", body, DecodeFields);
}

}  // namespace zenith::replication
