#include <algorithm>
#include <array>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "cli/repository_options.h"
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

// Text output starts with these members, in this order, also inside a nested object.
constexpr auto kLeadingKeys = std::to_array<std::string_view>(
    {"revision", "adopted_revision", "repository", "role", "mount_point", "url", "time", "serving",
     "problem", "online", "publish_time", "publish_unix_seconds", "manifest_age_seconds"});
// Members that only other nodes need; text output omits them.
constexpr auto kProtocolKeys =
    std::to_array<std::string_view>({"checksum", "instance", "manifest", "unix_seconds"});

using Member = std::pair<std::string, std::string>;  // Label and text.

std::string FormatValue(const nlohmann::json& value);

// Converts sizes and times, whose unit is the suffix of `key`.
Member FormatMember(std::string key, const nlohmann::json& value) {
  std::string text = FormatValue(value);
  if (value.is_number_unsigned() && key.ends_with("bytes")) {
    text = FormatByteSize(value.get<uint64_t>());
  } else if (value.is_number_integer() && key.ends_with("_unix_seconds")) {
    key = key.substr(0, key.rfind("unix_seconds")) + "time";
    text = FormatUnixTime(value.get<int64_t>());
  }
  std::ranges::replace(key, '_', ' ');
  return {EscapeControlCharacters(key), text};
}

std::vector<std::string> ListShownKeys(const nlohmann::json& object) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::count(kProtocolKeys, key) == 0) keys.push_back(key);
  }
  std::ranges::stable_sort(
      keys, {}, [](const std::string& key) { return std::ranges::find(kLeadingKeys, key); });
  return keys;
}

// Formats a value on one line; the members of an object become "label=text, label=text".
std::string FormatValue(const nlohmann::json& value) {
  if (value.is_string()) return EscapeControlCharacters(value.get<std::string>());
  if (value.is_number_float()) return fmt::format("{:.3f}", value.get<double>());
  if (value.is_null()) return "-";
  if (!value.is_object()) return SerializeJson(value);
  std::string line;
  for (const std::string& key : ListShownKeys(value)) {
    const auto [label, text] = FormatMember(key, value[key]);
    if (!text.empty()) line += fmt::format("{}{}={}", line.empty() ? "" : ", ", label, text);
  }
  return line;
}

void PrintStatus(const nlohmann::json& status, bool as_json) {
  if (as_json) {
    fmt::print("{}\n", SerializeJson(status));
    return;
  }
  for (const std::string& key : ListShownKeys(status)) {
    const nlohmann::json& value = status[key];
    bool is_first = true;
    for (const nlohmann::json& item : value.is_array() ? value : nlohmann::json::array({value})) {
      const auto [label, text] = FormatMember(key, item);
      if (text.empty()) continue;
      fmt::print("{:<26} {}\n", std::exchange(is_first, false) ? label + ":" : "", text);
    }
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
    const std::string problem =
        FormatValue(status.value("error", status.value("problem", nlohmann::json(""))));
    fmt::print("{:>10} {:>6}  {}{}\n", FormatValue(status.value("revision", none)),
               FormatValue(status.value("lag", none)), FormatValue(status["url"]),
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
  return UnavailableError("{}: {}", FormatValue((*failed)["url"]), FormatValue((*failed)["error"]));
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
