// htcondor-job-environment hides a job's environment from the shell scripts that precede the job.
//
//   SCRIPT.save ARGUMENT...              Saves the environment, and executes SCRIPT.
//   htcondor-job-environment COMMAND...  Restores it, and executes COMMAND.
//
// SCRIPT.save is a symlink to this program. The program is statically linked, so that neither
// LD_LIBRARY_PATH nor LD_PRELOAD affects it. It has no privileges.

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "pin/launcher_protocol.h"

namespace zenith {
namespace {

constexpr std::string_view kSaveSuffix = ".save";
// A variable is saved as the value of one that has this prefix and its index.
constexpr std::string_view kSavedPrefix = "_ZENITH_SAVED_";

// The scripts, condor_chirp and `zenith run` use these variables.
bool IsPassedThrough(std::string_view variable) {
  return variable.starts_with("_CONDOR_") || variable.starts_with("_condor_") ||
         variable.starts_with("CONDOR_") || variable.starts_with("ZENITH_");
}

std::vector<std::string> SaveEnvironment() {
  std::vector<std::string> variables;
  for (size_t index = 0; environ[index] != nullptr; ++index) {
    const std::string prefix = std::string(kSavedPrefix) + std::to_string(index) + "=";
    variables.push_back((IsPassedThrough(environ[index]) ? "" : prefix) + environ[index]);
  }
  return variables;
}

// Omits the variables that bash has added.
std::vector<std::string> RestoreEnvironment() {
  std::vector<std::string> variables;
  for (size_t index = 0; environ[index] != nullptr; ++index) {
    const std::string_view variable = environ[index];
    if (IsPassedThrough(variable)) variables.emplace_back(variable);
    if (variable.starts_with(kSavedPrefix))
      variables.emplace_back(variable.substr(variable.find('=') + 1));
  }
  return variables;
}

// Searches the PATH of `variables`. Returns an exit code if `command` cannot be executed.
int ExecuteCommand(char** command, std::vector<std::string> variables) {
  std::vector<char*> pointers;
  pointers.reserve(variables.size() + 1);
  for (std::string& variable : variables) pointers.push_back(variable.data());
  pointers.push_back(nullptr);
  char** const original = environ;
  environ = pointers.data();
  if (std::strchr(command[0], '/') == nullptr) {
    execvp(command[0], command);
  } else if (execv(command[0], command); errno == ENOEXEC) {
    // execvp would run a script that has no #! line with /bin/sh, which need not be bash.
    std::string shell = "/bin/bash";
    std::vector<char*> arguments = {shell.data()};
    for (char** argument = command; *argument != nullptr; ++argument)
      arguments.push_back(*argument);
    arguments.push_back(nullptr);
    execv(shell.c_str(), arguments.data());
  }
  const int error_number = errno;
  environ = original;
  std::fprintf(stderr, "zenith: cannot execute %s: %s\n", command[0], std::strerror(error_number));
  return GetExecFailureExitCode(error_number);
}

}  // namespace
}  // namespace zenith

int main(int argc, char** argv) {
  if (argc < 2) {
    std::fputs("Usage: htcondor-job-environment COMMAND...\n", stderr);
    return 2;
  }
  // HTCondor sets argv[0] to a name of the job.
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  std::string path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (!path.ends_with(zenith::kSaveSuffix))
    return zenith::ExecuteCommand(argv + 1, zenith::RestoreEnvironment());
  path.resize(path.size() - zenith::kSaveSuffix.size());
  argv[0] = path.data();
  return zenith::ExecuteCommand(argv, zenith::SaveEnvironment());
}
