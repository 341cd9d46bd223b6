#include "worker/daemon/handover.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr const char* kVariableName = "ZENITH_MOUNT_HANDOVER";
// Separate and not encoded, because one variable holds at most 128 KiB.
constexpr const char* kConfigVariableName = "ZENITH_MOUNT_CONFIG_TEXT";
constexpr size_t kFieldCount = 7;

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): called before any thread starts.
std::optional<Handover> ReadHandover() {
  const char* variable = std::getenv(kVariableName);
  if (variable == nullptr) return std::nullopt;
  const std::string text = variable;
  const std::vector<std::string_view> fields = SplitText(text, ' ');
  if (fields.size() < kFieldCount) return std::nullopt;
  const auto get_number = [&](size_t index) {
    return static_cast<int>(ParseUint64(fields[index]).value_or(0));
  };
  const auto get_path = [&](size_t index) { return PercentDecode(fields[index]).value_or(""); };
  Handover handover = {get_number(0), get_number(1), get_number(2), get_number(3) != 0,
                       get_path(4),   get_path(5),   get_path(6)};
  if (fields.size() > kFieldCount) handover.previous_arguments = get_path(kFieldCount);
  if (fields.size() > kFieldCount + 1)
    handover.device_number = ParseUint64(fields[kFieldCount + 1]).value_or(0);
  if (const char* config_text = std::getenv(kConfigVariableName);
      fields.size() > kFieldCount + 5 && config_text != nullptr) {
    handover.keeps_inputs = get_number(kFieldCount + 2) != 0;
    handover.inputs = {get_path(kFieldCount + 3), get_path(kFieldCount + 4),
                       get_path(kFieldCount + 5), config_text};
  }
  if (fields.size() > kFieldCount + 7) {
    handover.inputs.named_store_directory = get_path(kFieldCount + 6);
    handover.inputs.store_directory = get_path(kFieldCount + 7);
  }
  if (fields.size() > kFieldCount + 8) handover.inputs.mount_flags = get_number(kFieldCount + 8);
  if (fields.size() > kFieldCount + 9) handover.keeper_pid = get_number(kFieldCount + 9);
  return handover;
}

std::optional<Handover> TakeHandover() {
  std::optional<Handover> handover = ReadHandover();
  unsetenv(kVariableName);
  unsetenv(kConfigVariableName);
  if (!handover) return std::nullopt;
  fcntl(handover->device_descriptor, F_SETFD, FD_CLOEXEC);
  fcntl(handover->state_descriptor, F_SETFD, FD_CLOEXEC);
  return handover;
}
// NOLINTEND(concurrency-mt-unsafe)

StatusOr<std::string> ReadOwnArguments() {
  ZENITH_ASSIGN_OR_RETURN(const std::string text,
                          ReadFile(GetRealFileSystem(), "/proc/self/cmdline", kMiB));
  return text.substr(text.find('\0') + 1);
}

Status ExecuteWithHandover(const std::string& program, const Handover& handover,
                           std::string_view arguments) {
  ZENITH_ASSIGN_OR_RETURN(const std::string own_arguments, ReadOwnArguments());
  std::string command_line = std::string(program_invocation_name) + '\0';
  command_line += arguments.empty() ? own_arguments : arguments;
  std::vector<char*> words;
  for (size_t start = 0; start < command_line.size(); start = command_line.find('\0', start) + 1) {
    words.push_back(&command_line[start]);
  }
  words.push_back(nullptr);
  std::string variable =
      fmt::format("{}={} {} {} {:d} {} {} {} {} {}", kVariableName, handover.device_descriptor,
                  handover.state_descriptor, handover.daemon_pid, handover.is_trial,
                  PercentEncode(handover.mount_point), PercentEncode(handover.program_path),
                  PercentEncode(handover.start_directory),
                  PercentEncode(handover.previous_arguments), handover.device_number);
  const MountInputs& inputs = handover.inputs;
  variable += fmt::format(" {:d} {} {} {}", handover.keeps_inputs, inputs.trusted_root,
                          PercentEncode(inputs.cache_directory), inputs.source_digest);
  variable +=
      fmt::format(" {} {} {} {}", PercentEncode(inputs.named_store_directory),
                  PercentEncode(inputs.store_directory), inputs.mount_flags, handover.keeper_pid);
  std::string config_variable = fmt::format("{}={}", kConfigVariableName, inputs.config_text);
  std::vector<char*> environment = {variable.data(), config_variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  // During an exec, the threads that share its working directory get EAGAIN when they start a
  // thread, which would abort the process.
  unshare(CLONE_FS);
  // A start directory that is gone matters only to relative paths, which then fail by themselves.
  std::ignore = chdir(handover.start_directory.c_str());
  // A library may have opened a descriptor without O_CLOEXEC.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  fcntl(handover.device_descriptor, F_SETFD, 0);
  fcntl(handover.state_descriptor, F_SETFD, 0);
  execve(program.c_str(), words.data(), environment.data());
  return ErrnoError(errno, fmt::format("execute {}", Quote(program)));
}

}  // namespace zenith
