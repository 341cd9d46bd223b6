// The traces of the jobs that are starting at a site, for other jobs of the same program.
// journal/live-traces.md has the reasons.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "base/token_bucket.h"
#include "http/server.h"
#include "trace/service/live_protocol.h"

namespace zenith {

// Holds untrusted hints in memory only, and sends nothing upstream. Thread-safe. The HTTP server
// must stop before this is destroyed.
class LiveTraceTable {
 public:
  static constexpr size_t kMaxTraceCount = 64;

  // Answers a GET or POST of kLiveTracesUrlPath. Never blocks.
  void HandleRequest(std::string repository_id, HttpRequest request,
                     const HttpResponder& responder);

  // These two block.
  HttpResponse AnswerQuery(const std::string& repository_id, const LiveQuery& query);
  Status AppendSegment(const std::string& repository_id, uint64_t job_id, std::string segment);

 private:
  struct Position {
    uint32_t segment_index = 0;
    uint32_t file_index = 0;  // In the whole trace.
  };
  struct LiveTrace {
    std::string repository_id;
    uint64_t job_id = 0;
    uint64_t first_cursor = 0;  // Plus the index of a segment.
    MonotonicTime update_time;
    std::vector<std::string> segments;
    absl::flat_hash_map<uint64_t, Position> first_reads;  // By HashLivePath.
    uint64_t memory_bytes = 0;
  };
  struct Match {
    double score = 0;            // The fraction of the query's files that the trace has in order.
    uint32_t segment_index = 0;  // Of the last of them.
    size_t reordered_count = 0;  // Of the query's files that the trace has in another order.
  };

  static Match MatchFiles(const LiveTrace& trace, std::span<const uint64_t> file_hashes);
  // Returns null if the job has none yet, and too many jobs have started one.
  LiveTrace* FindOrAddTrace(const std::string& repository_id, uint64_t job_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EvictTraces() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::list<LiveTrace> traces_ ABSL_GUARDED_BY(mutex_);  // The last used one is first.
  TokenBucket new_trace_tokens_ ABSL_GUARDED_BY(mutex_){16, std::chrono::milliseconds(250)};
  // Starts at the time, so that the cursor of another proxy or an earlier run matches no trace.
  uint64_t next_cursor_ ABSL_GUARDED_BY(mutex_) = GetUnixNanoseconds();

  // Separate, so that decoding delays no query.
  ThreadPool query_pool_{"live-query", 1, 8192};
  ThreadPool upload_pool_{"live-upload", 1, 32};
};

}  // namespace zenith
