#include "worker/client_status.h"

#include <algorithm>

namespace zenith {
namespace {

using nlohmann::json;

json FormatSources(const std::vector<SourceStatus>& sources, bool are_proxies) {
  json result = json::array();
  for (const SourceStatus& source : sources) {
    json item = {{"url", source.url}, {"healthy", source.is_healthy}};
    if (are_proxies) item["zenith"] = source.is_zenith_proxy;
    if (source.is_backup) item["backup"] = true;
    if (source.is_removed) item["removed"] = true;
    if (source.revision) item["revision"] = *source.revision;
    if (source.latency) item["latency_ms"] = ToSeconds(*source.latency) * 1000;
    if (!source.last_error.empty()) item["last_error"] = source.last_error;
    result.push_back(std::move(item));
  }
  return result;
}

json FormatCache(const ClientState& state) {
  const DiskCacheStatistics disk = state.disk.GetStatistics();
  return {{"directory", state.options.cache_directory},
          {"used_bytes", disk.used_bytes},
          {"capacity_bytes", disk.capacity_bytes},
          {"evicted_bytes", disk.evicted_bytes},
          {"removed_bytes", disk.removed_bytes},
          {"requested_check", state.checks.requested_number},
          {"completed_check", state.checks.completed_number},
          {"damaged_entries", disk.corrupt_entry_count},
          {"failed_writes", disk.failed_write_count + state.writes.abandoned_write_count},
          {"queued_bytes", state.writes.queued_bytes},
          {"written_bytes", state.writes.finished_bytes}};
}

json FormatFetches(const FetchStatistics& statistics) {
  return {{"requests", statistics.request_count},
          {"bytes", statistics.fetched_bytes},
          {"failed_requests", statistics.failed_request_count},
          {"verification_failures", statistics.verification_failure_count},
          {"hedged_requests", statistics.hedged_request_count},
          {"proxy_misses", statistics.proxy_miss_count},
          {"hinted_bytes", statistics.hinted_bytes}};
}

json FormatErrors(const ErrorLog& errors) {
  json result = json::array();
  for (const RecentError& error : errors.GetRecentErrors()) {
    result.push_back({{"time", FormatUnixTime(error.unix_seconds)},
                      {"message", error.message},
                      {"count", error.count}});
    if (error.user_id) result.back()["user_id"] = *error.user_id;
  }
  return result;
}

}  // namespace

json FormatClientStatus(const ClientState& state) {
  const auto verified = state.tracker.GetManifest();
  const Manifest& manifest = verified->manifest;
  const SourceSelector& sources = state.fetcher.sources();
  const std::optional<MonotonicTime> contact_time = state.tracker.GetLastContactTime();
  const double contact_age_seconds =
      contact_time ? ToSeconds(GetMonotonicTime() - *contact_time) : 0;
  const Freshness freshness = state.tracker.freshness().GetFreshness();
  const uint64_t read_count = state.reads.reads.value();
  const uint64_t miss_count = std::min(read_count, state.reads.read_misses.value());
  return {{"repository", manifest.repository_name},
          {"root_key", state.options.trusted_root.ToHex()},
          {"adopted_revision", manifest.revision},
          {"tag", state.options.tag},
          {"publish_time", FormatUnixTime(manifest.publish_unix_seconds)},
          {"manifest_lifetime_seconds", manifest.lifetime_seconds},
          {"manifest_age_seconds", contact_time ? json(contact_age_seconds) : json()},
          {"online", state.tracker.IsOnline()},
          {"fresh", freshness.IsWithin(kDefaultMaxAge)},
          {freshness.is_age_known ? "origin_age_seconds" : "min_origin_age_seconds",
           ToSeconds(freshness.age)},
          {"has_timestamp", freshness.has_timestamp},
          {"replicas", FormatSources(sources.GetReplicaStatuses(), false)},
          {"preferred_replica", sources.replica_url(sources.RankReplicas().front())},
          {"proxies", FormatSources(sources.GetProxyStatuses(), true)},
          {"allow_direct", state.options.fetch.allow_direct},
          {"cache", FormatCache(state)},
          {"reads", read_count},
          {"read_bytes", state.reads.read_bytes.value()},
          {"hit_rate", read_count == 0 ? 1.0 : 1.0 - static_cast<double>(miss_count) / read_count},
          {"fetch", FormatFetches(state.fetcher.GetStatistics())},
          {"io_errors", state.io_error_count},
          {"recent_errors", FormatErrors(state.errors)}};
}

StatusOr<ClientOptions> GetOptionsFromStatus(const json& status) {
  ClientOptions options;
  try {
    ZENITH_ASSIGN_OR_RETURN(options.trusted_root,
                            PublicKey::FromHex(status.at("root_key").get<std::string>()));
    for (const json& replica : status.at("replicas")) {
      if (!replica.value("removed", false) || status.at("preferred_replica") == replica.at("url")) {
        options.fetch.replica_urls.push_back(replica.at("url"));
      }
    }
    for (const json& proxy : status.at("proxies")) {
      FetcherOptions& fetch = options.fetch;
      (proxy.value("backup", false) ? fetch.backup_proxy_urls : fetch.proxy_urls)
          .push_back(proxy.at("url"));
    }
    options.fetch.allow_direct = status.at("allow_direct");
  } catch (const json::exception& error) {
    return DataLossError("malformed status of a mount: {}", error.what());
  }
  return options;
}

}  // namespace zenith
