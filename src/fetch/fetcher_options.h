#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "format/object_ref.h"

namespace zenith {

struct FetcherOptions {
  // Base URLs as users type them. An element may be a comma-separated list.
  std::vector<std::string> replica_urls;
  std::vector<std::string> proxy_urls;
  // Used only while no proxy of `proxy_urls` delivers. They shard among themselves.
  std::vector<std::string> backup_proxy_urls;
  // Contact replicas directly when every proxy has failed. Off by default, because a whole site
  // that bypasses its proxies overloads the WAN and the replicas (journal/failover.md). Turn it on
  // for a few machines that must work without their proxy.
  bool allow_direct = false;
  // Names or URLs of the hosts to which a replica may redirect, besides those of `replica_urls`.
  std::vector<std::string> redirect_hosts;

  // How long a fetch keeps trying while no source sends data.
  Duration timeout = std::chrono::seconds(20);
  // The same for the reads of a pinned job, which has hours of work at stake. The fetcher does not
  // use it: the mount repeats such a read for this long.
  Duration pinned_timeout = std::chrono::minutes(10);
  // An upper bound; the number follows the link's rate.
  size_t max_concurrent_fetches = 256;

  // A proxy answers the request for a range only once it holds the whole pack.
  bool needs_whole_packs = false;
  // No job runs, so a request for a trace bundle starts no push of its release.
  bool is_inspection = false;

  // Told of every failed request, also if a later one succeeds. Runs on the network thread.
  std::function<void(const Status&)> on_request_error;
  // Told of an object that the sources have not delivered, before each callback with that error.
  std::function<void(const ObjectRef&, const Status&)> on_fetch_failed;
  // How long the network thread may poll for the response to demand while a core is idle.
  Duration max_poll_time = Duration::zero();
};

}  // namespace zenith
