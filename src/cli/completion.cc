// A shell completion script, generated from the same definitions as --help.
#include <memory>

#include "base/text.h"
#include "cli/command.h"

namespace zenith {
namespace {

// Where no word matches, the shell completes file names.
constexpr char kBashScript[] = R"script(_zenith() {{
  local -A candidates=(
{}  )
  local invocation=zenith word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ ${{candidates["$invocation $word"]+defined}} ]] && invocation+=" $word"
  done
  local current=${{COMP_WORDS[COMP_CWORD]}} words=${{candidates[$invocation]}}
  [[ $current == -* ]] || words=${{words%%--help*}}
  COMPREPLY=($(compgen -W "$words" -- "$current"))
}}
complete -o default -F _zenith zenith
)script";

// Returns one array element per command: its subcommands, then --help and its other options.
std::string FormatCandidates(const Command& command, const std::string& invocation) {
  std::string words;
  std::string elements;
  for (const Command& subcommand : command.subcommands()) {
    words += subcommand.name() + " ";
    elements += FormatCandidates(subcommand, invocation + " " + subcommand.name());
  }
  words += command.has_config_file() ? "--help --config" : "--help";
  for (const Option& option : command.options()) {
    if (!option.IsPositional()) words += fmt::format(" {}", SplitText(option.names, ',').back());
  }
  return fmt::format("    ['{}']='{}'\n{}", invocation, words, elements);
}

const CommandRegistration kRegistration(
    "completion", "Print a shell completion script", [](Command& command) {
      auto shell = std::make_shared<std::string>("bash");
      command.AddChoiceOption("SHELL", *shell, {"bash"}, "The shell");
      command.AddExample("source <(zenith completion bash)");
      command.SetAction([shell] {
        fmt::print(kBashScript, FormatCandidates(BuildRootCommand(), "zenith"));
        return OkStatus();
      });
    });

}  // namespace
}  // namespace zenith
