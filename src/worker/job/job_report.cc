#include "worker/job/job_report.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>

#include "base/text.h"
#include "pin/caller_check.h"
#include "worker/job/control_client.h"
#include "worker/job/process_tree.h"
#include "worker/job/timed_call.h"

namespace zenith {
namespace {

constexpr Duration kMountTimeout = std::chrono::seconds(10);

// Returns "CLUSTER.PROCESS" from HTCondor's description of the job.
std::string ReadCondorJobId(const char* path) {
  std::map<std::string, std::string> values;
  std::ifstream file(path);
  for (std::string name, rest; file >> name && std::getline(file, rest);) {
    if (rest.starts_with(" = ") && (name == "ClusterId" || name == "ProcId"))
      values[name] = rest.substr(3);
  }
  return values.size() == 2 ? values["ClusterId"] + "." + values["ProcId"] : "";
}

StatusOr<nlohmann::json> SendWatchRequest(const std::string& mount_point,
                                          const nlohmann::json& request) {
  const ScopedPinningName thread_name;
  return SendControlRequest(mount_point, request);
}

std::string FetchWaitRecord(const std::string& mount_point, const StatusOr<nlohmann::json>& watch) {
  const StatusOr<std::string> text =
      !watch.ok()
          ? watch.status()
          : CallWithTimeout(kMountTimeout, [&](const WaitReporter& report_wait) {
              report_wait("the mount");
              const auto reply = SendWatchRequest(
                  mount_point, {{"command", "end_watch"}, {"id", watch->value("id", 0UL)}});
              return reply.ok() ? StatusOr<std::string>(reply->value("text", "")) : reply.status();
            });
  return text.ok() ? *text : fmt::format("  the mount has no record: {}\n", text.status());
}

double GetChildCpuSeconds() {
  rusage usage = {};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): the process has one thread.
std::string FindSchedulerJobId() {
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID"}) {
    if (const char* value = getenv(name); value != nullptr && *value != '\0') return value;
  }
  const char* path = getenv("_CONDOR_JOB_AD");
  return path != nullptr ? ReadCondorJobId(path) : "";
}
// NOLINTEND(concurrency-mt-unsafe)

Status RunJobWithReport(const std::string& report_path, const Pins& pins, Duration selection_time,
                        const std::function<int()>& execute_job) {
  ReserveStandardDescriptors();
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fopen(report_path.c_str(), "we"), fclose);
  if (file == nullptr) return ErrnoError(errno, "--report " + Quote(report_path));
  std::map<std::string, StatusOr<nlohmann::json>> watches;
  for (const auto& [mount_point, revision] : pins)
    watches.emplace(mount_point, SendWatchRequest(mount_point, {{"command", "begin_watch"}}));

  const sigset_t signals = MakeForwardedSignalSet();
  sigset_t blocked_signals;
  pthread_sigmask(SIG_BLOCK, &signals, &blocked_signals);
  const sighandler_t child_signal_handler = std::signal(SIGCHLD, SIG_DFL);
  prctl(PR_SET_CHILD_SUBREAPER, 1L);  // The watches cover the descendants of this process.
  const double first_cpu_seconds = GetChildCpuSeconds();
  const MonotonicTime start_time = GetMonotonicTime();
  const pid_t caller_pid = getpid();
  const pid_t job_pid = fork();
  if (job_pid < 0) return ErrnoError(errno, "start the job");
  if (job_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::signal(SIGCHLD, child_signal_handler);
    pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
    _exit(getppid() == caller_pid ? execute_job() : EXIT_FAILURE);
  }
  const int wait_status = ForwardSignalsUntilExit(job_pid, std::not_fn(IsFromTerminal)).value_or(0);

  std::string text = fmt::format(
      "selecting the revision took {:.3f} s\nthe job then ran for {:.3f} s, used {:.3f} s of CPU "
      "time, and ended with {} {}\n",
      ToSeconds(selection_time), ToSeconds(GetMonotonicTime() - start_time),
      GetChildCpuSeconds() - first_cpu_seconds, WIFEXITED(wait_status) ? "exit code" : "signal",
      WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status));
  if (double load = 0; getloadavg(&load, 1) == 1) {
    text += fmt::format("the machine's load average was then {:.1f}, with {} cores\n", load,
                        std::thread::hardware_concurrency());
  }
  for (const auto& [mount_point, watch] : watches) {
    text += fmt::format("\n{}, revision {}:\n{}", Quote(mount_point), pins.at(mount_point),
                        FetchWaitRecord(mount_point, watch));
  }
  if (fputs(text.c_str(), file.get()) < 0 || fflush(file.get()) != 0) {
    const Status status = ErrnoError(errno, "cannot write " + Quote(report_path));
    fputs(fmt::format("zenith run: warning: {}\n", status).c_str(), stderr);
  }
  ExitWithWaitStatus(wait_status);
}

}  // namespace zenith
