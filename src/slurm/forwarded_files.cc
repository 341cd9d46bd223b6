#include "slurm/forwarded_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <utility>

#include "pin/mount_calls.h"
#include "pin/pin_verification.h"
#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

// Returns nullopt unless `path` is a file of a live tree, or of a pin that covers one.
std::optional<MountInfo> FindZenithMount(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));  // May trigger an automount.
  if (!file.is_valid() || IsDirectory(file)) return std::nullopt;
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount = FindMountOfDescriptor(table, file.get());
  if (mount == nullptr || !GetLivePath(table, *mount)) return std::nullopt;
  return *mount;
}

// Searches PATH and then `directory`, as srun does. Returns "" if `name` is no program.
std::string FindProgram(const std::string& name, const std::filesystem::path& directory,
                        int access_mode = X_OK) {
  const std::string search_path = name.starts_with('.') ? "" : GetOwnVariable("PATH");
  std::istringstream prefixes(search_path + ":.");
  for (std::string prefix; std::getline(prefixes, prefix, ':');) {
    std::string path = directory / prefix / name;
    std::error_code error;
    if (access(path.c_str(), access_mode) == 0 && std::filesystem::is_regular_file(path, error))
      return path;
  }
  return "";
}

// Accepts "--name", "--name=VALUE" and abbreviations.
bool IsLongOption(std::string_view argument, std::string_view name) {
  argument = argument.substr(0, argument.find('='));
  return argument.size() > 3 && name.starts_with(argument);
}

std::string ComputeChecksum(const std::string& path) {
  std::string output;
  if (!RunCommand({"/bin/sh", "-c", R"(sha256sum <"$0")", path.c_str()}, {"PATH=/usr/bin:/bin"},
                  output))
    return "unreadable";
  // The shell may print a warning first.
  constexpr size_t kLineSize = 68, kChecksumSize = 64;
  return output.substr(output.size() - std::min(output.size(), kLineSize), kChecksumSize);
}

// Runs a shell command as srun would: with its environment, and with `argument` as $0.
std::string RunShellCommand(const char* command, const std::string& argument) {
  std::vector<const char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(*variable);
  std::string output;
  RunCommand({"/bin/sh", "-c", command, argument.c_str()}, environment, output);
  return output;
}

bool IsSendingLibrariesByDefault() {
  std::error_code error;
  const std::filesystem::path srun_path = std::filesystem::read_symlink("/proc/self/exe", error);
  return RunShellCommand(R"("$0" show config)", srun_path.parent_path() / "scontrol")
             .find("send_libs") != std::string::npos;
}

// Appends the shared libraries that srun finds for `program`.
void AppendLibraries(const std::string& program, std::vector<std::string>& paths) {
  std::istringstream lines(RunShellCommand(R"(/usr/bin/ldd "$0")", program));
  // A line is "\tNAME => PATH (ADDRESS)" or "\tPATH (ADDRESS)".
  for (std::string line; std::getline(lines, line);) {
    const size_t arrow_index = line.find(" => ");
    const size_t start_index = arrow_index == std::string::npos ? 1 : arrow_index + 4;
    if (const size_t end_index = line.rfind(" (0x"); end_index != std::string::npos)
      paths.push_back(line.substr(start_index, end_index - start_index));
  }
}

// Returns the value if arguments[index] is the option `name` or `letter`, and then moves `index` to
// the argument that holds it.
std::optional<std::string> TakeOptionValue(const std::vector<std::string>& arguments, size_t& index,
                                           std::string_view name, char letter) {
  const std::string& argument = arguments[index];
  size_t last_name_index = std::min(argument.find('='), argument.size() - 1);
  if (!IsLongOption(argument, name)) {
    // These short options take no value, and so may precede `letter`.
    last_name_index = argument.find_first_not_of("EHlOQsuvXZ", 1);
    if (!argument.starts_with('-') || last_name_index == std::string::npos ||
        argument[last_name_index] != letter)
      return std::nullopt;
  }
  const bool is_value_next = last_name_index + 1 == argument.size() && index + 1 < arguments.size();
  return is_value_next ? arguments[++index] : argument.substr(last_name_index + 1);
}

