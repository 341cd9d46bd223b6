#pragma once

#include <memory>

#include "base/poll_policy.h"
#include "base/status.h"
#include "http/client.h"

namespace zenith {

// A keep-alive connection of SynchronousHttpClient to a proxy. libcurl only connects, because a
// transfer through it takes longer than a LAN round trip (journal/miss-latency.md). Discard the
// connection after an error. Not thread-safe.
class SynchronousConnection {
 public:
  explicit SynchronousConnection(Duration max_poll_time);

  // Each of these takes at most request.total_timeout.
  Status Connect(const HttpClientRequest& request);
  StatusOr<HttpClientResponse> Send(const HttpClientRequest& request);

  // False if the proxy has closed the connection, or has sent more than its responses.
  bool IsReusable() const { return is_keep_alive_ && !WaitForInput(Duration::zero()); }

 private:
  // Returns true if input, or its end, is ready.
  bool WaitForInput(Duration timeout) const;

  std::unique_ptr<void, void (*)(void*)> curl_handle_;  // Owns socket_.
  int socket_ = -1;
  bool is_keep_alive_ = false;
  PollPolicy poll_policy_;
};

}  // namespace zenith
