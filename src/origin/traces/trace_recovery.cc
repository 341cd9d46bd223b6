#include "origin/traces/trace_recovery.h"

#include <algorithm>

#include "replica/bundle_copier.h"
#include "trace/service/index_follower.h"

namespace zenith {

Status RecoverTraces(const std::vector<std::string>& replica_urls, TraceStore& store,
                     const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  std::vector<std::pair<std::string, VersionedIndex>> offers(replica_urls.size());
  ZENITH_RETURN_IF_ERROR(
      RunInParallel(offers.size(), static_cast<int>(offers.size()), [&](size_t position) {
        TraceIndexFollower follower(*http, replica_urls[position], stop_token);
        if (follower.Poll().ok()) offers[position] = {replica_urls[position], follower.index()};
        return OkStatus();
      }));
  std::ranges::sort(offers, std::greater(), [](const auto& offer) { return offer.second.version; });
  Status status;
  for (const auto& [url, index] : offers) {
    if (index.version <= store.GetIndex()->version) break;
    status = CopyBundles(*http, url, index, store, stop_token);
    if (status.ok()) return store.SetIndex(index);
  }
  return status;
}

}  // namespace zenith
