#include "worker/daemon/mount_daemon.h"

#include <malloc.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/resource_limits.h"
#include "base/thread_shortage.h"
#include "base/version.h"
#include "http/server.h"
#include "worker/content/memory_budget.h"
#include "worker/daemon/broker.h"
#include "worker/daemon/job_revision.h"
#include "worker/daemon/reattachment.h"
#include "worker/daemon/reload_check.h"
#include "worker/fuse/memory_reclaim.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/credentials.h"
#include "worker/revision/record_directory.h"
#include "worker/revision/revision_floor.h"

namespace zenith {
namespace {

// Memory that one arena has freed, such as a large profile's, is of no use to the others.
void TrimLargeHeap() {
  const uint64_t max_untrimmed_bytes = 3 * GetShareBytes(kCatalogMemory);
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> shared_pages;
  if ((resident_pages - shared_pages) * getpagesize() > max_untrimmed_bytes) malloc_trim(0);
}

// Answers /health, whose HTTP server starts before the MountServer and outlives it. Thread-safe.
class HealthEndpoint {
 public:
  // `check` may be empty. Waits for a running call of the previous check.
  void SetCheck(std::function<Status()> check) {
    const MutexLock lock(mutex_);
    check_ = std::move(check);
  }
  Status CheckHealth() const {
    const MutexLock lock(mutex_);
    return check_ ? check_() : UnavailableError("the mount is starting or stopping");
  }

 private:
  mutable Mutex mutex_;
  std::function<Status()> check_ ABSL_GUARDED_BY(mutex_);
};

StatusOr<std::unique_ptr<HttpServer>> StartMetricsServer(const std::string& address,
                                                         HealthEndpoint& health) {
  if (address.empty()) return nullptr;
  HttpServerOptions options;
  ZENITH_ASSIGN_OR_RETURN(options.listen_address, ParseHostPort(address));
  options.thread_count = 1;
  options.max_connections = 64;
  options.check_health = [&health] { return health.CheckHealth(); };
  return HttpServer::Start(
      std::move(options), [](const HttpRequest&, const HttpResponder& responder) {
        responder.Send(MakeTextResponse(404, "a mount serves only /metrics and /health"));
      });
}

ControlHooks MakeControlHooks(const DaemonProcess& process, const MountOptions& options,
                              std::string metrics_url) {
  const auto add_status = [&process, switch_automatically = options.server.switch_automatically,
                           arguments = options.arguments, source = options.launch.kernel.source,
                           metrics_url = std::move(metrics_url)](nlohmann::json& status) {
    status["mount_point"] = process.mount_point();
    status["switch_mode"] = switch_automatically ? "auto" : "manual";
    status["arguments"] = arguments;
    status["source"] = source;
    status["version"] = GetVersion();
    status["supervisor_pid"] = process.supervisor_pid();
    status["worker_pid"] = getpid();
    status["restart_count"] = process.state().restart_count;
    status["failed_reload_count"] = std::atomic_ref(process.state().failed_reload_count).load();
    if (!metrics_url.empty()) status["metrics_url"] = metrics_url;
  };
  return {add_status, &DaemonProcess::RequestReload, &process.state()};
}

bool UsesPrivilegedPort(const MountOptions& options) {
  const auto is_privileged = [](const HostPort& address) {
    return address.port > 0 && address.port < IPPORT_RESERVED;
  };
  return is_privileged(ParseHostPort(options.metrics_address).value_or(HostPort())) ||
         is_privileged(options.client.peers.listen_address.value_or(HostPort()));
}

// Drops the privileges, and makes `options` use the broker instead.
Status DelegatePrivileges(const Identity& identity, MountOptions& options) {
  options.server.preload.open_mount = []() -> StatusOr<FileDescriptor> {
    ZENITH_ASSIGN_OR_RETURN(BrokerReply reply, CallBroker({BrokerOperation::kCloneMount}));
    return std::move(reply.descriptor);
  };
  options.server.drop_unused_inodes = [] {
    return CallBroker({BrokerOperation::kDropUnusedInodes}).status();
  };
  return DropPrivileges(
      {.identity = identity, .may_bind_privileged_ports = UsesPrivilegedPort(options)});
}

// The live tree of an external mount is the pinned tree of one job.
Status StartExternalJob(Client& client, const Revision& revision, const DaemonProcess& process) {
  ZENITH_ASSIGN_OR_RETURN(
      const ResolvedTag selected,
      SelectJobRevision(client, {.live_number = revision.number, .for_new_jobs = revision},
                        {.owns_mount = true}));
  process.RecordStartError(selected.warning.empty() ? OkStatus()
                                                    : UnavailableError("{}", selected.warning));
  return OkStatus();
}

Status RunDaemon(MountOptions options, const Identity& identity, const DaemonProcess& process) {
  options.client.mount_id =
      ComputeMountId(options.client, process.mount_point(), options.launch.store_directory);
  if (!process.state().has_started) PruneRecordDirectories(options.client);
  // Blocks are allocated and freed on many threads, and each of glibc's arenas keeps what it once
  // held. See journal/speculation.md.
  LimitMemoryReservations(/*max_arena_count=*/6);
  ZENITH_RETURN_IF_ERROR(StartBroker(
      process, {.cache_directory = options.client.cache_directory,
                .store_directory = options.launch.store_directory,
                .arguments = options.arguments,
                .run_maintenance = std::bind_front(RotateLogFile, options.launch.log_path)}));
  FileDescriptor reattachment_socket = ListenForReattachment(
      options.client.cache_directory,
      GetReattachmentName(options.launch, process.mount_point(), STDERR_FILENO));
  const StatusOr<FileDescriptor> clone = CloneDevice(process.device_descriptor());
  options.server.clone_descriptor = clone.ok() ? clone->get() : process.device_descriptor();
  // On one core the job overtakes the stores, which then only add work.
  if (options.client.enable_speculation && GetCoreCount() > 1 &&
      !options.server.is_external_mount) {
    auto preload_process = PreloadProcess::Start(
        options.server.clone_descriptor, [&] { return DropPrivileges({.identity = identity}); });
    if (!preload_process.ok()) LogWarning("preloading is off: {}", preload_process.status());
    options.server.preload.process = std::move(preload_process).value_or(nullptr);
  }
  const StatusOr<std::unique_ptr<RevisionFloor>> floor =
      RevisionFloor::Open(options.client, process.mount_point());
  if (!floor.ok())
    LogWarning("after a loss of its cache, this mount may go back: {}", floor.status());
  options.client.floor = floor.ok() ? floor->get() : nullptr;
  // An earlier daemon may have allowed asynchronous reads. If it has declined OPEN, none arrives.
  if (CanReclaimDeadlock(GetKernelRelease(), prctl(PR_GET_IO_FLUSHER, 0L, 0L, 0L, 0L) == 1)) {
    options.server.reclaim_guard =
        process.state().has_started ? ReclaimGuard::kOpenRequests : ReclaimGuard::kSynchronousReads;
    LogInfo("this kernel can deadlock in asynchronous read-ahead; the mount avoids that");
  }
  ZENITH_RETURN_IF_ERROR(DelegatePrivileges(identity, options));
  const ThreadShortageHandler shortage_handler([&process] { process.FailFirstStart(); });
  process.RetryTaskStart(StartThreadShortageMonitor);
  StartLogWriterThread();  // The log is usually on the cache disk.
  const bool is_restart = process.state().has_started;
  GetCounter("zenith_mount_restarts_total", "Mount daemons that replaced another.")
      .Increment(static_cast<double>(process.state().restart_count));
  // A LAN round trip takes several times as long as a job takes between two requests.
  options.client.fetch.max_poll_time = 4 * options.server.max_poll_time;
  options.client.start_from_record = is_restart;
  options.client.waits_for_cache_lock = is_restart || !options.launch.serves_one_job;
  options.client.needs_current_revision =
      !is_restart && (options.launch.serves_one_job || !options.server.switch_automatically);
  options.client.switches_automatically = options.server.switch_automatically;
  options.client.live_revision_number = process.state().nodes.GetLiveRevision().number;
  options.client.live_root = process.state().nodes.GetLiveRevision().root;
  options.client.signers = &process.state().signers;
  options.client.shared_record = &process.state().trust_record;
  RaiseFileDescriptorLimit();  // For the segments of the cache.
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<Client> client,
                          Client::Open(std::move(options.client)));
  const Revision first_revision = GetTargetRevision(*client);
  if (options.server.is_external_mount && !is_restart)
    ZENITH_RETURN_IF_ERROR(StartExternalJob(*client, first_revision, process));
  HealthEndpoint health;
  const StatusOr<std::unique_ptr<HttpServer>> metrics_server =
      StartMetricsServer(options.metrics_address, health);
  if (!metrics_server.ok() && !is_restart)
    return AddContext(metrics_server.status(), "--metrics-listen");
  if (!metrics_server.ok()) LogError("no metrics are served: {}", metrics_server.status());

