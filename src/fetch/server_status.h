#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/json.h"
#include "base/status.h"
#include "http/client.h"

namespace zenith {

// Requests the status of the origins, replicas, proxies or static web servers at `urls`, in
// parallel. Returns one object per URL: the server's own fields and "url", plus "lag" (revisions
// behind the newest of the same repository) if it has a "revision"; or "url" and "error". Nothing
// in it is verified. Among several URLs, the servers of one repository share a "repository_index",
// from 0.
StatusOr<std::vector<nlohmann::json>> FetchServerStatuses(const std::vector<std::string>& urls,
                                                          Duration timeout);

struct ServedManifest {
  std::string url;
  std::string text;
};

// Compares the key lists, which it may fetch from the two servers.
bool IsSameRepository(HttpClient& client, const ServedManifest& left, const ServedManifest& right,
                      Duration timeout);

}  // namespace zenith
