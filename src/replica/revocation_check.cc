#include "replica/revocation_check.h"

#include <algorithm>
#include <set>

#include "format/manifest.h"
#include "replica/status_query.h"

namespace zenith {

bool IsKeyListConfirmed(HttpClient& http, std::span<const std::string> upstream_urls,
                        const ObjectRef& key_list, const std::stop_token& stop_token) {
  const auto query_holders = [&](std::span<const std::string> urls) {
    StatusQueryResult query = QueryNodes(http, urls, stop_token);
    std::erase_if(query.responses, [&](const NodeResponse& response) {
      return response.status.decoded_manifest.key_list != key_list;
    });
    return query.responses;
  };
  std::set<std::vector<std::string>> replica_lists;
  for (const NodeResponse& upstream : query_holders(upstream_urls)) {
    const NodeStatus& status = upstream.status;
    if (!status.replica_urls.empty()) {
      replica_lists.insert(status.replica_urls);
    } else if (status.role == kOriginRole && status.error.empty()) {
      return true;
    }
  }
  return std::ranges::any_of(replica_lists, [&](const std::vector<std::string>& urls) {
    return HasOverlap(urls.size(), query_holders(urls));
  });
}

}  // namespace zenith
