#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <random>

#include "base/file_descriptor.h"
#include "cli/publish_runner.h"
#include "http/client.h"
#include "http/protocol.h"
#include "publish/origin_selector.h"
#include "worker/job/recorded_job.h"

namespace zenith {
namespace {

// Saves 6% of the bytes for ten times the compression time of a publish, which users wait for.
constexpr int kZstdLevel = 15;

struct RepackOptions : PublishRunOptions {
  std::string path;
  std::vector<std::string> test_command_line;
  std::string mount_point;
};

// Workers replay, and successors inherit, only what the origin has learned.
Status SendReport(const std::string& origin_url, const TraceReport& report) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> http, HttpClient::Create());
  ZENITH_ASSIGN_OR_RETURN(const std::string base_url, FindCurrentOrigin(origin_url));
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response,
                          http->Send({.method = "POST",
                                      .url = base_url + std::string(kTracesUrlPath),
                                      .body = EncodeTraceReport(report)}));
  return response.ToStatus();
}

// Runs the test on the origin's newest revision, which the mount may not show yet. Returns its exit
// code. If that is 0, its trace is reported and added to `options`.
StatusOr<int> RecordTest(RepackOptions& options, const TreePath& path) {
  // An unreadable key must fail before a long test.
  ZENITH_RETURN_IF_ERROR(PrivateKey::Load(options.commit.key_path).status());
  ZENITH_ASSIGN_OR_RETURN(MountedPath mount,
                          options.mount_point.empty()
                              ? InferMount(options.test_command_line.front(), "--mount")
                              : LocateInMount(options.mount_point));
  mount.options.fetch = {.replica_urls = {options.commit.client.url}};
  ProfileRecorder recorder;
  // With --json, standard output holds only the result.
  const FileDescriptor output(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0));
  if (options.commit.json) dup2(STDERR_FILENO, STDOUT_FILENO);
  ZENITH_ASSIGN_OR_RETURN(const RecordedJob job,
                          RunRecordedJob(mount, std::nullopt, options.test_command_line, recorder));
  dup2(output.get(), STDOUT_FILENO);
  if (job.exit_code != 0) {
    fmt::print(stderr, "zenith repack: the test ended with code {}; nothing was changed\n",
               job.exit_code);
    return job.exit_code;
  }
  Profile profile = recorder.BuildProfile(path);
  if (std::ranges::none_of(profile, [](const ProfileStep& step) {
        return step.kind == StepKind::kRead && !step.path.starts_with("../");
      })) {
    return FailedPreconditionError("the test read no file in {}",
                                   Quote(mount.mount_point + FormatTreePath(path)));
  }
  options.publish.start_packs.recorded_profiles[FormatTreePath(path).substr(1)] =
      std::move(profile);
  if (options.commit.client.dry_run) return 0;
  const TraceReport report{std::mt19937_64(std::random_device()())(), job.root,
                           BuildTraceSet({{{recorder.BuildProfile({})}}})};
  ZENITH_RETURN_IF_ERROR(AddContext(SendReport(options.commit.client.url, report),
                                    "cannot report the trace of the test"));
  return 0;
}

StatusOr<int> RunRepack(RepackOptions& options) {
  ReviewOptions& review = options.publish.review;
  ZENITH_ASSIGN_OR_RETURN(TreePath path, review.guard.ParseTargetPath(options.path));
  if (!options.test_command_line.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const int exit_code, RecordTest(options, path));
    if (exit_code != 0) return exit_code;
  }
  review.message = "repack";
  // Content that no trace names stays where it is.
  options.publish.reuse = {.rewrite_ratio = 0, .sparse_pack_rewrite_ratio = 0};
  return RunPublish(options, PathChange{PathChange::Type::kRepack, std::move(path)});
}

const CommandRegistration kRegistration(
    "repack", "Lay out a published release again, as its jobs read it and without unused bytes",
    [](Command& command) {
      auto options = std::make_shared<RepackOptions>();
      options->publish.start_packs.zstd_level = kZstdLevel;
      AddCommitOptions(command, options->commit);
      command.AddOption("PATH", options->path, "A release, or a directory of releases")
          .SetRequired();
      command.AddOption("TEST", options->test_command_line,
                        "After --, a command whose reads of the release are recorded first");
      command
          .AddOption("--mount", options->mount_point,
                     "The mount that TEST uses (default: that of its program, or the only one)")
          .SetValueName("DIR");
      command.AddFlag("--compact", options->publish.compacts_shared_packs,
                      "Replace sparse packs without checking that no other path uses them");
      command.AddFlag("-q,--quiet", options->quiet, "Print no progress");
      AddTuningOptions(command, options->publish);
      command.AddExample("zenith repack http://origin:8000 sw/v2 --key publisher.key");
      command.AddExample(
          "zenith repack http://origin:8000 v2 --key publisher.key -- /sw/v2/bin/smoke-test");
      command.SetSynopsis("[OPTIONS] ORIGIN_URL PATH [-- TEST...]");
      command.SetActionWithExitCode([options] { return RunRepack(*options); });
    });

}  // namespace
}  // namespace zenith
