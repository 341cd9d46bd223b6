// Man pages, generated from the same definitions as --help.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <memory>

#include "base/file_system.h"
#include "base/version.h"
#include "cli/command.h"

namespace zenith {
namespace {

std::string EscapeRoff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n\\&"}});
}

std::string FormatItem(const std::string& term, const std::string& description) {
  return fmt::format(".TP\n\\fB{}\\fR\n{}\n", EscapeRoff(term), EscapeRoff(description));
}

// `invocation` is such as "zenith cluster up".
Status WriteManPages(const Command& command, const std::string& invocation,
                     const std::string& directory) {
  const std::string name = absl::StrReplaceAll(invocation, {{" ", "-"}});
  std::string page =
      fmt::format(".TH {} 1 \"\" \"zenith {}\"\n.SH NAME\n{} \\- {}\n.SH SYNOPSIS\n{}\n",
                  absl::AsciiStrToUpper(name), GetVersion(), name, EscapeRoff(command.summary()),
                  EscapeRoff(invocation + " " + command.GetSynopsis()));
  if (!command.subcommands().empty()) page += ".SH COMMANDS\n";
  for (const Command& subcommand : command.subcommands()) {
    page += FormatItem(fmt::format("{}-{}(1)", name, subcommand.name()), subcommand.summary());
    ZENITH_RETURN_IF_ERROR(
        WriteManPages(subcommand, invocation + " " + subcommand.name(), directory));
  }
  page += ".SH OPTIONS\n";
  for (const Option& option : command.options()) {
    page += FormatItem(option.GetUsage(), option.GetHelpText());
  }
  if (command.has_config_file()) page += FormatItem("--config FILE", kConfigOptionHelp);
  page += FormatItem("-h, --help", "Print a summary of the options");
  if (!command.examples().empty()) page += ".SH EXAMPLES\n";
  for (const std::string& example : command.examples())
    page += ".PP\n" + EscapeRoff(example) + "\n";
  return WriteFileDurably(GetRealFileSystem(), fmt::format("{}/{}.1", directory, name), page);
}

const CommandRegistration kRegistration("manual", "Write the man pages", [](Command& command) {
  auto directory = std::make_shared<std::string>();
  command.AddOption("DIRECTORY", *directory, "Where to write the pages").SetRequired();
  command.AddExample("zenith manual ~/.local/share/man/man1");
  command.SetAction([directory]() -> Status {
    ZENITH_RETURN_IF_ERROR(GetRealFileSystem().CreateDirectories(*directory));
    return WriteManPages(BuildRootCommand(), "zenith", *directory);
  });
});

}  // namespace
}  // namespace zenith
