#include "worker/daemon/older_program_check.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "base/process.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr size_t kMaxOutputBytes = 65536;

StatusOr<std::string> ReadProgramOutput(const std::string& program, const std::string& option) {
  const FileDescriptor output(memfd_create("zenith-output", MFD_CLOEXEC));
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid,
                          SpawnProcess({program, option}, {.output_descriptor = output.get()}));
  if (!WaitForSuccessfulExit(pid)) return UnavailableError("{} {} failed", Quote(program), option);
  std::string text(kMaxOutputBytes, '\0');
  text.resize(std::max<ssize_t>(0, pread(output.get(), text.data(), text.size(), 0)));
  return text;
}

// Returns what keeps version 0.2.0 or 0.3.0 from serving the mount, or nullopt.
std::optional<std::string> FindObstacle(const MountInputs& inputs, const SharedState& state) {
  if (!inputs.store_directory.empty()) return "cannot read a store";
  const StatusOr<PublicKey> trusted_root = PublicKey::FromHex(inputs.trusted_root);
  const auto adopted = trusted_root.ok() ? state.trust_record.Load(*trusted_root) : std::nullopt;
  if (!adopted) return "may be unable to read the mount's manifest";
  if (adopted->manifest.format_version > 1)
    return fmt::format("cannot read format version {}", adopted->manifest.format_version);
  for (const std::string& path : {inputs.cache_directory, inputs.cache_directory + "/data-0"}) {
    if (eaccess(path.c_str(), W_OK) != 0 && errno != ENOENT)
      return fmt::format("needs a writable cache ({})", ErrnoError(errno, Quote(path)));
  }
  return std::nullopt;
}

}  // namespace

Status CheckOlderProgram(const Handover& handover, const SharedState& state) {
  const std::string& program = handover.program_path;
  ZENITH_ASSIGN_OR_RETURN(const std::string version, ReadProgramOutput(program, "--version"));
  if (!version.starts_with("zenith 0.1.") && !version.starts_with("zenith 0.3.")) return OkStatus();
  // Version 0.2.0 reports the number of 0.1.0, and differs in having the command `pins`.
  ZENITH_ASSIGN_OR_RETURN(const std::string help, ReadProgramOutput(program, "--help"));
  if (help.find("\n  pins ") == std::string::npos) {
    return FailedPreconditionError(
        "{} is version 0.1.0, which would truncate the listings in progress; unmount and mount "
        "again",
        Quote(program));
  }
  const std::optional<std::string> obstacle = FindObstacle(handover.inputs, state);
  if (!obstacle) return OkStatus();
  return FailedPreconditionError("{} is version 0.3.0 or older, which {}", Quote(program),
                                 *obstacle);
}

}  // namespace zenith
