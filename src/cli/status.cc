#include <algorithm>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "fetch/server_status.h"
#include "fuse/control_client.h"

namespace zenith {
namespace {

struct StatusOptions {
  std::vector<std::string> targets;
  bool json = false;
  bool metrics = false;
  Duration timeout = std::chrono::seconds(10);
};

// Formats a value on one line; the fields of an object become "key=value".
std::string FormatValue(const nlohmann::json& value) {
  if (value.is_string()) return EscapeControlCharacters(value.get<std::string>());
  if (value.is_number_float()) return fmt::format("{:.3f}", value.get<double>());
  if (value.is_null()) return "-";
  if (!value.is_object()) return SerializeJson(value);
  std::string text;
  for (const auto& [key, field] : value.items()) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", EscapeControlCharacters(key),
                        FormatValue(field));
  }
  return text;
}

void PrintField(std::string name, const nlohmann::json& value) {
  std::ranges::replace(name, '_', ' ');
  name = EscapeControlCharacters(name) + ":";
  for (const nlohmann::json& item : value.is_array() ? value : nlohmann::json::array({value})) {
    if (const std::string text = FormatValue(item); !text.empty())
      fmt::print("{:<24} {}\n", std::exchange(name, ""), text);
  }
}

void PrintStatus(const nlohmann::json& status, bool as_json) {
  if (as_json) {
    fmt::print("{}\n", SerializeJson(status));
    return;
  }
  if (status.contains("revision")) PrintField("revision", status["revision"]);
  for (const auto& [name, value] : status.items()) {
    if (name != "revision") PrintField(name, value);
  }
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
  if (as_json) {
    nlohmann::json newest_revision;
    for (const nlohmann::json& status : statuses)
      newest_revision = std::max(newest_revision, status.value("revision", none));
    PrintStatus({{"revision", newest_revision}, {"servers", statuses}}, as_json);
    return;
  }
  fmt::print("{:>10} {:>6}  {}\n", "REVISION", "LAG", "URL");
  for (const nlohmann::json& status : statuses) {
    fmt::print("{:>10} {:>6}  {}{}\n", FormatValue(status.value("revision", none)),
               FormatValue(status.value("lag", none)), FormatValue(status["url"]),
               status.contains("error") ? "  " + FormatValue(status["error"]) : "");
  }
}

Status ShowServerStatuses(const StatusOptions& options) {
  if (options.metrics)
    return InvalidArgumentError("--metrics is for a mount; a server has URL/metrics");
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
  return UnavailableError("{}: {}", FormatValue((*failed)["url"]), FormatValue((*failed)["error"]));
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
      command.SetAction([options] {
        const bool is_mount = options->targets.size() == 1 &&
                              options->targets.front().find("://") == std::string::npos;
        return is_mount ? ShowMountStatus(*options) : ShowServerStatuses(*options);
      });
    });

}  // namespace
}  // namespace zenith
