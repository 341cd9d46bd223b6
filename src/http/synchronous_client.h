// HTTP requests that run on the calling thread.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "http/client.h"

namespace zenith {

// HttpClient::Send wakes the client's thread and is woken by it in turn, which takes longer than a
// whole request on a LAN. This class avoids both, but cannot cancel a request, so it suits short
// ones that have a total_timeout. Plain HTTP only. Create an HttpClient first. Thread-safe.
class SynchronousHttpClient {
 public:
  // Each of the `max_concurrent_requests` has connections of its own, one per server.
  SynchronousHttpClient(size_t max_concurrent_requests, size_t server_count)
      : unopened_count_(max_concurrent_requests), server_count_(server_count) {}
  SynchronousHttpClient(const SynchronousHttpClient&) = delete;
  SynchronousHttpClient& operator=(const SynchronousHttpClient&) = delete;
  ~SynchronousHttpClient();

  // As HttpClient::Send. Returns kResourceExhausted at once if too many requests are in progress.
  absl::StatusOr<HttpClientResponse> Send(HttpClientRequest request);

 private:
  // Returns a libcurl easy handle, or null.
  void* TakeHandle();

  std::mutex mutex_;  // Guards the next two members.
  std::vector<void*> idle_handles_;
  size_t unopened_count_;
  const size_t server_count_;
};

}  // namespace zenith
