#include "transaction/view_process.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <future>

#include "base/process.h"
#include "pin/mount_info.h"
#include "transaction/command_control.h"
#include "transaction/terminal_watcher.h"
#include "transaction/view_server.h"
#include "worker/inode/tree_view.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

Status MakeStartError(const Status& cause) { return CancelledError("{}", cause); }

bool HasSupplementaryGroups() {
  std::vector<gid_t> groups(std::max(getgroups(0, nullptr), 0));
  return getgroups(static_cast<int>(groups.size()), groups.data()) > 0 &&
         std::ranges::count(groups, getegid()) < std::ssize(groups);
}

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
    ZENITH_ASSIGN_OR_RETURN(log_, work.OpenLog());
    published_ = std::make_unique<PublishedEntries>(mount, base.revision);
    ZENITH_ASSIGN_OR_RETURN(tree_, WorkTree::Open(std::move(base_root), *log_, *published_, base));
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

  StatusOr<int> RunCommand(const ViewCommand& command) {
    const FileDescriptor exit_event(eventfd(0, EFD_CLOEXEC));
    if (!exit_event.is_valid()) return MakeStartError(ErrnoError(errno, "create an eventfd"));
    // Even starting the command may need the view.
    auto result = std::async(std::launch::async, [&] {
      StatusOr<int> exit_code = ExecuteCommand(command);
      if (exit_code.ok()) WaitForWriters(command.background_timeout, *exit_code == 0);
      // Checked while the view is served, because a job may exit at its first error afterwards.
      has_daemons_ = HasRunningChildren();
      background_process_ = FindBackgroundProcess();
      eventfd_write(exit_event.get(), 1);
      return exit_code;
    });
    const Status status = server_->ServeRequests(exit_event.get());
    const Status storage_error = server_->storage_error();
    server_.reset();  // Any process that still uses the view gets errors.
    ZENITH_RETURN_IF_ERROR(status);
    ZENITH_ASSIGN_OR_RETURN(const int exit_code, result.get());
    if (!storage_error.ok()) {
      return FailedPreconditionError("{}; nothing was published", storage_error);
    }
    if (exit_code != 0) return exit_code;
    ZENITH_RETURN_IF_ERROR(CheckWritersHaveEnded(command.background_timeout));
    if (is_interactive_ || (command.is_default_shell && isatty(STDIN_FILENO) != 0)) {
      ZENITH_RETURN_IF_ERROR(RequestCommitWord());
    } else if (command.is_default_shell && IsStandardErrorDisconnected()) {
      return FailedPreconditionError("the shell has lost its connection; nothing was published");
    }
    return 0;
  }

 private:
  StatusOr<int> ExecuteCommand(const ViewCommand& command) {
    const bool has_unmapped_groups = !ShowsRealOwners() && HasSupplementaryGroups();
    if (has_unmapped_groups && !command.depends_on_groups) HideSupplementaryGroups().IgnoreError();
    prctl(PR_SET_CHILD_SUBREAPER, 1);  // Background processes remain descendants.
    TerminalWatcher terminal_watcher;
    const StatusOr<pid_t> pid = SpawnProcess(command.command_line, spawn_options_);
    if (!pid.ok()) return MakeStartError(pid.status());
    RaiseFileDescriptorLimit();  // One descriptor is open for each file that is open in the view.
    ZENITH_ASSIGN_OR_RETURN(const int exit_code, WaitForExitCode(*pid));
    is_interactive_ = terminal_watcher.Finish();
    if (exit_code != 0 && has_unmapped_groups) {
      fmt::print(
          stderr,
          "note: in an ordinary user's transaction, chgrp to a supplementary group fails with "
          "\"Invalid argument\"; run the transaction under `sg GROUP`, or write to a "
          "set-group-ID directory\n");
    }
    return exit_code;
  }

  // The kernel may write mapped pages after the exit of their process, and releases the handle only
  // then. That writeback is finite, so `timeout` applies only while it makes no progress.
  void WaitForWriters(Duration timeout, bool includes_processes) {
    const WriteActivity& activity = tree_->activity();
    change_count_at_exit_ = activity.change_count;
    const auto have_ended = [&] {
      return !(includes_processes && HasRunningChildren()) && activity.writer_count == 0;
    };
    for (uint64_t write_count = activity.write_count;
         !PollUntil(have_ended, timeout, std::chrono::milliseconds(1));) {
      if (HasRunningChildren() || write_count == activity.write_count) return;
      write_count = activity.write_count;
    }
  }

  // Only key agents may remain, and only if nothing has changed since the command ended.
  Status CheckWritersHaveEnded(Duration timeout) const {
    const WriteActivity& activity = tree_->activity();
    if (activity.writer_count > 0 || background_process_ ||
        (has_daemons_ && activity.change_count != change_count_at_exit_)) {
      return FailedPreconditionError(
          "{} was still running or writing {} s after the command ended "
          "(--background-timeout); nothing was published",
          background_process_.value_or("a background process"), ToSeconds(timeout));
    }
    if (has_daemons_)
      fmt::print(stderr, "warning: the key agents that the command started lose the view\n");
    return OkStatus();
  }

  bool is_interactive_ = false;  // See TerminalWatcher.
  bool has_daemons_ = false;
  std::optional<std::string> background_process_;
  uint64_t change_count_at_exit_ = 0;
  std::unique_ptr<WorkLog> log_;
  std::unique_ptr<PublishedEntries> published_;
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
  const StatusOr<int> exit_code = status.ok() ? view.RunCommand(command) : MakeStartError(status);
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
