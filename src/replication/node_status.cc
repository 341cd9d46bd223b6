#include "replication/node_status.h"

#include <algorithm>

#include "base/version.h"
#include "format/manifest.h"
#include "replication/epoch_offer.h"
#include "replication/json_decoding.h"

namespace zenith {
namespace {

std::string ComputeChecksum(const nlohmann::json& value, std::string_view nonce) {
  return ComputeHash(fmt::format("{}\n{}", nonce, SerializeJson(value))).ToHex();
}

const char* GetPeersKey(const NodeStatus& status) {
  return status.role == kOriginRole ? "replicas" : "upstreams";
}

StatusOr<NodeStatus> DecodeFields(const nlohmann::json& value) {
  NodeStatus status;
  value.at("role").get_to(status.role);
  value.at("instance").get_to(status.instance);
  value.at("manifest").get_to(status.manifest);
  value.at("replica_urls").get_to(status.replica_urls);
  value.at("unix_seconds").get_to(status.unix_seconds);
  value.at("serving").get_to(status.is_serving);
  value.at("voter").get_to(status.is_voter);
  value.at("problem").get_to(status.error);
  status.name = value.value("name", "");
  status.replica_names = value.value("replica_names", status.replica_names);
  ZENITH_ASSIGN_OR_RETURN(status.replica_keys, DecodeReplicaKeys(value));
  status.origin_url = value.value("origin_url", "");
  status.followed_origins = value.value("followed_origins", FollowedOrigins());
  if (value.contains("origin_silence_ms")) {
    status.origin_silence = std::chrono::milliseconds(value.at("origin_silence_ms").get<int32_t>());
  }
  status.is_stale = value.value("stale", false);
  status.is_epoch_unverified = value.value("unverified_epoch", status.is_stale);
  status.reaches_origin = value.value("reaches_origin", false);
  status.is_epoch_witnessed = value.value("witnessed_epoch", false);
  status.first_instance = value.value("first_instance", "");
  if (!value.at("epoch").is_null()) status.epoch = DecodeEpoch(value.at("epoch"));
  if (status.epoch && (status.epoch->limit > kMaxEpochLimit ||
                       status.epoch->last_revision.value_or(0) > status.epoch->limit)) {
    return DataLossError("the status has an epoch with invalid limit {}", status.epoch->limit);
  }
  ZENITH_ASSIGN_OR_RETURN(status.epoch_key_list, DecodeOptionalHash(value, "epoch_key_list"));
  ZENITH_ASSIGN_OR_RETURN(status.missing_object, DecodeOptionalHash(value, "missing_object"));
  for (const nlohmann::json& peer : value.at(GetPeersKey(status))) {
    status.peers.push_back({peer.at("url").get<std::string>(),
                            DecodeOptionalNumber(peer.at("revision")),
                            peer.at("problem").get<std::string>()});
  }
  ZENITH_ASSIGN_OR_RETURN(status.repository, DecodeRepositoryIdentity(value));
  if (!status.manifest.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(status.manifest));
    status.revision = manifest.revision;
    status.decoded_manifest = manifest;
    if (!status.repository) status.repository = RepositoryIdentity{manifest.repository_name};
  }
  return status;
}

}  // namespace

std::string DescribeUpstreamFailure(const NodeStatus& status) {
  const bool has_working_upstream = std::ranges::any_of(
      status.peers, [](const PeerStatus& upstream) { return upstream.error.empty(); });
  for (const PeerStatus& upstream : status.peers) {
    if (!upstream.error.empty() && (!has_working_upstream || upstream.revision > status.revision))
      return fmt::format("it cannot sync from {}: {}", upstream.url, upstream.error);
  }
  return "";
}

std::string GenerateNonce() { return EncodeHex(GenerateRandomBytes(16)); }

std::string EncodeNodeStatus(const NodeStatus& status, std::string_view nonce) {
  nlohmann::json value = {{"role", status.role},
                          {"version", GetVersion()},
                          {"instance", status.instance},
                          {"revision", EncodeOptionalNumber(status.revision)},
                          {"manifest", status.manifest},
                          {"epoch", status.epoch ? EncodeEpoch(*status.epoch) : nlohmann::json()},
                          {"replica_urls", status.replica_urls},
                          {"serving", status.is_serving},
                          {"voter", status.is_voter},
                          {"problem", status.error},
                          {"unix_seconds", status.unix_seconds},
                          {"lag_seconds", status.lag_seconds},
                          {"purge_revision", status.purge_revision},
                          {"can_purge_deltas", true},
                          {"damaged_objects", status.corrupt_object_count}};
  if (const StatusOr<Manifest> manifest = DecodeManifest(status.manifest); manifest.ok()) {
    value["publish_unix_seconds"] = manifest->publish_unix_seconds;
  }
  if (status.epoch_key_list) value["epoch_key_list"] = status.epoch_key_list->ToHex();
  AddRepositoryIdentity(status.repository, value);
  if (!status.warning.empty()) value["warning"] = status.warning;
  if (!status.name.empty()) value["name"] = status.name;
  if (!status.replica_names.empty()) value["replica_names"] = status.replica_names;
  AddReplicaKeys(status.replica_keys, value);
  if (!status.origin_url.empty()) value["origin_url"] = status.origin_url;
  if (!status.followed_origins.empty()) value["followed_origins"] = status.followed_origins;
  if (status.origin_silence) value["origin_silence_ms"] = status.origin_silence->count();
  if (status.is_stale) value["stale"] = true;
  if (status.is_epoch_unverified) value["unverified_epoch"] = true;
  if (status.is_epoch_witnessed) value["witnessed_epoch"] = true;
  if (!status.first_instance.empty()) value["first_instance"] = status.first_instance;
  if (status.reaches_origin) value["reaches_origin"] = true;
  if (status.missing_object) value["missing_object"] = status.missing_object->ToHex();
  nlohmann::json& peers = value[GetPeersKey(status)];
  peers = nlohmann::json::array();
  for (const PeerStatus& peer : status.peers) {
    peers.push_back({{"url", peer.url},
                     {"revision", EncodeOptionalNumber(peer.revision)},
                     {"problem", peer.error}});
  }
  value["checksum"] = ComputeChecksum(value, nonce);
  return SerializeJson(value);
}

StatusOr<NodeStatus> DecodeNodeStatus(std::string_view json, std::string_view nonce) {
  return DecodeJson<NodeStatus>("status", json, [&](nlohmann::json value) -> StatusOr<NodeStatus> {
    const std::string checksum = value.at("checksum").get<std::string>();
    value.erase("checksum");
    if (checksum != ComputeChecksum(value, nonce)) {
      return DataLossError("the status is corrupt, or answers an earlier request");
    }
    return DecodeFields(value);
  });
}

}  // namespace zenith
