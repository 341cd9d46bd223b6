// Tells whether replicas and proxies serve a revision or tag. It verifies no signature.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

struct ArrivalOptions {
  // Both are normalized.
  std::vector<std::string> urls;        // Origins, replicas, static web servers or proxies.
  std::vector<std::string> proxy_urls;  // Known to be forward proxies.
  // With neither, the target is the newest revision that any of the servers has at the start.
  std::optional<uint64_t> revision;
  std::optional<std::string> tag;  // As the server with the newest revision resolves it.
  Duration timeout{};
};

struct ServerArrival {
  std::string url;
  bool is_proxy = false;
  std::optional<uint64_t> revision;
  Status status;  // OK if it serves the target, and otherwise why it does not.
};

struct ArrivalReport {
  std::optional<uint64_t> revision;  // The target, unless no server knows it.
  std::vector<ServerArrival> servers;
};

// Returns once every server serves the target, or at the timeout. A proxy is asked as a worker asks
// it: for the manifests of the other servers. Fails if those belong to different repositories.
StatusOr<ArrivalReport> WaitForArrival(const ArrivalOptions& options);

}  // namespace zenith
