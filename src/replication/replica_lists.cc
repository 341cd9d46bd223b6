#include "replication/replica_lists.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace zenith {

ReplicaUrls MergeLists(std::span<const ReplicaUrls> lists) {
  std::set<std::string> urls;
  for (const ReplicaUrls& list : lists) urls.insert(list.begin(), list.end());
  return {urls.begin(), urls.end()};
}

bool HasQuorumInEach(std::span<const ReplicaUrls> lists, std::span<const NodeResponse> responses,
                     const QuorumRule& rule) {
  return std::ranges::all_of(lists, [&](const ReplicaUrls& urls) {
    std::vector<NodeResponse> members;
    for (const NodeResponse& response : responses) {
      if (std::ranges::count(urls, response.url) > 0 ||
          std::ranges::find_first_of(urls, response.other_urls) != urls.end()) {
        members.push_back(response);
      }
    }
    return urls.empty() || rule(urls.size(), members);
  });
}

Status CheckNoReplicaIsRemoved(const ReplicaUrls& previous, const ReplicaUrls& configured) {
  ReplicaUrls removed = previous;
  for (const std::string& url : configured) std::erase(removed, url);
  if (removed.empty()) return OkStatus();
  return FailedPreconditionError(
      "the options lack replicas that confirm this repository's publishes: add --replica {}, or "
      "pass --allow-replica-removal",
      fmt::join(removed, " --replica "));
}

void ReplicaLists::AddRecord(const std::optional<Epoch>& epoch, const ReplicaUrls& urls) {
  const EpochOffer record{epoch.value_or(Epoch()),
                          std::ranges::is_permutation(urls, configured_) ? configured_ : urls};
  const auto get_limit = [](const EpochOffer& other) { return other.epoch.limit; };
  min_limit_ = std::max(min_limit_, record.epoch.replaceable_limit);
  std::erase_if(records_, [&](const EpochOffer& other) {
    return get_limit(other) < min_limit_ ||
           (get_limit(other) == get_limit(record) && other.replica_urls == record.replica_urls);
  });
  if (get_limit(record) < min_limit_) return;
  records_.insert(std::ranges::upper_bound(records_, get_limit(record), {}, get_limit), record);
}

std::vector<ReplicaUrls> ReplicaLists::ListPrevious() const {
  std::vector<ReplicaUrls> lists;
  for (const EpochOffer& record : records_) {
    const ReplicaUrls& urls = record.replica_urls;
    if (!urls.empty() && std::ranges::count(lists, urls) == 0) lists.push_back(urls);
  }
  if (lists.empty()) lists.push_back(configured_);
  return lists;
}

std::vector<ReplicaUrls> ReplicaLists::ListAll() const {
  std::vector<ReplicaUrls> lists = ListPrevious();
  lists.push_back(configured_);
  return lists;
}

bool ReplicaLists::WereNumbersReserved() const {
  return !records_.empty() && records_.back().epoch.limit > 0 &&
         !records_.back().replica_urls.empty();
}

}  // namespace zenith
