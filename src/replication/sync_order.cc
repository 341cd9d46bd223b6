#include "replication/sync_order.h"

#include <algorithm>

namespace zenith {

void SyncNewestFirst(StatusQueryResult& query, SyncFunction sync) {
  std::vector<NodeResponse> responses = std::exchange(query.responses, {});
  std::ranges::sort(responses, std::greater(),
                    [](const NodeResponse& response) { return response.status.revision; });
  ReplicaUrls urls;
  std::vector<EpochHistory> histories;
  for (const auto& [url, status, other_urls] : responses) {
    urls.push_back(url);
    if (status.epoch && status.epoch_key_list) {
      histories.push_back({*status.epoch, *status.epoch_key_list});
    }
  }
  std::optional<Manifest> failed_manifest;  // The newest.
  const auto sync_to = [&](size_t index) -> Status {
    const NodeStatus& status = responses[index].status;
    if (!status.revision) return OkStatus();
    const Manifest& manifest = status.decoded_manifest;
    // Under a lost key list, this node might refuse `failed_manifest` in every later attempt.
    if (failed_manifest && manifest.revision < failed_manifest->revision &&
        manifest.key_list != failed_manifest->key_list &&
        manifest.key_list_number >= failed_manifest->key_list_number &&
        IsSuperseded(histories, manifest.revision, manifest.key_list.hash)) {
      return UnavailableError("revision {} has a lost key change, and waits for revision {}",
                              manifest.revision, failed_manifest->revision);
    }
    Status result = sync(status, urls, index, histories);
    if (!result.ok() && !failed_manifest) failed_manifest = manifest;
    return result;
  };
  for (size_t index = 0; index < responses.size(); ++index) {
    if (const Status result = sync_to(index); result.ok()) {
      query.responses.push_back(std::move(responses[index]));
    } else {
      query.errors.push_back(fmt::format("{}: {}", urls[index], result));
    }
  }
}

}  // namespace zenith
