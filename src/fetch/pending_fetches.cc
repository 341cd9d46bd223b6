#include "fetch/pending_fetches.h"

namespace zenith {
namespace {

constexpr size_t kMaxPendingFetches = 1 << 18;
constexpr std::chrono::seconds kOutageTimeout{3};
constexpr std::chrono::seconds kOutageLifetime{60};

}  // namespace

// May outlive its owner, which it uses only in tasks of the HTTP client.
class PendingFetches::Call final : public FetchCall, public std::enable_shared_from_this<Call> {
 public:
  Call(PendingFetches& owner, const ObjectRef& object, std::vector<BlockRange> blocks,
       FetchPolicy policy, Fetcher::BytesCallback callback)
      : owner_(owner),
        http_(owner.http_),
        object_(object),
        blocks_(std::move(blocks)),
        policy_(policy),
        callback_(std::move(callback)) {}

  void Promote(FetchPolicy policy) override {
    PostIfPending([this, policy] {
      policy_.Merge(policy);
      owner_.PromoteFetch(*this);
    });
  }

  void Cancel() override { FailLater(CancelledError("the fetch was cancelled")); }

  void FailLater(const Status& error) {
    PostIfPending([this, error] { owner_.FailCall(shared_from_this(), error); });
  }

  void Finish(const StatusOr<FetchedBytes>& result) { std::exchange(callback_, nullptr)(result); }

  Key GetKey() const {
    const ByteRange range = blocks_.empty() ? ByteRange() : GetCoveredRange(blocks_);
    return {object_, range.offset, range.size};
  }

  TransferRequest MakeRequest(Duration timeout) const {
    return {.url_path = MakeObjectUrlPath(object_.hash),
            .key = object_.hash,
            .max_bytes = object_.size,
            .range = blocks_.empty() ? std::nullopt : std::optional(GetCoveredRange(blocks_)),
            .range_blocks = ListBlockReferences(blocks_),
            .timeout = timeout};
  }

  const ObjectRef& object() const { return object_; }
  const FetchPolicy& policy() const { return policy_; }
  MonotonicTime start_time() const { return start_time_; }

 private:
  void PostIfPending(std::function<void()> task) {
    const std::shared_ptr<HttpClient> http = http_.lock();
    if (http == nullptr) return;
    http->Post([self = shared_from_this(), task = std::move(task)] {
      if (self->callback_) task();
    });
  }

