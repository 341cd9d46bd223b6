// Shares the trace of one job with its site while the job starts, and receives those of others.
#pragma once

#include <functional>

#include "trace/service/live_protocol.h"
#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/trace/trace_source.h"

namespace zenith {

// A job with many unpredicted requests asks its proxy for the live trace of a job that has read the
// same files. If there is none, it sends its own. Other jobs cause no request.
//
// Own it by a shared pointer. Thread-safe; never blocks.
class LiveExchange : public std::enable_shared_from_this<LiveExchange> {
 public:
  // All run on the pool.
  struct Callbacks {
    // Returns the job's steps since the last call, or since its start.
    std::function<TraceSet()> take_steps;
    TraceSource::LoadCallback on_traces;
    // The traces so far have turned out to be those of another program.
    std::function<void()> on_mismatch;
  };

  LiveExchange(const PrefetchContext& context, TraceSource& source, uint64_t job_id,
               Callbacks callbacks)
      : context_(context), source_(source), callbacks_(std::move(callbacks)), query_{job_id} {}

  enum class Coverage {
    kNone,
    kTraced,    // A trace holds the access.
    kFollowed,  // The job follows a learned trace, or waits for one. A live one would add nothing.
  };
  // The job has recorded `step_count` steps so far.
  void ObserveAccess(const Access& access, Coverage coverage, size_t step_count);

 private:
  void SampleFile(uint64_t hash) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // A round uploads the new steps and sends a query, as far as each is due. One runs at a time.
  void ScheduleRound(Duration delay);
  void RunRound();
  void UploadSteps();
  void HandleResponse(const StatusOr<HttpClientResponse>& response);
  void FinishRound();

  const PrefetchContext& context_;
  TraceSource& source_;
  const Callbacks callbacks_;

  Mutex mutex_;
  LiveQuery query_ ABSL_GUARDED_BY(mutex_);
  // The query has every sample_stride_-th file that the job has requested, and the latest one.
  size_t sample_stride_ ABSL_GUARDED_BY(mutex_) = 1;
  size_t file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t request_cost_ ABSL_GUARDED_BY(mutex_) = 0;  // Since the last query.
  size_t credited_step_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t round_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The last round that sent a query or steps, and the last that received steps.
  std::optional<size_t> request_round_ ABSL_GUARDED_BY(mutex_);
  std::optional<size_t> download_round_ ABSL_GUARDED_BY(mutex_);
  size_t received_step_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_running_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_uploading_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace zenith
