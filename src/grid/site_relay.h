// Passes the requests about sites on toward the origin, which alone keeps the reports.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "http/client.h"
#include "http/server.h"

namespace zenith {

// True if `path`, below a repository's base URL, concerns the reports of sites.
bool IsSitesUrlPath(std::string_view path);

// Thread-safe. Requests in progress may outlive it, but not `http`.
class SiteRelay {
 public:
  explicit SiteRelay(HttpClient& http) : http_(http) {}

  // Sends `request` for `path` to `origin_url`, unless that is empty, and then to `upstream_urls`,
  // until one of them is the origin or a relay. Status 502 means that no origin answered. Never
  // blocks.
  void ForwardRequest(const HttpRequest& request, std::string_view path,
                      const std::string& origin_url, std::vector<std::string> upstream_urls,
                      const HttpResponder& responder);

 private:
  struct Counts {
    std::atomic<int> report_count = 0;  // These two are in progress.
    std::atomic<int> query_count = 0;
    std::atomic<size_t> failure_count = 0;
  };
  class Forwarding;

  HttpClient& http_;
  const std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

}  // namespace zenith
