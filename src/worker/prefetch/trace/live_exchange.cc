#include "worker/prefetch/trace/live_exchange.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "trace/report_validation.h"
#include "worker/prefetch/prefetch_activity.h"

namespace zenith {
namespace {

// The cost of a request, by whether a trace holds it. A traced read is usually a checkpoint.
constexpr size_t kTracedNameCost = 1;
constexpr size_t kUntracedNameCost = 4;
constexpr size_t kUntracedReadCost = 16;
// A query needs this cost, beyond one for every kStepsPerCredit steps. A job with a fitting trace
// has up to half of it until its replay is ahead, and then little more.
constexpr size_t kMinRequestCost = 768;
constexpr size_t kStepsPerCredit = 8;
constexpr std::chrono::milliseconds kRoundInterval{250};
// Rounds go on for this long after the last request, and queries after the last received step.
constexpr size_t kMaxIdleRounds = 6;
constexpr size_t kMaxRoundCount = kMaxLiveSegments;

bool IsRecent(std::optional<size_t> round, size_t round_count) {
  return round && round_count - *round <= kMaxIdleRounds;
}

}  // namespace

void LiveExchange::SampleFile(uint64_t hash) {
  std::vector<uint64_t>& hashes = query_.file_hashes;
  if (std::ranges::count(hashes, hash) > 0) return;
  if (!hashes.empty() && (file_count_ - 1) % sample_stride_ != 0) hashes.pop_back();
  if (hashes.size() == kMaxLiveQueryFiles) {
    for (size_t index = 0; index < hashes.size() / 2; ++index) hashes[index] = hashes[2 * index];
    hashes.resize(hashes.size() / 2);
    sample_stride_ *= 2;
  }
  hashes.push_back(hash);
  ++file_count_;
}

void LiveExchange::ObserveAccess(const Access& access, Coverage coverage, size_t step_count) {
  const bool is_traced = coverage != Coverage::kNone;
  MutexLock lock(mutex_);
  const size_t credit = (step_count - credited_step_count_) / kStepsPerCredit;
  credited_step_count_ += credit * kStepsPerCredit;
  if (request_cost_ < kMinRequestCost) request_cost_ -= std::min(request_cost_, credit);
  if (access.kind == Access::Kind::kRead) {
    request_cost_ += is_traced ? 0 : kUntracedReadCost;
    SampleFile(HashLivePath(access.path));
  } else {
    request_cost_ += is_traced ? kTracedNameCost : kUntracedNameCost;
  }
  if (coverage == Coverage::kFollowed) request_cost_ = 0;
  if (is_running_ || round_count_ >= kMaxRoundCount ||
      (request_cost_ < kMinRequestCost && !is_uploading_))
    return;
  is_running_ = true;
  lock.unlock();
  ScheduleRound({});
}

void LiveExchange::ScheduleRound(Duration delay) {
  context_.fetcher().Schedule(delay, [&context = context_, weak = weak_from_this()] {
    const auto run_round = [weak] {
      if (const auto self = weak.lock()) self->RunRound();
    };
    if (context.TrySubmitTask(run_round)) return;
    if (const auto self = weak.lock()) self->FinishRound();
  });
}

void LiveExchange::RunRound() {
  const SourceSelector& sources = context_.fetcher().sources();
  if (!sources.IsZenithProxy(sources.RankProxies(Hash()).front())) return FinishRound();
  UploadSteps();
  MutexLock lock(mutex_);
  const bool is_query_due =
      request_cost_ >= kMinRequestCost || IsRecent(download_round_, round_count_);
  if (is_query_due) {
    request_cost_ = 0;
    request_round_ = round_count_;
  }
  const std::string url = MakeLiveUrlPath(query_);
  lock.unlock();
  if (!is_query_due) return FinishRound();
  context_.fetcher().SendRequest(
      {.url = url, .max_response_bytes = kMaxLiveResponseBytes},
      [&context = context_, weak = weak_from_this(),
       activity = PrefetchActivity()](StatusOr<HttpClientResponse> response) {
        const auto handle_response = [weak, activity, response = std::move(response)] {
          if (const auto self = weak.lock()) self->HandleResponse(response);
        };
        if (context.TrySubmitTask(handle_response)) return;
        if (const auto self = weak.lock()) self->FinishRound();
      });
}

void LiveExchange::UploadSteps() {
  MutexLock lock(mutex_);
  if (!is_uploading_) return;
  const std::string url = MakeLiveUrlPath({query_.job_id});
  lock.unlock();
  TraceReport segment{.root = MakeObjectRef(""), .set = callbacks_.take_steps()};
  if (segment.set.CountSteps() == 0) return;
  RemovePrivateSteps(segment.set);
  lock.lock();
  request_round_ = round_count_;
  lock.unlock();
  context_.fetcher().SendRequest(
      {.method = "POST", .url = url, .body = EncodeTraceReport(segment)},
      [weak = weak_from_this()](const StatusOr<HttpClientResponse>& response) {
        const auto self = weak.lock();
        if (self == nullptr || (response.ok() && response->ToStatus().ok())) return;
        const MutexLock response_lock(self->mutex_);
        self->is_uploading_ = false;
      });
}

void LiveExchange::HandleResponse(const StatusOr<HttpClientResponse>& response) {
  static Counter& step_counter = GetCounter("zenith_client_live_steps_total",
                                            "Steps received from the running jobs of the site.");
  const Status status = response.ok() ? response->ToStatus() : response.status();
  StatusOr<TraceSet> set = status.ok() ? DecodeLiveSegments(response->body) : status;
  if (!set.ok()) LogDebug("no live trace: {}", set.status());
  const size_t step_count = set.ok() ? set->CountSteps() : 0;
  MutexLock lock(mutex_);
  bool is_new_uploader = false;
  bool is_mismatch = false;
  if (set.ok()) {
    const uint64_t cursor = response->headers.GetNumber(kLiveCursorHeader).value_or(0);
    is_mismatch = std::exchange(query_.cursor, cursor) != 0 && cursor == 0;
    is_new_uploader =
        response->headers.Contains(kLiveUploadHeader) && !std::exchange(is_uploading_, true);
  }
  if (step_count > 0) download_round_ = round_count_;
  received_step_count_ += step_count;
  // A proxy up to 0.4.0 answers with status 404.
  if (absl::IsNotFound(status) || received_step_count_ > kMaxTraceSetSteps)
    round_count_ = kMaxRoundCount;
  lock.unlock();
  if (is_mismatch) callbacks_.on_mismatch();
  if (step_count > 0) callbacks_.on_traces(source_.AdoptLiveTrace(*std::move(set)));
  step_counter.Increment(static_cast<double>(step_count));
  if (is_new_uploader) UploadSteps();
  FinishRound();
}

void LiveExchange::FinishRound() {
  MutexLock lock(mutex_);
  ++round_count_;
  is_running_ = round_count_ < kMaxRoundCount && IsRecent(request_round_, round_count_);
  if (!is_running_) return;
  lock.unlock();
  ScheduleRound(kRoundInterval);
}

}  // namespace zenith
