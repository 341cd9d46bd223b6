// The table in which a repository lists the proxies of its sites. See docs/roaming.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace zenith {

// What a table can ask about a machine.
struct HostIdentity {
  std::string name;
  std::vector<std::string> addresses;  // In network byte order: 4 bytes for IPv4, 16 for IPv6.
};

struct SiteProxies {
  std::string site_name;
  std::vector<std::string> urls;  // Empty if no site matches, or the site has no proxy.
  std::vector<std::string> backup_urls;
};

HostIdentity ReadHostIdentity();

// True if `host` is `domain` or is below it. Ignores case, and dots around either.
bool IsInDomain(std::string_view host, std::string_view domain);

// True if `host` is a numeric address within `network`, which is ADDRESS/BITS.
bool IsInNetwork(const std::string& host, const std::string& network);

// Returns the proxies of the first site in the JSON text `table` that matches `host`. Fails if any
// site is malformed, so that the result of a mistake is the same on all machines.
StatusOr<SiteProxies> SelectSiteProxies(std::string_view table, const HostIdentity& host);

}  // namespace zenith
