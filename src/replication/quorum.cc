#include "replication/quorum.h"

#include <algorithm>

namespace zenith {

void StatusQueryResult::AddResult(const std::string& url, StatusOr<NodeStatus> status) {
  for (NodeResponse& other : responses) {
    if (!status.ok() || other.status.instance != status->instance) continue;
    other.other_urls.push_back(url);
    status = FailedPreconditionError("another URL leads to the same process");
  }
  if (status.ok()) {
    responses.push_back({url, *std::move(status)});
  } else {
    const Status& error = status.status();
    errors.push_back(fmt::format("{}: {}", url, error));
    if (absl::IsUnauthenticated(error) || absl::IsPermissionDenied(error) ||
        absl::IsDataLoss(error) || absl::IsUnimplemented(error)) {
      rejections[url] = error;
    }
  }
}

size_t CountEpochHolders(std::span<const NodeResponse> responses, const Epoch& epoch) {
  return std::ranges::count_if(responses, [&](const NodeResponse& response) {
    return response.status.epoch && response.status.epoch->id == epoch.id;
  });
}

bool HasOverlap(size_t replica_count, std::span<const NodeResponse> responses) {
  const size_t voter_count = std::ranges::count_if(
      responses, [](const NodeResponse& response) { return response.status.is_voter; });
  return OverlapsEveryConfirmation(replica_count, responses.size(), voter_count);
}

}  // namespace zenith
