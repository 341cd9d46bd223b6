// The time against which `gc` measures the retention period.
#pragma once

#include <string>

#include "http/client.h"
#include "replica/node_status.h"

namespace zenith {

struct RetentionTime {
  int64_t unix_seconds = 0;  // At time 0, no revision expires.
  std::string warning;       // Set if the time is far before the origin's; names the cause.
};

// Returns the earliest time on the clocks of the origin, this machine and the origin's reachable
// replicas, so that no revision expires early while one of these clocks is not ahead. Returns time
// 0 if the origin has replicas and none responds, because this machine may be the origin's.
RetentionTime FetchRetentionTime(HttpClient& http, const NodeStatus& origin,
                                 const std::stop_token& stop_token);

}  // namespace zenith