struct ForwardingOptions {
  std::vector<std::string> inputs;
  std::vector<std::string> directories;
  std::vector<std::string> broadcast_commands;
  std::vector<std::string> program_lists;
  bool may_send_libraries = getenv("SLURM_SEND_LIBS") != nullptr;
};

// Wherever the command line is ambiguous, the result covers both readings. `command_index` is the
// index of the only command, if that is known.
ForwardingOptions ParseArguments(const std::vector<std::string>& arguments,
                                 std::optional<size_t> command_index) {
  ForwardingOptions options;
  bool has_broadcast = getenv("SLURM_BCAST") != nullptr;
  bool has_program_list = false;
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    const std::string& previous = arguments[index - 1];
    has_broadcast |= IsLongOption(argument, "--bcast");
    has_program_list |= IsLongOption(argument, "--multi-prog");
    options.may_send_libraries |= IsLongOption(argument, "--send-libs");
    if (command_index ? index >= *command_index : !argument.starts_with('-')) {
      if (has_program_list) options.program_lists.push_back(argument);
      if (has_broadcast) options.broadcast_commands.push_back(argument);
      // After an option without "=", `argument` may be its value, so further options may follow.
      if (!command_index && previous.starts_with('-') && previous != "--" &&
          previous.find('=') == std::string::npos)
        continue;
      while (index < arguments.size() && arguments[index] != ":") ++index;
    } else if (const auto input = TakeOptionValue(arguments, index, "--input", 'i')) {
      options.inputs.push_back(*input);
    } else if (const auto directory = TakeOptionValue(arguments, index, "--chdir", 'D')) {
      options.directories.push_back(*directory);
    }
  }
  return options;
}

std::vector<std::string> ListForwardedFiles(bool has_parsed_options) {
  const std::vector<std::string> arguments = ReadOwnArguments();
  const bool has_one_command = has_parsed_options && optind > 0 &&
                               std::cmp_less(optind, arguments.size()) &&
                               std::ranges::count(arguments, ":") == 0;
  ForwardingOptions options =
      ParseArguments(arguments, has_one_command ? std::optional<size_t>(optind) : std::nullopt);
  // An option overrides the variables, but only in its own component.
  if (options.inputs.empty() || !has_one_command) {
    for (const char* name : {"SLURM_STDINMODE", "SRUN_INPUT"})
      options.inputs.push_back(GetOwnVariable(name));
  }
  if (options.directories.empty() || !has_one_command) {
    for (const char* name : {"SLURM_REMOTE_CWD", "SLURM_WORKING_DIR"}) {
      if (const char* directory = getenv(name)) options.directories.emplace_back(directory);
    }
  }
  if (options.directories.empty() || !has_one_command) options.directories.emplace_back(".");

  std::vector<std::string> paths = options.inputs;
  paths.insert(paths.end(), options.program_lists.begin(), options.program_lists.end());
  const bool sends_libraries = !options.broadcast_commands.empty() &&
                               (options.may_send_libraries || IsSendingLibrariesByDefault());
  for (const std::string& command : options.broadcast_commands) {
    for (const std::string& directory : options.directories) {
      const std::string program = FindProgram(command, directory);
      paths.push_back(program);
      if (sends_libraries && !program.empty()) AppendLibraries(program, paths);
    }
  }
  std::ranges::sort(paths);
  paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
  return paths;
}

// Returns the Zenith mount that holds `path`, which need not exist.
std::optional<MountInfo> FindEnclosingZenithMount(const std::string& path) {
  const MountTable table = ReadMountTable().value_or(MountTable());
  std::error_code error;
  const MountInfo* mount =
      FindEnclosingMount(table, std::filesystem::weakly_canonical(path, error).string());
  return mount != nullptr && mount->is_zenith() ? std::optional(*mount) : std::nullopt;
}

bool IsScript(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  std::ifstream file(path);
  return file.get() == '#' && file.get() == '!';
}

}  // namespace

