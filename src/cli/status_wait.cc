#include "cli/status_wait.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/text.h"
#include "cli/status_text.h"
#include "fetch/server_status.h"

namespace zenith {
namespace {

constexpr Duration kProxyStatusTimeout = std::chrono::seconds(5);

nlohmann::json EncodeRevision(std::optional<uint64_t> revision) {
  return revision ? nlohmann::json(*revision) : nlohmann::json();
}

bool OverlapsPath(const nlohmann::json& prefetch, const TreePath& path) {
  if (!prefetch.contains("release") || !prefetch["release"].is_string()) return false;
  const StatusOr<TreePath> release = ParseTreePath(prefetch["release"].get<std::string>());
  if (!release.ok()) return false;
  const auto [release_rest, path_rest] = std::ranges::mismatch(*release, path);
  return release_rest == release->end() || path_rest == path.end();
}

StatusOr<std::vector<nlohmann::json>> DescribeServers(const ArrivalReport& report,
                                                      const TreePath& path) {
  std::vector<nlohmann::json> servers;
  std::vector<std::string> proxy_urls;
  std::vector<size_t> proxy_indexes;
  for (const ServerArrival& server : report.servers) {
    if (server.is_proxy && server.revision) {
      proxy_urls.push_back(server.url);
      proxy_indexes.push_back(servers.size());
    }
    servers.push_back({{"url", server.url},
                       {"revision", EncodeRevision(server.revision)},
                       {"arrived", server.status.ok()}});
    if (!server.status.ok()) servers.back()["problem"] = GetMessage(server.status);
  }
  ZENITH_ASSIGN_OR_RETURN(const auto statuses,
                          FetchServerStatuses(proxy_urls, kProxyStatusTimeout));
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (!statuses[index].contains("prefetch")) continue;
    nlohmann::json& selected = servers[proxy_indexes[index]]["prefetch"] = nlohmann::json::array();
    for (const nlohmann::json& prefetch : statuses[index]["prefetch"]) {
      if (OverlapsPath(prefetch, path)) selected.push_back(prefetch);
    }
  }
  return servers;
}

std::string FormatPrefetch(const nlohmann::json& prefetch) {
  const auto format_size = [&](const char* key) {
    const nlohmann::json size = prefetch.value(key, nlohmann::json());
    return size.is_number_unsigned() ? FormatByteSize(size) : "-";
  };
  return fmt::format("prefetched {} of {} for {} ({})", format_size("cached_bytes"),
                     format_size("total_bytes"), FormatStatusValue(prefetch["release"]),
                     FormatStatusValue(prefetch.value("state", nlohmann::json())));
}

void PrintServers(const std::vector<nlohmann::json>& servers) {
  constexpr std::string_view kRowFormat = "{:>10}  {:<7}  {}\n";
  fmt::print(kRowFormat, "REVISION", "ARRIVED", "URL");
  for (const nlohmann::json& server : servers) {
    fmt::print(kRowFormat, FormatStatusValue(server["revision"]), server["arrived"] ? "yes" : "no",
               FormatStatusValue(server["url"]));
    if (!server.contains("prefetch")) continue;
    if (server["prefetch"].empty()) fmt::print(kRowFormat, "", "", "  prefetched nothing");
    for (const nlohmann::json& prefetch : server["prefetch"]) {
      fmt::print(kRowFormat, "", "", "  " + FormatPrefetch(prefetch));
    }
  }
}

}  // namespace

Status WaitAndPrintArrival(const ArrivalOptions& options, const TreePath& path, bool as_json) {
  ZENITH_ASSIGN_OR_RETURN(const ArrivalReport report, WaitForArrival(options));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<nlohmann::json> servers, DescribeServers(report, path));
  std::vector<std::string> problems;
  for (const ServerArrival& server : report.servers) {
    if (!server.status.ok()) problems.push_back(fmt::format("{} ({})", server.url, server.status));
  }
  if (as_json) {
    fmt::print("{}\n", SerializeJson({{"revision", EncodeRevision(report.revision)},
                                      {"arrived", problems.empty()},
                                      {"servers", servers}}));
  } else {
    PrintServers(servers);
  }
  if (problems.empty()) return OkStatus();
  std::string target = "the newest revision";
  if (report.revision) target = fmt::format("revision {}", *report.revision);
  if (options.tag) target = "tag " + Quote(*options.tag);
  return UnavailableError("after {:g} s, {} has not reached {}", ToSeconds(options.timeout), target,
                          absl::StrJoin(problems, ", "));
}

}  // namespace zenith
