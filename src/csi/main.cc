// zenith-csi, the node plugin for Kubernetes. See docs/kubernetes.md.
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/logging.h"
#include "base/process.h"
#include "base/text.h"
#include "base/version.h"
#include "csi.grpc.pb.h"
#include "csi/volume_publisher.h"
#include "registration.grpc.pb.h"

namespace zenith {
namespace {

namespace registration = pluginregistration;
using csi::v1::Empty;
using grpc::ServerContext;

constexpr char kDriverName[] = "csi.zenith";

// gRPC and Abseil have the same codes. The kubelet shows the message as an event of the pod.
grpc::Status MakeReply(const Status& status) {
  if (!status.ok()) LogWarning("{}", status);
  return {static_cast<grpc::StatusCode>(status.code()), std::string(GetMessage(status))};
}

class IdentityService final : public csi::v1::Identity::Service {
  grpc::Status GetPluginInfo(ServerContext*, const Empty*, csi::v1::PluginInfo* reply) override {
    reply->set_name(kDriverName);
    reply->set_vendor_version(GetVersion());
    return {};
  }
  grpc::Status GetPluginCapabilities(ServerContext*, const Empty*, Empty*) override { return {}; }
  grpc::Status Probe(ServerContext*, const Empty*, Empty*) override { return {}; }
};

class NodeService final : public csi::v1::Node::Service {
 public:
  NodeService(std::string node_name, std::string mounts_directory)
      : node_name_(std::move(node_name)), publisher_(std::move(mounts_directory)) {}

 private:
  grpc::Status NodePublishVolume(ServerContext*, const csi::v1::PublishRequest* request,
                                 Empty*) override {
    if (request->volume_id().empty() || !request->has_volume_capability())
      return MakeReply(InvalidArgumentError("a volume needs an ID, and the mode Filesystem"));
    // The specification gives this code to a capability that the volume does not support.
    if (!request->volume_capability().has_mount())
      return MakeReply(FailedPreconditionError("a volume needs the mode Filesystem"));
    for (const std::string& flag : request->volume_capability().mount().mount_flags()) {
      if (flag == "ro" || flag == "nosuid" || flag == "nodev") continue;
      return MakeReply(
          FailedPreconditionError("give the option {} to the node's mount", Quote(flag)));
    }
    const auto& context = request->volume_context();
    return MakeReply(
        publisher_.PublishVolume(request->target_path(), {context.begin(), context.end()}));
  }
  grpc::Status NodeUnpublishVolume(ServerContext*, const csi::v1::UnpublishRequest* request,
                                   Empty*) override {
    if (request->volume_id().empty())
      return MakeReply(InvalidArgumentError("a volume needs an ID"));
    return MakeReply(publisher_.UnpublishVolume(request->target_path()));
  }
  grpc::Status NodeGetCapabilities(ServerContext*, const Empty*, Empty*) override { return {}; }
  grpc::Status NodeGetInfo(ServerContext*, const Empty*, csi::v1::NodeInfo* reply) override {
    reply->set_node_id(node_name_);
    return {};
  }

  const std::string node_name_;
  VolumePublisher publisher_;
};

// Without an endpoint in the description, the kubelet uses the same socket for the other services.
class RegistrationService final : public registration::Registration::Service {
  grpc::Status GetInfo(ServerContext*, const registration::Empty*,
                       registration::Description* reply) override {
    reply->set_type("CSIPlugin");
    reply->set_name(kDriverName);
    reply->add_supported_versions("1.0.0");
    return {};
  }
  grpc::Status NotifyRegistrationStatus(ServerContext*, const registration::Result* result,
                                        registration::Empty*) override {
    if (!result->is_registered()) LogError("the kubelet refuses the plugin: {}", result->error());
    return {};
  }
};

// Returns 0 if `path` is absent.
ino_t GetInodeNumber(const std::string& path) {
  struct stat attributes = {};
  return stat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

int RunPlugin(int argument_count, char** arguments) {
  std::string socket_path = "/var/lib/kubelet/plugins_registry/zenith.sock";
  std::string node_name;
  std::string mounts_directory;
  CLI::App app("Gives each pod one revision of a repository that its node has mounted");
  app.add_option("--socket", socket_path, "Where the kubelet finds the plugin")
      ->capture_default_str();
  app.add_option("--node", node_name, "The name of this node")->required();
  app.add_option("--mounts", mounts_directory, "The parent of the repositories' mount points")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argument_count, arguments);

  BlockSignals({SIGINT, SIGTERM});
  umask(0077);  // Whoever can connect to the socket can mount.
  IdentityService identity;
  NodeService node(node_name, mounts_directory);
  RegistrationService registrar;
  grpc::ServerBuilder builder;
  builder.AddListeningPort("unix:" + socket_path, grpc::InsecureServerCredentials());
  builder.RegisterService(&identity).RegisterService(&node).RegisterService(&registrar);
  const std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    LogError("cannot listen on {}", Quote(socket_path));
    return EXIT_FAILURE;
  }
  const ino_t socket_inode = GetInodeNumber(socket_path);
  fmt::print("listening on {}\n", socket_path);
  std::fflush(stdout);
  const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  // A successor that has started early has replaced the socket.
  if (GetInodeNumber(socket_path) == socket_inode) unlink(socket_path.c_str());
  // A shutdown would wait for calls on a mount that does not answer, and the kubelet repeats those.
  _exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace zenith

int main(int argument_count, char** arguments) {
  return zenith::RunPlugin(argument_count, arguments);
}
