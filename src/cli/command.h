// The interface between the option parser and the subcommands. It keeps CLI11 in one source file.
//
//   const CommandRegistration kRegistration("tag", "Name a revision", [](Command& command) {
//     auto options = std::make_shared<TagOptions>();
//     command.AddOption("ORIGIN_URL", options->url, "Base URL of the origin").SetRequired();
//     command.AddFlag("--json", options->json, "Print the result as JSON");
//     command.AddExample("zenith tag http://origin:8000 v1 --key publisher.key");
//     command.SetAction([options] { return RunTag(*options); });
//   });
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitUnconfirmed = 3;  // Committed, but not yet confirmed by the replicas.
inline constexpr int kExitConflict = 4;     // A concurrent change prevented the commit.

inline constexpr char kConfigOptionHelp[] = "TOML file of options; the command line overrides it";

// The values on a command line, by Option::names or "--config". With a configuration directory,
// "NAME" repeats the value of "URL".
using ArgumentMap = std::map<std::string, std::vector<std::string>>;

struct Option {
  Option& SetRequired() {
    required = true;
    return *this;
  }
  // For an optional value, whose absence an unset shell variable must not imitate.
  Option& RejectEmptyValue();
  // For a directory that the command creates, which would otherwise become "./s3:/bucket".
  Option& RejectUrl();
  // Names the value in help text, such as "URL" or "FILE".
  Option& SetValueName(std::string name) {
    value_name = std::move(name);
    return *this;
  }

  bool IsPositional() const { return !names.starts_with('-'); }
  // Returns text such as "--trust FILE" or "PATH...".
  std::string GetUsage() const;
  // Returns the description, with the default value.
  std::string GetHelpText() const;

  // "--name" or "-n,--name" is an option; "NAME" is a positional argument.
  std::string names;
  std::string description;
  std::string value_name;
  std::string default_text;
  bool required = false;
  bool is_flag = false;
  bool is_repeatable = false;
  // Parses and stores one value. A flag receives "true" or "false".
  std::function<Status(const std::string&)> store;
};

// Describes one subcommand. Each `target` must outlive the action; its value is the default.
class Command {
 public:
  Command(std::string name, std::string summary)
      : name_(std::move(name)), summary_(std::move(summary)) {}

  Option& AddOption(std::string names, std::string& target, std::string description);
  // A repeatable option, or a positional argument that takes the rest (also after "--").
  Option& AddOption(std::string names, std::vector<std::string>& target, std::string description);
  Option& AddOption(std::string names, uint64_t& target, std::string description);
  Option& AddOption(std::string names, std::optional<uint64_t>& target, std::string description);
  Option& AddOption(std::string names, int& target, std::string description);  // Non-negative.
  Option& AddOption(std::string names, Duration& target, std::string description);
  Option& AddOption(std::string names, std::optional<Duration>& target, std::string description);
  Option& AddByteSizeOption(std::string names, uint64_t& target, std::string description);
  Option& AddChoiceOption(std::string names, std::string& target, std::vector<std::string> choices,
                          std::string description);
  Option& AddFlag(std::string names, bool& target, std::string description);
  // A flag such as --no-prefetch, which sets `target` to false.
  Option& AddNegatedFlag(std::string names, bool& target, std::string description);
  // Assigns the value of `parse(text)`, a StatusOr, to `target`.
  template <typename Target, typename Parser>
  Option& AddParsedOption(std::string names, std::string value_name, Target& target, Parser parse,
                          std::string description) {
    return AddCustomOption(std::move(names), std::move(value_name), std::move(description),
                           [&target, parse](const std::string& text) -> Status {
                             ZENITH_ASSIGN_OR_RETURN(target, parse(text));
                             return OkStatus();
                           });
  }
  // For any other type. An error from `store` is a usage error that names the option.
  Option& AddCustomOption(std::string names, std::string value_name, std::string description,
                          std::function<Status(const std::string&)> store);

  // Adds --config FILE: a TOML file whose keys are the long option names without dashes, and the
  // positional names in lower case (MOUNTPOINT is mountpoint, CACHE_DIR is cache-dir).
  void EnableConfigFile() { has_config_file_ = true; }
  // Like EnableConfigFile. If --config is a directory, the argument URL selects one of its files.
  void EnableConfigDirectory() { has_config_file_ = has_config_directory_ = true; }
  // Fills `target` from the command line, but not from the configuration file.
  void CaptureArguments(ArgumentMap& target) { captured_arguments_ = &target; }
  void AddExample(std::string command_line) { examples_.push_back(std::move(command_line)); }
  Command& AddSubcommand(std::string name, std::string summary) {
    return subcommands_.emplace_back(std::move(name), std::move(summary));
  }

  // Replaces the text that GetSynopsis derives from the options.
  void SetSynopsis(std::string synopsis) { synopsis_ = std::move(synopsis); }
  // Returns what follows the command's name in a usage line, such as "URL --key FILE [OPTIONS]".
  std::string GetSynopsis() const;

  // Checks the combination of options before the action runs. An error gives kExitUsage.
  void SetValidator(std::function<Status()> validator) { validator_ = std::move(validator); }
  Status ValidateOptions() const { return validator_ ? validator_() : OkStatus(); }

  // An error is printed as "zenith NAME: message" and gives kExitFailure.
  void SetAction(std::function<Status()> action);
  void SetActionWithExitCode(std::function<StatusOr<int>()> action) { action_ = std::move(action); }

  const std::string& name() const { return name_; }
  const std::string& summary() const { return summary_; }
  const std::list<Option>& options() const { return options_; }
  const std::list<Command>& subcommands() const { return subcommands_; }
  const std::vector<std::string>& examples() const { return examples_; }
  ArgumentMap* captured_arguments() const { return captured_arguments_; }
  bool has_config_directory() const { return has_config_directory_; }
  bool has_config_file() const { return has_config_file_; }
  const std::function<StatusOr<int>()>& action() const { return action_; }

 private:
  std::string name_;
  std::string summary_;
  std::list<Option> options_;
  std::list<Command> subcommands_;
  std::vector<std::string> examples_;
  std::string synopsis_;
  ArgumentMap* captured_arguments_ = nullptr;
  bool has_config_file_ = false;
  bool has_config_directory_ = false;
  std::function<Status()> validator_;
  std::function<StatusOr<int>()> action_;
};

// A constant of this type adds a subcommand to the program.
class CommandRegistration {
 public:
  CommandRegistration(const char* name, const char* summary, void (*define)(Command&));
};

// Returns the "zenith" command with every registered subcommand, sorted by name. If one is called
// `selected_name`, the others are omitted, which shortens the start of a process.
Command BuildRootCommand(const std::string& selected_name = "");

}  // namespace zenith
