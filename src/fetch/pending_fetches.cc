#include "fetch/pending_fetches.h"

#include "fetch/route_policy.h"

namespace zenith {

constexpr size_t kMaxPendingFetches = 1 << 18;
constexpr uint64_t kInitialWindowBytes = 256 * kKiB;

// May outlive the Fetcher, whose transfers it uses only in tasks of the HTTP client.
struct PendingFetches::Call final : FetchCall, std::enable_shared_from_this<Call> {
  void Promote(FetchPolicy policy) override;
  void Cancel() override { FailLater(CancelledError("the fetch was cancelled")); }
  void FailLater(const Status& error);
  void Finish(const StatusOr<TransferResult>& result) { std::exchange(callback, nullptr)(result); }

  void PostIfPending(std::function<void(Transfer&)> task) {
    const std::shared_ptr<HttpClient> client = http.lock();
    if (client == nullptr) return;
    client->Post([self = shared_from_this(), task = std::move(task)] {
      if (self->callback) task(*self->transfer.lock());
    });
  }

  const MonotonicTime start_time = GetMonotonicTime();
  Callback callback;  // Empty once it has run.
  std::weak_ptr<HttpClient> http;
  std::weak_ptr<Transfer> transfer;  // Exists while `callback` is set.
};

// Connects a RoutePolicy to the HTTP client, the verifier and the calls. It decides nothing itself.
class PendingFetches::Transfer final : public LinkTransfer,
                                       RouteDriver,
                                       public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(PendingFetches& owner, Key key, TransferRequest request)
      : owner_(owner), key_(std::move(key)), policy_(owner.context_, *this, std::move(request)) {}

  // The first call starts or queues the transfer.
  void AddCall(CallPointer call, FetchPriority priority) {
    calls_.push_back(std::move(call));
    Promote(priority);
    if (calls_.size() > 1 || is_stopped_) return;
    if (!request_.IsObject()) return Start();
    const uint64_t expected_bytes = request_.range ? request_.range->size : request_.max_bytes;
    owner_.scheduler_.Add(*this, priority, 0, expected_bytes);
  }

  void Promote(FetchPriority priority) {
    if (priority == FetchPriority::kDemand) policy_.PromoteToDemand();
    owner_.scheduler_.Promote(*this, priority, 0);
  }

  // Ends the transfer too if no other call waits for it.
  void FailCall(const CallPointer& call, const Status& error) {
    std::erase(calls_, call);
    if (calls_.empty() && !is_stopped_) {
      Stop();
      owner_.transfers_.erase(key_);
    }
    call->Finish(error);
  }

  void FinishCalls(const StatusOr<TransferResult>& result) {
    for (const CallPointer& call : std::exchange(calls_, {})) call->Finish(result);
  }

  void HandleTimer() {
    policy_.HandleTimer();
    CheckCalls();
  }

 private:
  void Start() override {
    policy_.Start();
    owner_.proxy_monitor_.ProbeFailedProxies();
  }
  void SetSuspended(bool is_suspended) override { policy_.SetSuspended(is_suspended); }
  bool SuspendIfStalled() override { return policy_.SuspendIfStalled(); }
  HttpCall* GetLeadingCall() const override { return policy_.GetLeadingCall(); }

  std::shared_ptr<HttpCall> StartRequest(const AttemptPointer& attempt,
                                         HttpClientRequest request) override {
    request.allows_pooled_body = request_.IsObject();
    request.on_interim_response = [this, attempt](const HttpHeaders& headers) {
      if (!attempt->has_ended) policy_.HandleProgressReport(*attempt, headers);
    };
    return owner_.http_->Start(std::move(request), std::bind_front(&Transfer::HandleResponse,
                                                                   shared_from_this(), attempt));
  }

  void SendPromotion(Route route) override {
    owner_.hint_sender_.SendPromotion(route, std::get<ObjectRef>(key_),
                                      owner_.context_.worker_id());
  }

  void ScheduleTimer(Duration delay) override {
    owner_.http_->Schedule(std::chrono::ceil<std::chrono::milliseconds>(delay),
                           std::bind_front(&Transfer::HandleTimer, shared_from_this()));
  }

  void HandleResponse(const AttemptPointer& attempt, StatusOr<HttpClientResponse> response) {
    // Unless the attempt has ended, kCancelled means that the HTTP client has stopped.
    if (attempt->has_ended || absl::IsCancelled(response.status())) return;
    if (!policy_.HandleResponse(attempt, response)) return CheckCalls();
    if (!request_.IsObject()) return DeliverResponse(*attempt, *std::move(response));
    owner_.verifier_.Verify(
        *std::move(response), request_.GetExpectedParts(attempt->is_range),
        /*is_thread_idle=*/owner_.scheduler_.active_count() == 1,
        std::bind_front(&Transfer::HandleVerification, shared_from_this(), attempt));
  }

  void HandleVerification(const AttemptPointer& attempt, StatusOr<HttpClientResponse> response) {
    if (attempt->has_ended) return;
    if (response.ok()) return DeliverResponse(*attempt, *std::move(response));
    policy_.HandleInvalidBody(attempt, response.status());
    CheckCalls();
  }