  options.server.mount_point = process.mount_point();
  options.server.may_have_anonymous_callers =
      !options.server.is_external_mount &&
      MayHaveAnonymousCallers(options.server.allows_other_users);
  options.server.fail_pending_requests = process.is_crash_looping();
  options.server.on_unmount = [] { DaemonProcess::ReportUnmount(getpid()); };
  options.server.hooks = MakeControlHooks(
      process, options, metrics_server.ok() && *metrics_server ? (*metrics_server)->url() : "");
  MountServer server(client.get(), first_revision, process.device_descriptor(), &process.state(),
                     std::move(options.server));
  health.SetCheck([&] { return server.CheckHealth(); });
  const ReattachmentServer reattachment_server(std::move(reattachment_socket),
                                               process.device_descriptor(),
                                               [&] { return server.IsReusable(); });
  LogInfo("serving revision {} on {}", server.table().GetLiveRevision().number,
          Quote(process.mount_point()));
  const auto run_maintenance = [&] {
    server.RunMaintenance();
    health.CheckHealth().IgnoreError();  // For the metric.
    TrimLargeHeap();
  };
  process.WaitForUnmount(run_maintenance,
                         std::bind_front(&Client::FinishCacheWrites, client.get()));
  health.SetCheck(nullptr);
  LogInfo("{} is unmounted", Quote(process.mount_point()));
  return OkStatus();
}

}  // namespace

Status RunMountDaemon(MountOptions options) {
  std::string& log_path = options.launch.log_path;
  std::error_code error;
  log_path = log_path.empty() ? options.client.cache_directory + "/mount.log"
                              : std::filesystem::absolute(log_path, error).string();
  if (options.launch.mount_point.empty()) return InvalidArgumentError("the mount point is empty");
  options.launch.cache_directory = options.client.cache_directory;
  options.server.is_external_mount = ParseDevicePath(options.launch.mount_point).has_value();
  if (options.server.is_external_mount) options.server.switch_automatically = false;
  const Identity identity = FindDaemonIdentity();
  options.launch.check_reload =
      std::bind_front(CheckReload, options.client, options.server, identity);
  return AddResourceLimits(LaunchMount(options.launch, [&](const DaemonProcess& process) {
    return RunDaemon(options, identity, process);
  }));
}

}  // namespace zenith
