// Parses the command line with CLI11 and runs the selected subcommand.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <set>
#include <vector>

#include "base/text.h"
#include "base/version.h"
#include "catalog/tree_conflicts.h"
#include "cli/command.h"
#include "cli/config_file.h"

namespace zenith {
namespace {

// CLI11 would show every positional argument as optional, because StoreOptions enforces them.
class HelpFormatter : public CLI::Formatter {
 public:
  explicit HelpFormatter(std::string usage) : usage_(std::move(usage)) { column_width(34); }

  std::string make_usage(const CLI::App* /*app*/, std::string /*name*/) const override {
    return "Usage: " + usage_ + "\n";
  }

 private:
  const std::string usage_;
};

// CLI11 splits "[a,b]" into a list, drops "++", and gives "--name=" the next argument as its value.
// A trailing NUL, which no argument can contain, makes each of them an ordinary value.
void EscapeArgument(std::string& argument) {
  const bool has_empty_value =
      argument.starts_with("--") && argument.find('=') == argument.size() - 1;
  if (argument.ends_with(']') || argument == "++" || has_empty_value) argument += '\0';
}

std::string UnescapeArgument(const std::string& argument) {
  return argument.substr(0, argument.find('\0'));
}

// Prints the error, and returns the exit code.
int ReportUsageError(const std::string& invocation, const Command& command,
                     std::string_view message) {
  fmt::print(stderr, "{0}: {1}\nUsage: {0} {2}\nRun '{0} --help' for more.\n", invocation,
             EscapeControlCharacters(message), command.GetSynopsis());
  return kExitUsage;
}

class CommandLineParser {
 public:
  explicit CommandLineParser(const Command& root) : app_(root.summary(), root.name()) {
    app_.set_version_flag("--version", "zenith " + GetVersion());
    DefineCommand(root, root.name(), app_);
  }

  // Returns the exit code.
  int Run(std::vector<std::string> arguments) {
    if (!arguments.empty() && arguments.front() == "help") {
      arguments.erase(arguments.begin());
      arguments.emplace_back("--help");
    }
    std::ranges::for_each(arguments, EscapeArgument);
    std::ranges::reverse(arguments);  // The order that CLI11 expects.
    std::string parse_error;
    try {
      app_.parse(arguments);
    } catch (const CLI::Success& request) {
      return app_.exit(request);
    } catch (const CLI::ParseError& error) {
      parse_error = error.what();
    }
    const CLI::App* app = &app_;
    std::string name = app->get_name();
    while (!app->get_subcommands().empty()) {
      app = app->get_subcommands().front();
      name += " " + app->get_name();
    }
    const Command& command = *commands_.at(app);
    if (!command.action() && !app->remaining().empty()) {
      parse_error =
          fmt::format("{} is not a command", Quote(UnescapeArgument(app->remaining().front())));
    }
    if (!parse_error.empty()) return ReportUsageError(name, command, parse_error);
    if (!command.action()) {
      fmt::print(stderr, "{}", app->help());
      return kExitUsage;
    }
    if (const Status status = StoreOptions(command); !status.ok()) {
      return ReportUsageError(name, command, GetMessage(status));
    }
    StatusOr<int> exit_code = command.action()();
    if (exit_code.ok() && std::fflush(stdout) != 0) {
      exit_code = ErrnoError(errno, "cannot write to standard output");
    }
    if (exit_code.ok()) return *exit_code;
    fmt::print(stderr, "{}: {}\n", name, EscapeControlCharacters(GetMessage(exit_code.status())));
    return IsConflict(exit_code.status()) ? kExitConflict : kExitFailure;
  }

 private:
  void DefineCommand(const Command& command, const std::string& invocation, CLI::App& app) {
    commands_[&app] = &command;
    app.formatter(std::make_shared<HelpFormatter>(invocation + " " + command.GetSynopsis()));
    for (const Option& option : command.options()) DefineOption(option, app);
    if (command.has_config_file()) {
      app.add_option("--config", config_path_, kConfigOptionHelp)->type_name("FILE");
    }
    std::string footer = command.examples().empty() ? "" : "Examples:";
    for (const std::string& example : command.examples()) footer += "\n  " + example;
    app.footer(footer);
    app.require_subcommand(0, 1);
    for (const Command& subcommand : command.subcommands()) {
      DefineCommand(subcommand, invocation + " " + subcommand.name(),
                    *app.add_subcommand(subcommand.name(), subcommand.summary()));
    }
  }

  void DefineOption(const Option& option, CLI::App& app) {
    const bool is_positional = option.IsPositional();
    CLI::Option* defined =
        option.is_flag ? app.add_flag(option.names) : app.add_option(option.names);
    defined->description(option.GetHelpText());
    if (!option.is_flag) defined->type_name(is_positional ? "" : option.value_name);
    if (option.is_repeatable) defined->expected(1, -1)->allow_extra_args(is_positional)->take_all();
    options_[&option] = defined;
  }

  // Values are stored after parsing, because a required one may come from the configuration file.
  Status StoreOptions(const Command& command) {
    std::set<const Option*> given_options;
    ArgumentMap arguments;
    config_path_ = UnescapeArgument(config_path_);
    const bool has_directory = command.has_config_directory() && IsConfigDirectory(config_path_);
    std::string name;
    for (const Option& option : command.options()) {
      for (const std::string& result : options_.at(&option)->results()) {
        const std::string value = UnescapeArgument(result);
        if (has_directory && option.names == "URL") {
          arguments["NAME"] = arguments["URL"] = {name = value};
          continue;
        }
        ZENITH_RETURN_IF_ERROR(AddContext(option.store(value), option.names));
        given_options.insert(&option);
        arguments[option.names].push_back(value);
      }
    }
    if (!config_path_.empty()) {
      ZENITH_RETURN_IF_ERROR(has_directory
                                 ? ApplyConfigDirectory(config_path_, name, command, given_options)
                                 : ApplyConfigFile(config_path_, command, given_options));
      arguments["--config"] = {config_path_};
    }
    if (command.captured_arguments() != nullptr) *command.captured_arguments() = arguments;
    for (const Option& option : command.options()) {
      if (!option.required || given_options.contains(&option)) continue;
      if (config_path_.empty()) return InvalidArgumentError("{} is required", option.names);
      return InvalidArgumentError("{} is required, or the key {} in {}", option.names,
                                  Quote(GetConfigKey(option)), config_path_);
    }
    return command.ValidateOptions();
  }

  CLI::App app_;
  std::map<const CLI::App*, const Command*> commands_;
  std::map<const Option*, const CLI::Option*> options_;
  std::string config_path_;
};

}  // namespace
}  // namespace zenith

int main(int argc, char** argv) {
  // A closed socket becomes EPIPE, and exceeding `ulimit -f` becomes EFBIG. Executed programs get
  // the caller's dispositions, because SIG_IGN is inherited and a handler is not.
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) {
    if (std::signal(signal_number, SIG_IGN) != SIG_IGN) std::signal(signal_number, [](int) {});
  }
  try {
    const zenith::Command root = zenith::BuildRootCommand(argc > 1 ? argv[1] : "");
    return zenith::CommandLineParser(root).Run({argv + std::min(argc, 1), argv + argc});
  } catch (const std::exception& error) {
    std::fprintf(stderr, "zenith: %s\n", error.what());
    return zenith::kExitFailure;
  }
}
