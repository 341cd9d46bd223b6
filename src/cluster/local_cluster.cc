#include "cluster/local_cluster.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <sys/mount.h>
#include <sys/socket.h>

#include <filesystem>
#include <thread>

#include "base/file_system.h"
#include "base/json.h"
#include "base/text.h"
#include "http/client.h"
#include "http/protocol.h"

namespace zenith {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessIdentity, pid, start_stamp)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterNode, role, name, address, process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterState, directory, trust_key, publisher_key, nodes)

namespace {

using Words = std::vector<std::string>;

constexpr char kStateFile[] = "/cluster.json";
constexpr std::string_view kUrlScheme = "http://";
constexpr auto kStartTimeout = std::chrono::seconds(120);
constexpr auto kStopTimeout = std::chrono::seconds(15);
constexpr double kMaxNodeCount = 5000;

void AppendRepeatedOption(Words& arguments, const std::string& option, const Words& values) {
  for (const std::string& value : values) arguments.insert(arguments.end(), {option, value});
}

class ClusterLauncher {
 public:
  ClusterLauncher(const std::string& directory, std::string program, HttpClient& http)
      : state_{directory, directory + "/keys/root.pub", directory + "/keys/publisher.key"},
        program_(std::move(program)),
        http_(http) {}

  StatusOr<ClusterState> Start(const ClusterShape& shape) {
    ZENITH_RETURN_IF_ERROR(SaveState());
    ZENITH_RETURN_IF_ERROR(GetRealFileSystem().CreateDirectories(GetPath("logs")));
    ZENITH_RETURN_IF_ERROR(RunProcess(
        program_, {"init", GetPath("data/origin"), "--name", "local", "--keys", GetPath("keys")}));
    ZENITH_ASSIGN_OR_RETURN(const Words sources, StartOriginAndReplicas(shape.replica_count));
    for (int site = 1; site <= shape.site_count; ++site) {
      ZENITH_RETURN_IF_ERROR(StartSite(fmt::format("site{}", site), shape, sources));
    }
    ZENITH_RETURN_IF_ERROR(WaitUntilReady());
    return state_;
  }

 private:
  std::string GetPath(const std::string& name) const { return state_.directory + "/" + name; }
  std::string GetLogPath(const std::string& name) const { return GetPath("logs/" + name + ".log"); }

  Status SaveState() const {
    return WriteFileDurably(GetRealFileSystem(), state_.directory + kStateFile,
                            SerializeJson(ToJson(state_)) + "\n");
  }

  // The sockets stay bound but do not listen, which keeps their ports for servers that set
  // SO_REUSEADDR.
  StatusOr<Words> ReserveUrls(int count) {
    Words urls;
    for (int i = 0; i < count; ++i) {
      const int descriptor = reserved_ports_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
      sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
      socklen_t size = sizeof(address);
      const int enabled = 1;
      if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
          bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
          getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
        return ErrnoError(errno, "cannot reserve a port");
      }
      urls.push_back(fmt::format("{}127.0.0.1:{}", kUrlScheme, ntohs(address.sin_port)));
    }
    return urls;
  }

  Status StartNode(ClusterNode node, const Words& arguments) {
    ZENITH_ASSIGN_OR_RETURN(node.process, StartProcess(program_, arguments, GetLogPath(node.name)));
    state_.nodes.push_back(std::move(node));
    return SaveState();
  }

  Status StartServer(const std::string& role, const std::string& name, const std::string& url,
                     Words options) {
    options.insert(options.begin(),
                   {role, GetPath("data/" + name), "--listen", url.substr(kUrlScheme.size())});
    return StartNode({role, name, url}, options);
  }

  // Returns the URLs that clients use.
  StatusOr<Words> StartOriginAndReplicas(int replica_count) {
    ZENITH_ASSIGN_OR_RETURN(const Words urls, ReserveUrls(1 + replica_count));
    const Words replica_urls(urls.begin() + 1, urls.end());
    Words options = {"--key", GetPath("keys/signing.key")};
    AppendRepeatedOption(options, "--replica", replica_urls);
    ZENITH_RETURN_IF_ERROR(StartServer("origin", "origin", urls[0], options));
    for (int i = 1; i <= replica_count; ++i) {
      Words upstreams = urls;
      upstreams.erase(upstreams.begin() + i);
      options = {"--trust", state_.trust_key};
      AppendRepeatedOption(options, "--upstream", upstreams);
      ZENITH_RETURN_IF_ERROR(StartServer("replica", fmt::format("replica{}", i), urls[i], options));
    }
    ZENITH_RETURN_IF_ERROR(WaitUntilReady());
    return replica_urls.empty() ? urls : replica_urls;
  }

