#include "fetch/export_fetcher.h"

#include <atomic>

#include "base/thread_pool.h"
#include "fetch/fetch_counters.h"

namespace zenith {
namespace {

constexpr std::string_view kScheme = "file:";
// A parallel file system has the latency of a network.
constexpr int kThreadsPerPool = 8;
// A poll costs the store's metadata server one request.
constexpr std::chrono::seconds kMaxManifestAge{10};

// A read cannot be promoted, and ends soon without a cancellation.
class ExportCall final : public FetchCall {
 public:
  void Promote(FetchPolicy /*policy*/) override {}
  void Cancel() override {}
};

class ExportFetcher final : public Fetcher {
 public:
  ExportFetcher(FetcherOptions options, std::shared_ptr<ExportReader> reader,
                std::unique_ptr<HttpClient> timers)
      : options_(std::move(options)), reader_(std::move(reader)), timers_(std::move(timers)) {}
  ~ExportFetcher() override { Stop(); }

  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                         BytesCallback callback) override {
    return FetchBlocks(object, {{0, object.size, object.hash}}, policy, std::move(callback));
  }

  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks,
                                         FetchPolicy policy, BytesCallback callback) override {
    const auto read_blocks = [this, pack, policy, blocks = std::move(blocks)] {
      StatusOr<FetchedBytes> result = ReadBlocks(pack, blocks);
      if (result.ok() ||
          (absl::IsNotFound(result.status()) &&
           (policy.priority != FetchPriority::kDemand || !reader_->TryBeginRecheck()))) {
        return result;
      }
      // Another export may have added, moved or repaired the object.
      return reader_->UpdateIndex().ok() ? ReadBlocks(pack, blocks) : result;
    };
    const auto finish = [=, this, callback = std::move(callback)](StatusOr<FetchedBytes> result) {
      if (!result.ok() && !absl::IsNotFound(result.status()) &&
          !absl::IsCancelled(result.status())) {
        counters_.failed_requests.Add();
        if (options_.on_request_error) options_.on_request_error(result.status());
        if (options_.on_fetch_failed) options_.on_fetch_failed(pack, result.status());
      }
      callback(result);
    };
    StartTask<FetchedBytes>(policy.priority, read_blocks, finish);
    return call_;
  }

  void FetchManifest(const ManifestRequest& request, ManifestCallback callback) override {
    const auto read_manifest = [this, request]() -> StatusOr<FetchedManifest> {
      const MonotonicTime now = GetMonotonicTime();
      if (request.bypass_cache || !request.max_age || reader_->GetIndex() == nullptr ||
          now - update_time_.load() >= std::min(*request.max_age, kMaxManifestAge)) {
        ZENITH_RETURN_IF_ERROR(reader_->UpdateIndex());
        update_time_ = now;
      }
      return FetchedManifest{reader_->GetIndex()->manifest,
                             now - std::min(now, update_time_.load())};
    };
    StartTask<FetchedManifest>(FetchPriority::kDemand, read_manifest, std::move(callback));
  }

  // A store answers only the request for the trace index, like a static web server.
  void SendRequest(HttpClientRequest request, HttpClient::Callback callback) override {
    const auto respond = [this, request = std::move(request)]() -> StatusOr<HttpClientResponse> {
      if (reader_->GetIndex() == nullptr) ZENITH_RETURN_IF_ERROR(reader_->UpdateIndex());
      const std::shared_ptr<const ExportIndex> index = reader_->GetIndex();
      const bool is_found = request.method == "GET" && request.url.starts_with(kTracesUrlPath) &&
                            !index->trace_index.empty();
      return HttpClientResponse{.status = is_found ? 200 : 404,
                                .body = is_found ? index->trace_index : ""};
    };
    StartTask<HttpClientResponse>(FetchPriority::kDemand, respond, std::move(callback));
  }

  void SendHints(std::span<const ObjectPart> /*objects*/, HintPriority /*priority*/) override {}
  void Schedule(Duration delay, std::function<void()> task) override {
    timers_->Schedule(std::chrono::ceil<std::chrono::milliseconds>(delay), std::move(task));
  }
  void Stop() override {
    {
      const MutexLock lock(mutex_);
      is_stopped_ = true;
    }
    timers_->Stop();
    demand_pool_.WaitUntilIdle();
    speculation_pool_.WaitUntilIdle();
  }
  SourceSelector& sources() override { return selector_; }
  MonotonicTime GetLastMissTime() const override { return {}; }
  bool IsLinkSlow() const override { return false; }
  FetchStatistics GetStatistics() const override {
    return {.request_count = counters_.requests.value(),
            .fetched_bytes = counters_.fetched_bytes.value(),
            .failed_request_count = counters_.failed_requests.value(),
            .verification_failure_count = counters_.verification_failures.value()};
  }

 private:
  // Runs a callback once: with the result of a task, or after a timeout.
  template <typename Result>
  struct Completion {
    void Finish(StatusOr<Result> result) {
      if (!is_finished.exchange(true)) std::exchange(callback, nullptr)(std::move(result));
    }

