// A site proxy: an HTTP forward proxy that verifies and caches objects by their hash.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/signing.h"
#include "base/status.h"
#include "base/text.h"
#include "http/url.h"

namespace zenith {

struct ProxyOptions {
  std::string cache_directory;
  uint64_t cache_bytes = 100 * kGiB;
  HostPort listen_address{"127.0.0.1", 0};
  std::vector<Url> allowed_upstreams;
  std::vector<PublicKey> trusted_roots;  // Their published replicas are allowed too.
  // The site's other proxies; this one may be listed too. They share their caches and WAN fetches.
  std::vector<Url> siblings;
  uint64_t hot_bytes_per_second = 16 * kMiB;
  std::optional<uint64_t> daily_push_bytes;  // Unset: a quarter of `cache_bytes`.
  // The mean number of workers waiting for a fetch, from which they are introduced to each other.
  uint64_t peer_threshold = 3;
  int thread_count = 0;  // 0: one per core.
  uint64_t max_connections = 65536;
  bool warms_up_connections = true;
  std::string site_name;  // If set, the proxy reports its site.
  Duration report_interval = std::chrono::seconds(10);
  // Fetches no parts of packs, except ahead of the pack for a reader that waits. That saves WAN
  // round trips for programs without traces, but takes up to ten times the WAN bytes, so it is for
  // a site whose WAN has capacity to spare. journal/partial-packs.md has the measurements.
  bool fetches_whole_packs = false;
  std::string ca_file;  // For HTTPS upstreams. Empty: the system's certificates.
};

// Serves until it is destroyed, which lets responses in progress finish.
class Proxy {
 public:
  static StatusOr<std::unique_ptr<Proxy>> Start(const ProxyOptions& options);

  virtual ~Proxy() = default;

  virtual std::string url() const = 0;  // "http://HOST:PORT".
};

}  // namespace zenith
