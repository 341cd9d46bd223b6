#include "trace/service/report_forwarding.h"

#include "base/metrics.h"
#include "http/protocol.h"

namespace zenith {

void ForwardTraceReport(HttpClient& http, std::span<const std::string> base_urls,
                        const std::string& body, const std::stop_token& stop_token) {
  const char* result = "failed";
  for (const std::string& base_url : base_urls) {
    const auto response = http.Send({.method = "POST",
                                     .url = base_url + std::string(kTracesUrlPath),
                                     .body = body,
                                     .max_response_bytes = kKiB,
                                     .connect_timeout = std::chrono::seconds(2),
                                     .stall_timeout = std::chrono::seconds(5),
                                     .total_timeout = std::chrono::seconds(60)},
                                    stop_token);
    if (response.ok() && (response->status == 202 || response->status == 429)) {
      result = response->status == 202 ? "accepted" : "rate_limited";
      break;
    }
  }
  GetCounter("zenith_trace_forwarded_reports_total", "Trace reports sent upstream, by result.",
             {{"result", result}})
      .Increment();
}

}  // namespace zenith
