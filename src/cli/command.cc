#include "cli/command.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>

#include "base/text.h"

namespace zenith {
namespace {

struct RegisteredCommand {
  const char* summary;
  void (*define)(Command&);
};

std::map<std::string, RegisteredCommand>& GetRegisteredCommands() {
  static std::map<std::string, RegisteredCommand> commands;
  return commands;
}

// Returns a function that parses a number of at most `max_value` into `target`.
template <typename Target>
auto MakeNumberParser(Target& target, uint64_t max_value = std::numeric_limits<uint64_t>::max()) {
  return [&target, max_value](const std::string& text) -> Status {
    const std::optional<uint64_t> value = ParseUint64(text);
    if (!value || *value > max_value) {
      return InvalidArgumentError("expected an integer from 0 to {}, found {}", max_value,
                                  Quote(text));
    }
    target = *value;
    return OkStatus();
  };
}

Option& SetDefaultText(Option& option, bool has_default, std::string text) {
  if (has_default) option.default_text = std::move(text);
  return option;
}

StatusOr<bool> ParseFlagValue(const std::string& text) {
  if (text == "true" || text == "false") return text == "true";
  return InvalidArgumentError("expected true or false, found {}", Quote(text));
}

}  // namespace

Option& Option::RejectEmptyValue() {
  store = [store_value = store](const std::string& text) {
    return text.empty() ? InvalidArgumentError("the value is empty") : store_value(text);
  };
  return *this;
}

Option& Option::RejectUrl() {
  store = [store_value = store](const std::string& text) {
    const size_t scheme_end = text.find("://");
    if (scheme_end == std::string::npos || text.find('/') < scheme_end) return store_value(text);
    return InvalidArgumentError("{} is a URL; expected a local directory", Quote(text));
  };
  return *this;
}

std::string Option::GetUsage() const {
  return names + (is_flag || IsPositional() ? "" : " " + value_name) + (is_repeatable ? "..." : "");
}

std::string Option::GetHelpText() const {
  if (required) return description + " (required)";
  return default_text.empty() ? description : description + " (default: " + default_text + ")";
}

Option& Command::AddCustomOption(std::string names, std::string value_name, std::string description,
                                 std::function<Status(const std::string&)> store) {
  return options_.emplace_back(Option{.names = std::move(names),
                                      .description = std::move(description),
                                      .value_name = std::move(value_name),
                                      .store = std::move(store)});
}

Option& Command::AddOption(std::string names, std::string& target, std::string description) {
  const auto store = [&target](const std::string& text) {
    target = text;
    return OkStatus();
  };
  return SetDefaultText(AddCustomOption(std::move(names), "TEXT", std::move(description), store),
                        true, target);
}

Option& Command::AddOption(std::string names, std::vector<std::string>& target,
                           std::string description) {
  Option& option = AddCustomOption(std::move(names), "TEXT", std::move(description),
                                   [&target](const std::string& text) {
                                     target.push_back(text);
                                     return OkStatus();
                                   });
  option.is_repeatable = true;
  return option;
}

Option& Command::AddOption(std::string names, uint64_t& target, std::string description) {
  return SetDefaultText(
      AddCustomOption(std::move(names), "N", std::move(description), MakeNumberParser(target)),
      target != 0, std::to_string(target));
}

Option& Command::AddOption(std::string names, std::optional<uint64_t>& target,
                           std::string description) {
  return AddCustomOption(std::move(names), "N", std::move(description), MakeNumberParser(target));
}

Option& Command::AddOption(std::string names, int& target, std::string description) {
  return SetDefaultText(AddCustomOption(std::move(names), "N", std::move(description),
                                        MakeNumberParser(target, std::numeric_limits<int>::max())),
                        target != 0, std::to_string(target));
}

Option& Command::AddOption(std::string names, Duration& target, std::string description) {
  return SetDefaultText(
      AddParsedOption(std::move(names), "DURATION", target, ParseDuration, std::move(description)),
      target != Duration::zero(), absl::FormatDuration(absl::FromChrono(target)));
}

Option& Command::AddOption(std::string names, std::optional<Duration>& target,
                           std::string description) {
  return AddParsedOption(std::move(names), "DURATION", target, ParseDuration,
                         std::move(description));
}

Option& Command::AddByteSizeOption(std::string names, uint64_t& target, std::string description) {
  return SetDefaultText(
      AddParsedOption(std::move(names), "SIZE", target, ParseByteSize, std::move(description)),
      target != 0, FormatByteSize(target));
}

Option& Command::AddChoiceOption(std::string names, std::string& target,
                                 std::vector<std::string> choices, std::string description) {
  const std::string value_name = fmt::format("{}", fmt::join(choices, "|"));
  const auto store = [&target, value_name, choices = std::move(choices)](const std::string& text) {
    if (std::find(choices.begin(), choices.end(), text) == choices.end()) {
      return InvalidArgumentError("expected {}, found {}", value_name, Quote(text));
    }
    target = text;
    return OkStatus();
  };
  return SetDefaultText(
      AddCustomOption(std::move(names), value_name, std::move(description), store), true, target);
}

Option& Command::AddFlag(std::string names, bool& target, std::string description) {
  Option& option =
      AddParsedOption(std::move(names), "", target, ParseFlagValue, std::move(description));
  option.is_flag = true;
  return option;
}

Option& Command::AddNegatedFlag(std::string names, bool& target, std::string description) {
  Option& option = AddFlag(std::move(names), target, std::move(description));
  option.store = [&target](const std::string& text) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const bool is_set, ParseFlagValue(text));
    target = !is_set;
    return OkStatus();
  };
  return option;
}

std::string Command::GetSynopsis() const {
  if (!synopsis_.empty()) return synopsis_;
  if (!subcommands_.empty()) return "COMMAND ...";
  std::string positionals;
  std::string required_options;
  for (const Option& option : options_) {
    if (!option.IsPositional() && !option.required) continue;
    const std::string usage = option.required ? option.GetUsage() : "[" + option.GetUsage() + "]";
    (option.IsPositional() ? positionals : required_options) += usage + " ";
  }
  return positionals + required_options + "[OPTIONS]";
}

void Command::SetAction(std::function<Status()> action) {
  action_ = [action = std::move(action)]() -> StatusOr<int> {
    ZENITH_RETURN_IF_ERROR(action());
    return 0;
  };
}

CommandRegistration::CommandRegistration(const char* name, const char* summary,
                                         void (*define)(Command&)) {
  GetRegisteredCommands()[name] = {summary, define};
}

Command BuildRootCommand(const std::string& selected_name) {
  Command root("zenith", "A read-only network filesystem for large, changing software trees");
  const bool has_selection = GetRegisteredCommands().contains(selected_name);
  for (const auto& [name, registered] : GetRegisteredCommands()) {
    if (has_selection && name != selected_name) continue;
    registered.define(root.AddSubcommand(name, registered.summary));
  }
  return root;
}

}  // namespace zenith
