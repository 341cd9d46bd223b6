#include "cli/status_text.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace zenith {
namespace {

// A member belongs to the first group that has one of the words of its key, or else to the last.
struct Group {
  std::string_view title;
  std::string_view words;
};
constexpr auto kGroups = std::to_array<Group>({
    {"Revision", "revision repository publish pinned voided switch"},
    {"Sources",
     "online fresh manifest origin timestamp lag sync replica replicas upstreams proxies direct"},
    {"Data", "cache fetch hit read reads objects"},
    {"Errors", "errors"},
    {"Node", ""},
});

// Text output starts with these members, in this order, also inside a nested object.
constexpr auto kLeadingKeys = std::to_array<std::string_view>(
    {"revision", "adopted_revision", "repository", "role", "mount_point", "url", "time", "serving",
     "problem", "online", "publish_time", "publish_unix_seconds", "manifest_age_seconds"});
// Members that only programs need; text output omits them.
constexpr auto kProtocolKeys = std::to_array<std::string_view>(
    {"arguments", "checksum", "instance", "manifest", "source", "unix_seconds"});

using Member = std::pair<std::string, std::string>;  // Label and text.

// Converts sizes and times, whose unit is the suffix of `key`.
Member FormatMember(std::string key, const nlohmann::json& value) {
  std::string text = FormatStatusValue(value);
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

size_t FindGroupIndex(std::string_view key) {
  const std::vector<std::string_view> words = SplitText(key, '_');
  const auto has_word = [&](const Group& group) {
    return std::ranges::find_first_of(words, SplitText(group.words, ' ')) != words.end();
  };
  return std::find_if(kGroups.begin(), kGroups.end() - 1, has_word) - kGroups.begin();
}

std::string FormatVerdict(const nlohmann::json& status) {
  const auto get_text = [&](const char* key) {
    return status.contains(key) && !status[key].is_null() ? FormatStatusValue(status[key]) : "";
  };
  const std::string name = get_text(status.contains("mount_point") ? "mount_point" : "url");
  for (const char* key : {"problem", "switch_error"}) {
    if (!get_text(key).empty()) return fmt::format("ERROR: {}: {}", name, get_text(key));
  }
  if (get_text("voided") == "true") return fmt::format("ERROR: {}: its revision is voided", name);
  const std::string summary =
      get_text("revision").empty()
          ? name + " is running"
          : fmt::format("{} serves revision {}", name, get_text("revision"));
  if (!get_text("warning").empty())
    return fmt::format("WARNING: {}, but {}", summary, get_text("warning"));
  if (get_text("online") == "false")
    return fmt::format("WARNING: {}, but no replica has confirmed it recently", summary);
  if (get_text("fresh") == "false")
    return fmt::format("WARNING: {}, which may be outdated", summary);
  for (const char* key : {"proxies", "replicas"}) {
    for (const nlohmann::json& source : status.value(key, nlohmann::json::array())) {
      if (source.contains("url") && source.contains("healthy") && source["healthy"] == false &&
          !source.contains("removed"))
        return fmt::format("WARNING: {}, but {} is failing", summary,
                           FormatStatusValue(source["url"]));
    }
  }
  return "OK: " + summary;
}

}  // namespace

std::string FormatStatusValue(const nlohmann::json& value) {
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

std::string FormatStatus(const nlohmann::json& status) {
  std::array<std::string, kGroups.size()> lines_by_group;
  for (const std::string& key : ListShownKeys(status)) {
    const nlohmann::json& value = status[key];
    bool is_first = true;
    for (const nlohmann::json& item : value.is_array() ? value : nlohmann::json::array({value})) {
      const auto [label, text] = FormatMember(key, item);
      if (text.empty()) continue;
      lines_by_group[FindGroupIndex(key)] +=
          fmt::format("{:<26} {}\n", std::exchange(is_first, false) ? label + ":" : "", text);
    }
  }
  std::string text = FormatVerdict(status) + "\n";
  for (size_t index = 0; index < kGroups.size(); ++index) {
    if (!lines_by_group[index].empty())
      text += fmt::format("\n[{}]\n{}", kGroups[index].title, lines_by_group[index]);
  }
  return text;
}

}  // namespace zenith