    std::function<void(StatusOr<Result>)> callback;
    std::atomic<bool> is_started = false;
    std::atomic<bool> is_finished = false;
  };

  template <typename Result>
  void StartTask(FetchPriority priority, std::function<StatusOr<Result>()> function,
                 std::function<void(StatusOr<Result>)> callback) {
    const auto completion = std::make_shared<Completion<Result>>();
    completion->callback = std::move(callback);
    const auto task = [this, completion, function = std::move(function)] {
      if (completion->is_finished) return;
      completion->is_started = true;
      completion->Finish(is_stopped_ ? CancelledError("the fetcher has stopped") : function());
    };
    ThreadPool& pool = priority == FetchPriority::kDemand ? demand_pool_ : speculation_pool_;
    MutexLock lock(mutex_);
    const bool is_stopped = is_stopped_;
    const bool is_submitted = !is_stopped && pool.TrySubmit(task);
    lock.unlock();
    if (is_submitted) return ScheduleTimeout<Result>(completion);
    completion->Finish(is_stopped ? CancelledError("the fetcher has stopped")
                                  : UnavailableError("too many reads of the store wait"));
  }

  // A queued task waits for as long as others make progress. A running one may be stuck alone, on
  // one server of a parallel file system.
  template <typename Result>
  void ScheduleTimeout(std::weak_ptr<Completion<Result>> pending) {
    Schedule(options_.timeout, [this, pending, old_bytes = counters_.fetched_bytes.value()] {
      const auto completion = pending.lock();
      if (completion == nullptr) return;
      if (counters_.fetched_bytes.value() != old_bytes && !completion->is_started)
        return ScheduleTimeout(pending);
      completion->Finish(DeadlineExceededError("{}: no data for {:g} s", selector_.replica_url(0),
                                               ToSeconds(options_.timeout)));
    });
  }

  StatusOr<FetchedBytes> ReadBlocks(const ObjectRef& pack, std::span<const BlockRange> blocks) {
    const auto [offset, size] = GetCoveredRange(blocks);
    counters_.requests.Add();
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, reader_->ReadRange(pack, offset, size));
    for (const BlockRange& block : blocks) {
      if (ComputeHash(std::string_view(bytes).substr(block.offset - offset, block.size)) ==
          block.hash)
        continue;
      counters_.verification_failures.Add();
      return DataLossError("{}: object {} is corrupt; export again to repair it",
                           selector_.replica_url(0), pack.hash);
    }
    counters_.fetched_bytes.Add(size);
    return FetchedBytes{SharedBytes::FromString(std::move(bytes)), offset,
                        blocks.front().hash == pack.hash};
  }

  const FetcherOptions options_;
  const std::shared_ptr<ExportReader> reader_;
  const std::unique_ptr<HttpClient> timers_;
  const std::shared_ptr<FetchCall> call_ = std::make_shared<ExportCall>();
  SourceSelector selector_{options_.replica_urls, {}, /*allow_direct=*/true};
  FetchCounters counters_;
  std::atomic<MonotonicTime> update_time_;
  Mutex mutex_;  // Held to submit a task, and to set `is_stopped_`.
  std::atomic<bool> is_stopped_ = false;
  ThreadPool demand_pool_{"store-read", kThreadsPerPool};
  ThreadPool speculation_pool_{"store-prefetch", kThreadsPerPool};
};

}  // namespace

StatusOr<std::optional<std::string>> FindStoreDirectory(const FetcherOptions& options) {
  if (options.replica_urls.empty() || !options.replica_urls.front().starts_with(kScheme))
    return std::nullopt;
  const std::string& url = options.replica_urls.front();
  std::optional<std::string> directory = PercentDecode(url.substr(kScheme.size()));
  if (!directory || !directory->starts_with("///") || directory->find('\0') != std::string::npos) {
    return InvalidArgumentError("{} is not file:///DIRECTORY, with an absolute path and %25 for %",
                                Quote(url));
  }
  const bool has_proxy =
      !options.proxy_urls.empty() && options.proxy_urls != std::vector<std::string>{"auto"};
  if (options.replica_urls.size() > 1 || has_proxy)
    return InvalidArgumentError("{} excludes other URLs and --proxy", Quote(url));
  return directory->substr(2);
}

std::string MakeStoreUrl(const std::string& absolute_directory) {
  return fmt::format("{}//{}", kScheme, PercentEncode(absolute_directory));
}

StatusOr<std::unique_ptr<Fetcher>> CreateReaderFetcher(FetcherOptions options,
                                                       std::shared_ptr<const ExportReader>* reader,
                                                       FileSystem& file_system) {
  ZENITH_ASSIGN_OR_RETURN(const std::optional<std::string> directory, FindStoreDirectory(options));
  if (!directory) return Fetcher::Create(std::move(options));
  if (options.timeout <= Duration(0)) return InvalidArgumentError("timeout must be positive");
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> timers, HttpClient::Create());
  auto store = std::make_shared<ExportReader>(*directory, file_system);
  if (reader != nullptr) *reader = store;
  return std::make_unique<ExportFetcher>(std::move(options), std::move(store), std::move(timers));
}

}  // namespace zenith
