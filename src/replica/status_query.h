// Requests the status of one node, or of several at once.
#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "http/client.h"
#include "http/protocol.h"
#include "replica/status_signature.h"
#include "replication/quorum.h"

namespace zenith {

// A request that a node answers with its status.
struct StatusRequest {
  std::string epoch_offer;  // If not empty, it is POSTed to kEpochUrlPath.
  std::optional<LongPoll> long_poll;
  std::chrono::milliseconds timeout{5'000};
  std::optional<RepositoryIdentity> repository;  // If set, the status of another one is an error.
  std::vector<PublicKey> status_keys;            // See NodeStatus::is_signed.
  std::string heartbeat;                         // See HeartbeatEncoder.
};

// Fails if `status` is that of a node of another repository than `expected`.
Status CheckRepositoryIdentity(const NodeStatus& status,
                               const std::optional<RepositoryIdentity>& expected);

StatusOr<NodeStatus> FetchNodeStatus(HttpClient& http, const std::string& url,
                                     const StatusRequest& request,
                                     const std::stop_token& stop_token);

// Requests the status of all `urls` at once, and waits for each.
StatusQueryResult QueryNodes(HttpClient& http, std::span<const std::string> urls,
                             const std::stop_token& stop_token);

}  // namespace zenith
