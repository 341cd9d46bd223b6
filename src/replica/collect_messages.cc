#include "replica/collect_messages.h"

#include <algorithm>
#include <array>
#include <utility>

#include "replica/signed_message.h"
#include "replication/json_decoding.h"

namespace zenith {
namespace {

constexpr std::string_view kRequestType = "zenith-gc 1";

constexpr std::array<std::pair<const char*, uint64_t CollectReport::*>, 7> kReportFields{{
    {"live_objects", &CollectReport::live_objects},
    {"live_bytes", &CollectReport::live_bytes},
    {"dead_bytes_in_live_packs", &CollectReport::dead_bytes_in_live_packs},
    {"deferred_objects", &CollectReport::deferred_objects},
    {"deferred_bytes", &CollectReport::deferred_bytes},
    {"removed_objects", &CollectReport::removed_objects},
    {"removed_bytes", &CollectReport::removed_bytes},
}};

}  // namespace

std::string EncodeCollectOptions(const CollectOptions& options) {
  return SerializeJson({{"grace_period_ns", options.grace_period.count()},
                        {"dry_run", options.dry_run},
                        {"expiring_revisions", options.expiring_revisions}});
}

StatusOr<CollectOptions> DecodeCollectOptions(std::string_view json) {
  return DecodeJson<CollectOptions>("gc options", json, [](const nlohmann::json& value) {
    CollectOptions options;
    options.grace_period = Duration(
        std::min<uint64_t>(DecodeNumber(value.at("grace_period_ns")), Duration::max().count()));
    value.at("dry_run").get_to(options.dry_run);
    for (const nlohmann::json& revision : value.at("expiring_revisions")) {
      options.expiring_revisions.push_back(DecodeNumber(revision));
    }
    return options;
  });
}

std::string EncodeCollectReport(const CollectReport& report) {
  nlohmann::json value;
  for (const auto& [name, field] : kReportFields) value[name] = report.*field;
  for (const TagUsage& usage : report.tagged_revisions) {
    value["tagged_revisions"].push_back({{"revision", usage.revision},
                                         {"tags", usage.tags},
                                         {"retained_bytes", usage.retained_bytes},
                                         {"exclusive_bytes", usage.exclusive_bytes}});
  }
  return SerializeJson(value);
}

StatusOr<CollectReport> DecodeCollectReport(std::string_view json) {
  return DecodeJson<CollectReport>("gc report", json, [](const nlohmann::json& value) {
    CollectReport report;
    for (const auto& [name, field] : kReportFields) report.*field = DecodeNumber(value.at(name));
    for (const nlohmann::json& usage : value.value("tagged_revisions", nlohmann::json())) {
      report.tagged_revisions.push_back(
          {DecodeNumber(usage.at("revision")), usage.at("tags").get<std::vector<std::string>>(),
           DecodeNumber(usage.at("retained_bytes")), DecodeNumber(usage.at("exclusive_bytes"))});
    }
    return report;
  });
}

std::string EncodeCollectRequest(std::string_view nonce, const CollectOptions& options,
                                 const PrivateKey& publisher_key) {
  return EncodeSignedMessage(
      kRequestType, fmt::format("{}\n{}", nonce, EncodeCollectOptions(options)), publisher_key);
}

StatusOr<CollectRequest> DecodeCollectRequest(std::string_view message) {
  ZENITH_ASSIGN_OR_RETURN(const SignedMessage envelope, DecodeSignedMessage(kRequestType, message));
  const std::string_view payload = envelope.payload;
  const std::string_view nonce = payload.substr(0, payload.find('\n'));
  ZENITH_ASSIGN_OR_RETURN(CollectOptions options,
                          DecodeCollectOptions(payload.substr(nonce.size())));
  return CollectRequest{envelope.signer, std::string(nonce), std::move(options)};
}

}  // namespace zenith
