#include "worker/daemon/broker.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/logging.h"
#include "base/process.h"
#include "base/text.h"
#include "base/thread_shortage.h"
#include "worker/daemon/process_handle.h"
#include "worker/daemon/tuning.h"
#include "worker/fuse/mount_point.h"
#include "worker/preload/mount_clone.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/broker_file_service.h"
#include "worker/vfs/walk/system_call.h"

namespace zenith {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);

Status CheckUserNamespace(uint64_t thread_id) {
  std::error_code error;
  if (std::filesystem::equivalent(fmt::format("/proc/{}/ns/user", thread_id), "/proc/self/ns/user",
                                  error) ||
      !std::filesystem::exists("/proc/self/ns/user", error)) {  // Without CONFIG_USER_NS.
    return OkStatus();
  }
  return PermissionDeniedError("the caller is in another user namespace");
}

class Broker {
 public:
  // Call in the daemon.
  Broker(const DaemonProcess& process, const BrokerOptions& options)
      : process_(process),
        options_(options),
        device_number_(process.handover().device_number),
        supervisor_(process.supervisor_pid()),
        daemon_(getpid()),
        files_(options.cache_directory, options.store_directory) {}

  bool can_monitor_daemon() const { return daemon_.is_valid(); }

  [[noreturn]] void Run(int socket) {
    prctl(PR_SET_NAME, "zenith-broker");
    BlockSignals({SIGPIPE, SIGTERM});
    RetryTaskStart([&] { return TryStartRequestThread(socket); });
    RetryTaskStart([this] {
      return TryStartDetachedThread([this] {
        while (!daemon_.WaitForExit(kMaintenanceInterval)) options_.run_maintenance();
      });
    });
    ProcessHandle::WaitForEitherExit(daemon_, supervisor_);
    for (Duration delay = daemon_tuning::kTakeoverDelay; !daemon_.WaitForExit(delay);
         delay = daemon_tuning::kTakeoverTimeout) {
      LogWarning("supervisor {} is gone; taking over", process_.supervisor_pid());
      LogError("{}", ExecuteWithHandover("/proc/self/exe", process_.handover()));
    }
    _exit(EXIT_SUCCESS);
  }

  // Like DaemonProcess::RetryTaskStart, but exits once the daemon has.
  void RetryTaskStart(const std::function<bool()>& try_start) const {
    process_.RetryTaskStart([&] {
      if (try_start()) return true;
      if (daemon_.WaitForExit(Duration::zero())) _exit(EXIT_SUCCESS);
      return false;
    });
  }

 private:
  bool TryStartRequestThread(int socket) {
    ++thread_count_;
    ++idle_thread_count_;
    if (TryStartDetachedThread([this, socket] { ServeRequests(socket); })) return true;
    --thread_count_;
    --idle_thread_count_;
    return false;
  }

  // The thread that receives a request also answers it, which saves a wakeup.
  void ServeRequests(int socket) {
    for (char byte = 0; TEMP_FAILURE_RETRY(recv(socket, &byte, sizeof(byte), MSG_PEEK)) > 0;) {
      FileDescriptor reply_socket;
      const std::optional<BrokerRequest> request = ReceiveBrokerRequest(socket, reply_socket);
      if (!request) continue;
      if (--idle_thread_count_ == 0 && thread_count_ < daemon_tuning::kMaxBrokerThreads)
        TryStartRequestThread(socket);
      const StatusOr<BrokerReply> reply = HandleRequest(*request);
      ++idle_thread_count_;
      SendBrokerReply(reply_socket.get(), reply);
    }
  }

  StatusOr<BrokerReply> HandleRequest(const BrokerRequest& request) const {
    BrokerReply reply;
    switch (request.operation) {
      case BrokerOperation::kReadSystemCallKind:
        reply.bytes = static_cast<char>(HandleSystemCallRequest(request.text));
        return reply;
      case BrokerOperation::kCheckUserNamespace:
        ZENITH_RETURN_IF_ERROR(CheckUserNamespace(ParseUint64(request.text).value_or(0)));
        return reply;
      case BrokerOperation::kCloneMount: {
        ZENITH_ASSIGN_OR_RETURN(reply.descriptor,
                                CloneMountAsAnyUser(process_.mount_point(), device_number_));
        return reply;
      }
      case BrokerOperation::kDropUnusedInodes:
        ZENITH_RETURN_IF_ERROR(DropUnusedInodes(process_.mount_point(), device_number_));
        return reply;
      case BrokerOperation::kReportReady:
        supervisor_.SendSignal(SIGUSR1);
        return reply;
      case BrokerOperation::kReload:
        ZENITH_RETURN_IF_ERROR(RequestReload(request.text));
        return reply;
      default:
        return files_.HandleRequest(request);
    }
  }

  Status RequestReload(const std::string& arguments) const {
    if (!arguments.empty()) {
      // The supervisor reads one packet, and a prefix of valid arguments need not be valid.
      if (arguments.size() > PIPE_BUF) return ErrnoError(E2BIG, "reload");
      ZENITH_RETURN_IF_ERROR(CheckReloadArguments(options_.arguments, arguments));
      std::ignore = write(process_.argument_descriptor(), arguments.data(), arguments.size());
    }
    supervisor_.SendSignal(SIGHUP);
    return OkStatus();
  }

  const DaemonProcess& process_;
  const BrokerOptions& options_;
  const dev_t device_number_;
  const ProcessHandle supervisor_;
  const ProcessHandle daemon_;
  const BrokerFileService files_;
  std::atomic<int> thread_count_ = 0;
  std::atomic<int> idle_thread_count_ = 0;
};

// Runs in the daemon.
void HandleBrokerExit(pid_t supervisor_pid) {
  if (getppid() == supervisor_pid) raise(SIGKILL);
  // The broker has become the supervisor, which is about to replace this process.
  std::this_thread::sleep_for(daemon_tuning::kTakeoverTimeout);
  LogError("the mount has lost its supervisor and cannot adopt revisions; unmount and mount again");
}

}  // namespace

Status StartBroker(const DaemonProcess& process, const BrokerOptions& options) {
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return ErrnoError(errno, "create a socket pair");
  FileDescriptor daemon_end(sockets[0]);
  const FileDescriptor broker_end(sockets[1]);
  Broker broker(process, options);
  if (!broker.can_monitor_daemon()) return ErrnoError(errno, "pidfd_open");
  // Fork twice, so that the broker is a child of neither the daemon nor the supervisor, and
  // survives a signal to all their children.
  const auto fork_process = [&broker] {
    pid_t pid = -1;
    broker.RetryTaskStart([&pid] { return (pid = fork()) >= 0; });
    return pid;
  };
  const pid_t pid = fork_process();
  if (pid == 0) {
    daemon_end.Reset();
    const pid_t broker_pid = fork_process();
    if (broker_pid == 0) broker.Run(broker_end.get());
    _exit(write(broker_end.get(), &broker_pid, sizeof(broker_pid)) > 0 ? EXIT_SUCCESS
                                                                       : EXIT_FAILURE);
  }
  if (!WaitForSuccessfulExit(pid)) return MakeThreadShortageError();
  pid_t broker_pid = 0;
  if (recv(daemon_end.get(), &broker_pid, sizeof(broker_pid), MSG_DONTWAIT) != sizeof(broker_pid))
    return AbortedError("the mount's broker process did not start");
  close(process.argument_descriptor());  // Whoever can write to it runs commands as the supervisor.
  ConnectToBroker(std::move(daemon_end), broker_pid,
                  std::bind_front(HandleBrokerExit, process.supervisor_pid()));
  return OkStatus();
}

}  // namespace zenith
