#include <memory>

#include "cli/mount_options.h"
#include "worker/job/job_with_mount.h"

namespace zenith {
namespace {

struct ExecOptions {
  MountOptionParser mount;
  std::optional<uint64_t> revision;
  std::vector<std::string> command_line;
};

Status ValidateExecOptions(ExecOptions& options) {
  const MountOptions& mount = options.mount.options();
  if (options.revision && !mount.client.tag.empty())
    return InvalidArgumentError("--revision and --tag exclude each other");
  if (!mount.launch.mount_point.starts_with('/'))
    return InvalidArgumentError("--at needs an absolute path, not {}",
                                Quote(mount.launch.mount_point));
  return OkStatus();
}

Status RunExec(ExecOptions& options) {
  options.mount.options().launch.serves_one_job = true;
  ZENITH_ASSIGN_OR_RETURN(MountOptions mount, options.mount.TakeOptions());
  mount.server.omits_live_tree = true;
  // Every user may read the status of root's mount, but not the job's command line.
  mount.arguments.erase("COMMAND");
  // A reload, or the replacement of a dead supervisor, executes this command again.
  if (ReadHandover()) return RunMountDaemon(std::move(mount));
  return RunJobWithMount(std::move(mount), options.revision, options.command_line);
}

const CommandRegistration kRegistration(
    "exec", "Run a pinned job with a mount of its own, without privileges", [](Command& command) {
      auto options = std::make_shared<ExecOptions>();
      command
          .AddOption("--at", options->mount.options().launch.mount_point,
                     "Where the job sees the repository; need not exist")
          .SetValueName("PATH")
          .SetRequired();
      command.AddOption("--revision", options->revision, "This revision instead of the newest");
      options->mount.AddOptions(command);
      command.AddOption("COMMAND", options->command_line, "The job and its arguments, after --")
          .SetRequired();
      command.AddExample(
          "zenith exec http://replica:8000 --trust root.pub --at /cvmfs/sw.example.org --proxy "
          "http://proxy:3128 -- ./job.sh");
      command.SetSynopsis("URL --trust FILE --at PATH [OPTIONS] -- COMMAND...");
      command.SetValidator([options] { return ValidateExecOptions(*options); });
      command.SetAction([options] { return RunExec(*options); });
    });

}  // namespace
}  // namespace zenith
