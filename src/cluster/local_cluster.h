// A whole cluster on the loopback interface, one process per node, in one directory.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/node_process.h"

namespace zenith {

struct ClusterShape {
  int replica_count = 1;
  int site_count = 1;
  int proxies_per_site = 1;
  int mounts_per_site = 1;
};

struct ClusterNode {
  std::string role;     // "origin", "replica", "proxy" or "mount".
  std::string name;     // Of its data directory and its log, such as "site1-proxy1".
  std::string address;  // A server's URL, or a mount point.
  ProcessIdentity process;
};

// The content of cluster.json.
struct ClusterState {
  std::string directory;  // Absolute.
  std::string trust_key;
  std::string publisher_key;
  std::vector<ClusterNode> nodes;
};
nlohmann::json ToJson(const ClusterState& state);

// Creates a repository and its keys in `directory`, which must be absent or empty, and returns once
// every node is usable. On failure it leaves nothing behind.
StatusOr<ClusterState> StartLocalCluster(const std::string& directory, const ClusterShape& shape);

// Unmounts, stops every node, and deletes what StartLocalCluster created, the repository included.
// Other files in `directory` stay.
Status RemoveLocalCluster(const std::string& directory);

}  // namespace zenith
