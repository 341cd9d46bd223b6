#include <algorithm>
#include <memory>

#include "base/text.h"
#include "catalog/revision_index.h"
#include "cli/command.h"
#include "cli/repository_options.h"
#include "cli/status_lag.h"
#include "cli/status_text.h"
#include "cli/status_wait.h"
#include "fetch/server_status.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

constexpr Duration kDefaultRequestTimeout = std::chrono::seconds(10);
constexpr Duration kDefaultWaitTimeout = std::chrono::minutes(5);

struct StatusOptions {
  std::vector<std::string> targets;
  bool json = false;
  bool metrics = false;
  std::optional<Duration> timeout;
  bool wait = false;
  ArrivalOptions arrival;
  TreePath release_path;
};

void PrintStatus(const nlohmann::json& status, bool as_json) {
  fmt::print("{}", as_json ? SerializeJson(status) + "\n" : FormatStatus(status));
}

Status ShowMountStatus(const StatusOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(
      const nlohmann::json reply,
      SendControlRequest(options.targets.front(),
                         {{"command", options.metrics ? "metrics" : "status"}}));
  if (options.metrics) {
    fmt::print("{}", reply.value("metrics", ""));
  } else {
    PrintStatus(reply, options.json);
  }
  return OkStatus();
}

void PrintServerList(const std::vector<nlohmann::json>& statuses, bool as_json) {
  const nlohmann::json none;
  const bool has_several_repositories = std::ranges::any_of(
      statuses,
      [](const nlohmann::json& status) { return status.value("repository_index", 0) > 0; });
  if (as_json) {
    nlohmann::json newest_revision;
    for (const nlohmann::json& status : statuses)
      newest_revision = std::max(newest_revision, status.value("revision", none));
    PrintStatus(
        {{"revision", has_several_repositories ? none : newest_revision}, {"servers", statuses}},
        as_json);
    return;
  }
  fmt::print("{:>10} {:>6}  {}\n", "REVISION", "LAG", "URL");
  for (const nlohmann::json& status : statuses) {
    std::string problem;
    for (const char* key : {"error", "problem"}) {
      if (problem.empty()) problem = FormatStatusValue(status.value(key, nlohmann::json("")));
    }
    if (problem.empty()) {
      // The details of a warning name other servers, and scripts find a server's row by its URL.
      const std::string warning = FormatStatusValue(status.value("warning", nlohmann::json("")));
      problem = warning.substr(0, warning.find("; "));
    }
    std::string name = FormatStatusValue(status["url"]);
    if (has_several_repositories)
      name += fmt::format(" ({})", FormatStatusValue(status.value("repository", none)));
    fmt::print("{:>10} {:>6}  {}{}\n", FormatStatusValue(status.value("revision", none)),
               FormatStatusValue(status.value("lag", none)), name,
               problem.empty() ? "" : "  " + problem);
  }
}

std::vector<std::string> ListUrls(const StatusOptions& options) {
  std::vector<std::string> urls;
  for (const std::string& target : options.targets) {
    for (const std::string_view url : SplitText(target, ',')) {
      if (!url.empty()) urls.emplace_back(url);
    }
  }
  return urls;
}

Status WaitForServers(const StatusOptions& options) {
  ArrivalOptions arrival = options.arrival;
  arrival.timeout = options.timeout.value_or(kDefaultWaitTimeout);
  for (const std::string& url : ListUrls(options)) {
    ZENITH_ASSIGN_OR_RETURN(arrival.urls.emplace_back(), NormalizeUrl(url));
  }
  return WaitAndPrintArrival(arrival, options.release_path, options.json);
}

Status ShowServerStatuses(const StatusOptions& options) {
  const Duration timeout = options.timeout.value_or(kDefaultRequestTimeout);
  ZENITH_ASSIGN_OR_RETURN(std::vector<nlohmann::json> statuses,
                          FetchServerStatuses(ListUrls(options), timeout));
  SubtractSkippedRevisions(statuses, timeout);
  const auto failed = std::ranges::find_if(
      statuses, [](const nlohmann::json& status) { return status.contains("error"); });
  if (statuses.size() != 1) {
    PrintServerList(statuses, options.json);
  } else if (failed == statuses.end()) {
    PrintStatus(statuses.front(), options.json);
  }
  if (failed == statuses.end()) return OkStatus();
  return UnavailableError("{}: {}", FormatStatusValue((*failed)["url"]),
                          FormatStatusValue((*failed)["error"]));
}

Status ValidateOptions(const StatusOptions& options) {
  if (options.targets.size() > 1 && !std::ranges::all_of(options.targets, IsUrl)) {
    return InvalidArgumentError("give either one mount point or URLs");
  }
  if (options.metrics && IsUrl(options.targets.front())) {
    return InvalidArgumentError("--metrics is for a mount; a server has URL/metrics");
  }
  const ArrivalOptions& arrival = options.arrival;
  if (options.wait && !IsUrl(options.targets.front())) {
    return InvalidArgumentError("--wait needs the URLs of servers");
  }
  if (!options.wait && (arrival.revision || arrival.tag || !arrival.proxy_urls.empty() ||
                        !options.release_path.empty())) {
    return InvalidArgumentError("--revision, --tag, --proxy and --path need --wait");
  }
  if (arrival.revision && arrival.tag)
    return InvalidArgumentError("give only one of --revision and --tag");
  if (arrival.tag) return ValidateTagName(*arrival.tag);
  return OkStatus();
}

const CommandRegistration kRegistration(
    "status", "Show the state of a mount or of servers", [](Command& command) {
      auto options = std::make_shared<StatusOptions>();
      command
          .AddOption("TARGET", options->targets,
                     "A mount point, or the URLs of one or more servers")
          .SetRequired();
      command.AddFlag("--json", options->json, "Print JSON");
      command.AddFlag("--metrics", options->metrics, "Print a mount's Prometheus metrics");
      command.AddFlag("--wait", options->wait, "Wait until every server serves a revision or tag");
      ArrivalOptions& arrival = options->arrival;
      command.AddOption("--revision", arrival.revision,
                        "The revision to wait for (default: the newest among the servers)");
      command.AddCustomOption("--tag", "NAME", "The tag to wait for",
                              [&arrival](const std::string& name) {
                                arrival.tag = name;
                                return OkStatus();
                              });
      AddUrlListOption(command, "--proxy", arrival.proxy_urls, "Also wait for this forward proxy");
      command.AddParsedOption("--path", "PATH", options->release_path, ParseTreePath,
                              "With --wait: show the proxies' prefetching only for this release");
      command.AddOption("--timeout", options->timeout,
                        "How long to wait for a server (default: 10s, and 5m with --wait)");
      command.AddExample("zenith status /sw");
      command.AddExample(
          "zenith status http://origin:8000 http://replica1:8000 http://replica2:8000");
      command.AddExample(
          "zenith status --wait --tag v2 http://origin:8000 http://replica1:8000 "
          "http://proxy:3128");
      command.SetValidator([options] { return ValidateOptions(*options); });
      command.SetAction([options] {
        if (options->wait) return WaitForServers(*options);
        return (IsUrl(options->targets.front()) ? ShowServerStatuses : ShowMountStatus)(*options);
      });
    });

}  // namespace
}  // namespace zenith
