#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <memory>

#include "base/process.h"
#include "base/text.h"
#include "cli/command.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

// As in the shell.
constexpr int kExitNotExecutable = 126;
constexpr int kExitNotFound = 127;

struct RunOptions {
  std::string mount_point;
  RevisionSelector selector;
  std::vector<std::string> command_line;
};

StatusOr<int> RunPinned(const RunOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                          EnterPinnedMount(options.mount_point, options.selector));
  setenv("ZENITH_REVISION", std::to_string(revision).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  const std::vector<char*> arguments = MakeArgumentVector(options.command_line);
  execvp(arguments[0], arguments.data());
  const int error_number = errno;
  fmt::print(stderr, "zenith run: {}\n", ErrnoError(error_number, Quote(arguments[0])));
  return error_number == ENOENT ? kExitNotFound : kExitNotExecutable;
}

const CommandRegistration kRegistration(
    "run", "Run a job that sees one revision for its whole life", [](Command& command) {
      auto options = std::make_shared<RunOptions>();
      command.AddOption("MOUNTPOINT", options->mount_point, "A Zenith mount").SetRequired();
      command.AddOption("COMMAND", options->command_line, "The job and its arguments, after --")
          .SetRequired();
      command.AddOption("--revision", options->selector.number,
                        "This revision instead of the newest");
      command.AddOption("--tag", options->selector.tag, "The revision with this tag")
          .SetValueName("NAME");
      command.AddExample("zenith run /sw -- /sw/python/3.12/bin/python analysis.py");
      command.AddExample("zenith run /sw --tag production -- ./job.sh");
      command.SetSynopsis("MOUNTPOINT [--revision N | --tag NAME] -- COMMAND...");
      command.SetValidator([options] {
        if (!options->selector.number || options->selector.tag.empty()) return OkStatus();
        return InvalidArgumentError("--revision and --tag exclude each other");
      });
      command.SetActionWithExitCode([options] { return RunPinned(*options); });
    });

}  // namespace
}  // namespace zenith