  Status StartSite(const std::string& site, const ClusterShape& shape, const Words& sources) {
    ZENITH_ASSIGN_OR_RETURN(const Words proxy_urls, ReserveUrls(shape.proxies_per_site));
    for (int i = 0; i < shape.proxies_per_site; ++i) {
      Words options;
      AppendRepeatedOption(options, "--allow", sources);
      ZENITH_RETURN_IF_ERROR(
          StartServer("proxy", fmt::format("{}-proxy{}", site, i + 1), proxy_urls[i], options));
    }
    ZENITH_RETURN_IF_ERROR(WaitUntilReady());
    for (int i = 1; i <= shape.mounts_per_site; ++i) {
      const std::string name = fmt::format("{}-worker{}", site, i);
      const std::string mount_point = GetPath("mounts/" + name);
      ZENITH_RETURN_IF_ERROR(GetRealFileSystem().CreateDirectories(mount_point));
      Words arguments = {"mount",
                         fmt::format("{}", fmt::join(sources, ",")),
                         mount_point,
                         "--trust",
                         state_.trust_key,
                         "--cache",
                         GetPath("data/" + name),
                         "--foreground"};
      AppendRepeatedOption(arguments, "--proxy", proxy_urls);
      ZENITH_RETURN_IF_ERROR(StartNode({"mount", name, mount_point}, arguments));
    }
    return OkStatus();
  }

  bool IsReady(const ClusterNode& node, const std::string& log) {
    if (node.role == "mount") return log.find("mounted on ") != std::string::npos;
    if (log.find("listening on ") == std::string::npos) return false;
    if (node.role == "proxy") return true;
    return http_.FetchBody({.url = node.address + std::string(kManifestUrlPath)}).ok();
  }

  Status WaitUntilReady() {
    const MonotonicTime deadline = GetMonotonicTime() + kStartTimeout;
    while (ready_node_count_ < state_.nodes.size()) {
      const ClusterNode& node = state_.nodes[ready_node_count_];
      const bool is_running = IsProcessRunning(node.process);
      const std::string log =
          ReadFile(GetRealFileSystem(), GetLogPath(node.name), kMiB).value_or("");
      if (is_running && IsReady(node, log)) {
        ++ready_node_count_;
      } else if (!is_running || GetMonotonicTime() > deadline) {
        return UnavailableError("{} did not start: {}", node.name,
                                absl::StrJoin(absl::StrSplit(log, '\n', absl::SkipEmpty()), "; "));
      } else {
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
    }
    return OkStatus();
  }

  ClusterState state_;
  const std::string program_;
  HttpClient& http_;
  std::vector<FileDescriptor> reserved_ports_;
  size_t ready_node_count_ = 0;
};

StatusOr<ClusterState> LoadState(const std::string& directory) {
  const auto text = ReadFile(GetRealFileSystem(), directory + kStateFile, 64 * kMiB);
  if (!text.ok()) return AddContext(text.status(), "no cluster in " + Quote(directory));
  try {
    return nlohmann::json::parse(*text).get<ClusterState>();
  } catch (const nlohmann::json::exception& error) {
    return DataLossError("{}: {}", Quote(directory + kStateFile), error.what());
  }
}

// A mount whose processes were killed is still attached, and only root can detach it directly.
Status RemoveMountPoint(const std::string& path) {
  if (rmdir(path.c_str()) == 0 || errno == ENOENT) return OkStatus();
  if (umount2(path.c_str(), MNT_DETACH) != 0)
    RunProcess("fusermount3", {"-uz", path}).IgnoreError();
  return rmdir(path.c_str()) == 0 ? OkStatus() : ErrnoError(errno, "cannot remove " + Quote(path));
}

}  // namespace

nlohmann::json ToJson(const ClusterState& state) { return state; }

StatusOr<ClusterState> StartLocalCluster(const std::string& directory, const ClusterShape& shape) {
  const double nodes_per_site = 1.0 * shape.proxies_per_site + shape.mounts_per_site;
  if (shape.replica_count + shape.site_count * std::max(1.0, nodes_per_site) > kMaxNodeCount) {
    return InvalidArgumentError("a local cluster has at most {} nodes", kMaxNodeCount);
  }
  ZENITH_RETURN_IF_ERROR(GetRealFileSystem().CreateDirectories(directory));
  ZENITH_ASSIGN_OR_RETURN(const Words names, GetRealFileSystem().ListDirectory(directory));
  if (!names.empty()) {
    return FailedPreconditionError(
        "{} is not empty; choose another directory, or run `zenith cluster down` if it holds a "
        "cluster",
        Quote(directory));
  }
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  StatusOr<ClusterState> state =
      ClusterLauncher(std::filesystem::canonical(directory), program, *http).Start(shape);
  if (!state.ok()) RemoveLocalCluster(directory).IgnoreError();
  return state;
}

Status RemoveLocalCluster(const std::string& directory) {
  ZENITH_ASSIGN_OR_RETURN(const ClusterState state, LoadState(directory));
  for (const char* role : {"mount", "proxy", "replica", "origin"}) {
    std::vector<ProcessIdentity> processes;
    for (const ClusterNode& node : state.nodes) {
      if (node.role == role) processes.push_back(node.process);
    }
    ZENITH_RETURN_IF_ERROR(StopProcesses(processes, kStopTimeout));
  }
  const std::string mounts = directory + "/mounts/";
  for (const std::string& name : GetRealFileSystem().ListDirectory(mounts).value_or(Words())) {
    ZENITH_RETURN_IF_ERROR(RemoveMountPoint(mounts + name));
  }
  for (const char* name : {"/mounts", "/data", "/keys", "/logs", kStateFile}) {
    std::error_code error;
    std::filesystem::remove_all(directory + name, error);
    if (error) return ErrnoError(error.value(), "cannot remove " + Quote(directory + name));
  }
  rmdir(directory.c_str());  // Fails, harmlessly, if the user has added files.
  return OkStatus();
}

}  // namespace zenith