  PendingFetches& owner_;
  const std::weak_ptr<HttpClient> http_;
  const ObjectRef object_;
  const std::vector<BlockRange> blocks_;
  const MonotonicTime start_time_ = GetMonotonicTime();
  FetchPolicy policy_;
  Fetcher::BytesCallback callback_;  // Empty once it has run.
};

PendingFetches::PendingFetches(
    TransferContext& context, std::shared_ptr<HttpClient> http,
    std::function<void(const Hash&, const HttpClientResponse&)> on_delivery)
    : context_(context),
      http_(std::move(http)),
      on_delivery_(std::move(on_delivery)),
      timeout_timer_(*http_, [this] { CheckTimeouts(); }) {}

std::shared_ptr<FetchCall> PendingFetches::StartCall(const ObjectRef& object,
                                                     std::vector<BlockRange> blocks,
                                                     FetchPolicy policy,
                                                     Fetcher::BytesCallback callback) {
  auto call = std::make_shared<Call>(*this, object, std::move(blocks), policy, std::move(callback));
  const auto add_call = [this, call] { AddCall(call); };
  const bool is_accepted =
      policy.priority == FetchPriority::kDemand ? http_->Dispatch(add_call) : http_->Post(add_call);
  if (!is_accepted) call->Finish(MakeFetcherStoppedError());
  return call;
}

// May run inside StartCall, so it runs no callback.
void PendingFetches::AddCall(const CallPointer& call) {
  const Key key = call->GetKey();
  Fetch& fetch = fetches_[key];
  fetch.calls.push_back(call);
  if (fetch.transfer != nullptr) return PromoteFetch(*call);
  TransferRequest request = call->MakeRequest(context_.options.timeout);
  const uint64_t expected_bytes = request.range ? request.range->size : request.max_bytes;
  fetch.transfer = std::make_shared<Transfer>(
      context_, std::move(request), std::bind_front(&PendingFetches::FinishFetch, this, key));
  if (fetches_.size() > kMaxPendingFetches) {
    return call->FailLater(ResourceExhaustedError("{} fetches are pending", kMaxPendingFetches));
  }
  context_.scheduler.Add(*fetch.transfer, call->policy().priority, 0, expected_bytes);
  timeout_timer_.RunAfter(kProgressCheckInterval);
}

void PendingFetches::PromoteFetch(const Call& call) {
  Transfer& transfer = *fetches_.at(call.GetKey()).transfer;
  const FetchPriority priority = call.policy().priority;
  if (context_.scheduler.Promote(transfer, priority, 0) && priority == FetchPriority::kDemand) {
    transfer.AnnouncePromotion();
  }
}

void PendingFetches::FailCall(const CallPointer& call, const Status& error) {
  const auto found = fetches_.find(call->GetKey());
  Fetch& fetch = found->second;
  std::erase(fetch.calls, call);
  if (fetch.calls.empty()) {
    context_.scheduler.Remove(*fetch.transfer);
    fetch.transfer->Cancel();
    fetches_.erase(found);
  }
  call->Finish(error);
}

void PendingFetches::FinishFetch(const Key& key, StatusOr<TransferResult> result) {
  const Fetch fetch = std::move(fetches_.extract(key).mapped());
  context_.scheduler.Remove(*fetch.transfer);
  if (!result.ok()) {
    if (context_.options.on_fetch_failed) {
      context_.options.on_fetch_failed(std::get<0>(key), result.status());
    }
    for (const CallPointer& call : fetch.calls) {
      // The failure may be older than a call that has joined late.
      call->start_time() > fetch.transfer->round_start_time() ? AddCall(call)
                                                              : call->Finish(result.status());
    }
    return;
  }
  outage_start_time_.reset();
  on_delivery_(std::get<0>(key).hash, result->response);
  const StatusOr<FetchedBytes> fetched =
      FetchedBytes{.bytes = std::make_shared<const std::string>(std::move(result->response.body)),
                   .offset = result->is_range ? std::get<1>(key) : 0,
                   .is_whole_object = !result->is_range};
  for (const CallPointer& call : fetch.calls) call->Finish(fetched);
  // Calls that were made before these callbacks had cached the bytes are still on their way here.
  fetches_[key].transfer = fetch.transfer;
  http_->Post([this, key, fetched, transfer = fetch.transfer] {
    const auto found = fetches_.find(key);
    if (found == fetches_.end() || found->second.transfer != transfer) return;
    const auto node = fetches_.extract(found);
    for (const CallPointer& call : node.mapped().calls) call->Finish(fetched);
  });
}

void PendingFetches::CheckTimeouts() {
  const MonotonicTime now = GetMonotonicTime();
  std::vector<std::pair<CallPointer, Status>> failures;
  for (const auto& [key, fetch] : fetches_) {
    for (const CallPointer& call : fetch.calls) {
      if (HasTimedOut(*call, *fetch.transfer, now)) {
        failures.emplace_back(call, fetch.transfer->ReportTimeout());
      }
    }
  }
  for (const auto& [call, error] : failures) {
    if (context_.options.on_fetch_failed) context_.options.on_fetch_failed(call->object(), error);
    FailCall(call, error);
  }
  if (!fetches_.empty()) timeout_timer_.RunAfter(kProgressCheckInterval);
}

bool PendingFetches::HasTimedOut(const Call& call, const Transfer& transfer, MonotonicTime now) {
  const MonotonicTime progress_time = transfer.GetProgressTime();
  const Duration idle_time = now - std::max(call.start_time(), progress_time);
  if (idle_time >= call.policy().timeout.value_or(context_.options.timeout)) {
    outage_start_time_ = now;
    return true;
  }
  const bool started_in_outage = outage_start_time_ && call.start_time() >= *outage_start_time_ &&
                                 call.start_time() < *outage_start_time_ + kOutageLifetime;
  if (!started_in_outage || call.policy().timeout || progress_time >= call.start_time())
    return false;
  return idle_time >= kOutageTimeout ||
         (transfer.IsBetweenRounds() && call.start_time() <= transfer.round_start_time());
}

void PendingFetches::CancelAll() {
  context_.transfers.clear();
  for (const auto& [key, fetch] : std::exchange(fetches_, {})) {
    for (const CallPointer& call : fetch.calls) call->Finish(MakeFetcherStoppedError());
  }
}

}  // namespace zenith
