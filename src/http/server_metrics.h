// The metrics that every HTTP server reports. Internal to the server.
#pragma once

#include <array>
#include <cstdint>

#include "base/metrics.h"

namespace zenith {

// Thread-safe.
class ServerMetrics {
 public:
  static ServerMetrics& Get() {
    static ServerMetrics metrics;
    return metrics;
  }

  void CountResponse(int status, uint64_t body_size) {
    responses_[std::clamp(status / 100, 2, 5) - 2]->Increment();
    body_bytes_.Increment(static_cast<double>(body_size));
  }

  Gauge& open_connections() { return open_connections_; }

 private:
  static Counter* GetResponseCounter(const char* status_class) {
    return &GetCounter("zenith_http_responses_total", "HTTP responses by status class.",
                       {{"status", status_class}});
  }

  const std::array<Counter*, 4> responses_{GetResponseCounter("2xx"), GetResponseCounter("3xx"),
                                           GetResponseCounter("4xx"), GetResponseCounter("5xx")};
  Counter& body_bytes_ =
      GetCounter("zenith_http_response_bytes_total", "Bytes in HTTP response bodies.");
  Gauge& open_connections_ = GetGauge("zenith_http_connections", "Open HTTP server connections.");
};

}  // namespace zenith
