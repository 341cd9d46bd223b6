#include "slurm/subprocess.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include "pin/child_signal.h"

namespace zenith {
namespace {

// Returns true if srun may take `variable` (NAME=VALUE) as an option of the step.
bool IsStepOption(std::string_view variable) {
  for (const char* prefix :
       {"SLURM_CONF", "SLURM_JWT=", "SLURM_WORKING_CLUSTER=", "SLURM_ZENITH_"}) {
    if (variable.starts_with(prefix)) return false;
  }
  return variable.starts_with("SLURM_") || variable.starts_with("_SLURM_") ||
         variable.starts_with("SRUN_");
}

}  // namespace

std::string GetOwnVariable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::vector<std::string> ReadOwnArguments() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  return arguments;
}

bool RunCommand(std::vector<const char*> arguments, std::vector<const char*> environment,
                std::string& output) {
  arguments.push_back(nullptr);
  environment.push_back(nullptr);
  const ScopedWaitableChildren waitable_children;
  std::array<int, 2> pipe_ends = {};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return false;
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, writer.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, writer.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, arguments[0], &actions, nullptr, const_cast<char**>(arguments.data()),
                  const_cast<char**>(environment.data()));
  posix_spawn_file_actions_destroy(&actions);
  writer.Reset();
  if (error_number != 0) {
    output = std::string(arguments[0]) + ": " + std::strerror(error_number);
    return false;
  }
  std::array<char, 4096> buffer;
  ssize_t size = 0;
  while ((size = TEMP_FAILURE_RETRY(read(reader.get(), buffer.data(), buffer.size()))) > 0)
    output.append(buffer.data(), size);
  int wait_status = -1;
  return TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) == pid && wait_status == 0;
}

void BackgroundCommand::Start(std::vector<const char*> arguments) {
  arguments.push_back(nullptr);
  // Unlike a pipe, a socket can be shut down while forked processes have copies of it.
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  const FileDescriptor reader(sockets[0]);
  input_ = FileDescriptor(sockets[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, reader.get(), STDIN_FILENO);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_WRONLY, 0);
  std::array<char*, 1> environment = {};
  if (posix_spawn(&pid_, arguments[0], &actions, nullptr, const_cast<char**>(arguments.data()),
                  environment.data()) != 0)
    pid_ = 0;
  posix_spawn_file_actions_destroy(&actions);
}

void BackgroundCommand::Stop() {
  if (pid_ == 0) return;
  shutdown(input_.get(), SHUT_RDWR);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  pid_ = 0;
}

bool RunAuxiliaryStep(const std::string& job_id, const std::vector<const char*>& arguments,
                      std::string& output) {
  const std::string marker = std::string(kAuxiliaryStepVariable) + "=1";
  std::vector<const char*> environment = {marker.c_str()};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!IsStepOption(*variable)) environment.push_back(*variable);
  }
  std::vector<const char*> command_line = {
      "/proc/self/exe", "--jobid",   job_id.c_str(), "--job-name=zenith-pin",
      "--overlap",      "--mem=0",   "--gres=none",  "--mpi=none",
      "--export=NONE",  "--chdir=/", "--quiet"};
  command_line.insert(command_line.end(), arguments.begin(), arguments.end());
  return RunCommand(command_line, environment, output);
}

}  // namespace zenith
