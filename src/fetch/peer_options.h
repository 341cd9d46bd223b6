#pragma once

#include <cstdint>
#include <optional>

#include "base/text.h"
#include "http/url.h"

namespace zenith {

struct PeerOptions {
  // Setting this turns peer exchange on. It takes nearly all of a storm's bytes off the proxies,
  // for one more LAN round trip per fetch and the CPU time of uploading. It is off by default
  // because it opens a port on every worker. Turn it on where the proxies' network is the
  // bottleneck; see journal/peer-exchange.md.
  std::optional<HostPort> listen_address;
  uint64_t upload_bytes_per_second = 256 * kMiB;
};

}  // namespace zenith