bool MayForwardMountedFiles() {
  return std::ranges::any_of(
      ListForwardedFiles(/*has_parsed_options=*/false),
      [](const std::string& path) { return FindZenithMount(path).has_value(); });
}

std::string DescribeForwardedFiles(const Pins& caller_pins) {
  const DeviceRevisions caller_revisions =
      GetDeviceRevisions(ReadMountTable().value_or(MountTable()), caller_pins);
  std::ostringstream description;
  for (const std::string& path : ListForwardedFiles(/*has_parsed_options=*/true)) {
    const std::optional<MountInfo> mount = FindZenithMount(path);
    if (!mount) continue;
    const std::optional<uint64_t> pinned_revision = GetMountedRevision(*mount);
    if (pinned_revision && caller_revisions.contains(mount->device_number)) continue;
    // kNoRevision stays for a live bind mount of a subdirectory.
    uint64_t revision = pinned_revision.value_or(kNoRevision);
    if (!pinned_revision) std::ifstream(mount->mount_point + "/.zenith/revision") >> revision;
    std::error_code error;
    description << EscapeMountField(std::filesystem::absolute(path, error).string()) << ' '
                << revision << ' ' << ComputeChecksum(path) << ' ';
  }
  return description.str();
}

std::optional<std::string> VerifyForwardedFiles(const std::string& description) {
  std::istringstream fields(description);
  uint64_t revision = 0;
  for (std::string path, checksum; fields >> path >> revision >> checksum;) {
    path = UnescapeMountField(path);
    const std::optional<MountInfo> mount = FindEnclosingZenithMount(path);
    if (!mount || GetMountedRevision(*mount) == revision) continue;
    if (ComputeChecksum(path) != checksum)
      return "srun reads " + path +
             " in another revision than the job's; start srun with `zenith run --revision`";
  }
  return std::nullopt;
}

std::string DescribeBatchScripts() {
  // Only sbatch knows which argument is the script, so UpdateBatchScript tells it by its checksum.
  std::error_code error;
  std::vector<std::string> paths;
  const std::vector<std::string> arguments = ReadOwnArguments();
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    if (argument.starts_with('-')) continue;
    paths.push_back(access(argument.c_str(), R_OK) == 0 ? argument
                                                        : FindProgram(argument, ".", R_OK));
  }
  paths.push_back(std::filesystem::read_symlink("/proc/self/fd/0", error));
  std::ostringstream description;
  std::set<std::string> checksums;
  for (const std::string& path : paths) {
    if (!IsScript(path)) continue;
    const std::string checksum = ComputeChecksum(path);
    // The script precedes its arguments, of which one may be the original of the user's copy.
    if (!checksums.insert(checksum).second || !FindZenithMount(path)) continue;
    description << EscapeMountField(std::filesystem::absolute(path, error).string()) << ' '
                << checksum << ' ';
  }
  return description.str();
}

std::optional<std::string> UpdateBatchScript(const std::string& description,
                                             const std::string& copy_path) {
  if (description.empty()) return std::nullopt;
  const std::string copy_checksum = ComputeChecksum(copy_path);
  std::istringstream fields(description);
  for (std::string path, checksum; fields >> path >> checksum;) {
    if (checksum != copy_checksum) continue;
    path = UnescapeMountField(path);
    if (!FindEnclosingZenithMount(path) || ComputeChecksum(path) == checksum) break;
    if (!IsScript(path)) return "the job's revision lacks the batch script " + path;
    std::string output;
    if (chmod(copy_path.c_str(), S_IRWXU) != 0 ||
        !RunCommand({"/bin/sh", "-c", R"(cat <"$0" >"$1")", path.c_str(), copy_path.c_str()},
                    {"PATH=/usr/bin:/bin"}, output)) {
      return "cannot take the batch script " + path + " from the job's revision: " + output;
    }
    slurm_error(
        "zenith: warning: %s differs in the job's revision; the job runs that version, with the "
        "#SBATCH options of the submitted one",
        path.c_str());
    break;
  }
  return std::nullopt;
}

}  // namespace zenith
