#include <filesystem>
#include <memory>
#include <set>

#include "base/file_system.h"
#include "cli/command.h"
#include "cli/learned_traces.h"
#include "trace/trace_model.h"
#include "worker/job/recorded_job.h"

namespace zenith {
namespace {

struct RecordOptions {
  std::vector<std::string> command_line;
  std::string release;
  std::string output_directory{kProfileDirectoryName};
  std::string name;
};

// `is_truncated` means that `profile` lacks steps of the job.
void PrintSummary(const Profile& profile, bool is_truncated, const std::string& output,
                  const TreePath& release) {
  std::set<std::string_view> paths;
  uint64_t byte_count = 0;
  for (const ProfileStep& step : profile) {
    if (step.kind == StepKind::kRead) paths.insert(step.path);
    byte_count += step.length;
  }
  if (is_truncated) {
    fmt::print(stderr,
               "warning: the job exceeds a profile's limit of {} steps or {}; the profile has only "
               "its first {} steps\n",
               kMaxProfileSteps, FormatByteSize(kMaxProfileBytes), profile.size());
  }
  if (byte_count > TraceModel::kMaxBytesPerTrace) {
    fmt::print(stderr, "warning: workers prefetch only the first {} of a profile\n",
               FormatByteSize(TraceModel::kMaxBytesPerTrace));
  }
  TreePath destination = release;
  destination.emplace_back(kProfileDirectoryName);
  fmt::print(stderr,
             "Recorded {} in {} files to {}, with paths relative to {}. To publish it:\n"
             "  zenith publish ORIGIN_URL {} --path {} --overlay --key publisher.key\n",
             FormatByteSize(byte_count), paths.size(), Quote(output),
             Quote(FormatTreePath(release)), Quote(GetParentPath(output)),
             Quote(FormatTreePath(destination)));
}

StatusOr<int> RecordProfile(const RecordOptions& options) {
  const std::string& program = options.command_line.front();
  ZENITH_ASSIGN_OR_RETURN(const MountedPath mount, options.release.empty()
                                                       ? InferMount(program, "--release")
                                                       : LocateInMount(options.release));
  const std::string name =
      options.name.empty() ? std::filesystem::path(program).filename().string() : options.name;
  if (!IsValidName(name)) return InvalidArgumentError("invalid profile name {}", Quote(name));
  const std::string output = options.output_directory + "/" + name;
  // Created first, so that a long job does not run in vain.
  ZENITH_RETURN_IF_ERROR(AddContext(GetRealFileSystem().CreateDirectories(options.output_directory),
                                    "cannot use the --output directory"));
  ProfileRecorder recorder;
  ZENITH_ASSIGN_OR_RETURN(const RecordedJob job,
                          RunRecordedJob(mount, mount.revision, options.command_line, recorder));
  if (job.exit_code != 0) {
    fmt::print(stderr, "zenith profile: the job ended with code {}; no profile was written\n",
               job.exit_code);
    return job.exit_code;
  }
  const TreePath release = options.release.empty() ? recorder.GetCommonDirectory() : mount.path;
  const Profile profile = recorder.BuildProfile(release);
  if (std::ranges::count(profile, StepKind::kRead, &ProfileStep::kind) == 0) {
    return FailedPreconditionError("the job read no file in {}", Quote(mount.mount_point));
  }
  const std::string text = EncodeProfile(profile);
  ZENITH_ASSIGN_OR_RETURN(const Profile written, DecodeProfile(text));
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(GetRealFileSystem(), output, text));
  PrintSummary(written, recorder.IsTruncated() || written.size() < profile.size(), output, release);
  return 0;
}

const CommandRegistration kRegistration(
    "profile", "Work with access profiles, which let a cold job start fast", [](Command& parent) {
      AddLearnedTraceCommands(parent);
      Command& command =
          parent.AddSubcommand("record", "Run a job and record what it reads from a mount");
      auto options = std::make_shared<RecordOptions>();
      command.AddOption("COMMAND", options->command_line, "The job and its arguments, after --")
          .SetRequired();
      command
          .AddOption("--release", options->release,
                     "The mounted directory that will hold the profile (default: the deepest one "
                     "that holds every file read)")
          .SetValueName("DIR");
      command.AddOption("-o,--output", options->output_directory, "Where to write the profile")
          .SetValueName("DIR");
      command.AddOption("--name", options->name, "Its file name (default: that of the program)")
          .SetValueName("NAME");
      command.SetSynopsis("[OPTIONS] -- COMMAND...");
      command.AddExample("zenith profile record -- /sw/python/3.12/bin/python -c 'import scipy'");
      command.AddExample("zenith profile record --release /sw/app/2.1 --name fit -- ./fit.sh");
      command.SetActionWithExitCode([options] { return RecordProfile(*options); });
    });

}  // namespace
}  // namespace zenith
