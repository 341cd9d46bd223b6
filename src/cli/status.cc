#include <algorithm>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "cli/repository_options.h"
#include "cli/status_text.h"
#include "fetch/server_status.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

struct StatusOptions {
  std::vector<std::string> targets;
  bool json = false;
  bool metrics = false;
  Duration timeout = std::chrono::seconds(10);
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
    const std::string problem =
        FormatStatusValue(status.value("error", status.value("problem", nlohmann::json(""))));
    std::string name = FormatStatusValue(status["url"]);
    if (has_several_repositories)
      name += fmt::format(" ({})", FormatStatusValue(status.value("repository", none)));
    fmt::print("{:>10} {:>6}  {}{}\n", FormatStatusValue(status.value("revision", none)),
               FormatStatusValue(status.value("lag", none)), name,
               problem.empty() ? "" : "  " + problem);
  }
}

Status ShowServerStatuses(const StatusOptions& options) {
  std::vector<std::string> urls;
  for (const std::string& target : options.targets) {
    for (const std::string_view url : SplitText(target, ',')) {
      if (!url.empty()) urls.emplace_back(url);
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<nlohmann::json> statuses,
                          FetchServerStatuses(urls, options.timeout));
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
      command.AddOption("--timeout", options->timeout, "How long to wait for a server");
      command.AddExample("zenith status /sw");
      command.AddExample(
          "zenith status http://origin:8000 http://replica1:8000 http://replica2:8000");
      command.SetValidator([options] { return ValidateOptions(*options); });
      command.SetAction([options] {
        return (IsUrl(options->targets.front()) ? ShowServerStatuses : ShowMountStatus)(*options);
      });
    });

}  // namespace
}  // namespace zenith
