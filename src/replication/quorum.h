// The statuses of several nodes, and the quorums that they form.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "replication/node_status.h"

namespace zenith {

struct NodeResponse {
  std::string url;
  NodeStatus status;
  std::vector<std::string> other_urls;  // These lead to the same process.
};

struct StatusQueryResult {
  void AddResult(const std::string& url, StatusOr<NodeStatus> status);

  // One per distinct process, even if several URLs lead to it.
  std::vector<NodeResponse> responses;
  std::vector<std::string> errors;  // One per URL that gave no response.
  // By URL, those of the errors for which a node has replied, and the reply was not accepted.
  std::map<std::string, Status> rejections;
};

// Whether a replica has lost no epoch since an origin ruled out a successor and admitted it.
inline bool HasKeptEpochs(const NodeStatus& status) {
  return status.is_voter || status.is_epoch_witnessed;
}

// Returns how many of `responses` have a record of `epoch`, whatever its limit.
size_t CountEpochHolders(std::span<const NodeResponse> responses, const Epoch& epoch);

// Applies OverlapsEveryConfirmation to the responses of some of `replica_count` replicas.
bool HasOverlap(size_t replica_count, std::span<const NodeResponse> responses);

}  // namespace zenith
