#include "cli/config_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

// Treats "cache_size" and "CACHE-SIZE" as "cache-size".
std::string NormalizeKey(std::string key) {
  std::replace(key.begin(), key.end(), '_', '-');
  return absl::AsciiStrToLower(key);
}

Status StoreScalar(const toml::node& node, const Option& option) {
  if (const auto* text = node.as_string()) return option.store(text->get());
  if (const auto* number = node.as_integer()) return option.store(std::to_string(number->get()));
  if (const auto* number = node.as_floating_point()) {
    return option.store(fmt::format("{}", number->get()));
  }
  if (const auto* flag = node.as_boolean(); flag != nullptr && option.is_flag) {
    return option.store(flag->get() ? "true" : "false");
  }
  return InvalidArgumentError("expected {}",
                              option.is_flag ? "true or false" : "a string or number");
}

Status StoreValue(const toml::node& node, const Option& option) {
  const toml::array* array = node.as_array();
  if (array == nullptr) return StoreScalar(node, option);
  if (!option.is_repeatable) return InvalidArgumentError("expected one value, found an array");
  for (const toml::node& element : *array) ZENITH_RETURN_IF_ERROR(StoreScalar(element, option));
  return OkStatus();
}

StatusOr<const Option*> FindOption(const Command& command, std::string_view key) {
  std::vector<std::string> known_keys;
  for (const Option& option : command.options()) {
    known_keys.push_back(GetConfigKey(option));
    if (known_keys.back() == NormalizeKey(std::string(key))) return &option;
  }
  return InvalidArgumentError("unknown key; the keys are {}", fmt::join(known_keys, ", "));
}

StatusOr<toml::table> ParseToml(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const std::string content, ReadFile(GetRealFileSystem(), path, kMiB));
  try {
    return toml::parse(content);
  } catch (const toml::parse_error& error) {
    return InvalidArgumentError("{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

}  // namespace

std::string GetConfigKey(const Option& option) {
  const size_t dashes = option.names.find("--");
  return NormalizeKey(dashes == std::string::npos ? option.names : option.names.substr(dashes + 2));
}

Status ApplyConfigFile(const std::string& path, const Command& command,
                       std::set<const Option*>& given_options) {
  ZENITH_ASSIGN_OR_RETURN(const toml::table table, ParseToml(path));
  std::set<const Option*> configured_options;
  for (const auto& [key, node] : table) {
    const std::string location =
        fmt::format("{}:{}: key {}", path, node.source().begin.line, Quote(key.str()));
    const StatusOr<const Option*> option = FindOption(command, key.str());
    ZENITH_RETURN_IF_ERROR(AddContext(option.status(), location));
    if (!configured_options.insert(*option).second) {
      return InvalidArgumentError("{}: set twice, in different spellings", location);
    }
    if (node.is_array() && node.as_array()->empty()) continue;
    if (!given_options.insert(*option).second) continue;
    ZENITH_RETURN_IF_ERROR(AddContext(StoreValue(node, **option), location));
  }
  return OkStatus();
}

}  // namespace zenith
