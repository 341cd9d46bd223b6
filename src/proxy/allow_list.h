// The upstreams that a proxy may contact.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "http/url.h"

namespace zenith {

// Allows each base URL and everything below it. Immutable.
class AllowList {
 public:
  explicit AllowList(const std::vector<Url>& base_urls);

  // Returns the normalized URL of `path` on `origin` ("http://host:port"), or std::nullopt if it is
  // not allowed. Its scheme and authority come from the list, never from the request.
  std::optional<std::string> ResolveUrl(std::string_view origin, std::string_view path) const;
  bool IsAllowed(const Url& url) const {
    return ResolveUrl(Url{url.scheme, url.authority}.ToString(), url.path).has_value();
  }

 private:
  struct Rule {
    std::string origin;
    std::string origin_with_port;  // Differs from `origin` if the port is the default.
    std::string path;
  };

  std::vector<Rule> rules_;
};

}  // namespace zenith
