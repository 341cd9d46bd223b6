// What a ready origin concludes from the latest statuses of its replicas.
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

// Whether `replica` may have started on a snapshot, which nothing on its disk would show.
bool MayBeRolledBack(const LeaderState& leader, const ReplicaView& replica) {
  return replica.status && !HasKeptEpochs(*replica.status) && !replica.is_successor_ruled_out &&
         !leader.recovery_instances.contains(replica.instance) &&
         (replica.status->first_instance.empty() ||
          !leader.recovery_instances.contains(replica.status->first_instance));
}

bool IsUnverified(const LeaderState& leader, const ReplicaView& replica) {
  return MayBeRolledBack(leader, replica) && replica.status->is_epoch_unverified;
}

// Whether ceil(R/2) replicas hold the epoch and satisfy `predicate`. Counts processes, so that two
// URLs of one replica count once.
bool HasQuorum(const LeaderState& leader, absl::FunctionRef<bool(const ReplicaView&)> predicate) {
  absl::InlinedVector<std::string_view, 8> instances;
  for (const ReplicaView& replica : leader.replicas) {
    const std::optional<NodeStatus>& status = replica.status;
    if (status && status->epoch && status->epoch->id == leader.epoch.id &&
        !MayHaveLostLaterEpoch(leader, replica) && predicate(replica) &&
        std::ranges::count(instances, replica.instance) == 0) {
      instances.push_back(replica.instance);
    }
  }
  return instances.size() >= GetConfirmationQuorum(leader.replicas.size());
}

}  // namespace

bool HasUnverifiedMajority(const LeaderState& leader) {
  const size_t unverified_count = std::ranges::count_if(
      leader.replicas, [&](const ReplicaView& replica) { return IsUnverified(leader, replica); });
  return unverified_count >= GetMajority(leader.replicas.size());
}

bool HasLaterProposal(const LeaderState& leader) {
  return std::ranges::any_of(leader.replicas, [&](const ReplicaView& replica) {
    const std::optional<NodeStatus>& status = replica.status;
    return status && status->epoch && status->epoch->id != leader.epoch.id &&
           status->epoch->replaceable_limit >= leader.first_limit &&
           status->epoch->limit > leader.epoch.replaceable_limit;
  });
}

bool MayHaveLostLaterEpoch(const LeaderState& leader, const ReplicaView& replica) {
  if (!MayBeRolledBack(leader, replica)) return false;
  // A majority has stored such an epoch, so another replica reports it unless all have lost it.
  return HasUnverifiedMajority(leader) || HasLaterProposal(leader) ||
         std::ranges::any_of(leader.replicas, [&](const ReplicaView& other) {
           return !other.status || other.request_id < replica.first_later_request_id;
         });
}

bool HasQuorumSince(const LeaderState& leader, uint64_t request_id) {
  return HasQuorum(leader,
                   [&](const ReplicaView& replica) { return replica.request_id >= request_id; });
}

bool CanAdmit(const LeaderState& leader, const ReplicaView& replica) {
  // A replica that serves has established by itself that it holds every confirmed revision.
  return replica.status && replica.status->revision >= replica.admission_revision &&
         ((replica.status->is_serving && !MayHaveLostLaterEpoch(leader, replica)) ||
          HasQuorumSince(leader, replica.first_later_request_id));
}

bool HoldsNames(const NodeRecord& record, const NodeStatus& status) {
  return !status.is_signed || status.replica_names == record.replica_names;
}

std::string GetQuorumWarning(const LeaderState& leader, uint64_t head_revision) {
  const auto find_obstacle = [&](const ReplicaView& replica) -> std::string {
    if (!replica.status) return replica.error.empty() ? "it has not answered yet" : replica.error;
    const NodeStatus& status = *replica.status;
    if (!status.is_serving) return status.error;
    if (!status.is_voter || MayHaveLostLaterEpoch(leader, replica) ||
        status.epoch.value_or(Epoch()).id != leader.epoch.id) {
      return "it is no voter of this origin";
    }
    return status.revision < head_revision ? DescribeUpstreamFailure(status) : "";
  };
  if (HasQuorum(leader,
                [&](const ReplicaView& replica) { return find_obstacle(replica).empty(); })) {
    return "";
  }
  std::string warning =
      fmt::format("no publish is confirmed, which needs {} of the {} replicas",
                  GetConfirmationQuorum(leader.replicas.size()), leader.replicas.size());
  for (const ReplicaView& replica : leader.replicas) {
    if (const std::string obstacle = find_obstacle(replica); !obstacle.empty())
      warning += fmt::format("; {}: {}", replica.url, obstacle);
  }
  return warning;
}

void UpdateQuorums(OriginState& state, uint64_t head_revision) {
  LeaderState& leader = state.leader;
  NodeRecord& record = state.core.record;
  for (ReplicaView& replica : leader.replicas) {
    replica.is_successor_ruled_out |=
        replica.status && (!MayHaveLostLaterEpoch(leader, replica) ||
                           HasQuorumSince(leader, replica.first_later_request_id));
  }
  const auto has_limit = [&](const ReplicaView& replica) {
    return replica.status->epoch->limit == leader.epoch.limit;
  };
  if (HasQuorum(leader, has_limit)) leader.epoch.replaceable_limit = leader.epoch.limit;

  const uint64_t next_revision = ComputeNextRevision(state, head_revision);
  for (const ReplicaView& replica : leader.replicas) {
    if (replica.request_time > leader.quorum_time && HasQuorumSince(leader, replica.request_id)) {
      leader.quorum_time = replica.request_time;
    }
    if (!replica.status || !replica.status->revision) continue;
    const uint64_t revision = std::min(*replica.status->revision, head_revision);
    const auto serves_revision = [&](const ReplicaView& other) {
      const NodeStatus& status = *other.status;
      // A `status.revision` of `next_revision` or more was never issued, so it is forged.
      return status.is_voter && status.is_serving && HoldsNames(record, status) &&
             status.revision >= revision && status.revision < next_revision;
    };
    if (leader.confirmed_revision < revision && HasQuorum(leader, serves_revision)) {
      leader.confirmed_revision = revision;
      record.confirmed_revision = std::max(record.confirmed_revision, revision);
    }
  }
}

}  // namespace zenith::replication
