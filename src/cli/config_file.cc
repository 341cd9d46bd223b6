#include "cli/config_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

// A mount passes the text on in one environment variable.
constexpr uint64_t kMaxTextBytes = 120 * kKiB;
// Precedes each file in the text of a directory. TOML allows it nowhere.
constexpr char kFileSeparator = '\x1c';

// Treats "cache_size" and "CACHE-SIZE" as "cache-size".
std::string NormalizeKey(std::string key) {
  std::replace(key.begin(), key.end(), '_', '-');
  return absl::AsciiStrToLower(key);
}

// Returns the number `node` as `content` spells it. Positions count code points, from 1.
std::string GetLiteral(const toml::node& node, std::string_view content) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  const toml::source_position position = node.source().begin;
  const std::string_view line = SplitText(content, '\n').at(position.line - 1);
  size_t offset = 0;
  for (size_t column = 0; offset < line.size(); ++offset) {
    const bool starts_code_point = (line[offset] & 0xC0) != 0x80;
    if (starts_code_point && ++column == position.column) break;
  }
  return std::string(line.substr(offset, line.find_first_of(" \t\r,]#", offset) - offset));
}

Status StoreScalar(const toml::node& node, std::string_view content, const Option& option) {
  if (const auto* text = node.as_string()) return option.store(text->get());
  // As a name or path, 1.10 is not 1.1.
  const bool is_quantity = option.value_name == "DURATION" || option.value_name == "SIZE";
  if (node.is_floating_point() && !is_quantity) return option.store(GetLiteral(node, content));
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

Status StoreValue(const toml::node& node, std::string_view content, const Option& option) {
  const toml::array* array = node.as_array();
  if (array == nullptr) return StoreScalar(node, content, option);
  if (!option.is_repeatable) return InvalidArgumentError("expected one value, found an array");
  for (const toml::node& element : *array) {
    ZENITH_RETURN_IF_ERROR(StoreScalar(element, content, option));
  }
  return OkStatus();
}

StatusOr<const Option*> FindOption(const Command& command, std::string_view key) {
  std::vector<std::string> known_keys;
  for (const Option& option : command.options()) {
    if (!option.IsPositional() && option.names.find("--") == std::string::npos) continue;
    known_keys.push_back(GetConfigKey(option));
    if (known_keys.back() == NormalizeKey(std::string(key))) return &option;
  }
  return InvalidArgumentError("unknown key; the keys are {}", fmt::join(known_keys, ", "));
}

StatusOr<toml::table> ParseToml(const std::string& path, std::string_view content) {
  try {
    return toml::parse(content);
  } catch (const toml::parse_error& error) {
    return InvalidArgumentError("{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

// Skips the options in `applied_options`, which an earlier file has, and adds its own.
Status ApplyText(const std::string& path, std::string_view content, const Command& command,
                 std::set<const Option*>& given_options, std::set<const Option*>& applied_options) {
  ZENITH_ASSIGN_OR_RETURN(const toml::table table, ParseToml(path, content));
  std::set<const Option*> configured_options;
  for (const auto& [key, node] : table) {
    const std::string location =
        fmt::format("{}:{}: key {}", path, node.source().begin.line, Quote(key.str()));
    const StatusOr<const Option*> option = FindOption(command, key.str());
    ZENITH_RETURN_IF_ERROR(AddContext(option.status(), location));
    if (!configured_options.insert(*option).second) {
      return InvalidArgumentError("{}: set twice, in different spellings", location);
    }
    if (!applied_options.insert(*option).second) continue;
    if (node.is_array() && node.as_array()->empty()) continue;
    if (!given_options.insert(*option).second) continue;
    ZENITH_RETURN_IF_ERROR(AddContext(StoreValue(node, content, **option), location));
  }
  return OkStatus();
}

}  // namespace

std::optional<std::string>& GetConfigText() {
  static std::optional<std::string> text;
  return text;
}

std::string GetConfigKey(const Option& option) {
  const size_t dashes = option.names.find("--");
  return NormalizeKey(dashes == std::string::npos ? option.names : option.names.substr(dashes + 2));
}

Status ApplyConfigFile(const std::string& path, const Command& command,
                       std::set<const Option*>& given_options) {
  std::optional<std::string>& text = GetConfigText();
  if (!text) {
    ZENITH_ASSIGN_OR_RETURN(text, ReadFile(GetRealFileSystem(), path, kMaxTextBytes));
  }
  std::set<const Option*> applied_options;
  return ApplyText(path, *text, command, given_options, applied_options);
}

bool IsConfigDirectory(const std::string& path) {
  std::error_code error;
  const std::optional<std::string>& text = GetConfigText();
  return text ? text->starts_with(kFileSeparator) : std::filesystem::is_directory(path, error);
}

Status ApplyConfigDirectory(const std::string& directory, const std::string& name,
                            const Command& command, std::set<const Option*>& given_options) {
  if (name.empty() || name == "default" || name.find('/') != std::string::npos) {
    return InvalidArgumentError(
        "--config {} is a directory, so URL must be the name of a repository's file there, without "
        ".toml, and not {}",
        Quote(directory), Quote(name));
  }
  const std::array<std::string, 2> paths = {std::filesystem::path(directory) / (name + ".toml"),
                                            std::filesystem::path(directory) / "default.toml"};
  std::optional<std::string>& text = GetConfigText();
  if (!text) {
    text.emplace();
    for (const std::string& path : paths) {
      StatusOr<std::string> content = ReadFile(GetRealFileSystem(), path, kMaxTextBytes / 2);
      std::error_code error;
      if (path == paths.back() && absl::IsNotFound(content.status()) &&
          !std::filesystem::is_symlink(path, error))
        content = "";
      ZENITH_RETURN_IF_ERROR(content.status());
      ZENITH_RETURN_IF_ERROR(ParseToml(path, *content).status());
      *text += kFileSeparator + *content;
    }
  }
  const std::vector<std::string_view> contents = SplitText(*text, kFileSeparator);
  std::set<const Option*> applied_options;
  for (size_t index = 0; index < paths.size() && index + 1 < contents.size(); ++index) {
    ZENITH_RETURN_IF_ERROR(
        ApplyText(paths[index], contents[index + 1], command, given_options, applied_options));
  }
  return OkStatus();
}

}  // namespace zenith
