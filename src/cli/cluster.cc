#include <memory>

#include "base/json.h"
#include "cli/command.h"
#include "cluster/local_cluster.h"

namespace zenith {
namespace {

struct ClusterOptions {
  std::string directory = "zenith-cluster";
  ClusterShape shape;
  bool json = false;
};

Status RunClusterUp(const ClusterOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const ClusterState state,
                          StartLocalCluster(options.directory, options.shape));
  if (options.json) {
    fmt::print("{}\n", SerializeJson(ToJson(state)));
    return OkStatus();
  }
  for (const ClusterNode& node : state.nodes) {
    fmt::print("{:<16} pid {:<8} {}\n", node.name, node.process.pid, node.address);
  }
  fmt::print("\nPublish:  zenith publish {} SOURCE --path /NAME --key {}\n",
             state.nodes.front().address, state.publisher_key);
  fmt::print("Logs:     {0}/logs\nRemove:   zenith cluster down {0}\n", state.directory);
  return OkStatus();
}

const CommandRegistration kRegistration(
    "cluster", "Run a whole cluster on this machine", [](Command& command) {
      auto options = std::make_shared<ClusterOptions>();
      Command& up = command.AddSubcommand("up", "Create a repository and start every node");
      up.AddOption("DIRECTORY", options->directory, "A new or empty directory for all its files");
      up.AddOption("--replicas", options->shape.replica_count, "Number of replicas");
      up.AddOption("--sites", options->shape.site_count, "Number of sites");
      up.AddOption("--proxies", options->shape.proxies_per_site, "Proxies at each site");
      up.AddOption("--mounts", options->shape.mounts_per_site, "Mounts at each site");
      up.AddFlag("--json", options->json, "Print the nodes and key paths as JSON");
      up.AddExample("zenith cluster up demo --replicas 3 --sites 2 --proxies 2 --mounts 4");
      up.SetAction([options] { return RunClusterUp(*options); });

      Command& down =
          command.AddSubcommand("down", "Stop every node, and delete the repository and its keys");
      down.AddOption("DIRECTORY", options->directory, "The directory given to `cluster up`");
      down.AddExample("zenith cluster down demo");
      down.SetAction([options] { return RemoveLocalCluster(options->directory); });
    });

}  // namespace
}  // namespace zenith
