// Parsing of URLs and listen addresses.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace zenith {

struct HostPort {
  std::string host;  // A name or an address; IPv6 addresses have no brackets.
  uint16_t port = 0;

  std::string ToString() const;  // "host:port" or "[::1]:port".
  bool operator==(const HostPort&) const = default;
};

// Parses "HOST:PORT", "[IPV6]:PORT" or ":PORT" (an empty host). Port 0 is allowed.
absl::StatusOr<HostPort> ParseHostPort(std::string_view text);

// The base URL of a repository or a proxy.
struct Url {
  std::string scheme;  // "http" or "https".
  HostPort authority;  // The host is in lower case, and the port is always set.
  std::string path;    // Empty, or starts with a slash and does not end with one.

  std::string ToString() const;  // Omits a default port.
  bool operator==(const Url&) const = default;
};

// Parses a base URL as users type it: surrounding white space and trailing slashes are dropped, and
// a missing scheme means http. Credentials, a query or a fragment are an error.
absl::StatusOr<Url> ParseUrl(std::string_view text);

// Returns "SCHEME://HOST[:PORT]", or an empty string if `url` cannot be a request's target.
std::string_view GetUrlOrigin(std::string_view url);

// Returns the URL that `reference`, such as the value of a Location header, names at `base_url`.
absl::StatusOr<std::string> ResolveUrlReference(std::string_view base_url,
                                                std::string_view reference);

// Returns ParseUrl(text)->ToString(), to which a path such as "/manifest" can be appended.
absl::StatusOr<std::string> NormalizeUrl(std::string_view text);

}  // namespace zenith
