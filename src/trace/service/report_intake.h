// Receives trace reports, and thins a storm or a flood of them out to a bounded rate.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <string>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "base/thread_pool.h"
#include "base/token_bucket.h"
#include "format/trace.h"
#include "http/server.h"
#include "trace/footprint.h"

namespace zenith {

// Increments zenith_trace_reports_total.
void CountTraceReport(const char* result);

// Rates are limited per client, per size class before decoding, and per group of nearly equal
// reports after it. So a frequent program uses up only its own share. Thread-safe. The HTTP server
// must stop before this is destroyed.
class ReportIntake {
 public:
  // Runs for one admitted report at a time. It may block.
  using Consumer = std::function<void(const HttpRequest& request, TraceReport report)>;

  explicit ReportIntake(Consumer consumer) : consumer_(std::move(consumer)) {}
  ~ReportIntake() { is_stopping_ = true; }

  // If `request` posts a report, consumes it, answers with status 202, 400, 413 or 429, and returns
  // true. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

 private:
  struct ReportGroup {
    Footprint footprint;
    bool is_exact = false;
    ObjectRef root;
    TokenBucket tokens;
  };

  void QueueReport(HttpRequest request, const HttpResponder& responder);
  bool AdmitRequest(const HttpRequest& request);
  bool AdmitReport(const std::string& body, const TraceReport& report);
  void DecodeReport(const std::shared_ptr<HttpRequest>& request, const HttpResponder& responder);

  const Consumer consumer_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> queued_bytes_ = 0;

  Mutex mutex_;
  RecentMap<std::string, TokenBucket> client_tokens_ ABSL_GUARDED_BY(mutex_){8192};
  RecentMap<int, TokenBucket> size_class_tokens_ ABSL_GUARDED_BY(mutex_){1024};

  // Used by the decoding thread only.
  RecentSet<size_t> body_hashes_{4096};
  RecentMap<uint64_t, int> admission_counts_{1024};  // By report id.
  std::deque<ReportGroup> groups_;                   // The newest is last.

  // Separate, so that a slow consumer delays no response.
  ThreadPool consumer_pool_{"trace-reports", 1, 256};
  ThreadPool decoding_pool_{"trace-decode", 1, 64};
};

}  // namespace zenith
