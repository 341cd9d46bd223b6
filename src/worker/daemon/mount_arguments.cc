#include "worker/daemon/mount_arguments.h"

#include <array>

#include "base/text.h"

namespace zenith {
namespace {

constexpr std::array kPositionalNames = {"URL", "MOUNTPOINT"};

// These take effect only when mounting, or a wrong value would leave running jobs without a daemon.
// Every option that names a file must be here, or the daemon could make the supervisor open it.
constexpr std::array kFixedOptions = {
    "MOUNTPOINT",   "--allow-other", "--cache",          "--config",      "--context",
    "--foreground", "--log-file",    "--metrics-listen", "--peer-listen", "--trust"};

}  // namespace

std::vector<std::string> FormatMountArguments(const MountArguments& arguments) {
  std::vector<std::string> words = {"mount"};
  for (const char* name : kPositionalNames) {
    if (arguments.contains(name)) words.push_back(arguments.at(name).front());
  }
  for (const auto& [name, values] : arguments) {
    if (!name.starts_with("--")) continue;
    for (const std::string& value : values) words.push_back(fmt::format("{}={}", name, value));
  }
  return words;
}

Status CheckFixedOptions(MountArguments current, MountArguments next) {
  // It selects a configuration file.
  if (current.contains("NAME") && current["URL"] != next["URL"])
    return FailedPreconditionError("the name of a running mount cannot change; edit its file");
  for (const char* name : kFixedOptions) {
    if (current[name] == next[name]) continue;
    return FailedPreconditionError("{} of a running mount cannot change; unmount and mount again",
                                   name);
  }
  return OkStatus();
}

Status CheckReloadArguments(const MountArguments& current, std::string_view text) {
  const std::vector<std::string_view> words = SplitText(text, '\0');
  if (!text.ends_with('\0') || words.front() != "mount")
    return InvalidArgumentError("the arguments of a reload must be those of `zenith mount`");
  MountArguments next;
  for (size_t index = 1; index + 1 < words.size(); ++index) {
    const std::string_view word = words[index];
    if (index <= kPositionalNames.size() && !words[index - 1].starts_with('-') &&
        !word.starts_with('-')) {
      next[kPositionalNames[index - 1]].emplace_back(word);
      continue;
    }
    // An option without a value would take the next word as its value.
    const size_t separator = word.find('=');
    if (!word.starts_with("--") || separator >= word.size() - 1)
      return InvalidArgumentError("reload argument {} is not --NAME=VALUE", Quote(word));
    next[std::string(word.substr(0, separator))].emplace_back(word.substr(separator + 1));
  }
  return CheckFixedOptions(current, std::move(next));
}

}  // namespace zenith
