#include "transaction/view_process.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <future>

#include "base/process.h"
#include "pin/mount_info.h"
#include "transaction/view_server.h"
#include "worker/inode/tree_view.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr int kSignalExitBase = 128;
constexpr std::array kForwardedSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM};

std::atomic<pid_t> signal_target_pid = 0;
std::atomic<int> forwarded_signal_number = 0;

void ForwardSignal(int signal_number, siginfo_t* details, void* /*context*/) {
  // The terminal sends these to the command too, which decides whether they end it.
  if (details->si_code == SI_KERNEL && (signal_number == SIGINT || signal_number == SIGQUIT))
    return;
  const int saved_errno = errno;
  forwarded_signal_number = signal_number;
  kill(signal_target_pid, signal_number);
  errno = saved_errno;
}

// Waits for the child `pid`, and meanwhile passes on the signals that would end this process.
StatusOr<int> WaitForExitCode(pid_t pid) {
  signal_target_pid = pid;
  struct sigaction action = {};
  action.sa_sigaction = ForwardSignal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  std::map<int, struct sigaction> previous_actions;
  for (const int signal_number : kForwardedSignals) {
    struct sigaction& previous = previous_actions[signal_number];
    sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler != SIG_IGN) sigaction(signal_number, &action, nullptr);
  }
  const StatusOr<int> status = WaitForProcess(pid);
  for (const auto& [number, previous] : previous_actions) sigaction(number, &previous, nullptr);
  ZENITH_RETURN_IF_ERROR(status.status());
  if (forwarded_signal_number != 0) return kSignalExitBase + forwarded_signal_number;
  return WIFEXITED(*status) ? WEXITSTATUS(*status) : kSignalExitBase + WTERMSIG(*status);
}

Status MakeStartError(const Status& cause) { return CancelledError("{}", cause); }

class WritableView {
 public:
  Status Mount(const WorkDirectory& work, const MountedPath& mount) {
    const std::string& mount_point = mount.mount_point;
    const TransactionBase& base = work.base();
    std::error_code error;
    const std::string working_directory = std::filesystem::current_path(error);
    // Opened in the old namespace, where no lookup below it can reach the view and deadlock. It
    // also keeps autofs from expiring the mount.
    const std::string base_path =
        fmt::format("{}/{}/{}", mount_point, kRevisionsDirectoryPath, base.revision);
    FileDescriptor base_root(open(base_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!base_root.is_valid()) return ErrnoError(errno, Quote(base_path));
    ZENITH_RETURN_IF_ERROR(EnterMountNamespace(mount_point));
    if (const auto message = MountRevisions({{mount_point, base.revision}})) {
      return FailedPreconditionError("{}", *message);
    }
    ZENITH_ASSIGN_OR_RETURN(log_, WorkLog::Open(work.path()));
    links_ = std::make_unique<PublishedLinks>(mount, base.revision);
    ZENITH_ASSIGN_OR_RETURN(tree_, WorkTree::Open(std::move(base_root), *log_, *links_, base.path));
    const std::string directory = mount_point + FormatTreePath(GetBasePath(tree_->mount_node()));
    ZENITH_ASSIGN_OR_RETURN(server_, ViewServer::Mount(*tree_, directory));
    // The new mount may have covered the working directory.
    if (GetRelativePath(working_directory, mount_point)) {
      spawn_options_.working_directory = working_directory;
    }
    setenv("ZENITH_REVISION", std::to_string(base.revision).c_str(), 1);
    setenv("ZENITH_TRANSACTION", work.path().c_str(), 1);
    return OkStatus();
  }

  StatusOr<int> RunCommand(const std::vector<std::string>& command_line) {
    const FileDescriptor exit_event(eventfd(0, EFD_CLOEXEC));
    if (!exit_event.is_valid()) return MakeStartError(ErrnoError(errno, "create an eventfd"));
    // Even starting the command may need the view.
    auto exit_code = std::async(std::launch::async, [&] {
      const StatusOr<pid_t> pid = SpawnProcess(command_line, spawn_options_);
      RaiseFileDescriptorLimit();  // One descriptor is open for each file that is open in the view.
      StatusOr<int> result = pid.ok() ? WaitForExitCode(*pid) : MakeStartError(pid.status());
      eventfd_write(exit_event.get(), 1);
      return result;
    });
    const Status status = server_->ServeRequests(exit_event.get());
    server_.reset();  // Any process that still uses the view gets errors.
    ZENITH_RETURN_IF_ERROR(tree_->SaveMtimes());
    ZENITH_RETURN_IF_ERROR(status);
    return exit_code.get();
  }

 private:
  std::unique_ptr<WorkLog> log_;
  std::unique_ptr<PublishedLinks> links_;
  std::unique_ptr<WorkTree> tree_;
  std::unique_ptr<ViewServer> server_;
  SpawnOptions spawn_options_;
};

// Writes any error to `error_descriptor`, as its code and its message.
[[noreturn]] void RunViewProcess(const WorkDirectory& work, const ViewCommand& command,
                                 int error_descriptor) {
  if (command.writes_output_to_standard_error) dup2(STDERR_FILENO, STDOUT_FILENO);
  prctl(PR_SET_PDEATHSIG, SIGHUP);
  WritableView view;
  const Status status = view.Mount(work, command.mount);
  const StatusOr<int> exit_code =
      status.ok() ? view.RunCommand(command.command_line) : MakeStartError(status);
  if (!exit_code.ok()) {
    const std::string report =
        fmt::format("{}{}", static_cast<char>(exit_code.status().code()), exit_code.status());
    std::ignore = write(error_descriptor, report.data(), std::min<size_t>(report.size(), PIPE_BUF));
  }
  _exit(exit_code.value_or(EXIT_FAILURE));
}

}  // namespace

StatusOr<int> RunInWritableView(const WorkDirectory& work, const ViewCommand& command) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return MakeStartError(ErrnoError(errno, "create a pipe"));
  }
  const FileDescriptor error_reader(pipe_ends[0]);
  const FileDescriptor error_writer(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return MakeStartError(ErrnoError(errno, "start the process that serves the view"));
  if (pid == 0) RunViewProcess(work, command, error_writer.get());
  ZENITH_ASSIGN_OR_RETURN(const int exit_code, WaitForExitCode(pid));
  std::array<char, PIPE_BUF> report;
  const ssize_t size = read(error_reader.get(), report.data(), report.size());
  if (size <= 0) return exit_code;
  return Status(static_cast<StatusCode>(report[0]), {&report[1], static_cast<size_t>(size - 1)});
}

}  // namespace zenith