  void DeliverResponse(const RouteAttempt& attempt, HttpClientResponse response) {
    policy_.HandleSuccess(attempt, response);
    Stop();
    SharedBytes body = response.TakeBody();
    StatusOr<TransferResult> result =
        TransferResult{std::move(body), std::move(response), attempt.route,
                       attempt.is_range ? request_.range : std::nullopt};
    if (request_.IsObject()) owner_.on_delivery_(request_.key, *result);
    FinishCalls(result);
    // Erase the transfer in a later task, so that calls which are already posted get `result`
    // instead of fetching the bytes again.
    owner_.http_->Post([self = shared_from_this(), result = std::move(result)] {
      self->owner_.transfers_.erase(self->key_);
      self->FinishCalls(result);
    });
  }

  void CheckCalls() {
    if (is_stopped_) return;
    const auto& on_fetch_failed = owner_.context_.options().on_fetch_failed;
    for (const CallPointer& call : std::vector(calls_)) {
      const Status error = policy_.CheckCaller(call->start_time);
      if (error.ok()) continue;
      if (on_fetch_failed && request_.IsObject()) on_fetch_failed(std::get<ObjectRef>(key_), error);
      FailCall(call, error);
    }
  }

  void Stop() {
    is_stopped_ = true;
    owner_.scheduler_.Remove(*this);  // Measures the leading call, so it comes first.
    policy_.Stop();
  }

  PendingFetches& owner_;
  const Key key_;
  RoutePolicy policy_;
  const TransferRequest& request_ = policy_.request();
  std::vector<CallPointer> calls_;
  bool is_stopped_ = false;
};

void PendingFetches::Call::Promote(FetchPolicy policy) {
  PostIfPending([policy](Transfer& pending) { pending.Promote(policy.priority); });
}

void PendingFetches::Call::FailLater(const Status& error) {
  PostIfPending([this, error](Transfer& pending) { pending.FailCall(shared_from_this(), error); });
}

PendingFetches::PendingFetches(std::shared_ptr<HttpClient> http, const FetcherOptions& options,
                               SourceSelector& selector, FetchCounters& counters,
                               HintSender& hint_sender, DeliveryObserver on_delivery)
    : http_(std::move(http)),
      hint_sender_(hint_sender),
      on_delivery_(std::move(on_delivery)),
      context_{options, selector, counters, GetMonotonicTime, [this] { return GetLinkState(); }},
      scheduler_(*http_, kInitialWindowBytes, options.max_concurrent_fetches) {}

std::shared_ptr<FetchCall> PendingFetches::StartCall(TransferRequest request, FetchPolicy policy,
                                                     Callback callback) {
  auto call = std::make_shared<Call>();
  call->callback = std::move(callback);
  call->http = http_;
  const bool is_urgent = request.IsObject() && policy.priority == FetchPriority::kDemand;
  auto add_call = [this, call, request = std::move(request), policy]() mutable {
    AddCall(call, std::move(request), policy.priority);
  };
  if (!(is_urgent ? http_->Dispatch(std::move(add_call)) : http_->Post(std::move(add_call)))) {
    call->Finish(MakeFetcherStoppedError());
  }
  return call;
}

// May run inside StartCall, so it runs no callback.
void PendingFetches::AddCall(const CallPointer& call, TransferRequest request,
                             FetchPriority priority) {
  ByteRange range = request.range.value_or(ByteRange());
  if (!request.IsObject()) range.offset = ++serial_number_;
  const Key key{{request.key, request.max_bytes}, range.offset, range.size};
  std::shared_ptr<Transfer>& transfer = transfers_[key];
  if (transfer == nullptr && request.IsObject() && transfers_.size() > kMaxPendingFetches) {
    call->FailLater(ResourceExhaustedError("{} fetches are pending", kMaxPendingFetches));
  }
  if (transfer == nullptr) transfer = std::make_shared<Transfer>(*this, key, std::move(request));
  call->transfer = transfer;
  transfer->AddCall(call, priority);
  check_timer_.RunAfter(fetch_tuning::kCheckInterval);
}

void PendingFetches::CheckTransfers() {
  // A copy, because callbacks add and remove transfers.
  for (const auto& [key, transfer] : decltype(transfers_)(transfers_)) transfer->HandleTimer();
  if (!transfers_.empty()) check_timer_.RunAfter(fetch_tuning::kCheckInterval);
}

LinkState PendingFetches::GetLinkState() const {
  return {scheduler_.active_count() == 0, scheduler_.estimator().last_receive_time(),
          scheduler_.estimator().GetRecentBytesPerSecond(), scheduler_.GetMaxConnectionPause()};
}

void PendingFetches::CancelAll() {
  verifier_.WaitUntilIdle();
  for (const auto& [key, transfer] : std::exchange(transfers_, {})) {
    transfer->FinishCalls(MakeFetcherStoppedError());
  }
}

}  // namespace zenith
