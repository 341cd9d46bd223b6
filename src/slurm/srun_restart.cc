#include "slurm/srun_restart.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "pin/mount_calls.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

constexpr const char* kPinsBeforeRestartVariable = "SLURM_ZENITH_PINS_BEFORE_RESTART";
// A mount that does not answer on srun's node delays a step by this much.
constexpr const char* kTrialTimeoutOption = "--timeout=10s";

// The result points into `runs`.
std::vector<const char*> MakeCommandPrefix(const char* zenith_path,
                                           const std::vector<RunArguments>& runs, bool is_trial) {
  std::vector<const char*> command;
  for (const RunArguments& arguments : runs) {
    // The check would slow the live tree for a whole login node. DescribeForwardedFiles covers a
    // file that srun reads through a later mount.
    command.insert(command.end(), {zenith_path, "run", "--no-caller-check"});
    for (const std::string& argument : arguments) command.push_back(argument.c_str());
    if (is_trial) command.push_back(kTrialTimeoutOption);
    command.push_back("--");
  }
  return command;
}

// After the exec, a failure of `zenith run` would end srun, although its tasks may need nothing
// from this node's mounts. Returns an error message, or nullopt.
std::optional<std::string> RunTrial(const char* zenith_path, const std::vector<RunArguments>& runs,
                                    const std::string& srun_path) {
  std::vector<const char*> command = MakeCommandPrefix(zenith_path, runs, /*is_trial=*/true);
  command.insert(command.end(), {"/bin/sh", "-c", R"(: <"$0")", srun_path.c_str()});
  std::string output;
  if (RunCommand(command, {}, output)) return std::nullopt;
  return output.substr(0, output.find_last_not_of('\n') + 1);
}

// Returns only on failure, with an error message.
std::string ExecutePinnedSrun(const char* zenith_path, const std::vector<RunArguments>& runs,
                              const Pins& caller_pins) {
  std::error_code ignored_error;
  const std::string srun_path = std::filesystem::read_symlink("/proc/self/exe", ignored_error);
  std::vector<std::string> arguments = ReadOwnArguments();
  if (arguments.empty()) return "cannot read /proc/self/cmdline";
  if (std::optional<std::string> error = RunTrial(zenith_path, runs, srun_path)) return *error;
  arguments.front() = srun_path;
  std::vector<const char*> command = MakeCommandPrefix(zenith_path, runs, /*is_trial=*/false);
  for (const std::string& argument : arguments) command.push_back(argument.c_str());
  command.push_back(nullptr);

  setenv(kPinsBeforeRestartVariable, FormatPins(caller_pins).c_str(), 1);
  // srun has blocked the signals that must end a waiting `zenith run`.
  sigset_t no_signals, blocked_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, &blocked_signals);
  execv(zenith_path, const_cast<char**>(command.data()));
  std::string error = DescribeErrno(zenith_path);
  sigprocmask(SIG_SETMASK, &blocked_signals, nullptr);
  unsetenv(kPinsBeforeRestartVariable);
  return error;
}

}  // namespace

void RestartSrun(const char* zenith_path, const std::vector<RunArguments>& runs,
                 const Pins& caller_pins) {
  const std::string error = ExecutePinnedSrun(zenith_path, runs, caller_pins);
  std::fprintf(stderr, "zenith: warning: srun itself is not pinned: %s\n", error.c_str());
}

std::optional<Pins> TakePinsBeforeRestart() {
  const char* text = std::getenv(kPinsBeforeRestartVariable);
  if (text == nullptr) return std::nullopt;
  Pins pins = ParsePins(text);
  unsetenv(kPinsBeforeRestartVariable);
  unsetenv("ZENITH_REVISION");  // An unpinned task would inherit it.
  return pins;
}

}  // namespace zenith
