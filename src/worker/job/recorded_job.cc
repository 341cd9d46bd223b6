#include "worker/job/recorded_job.h"

#include <absl/cleanup/cleanup.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <set>

#include "base/process.h"
#include "worker/daemon/in_process_mount.h"
#include "worker/fuse/mount_table.h"
#include "worker/job/pinned_mount.h"
#include "worker/preload/read_ahead_filter.h"

namespace zenith {
namespace {

constexpr int kSignalExitBase = 128;

struct RecordingMount {
  std::unique_ptr<Client> client;
  Revision revision;
  std::unique_ptr<InProcessMount> mount;
};

StatusOr<std::unique_ptr<RecordingMount>> StartMount(const ClientOptions& options,
                                                     const MountedPath& mount,
                                                     std::optional<uint64_t> revision_number) {
  auto result = std::make_unique<RecordingMount>();
  ZENITH_ASSIGN_OR_RETURN(result->client, Client::Open(options));
  ZENITH_ASSIGN_OR_RETURN(result->revision, revision_number
                                                ? result->client->FindRevision(*revision_number)
                                                : result->client->Refresh());
  ZENITH_ASSIGN_OR_RETURN(result->mount,
                          InProcessMount::Start(result->client.get(), result->revision,
                                                {.mount_point = mount.mount_point,
                                                 .switch_automatically = false,
                                                 .variants = mount.variants}));
  return result;
}

// The job enters its working directory anew, because the new mount may have covered it. An
// interrupt from the terminal ends only the job, so that this process can clean up.
StatusOr<int> RunJob(const std::vector<std::string>& command_line, const std::string& directory) {
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid,
                          SpawnProcess(command_line, {.working_directory = directory}));
  const absl::Cleanup restore_handler = [handler = std::signal(SIGINT, SIG_IGN)] {
    std::signal(SIGINT, handler);
  };
  ZENITH_ASSIGN_OR_RETURN(const int status, WaitForProcess(pid));
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status);
}

}  // namespace

StatusOr<MountedPath> InferMount(const std::string& program, std::string_view option_name) {
  std::vector<std::string> paths = {program};
  if (const char* search_path = secure_getenv("PATH");
      search_path != nullptr && program.find('/') == std::string::npos) {
    for (const std::string_view directory : SplitText(search_path, ':')) {
      paths.push_back(fmt::format("{}/{}", directory, program));
    }
  }
  paths.emplace_back(".");
  for (const std::string& path : paths) {
    if (auto found = LocateInMount(path); !absl::IsNotFound(found.status())) return found;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<MountInfo> mounts, ListMounts());
  std::set<std::string> mount_points;
  for (const MountInfo& mount : mounts) mount_points.insert(mount.mount_point);
  if (mount_points.size() == 1) return LocateInMount(*mount_points.begin());
  if (mount_points.empty()) return FailedPreconditionError("no Zenith repository is mounted");
  return InvalidArgumentError("there are {} Zenith mounts; select one with {}", mount_points.size(),
                              option_name);
}

StatusOr<RecordedJob> RunRecordedJob(const MountedPath& mount,
                                     std::optional<uint64_t> revision_number,
                                     const std::vector<std::string>& command_line,
                                     ProfileRecorder& recorder) {
  std::error_code error;
  const std::string working_directory = std::filesystem::current_path(error);
  ZENITH_RETURN_IF_ERROR(EnterMountNamespace(mount.mount_point));
  ClientOptions options = mount.options;
  options.recorder = &recorder;
  options.report_traces = false;
  options.cache_directory = std::filesystem::temp_directory_path(error) / "zenith-record-XXXXXX";
  if (mkdtemp(options.cache_directory.data()) == nullptr) {
    return ErrnoError(errno, Quote(options.cache_directory));
  }
  const absl::Cleanup remove_cache = [&] {
    std::filesystem::remove_all(options.cache_directory, error);
  };
  ZENITH_ASSIGN_OR_RETURN(auto recording, StartMount(options, mount, revision_number));
  if (!RunReadAheadTest(mount.mount_point)) {
    recording.reset();
    recorder.DisableReadAhead();
    ZENITH_ASSIGN_OR_RETURN(recording, StartMount(options, mount, revision_number));
  }
  ZENITH_ASSIGN_OR_RETURN(const int exit_code, RunJob(command_line, working_directory));
  return RecordedJob{exit_code, recording->revision.root};
}

}  // namespace zenith
