#pragma once

#include <cstdint>
#include <optional>

#include "base/text.h"
#include "http/url.h"

namespace zenith {

struct PeerOptions {
  // Setting this turns peer exchange on, which takes most of a storm's bytes off the proxies. It is
  // off by default because it opens a port. The packaged worker configuration turns it on, as every
  // site with proxies should; see journal/peer-sets.md.
  std::optional<HostPort> listen_address;
  uint64_t upload_bytes_per_second = kGiB;
  // Bounds the responses in progress. Fractions of it bound the requests' bodies, and the latest
  // downloads, which are served from memory.
  uint64_t buffer_bytes = 32 * kMiB;
  std::string rack;  // If it is empty, the tracker groups workers by their addresses.
};

}  // namespace zenith
