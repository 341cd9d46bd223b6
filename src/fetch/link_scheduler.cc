#include "fetch/link_scheduler.h"

#include "base/buffer_pool.h"
#include "http/fetch_protocol.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kUpdateInterval{10};
// This many transfers may run even beyond the window, so that one slow connection neither idles the
// link nor blocks other readers.
constexpr size_t kMinDemandTransfers = 4;
constexpr size_t kMinSpeculativeTransfers = 2;
constexpr uint64_t kRequestOverheadBytes = 4 * kKiB;
constexpr milliseconds kMinIdleTime{250};

bool IsDemand(const LinkTransfer& transfer) {
  return transfer.priority() == FetchPriority::kDemand;
}

}  // namespace

LinkScheduler::LinkScheduler(HttpClient& http, uint64_t initial_window_bytes,
                             size_t max_active_transfers)
    : max_active_transfers_(max_active_transfers),
      estimator_(initial_window_bytes),
      update_timer_(http, [this] { Update(); }),
      deferred_update_(http, [this] { Update(); }) {}

void LinkScheduler::Add(LinkTransfer& transfer, FetchPriority priority, uint64_t flow_id,
                        uint64_t expected_bytes) {
  transfer.state_ = LinkTransfer::State::kQueued;
  transfer.priority_ = priority;
  transfer.expected_bytes_ = expected_bytes;
  transfer.is_large_ = expected_bytes > kMaxSmallTransferBytes;
  transfer.queue_position_ =
      GetQueue(transfer).Push(flow_id, expected_bytes + kRequestOverheadBytes, &transfer);
  ++queued_count_;
  if (IsDemand(transfer)) return Update();
  deferred_update_.RunAfter({});
}

bool LinkScheduler::Promote(LinkTransfer& transfer, FetchPriority priority, uint64_t flow_id) {
  if (priority >= transfer.priority_ || transfer.state_ == LinkTransfer::State::kRemoved) {
    return false;
  }
  if (transfer.state_ == LinkTransfer::State::kActive) {
    transfer.priority_ = priority;
    transfer.was_promoted_in_flight_ = true;
  } else {
    Remove(transfer);
    Add(transfer, priority, flow_id, transfer.expected_bytes_);
  }
  return true;
}

void LinkScheduler::Remove(LinkTransfer& transfer) {
  if (transfer.state_ == LinkTransfer::State::kActive) {
    MeasureTransfer(transfer, GetMonotonicTime());
    std::erase(active_transfers_, &transfer);
    deferred_update_.RunAfter({});
  } else if (transfer.state_ != LinkTransfer::State::kRemoved) {
    GetQueue(transfer).Erase(transfer.queue_position_);
    --queued_count_;
  }
  transfer.state_ = LinkTransfer::State::kRemoved;
}

Duration LinkScheduler::GetMaxConnectionPause() const {
  return (estimator_.IsSlow() ? 4 : 2) * kStallTime;
}

FairQueue<LinkTransfer*>& LinkScheduler::GetQueue(const LinkTransfer& transfer) {
  SizeClass& size_class = size_classes_[transfer.is_large_];
  return transfer.state_ == LinkTransfer::State::kDisplaced && IsDemand(transfer)
             ? size_class.displaced_demand
             : size_class.queues[static_cast<size_t>(transfer.priority_)];
}

void LinkScheduler::Update() {
  const MonotonicTime now = GetMonotonicTime();
  MeasureTransfers(now);
  SuspendExcessTransfers(now);
  for (SizeClass& size_class : size_classes_)
    StartQueuedTransfers(size_class.displaced_demand, now);
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    for (SizeClass& size_class : size_classes_)
      StartQueuedTransfers(size_class.queues[priority], now);
  }
  ControlCongestion(now);
  if (!active_transfers_.empty() || queued_count_ > 0) update_timer_.RunAfter(kUpdateInterval);
}

void LinkScheduler::MeasureTransfers(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (std::exchange(is_link_used_, false)) period_.duration = elapsed;
  if (std::exchange(is_response_in_progress_, false)) period_.busy_duration = period_.duration;
  for (LinkTransfer* transfer : active_transfers_) {
    MeasureTransfer(*transfer, now);
    // A small response arrives at once, so it shows a busy link only by being late.
    is_response_in_progress_ |=
        transfer->is_using_link_ &&
        (transfer->received_bytes_ > 0 ||
         now - transfer->progress_time_ > 2 * estimator_.round_trip_time() + kUpdateInterval);
  }
  estimator_.RecordPeriod(std::exchange(period_, {}), now);
}

void LinkScheduler::MeasureTransfer(LinkTransfer& transfer, MonotonicTime now) {
  if (!transfer.is_using_link_) transfer.use_time_ = now;
  const HttpCall* call = transfer.GetLeadingCall();
  if (call == nullptr) {
    transfer.is_using_link_ = false;
    return;
  }
  const HttpProgress& progress = call->GetProgress();
  if (progress.time_to_first_byte && !std::exchange(transfer.has_first_byte_, true)) {
    estimator_.RecordTimeToFirstByte(*progress.time_to_first_byte);
  }
  transfer.expected_bytes_ =
      progress.body_size.value_or(std::max(transfer.expected_bytes_, progress.body_bytes));
  const uint64_t previous_bytes = std::exchange(transfer.received_bytes_, progress.body_bytes);
  if (progress.body_bytes > previous_bytes) {
    const uint64_t new_bytes = progress.body_bytes - previous_bytes;
    period_.received_bytes += new_bytes;
    period_.delay_byte_seconds +=
        static_cast<double>(new_bytes) * ToSeconds(now - transfer.use_time_);
    transfer.progress_time_ = now;
    transfer.is_using_link_ = progress.body_bytes != progress.body_size;
    return;
  }
  // A request that a server holds must not keep others from an idle link.
  const bool has_only_interim_response =
      progress.time_to_first_byte && !progress.body_size && progress.body_bytes == 0;
  const Duration idle_time =
      now - std::max(transfer.progress_time_, estimator_.last_receive_time());
  const bool is_overdue = !transfer.is_large_ && now - transfer.progress_time_ > kStallTime;
  if (has_only_interim_response || is_overdue ||
      idle_time > kMinIdleTime + 3 * estimator_.round_trip_time()) {
    transfer.is_using_link_ = false;
  }
}

// Also recomputes the loads. An excess arises when the link turns out slower than expected.
void LinkScheduler::SuspendExcessTransfers(MonotonicTime now) {
  for (SizeClass& size_class : size_classes_) {
    size_class.demand_load = size_class.total_load = {};
    if (!size_class.queues.front().empty()) demand_time_ = now;
  }
  const bool is_saturated = estimator_.IsBottleneck(now);
  for (const bool is_demand : {true, false}) {
    std::erase_if(active_transfers_, [&](LinkTransfer* transfer) {
      if (IsDemand(*transfer) != is_demand || !transfer->is_using_link_) return false;
      const bool is_preempted = !is_demand && IsSpeculationBlocked(now);
      if (!is_preempted && (!is_saturated || FitsWindow(*transfer, 2))) {
        AddLoad(*transfer, now);
        return false;
      }
      if (is_preempted) preemption_time_ = now;
      RequeueTransfer(*transfer, LinkTransfer::State::kQueued);
      transfer->SetSuspended(true);
      return true;
    });
  }
}

void LinkScheduler::StartQueuedTransfers(FairQueue<LinkTransfer*>& queue, MonotonicTime now) {
  while (!queue.empty()) {
    LinkTransfer& transfer = *queue.front();
    const size_t reserved_count = IsDemand(transfer) ? 0 : max_active_transfers_ / 4;
    if (!FitsWindow(transfer, 1) || (!IsDemand(transfer) && IsSpeculationBlocked(now))) return;
    const bool may_displace = IsDemand(transfer) && transfer.state_ == LinkTransfer::State::kQueued;
    if (active_transfers_.size() + reserved_count >= max_active_transfers_ &&
        !(may_displace && DisplaceStalledTransfer())) {
      return;
    }
    if (const MonotonicTime start_time =
            transfer.has_started_ ? now : transfer.GetEarliestStartTime();
        start_time > now) {
      return update_timer_.RunAfter(std::min<Duration>(start_time - now, kUpdateInterval));
    }
    queue.PopFront();
    --queued_count_;
    active_transfers_.push_back(&transfer);
    transfer.state_ = LinkTransfer::State::kActive;
    transfer.is_using_link_ = true;
    transfer.progress_time_ = transfer.use_time_ = now;
    AddLoad(transfer, now);
    std::exchange(transfer.has_started_, true) ? transfer.SetSuspended(false) : transfer.Start();
  }
}

// The older half keep their slots, so a server whose first byte is late still gets time to answer.
bool LinkScheduler::DisplaceStalledTransfer() {
  for (size_t count = active_transfers_.size(); count > max_active_transfers_ / 2; --count) {
    LinkTransfer& transfer = *active_transfers_[count - 1];
    if (!transfer.SuspendIfStalled()) continue;
    std::erase(active_transfers_, &transfer);
    RequeueTransfer(transfer, LinkTransfer::State::kDisplaced);
    return true;
  }
  return false;
}

void LinkScheduler::RequeueTransfer(LinkTransfer& transfer, LinkTransfer::State state) {
  transfer.state_ = state;
  transfer.queue_position_ = GetQueue(transfer).PushFront(&transfer);
  ++queued_count_;
}

bool LinkScheduler::FitsWindow(const LinkTransfer& transfer, uint64_t window_count) const {
  const SizeClass& size_class = size_classes_[transfer.is_large_];
  const Load& load = IsDemand(transfer) ? size_class.demand_load : size_class.total_load;
  if (!(IsDemand(transfer) && transfer.is_large_) && window_count == 1 && estimator_.IsSlow()) {
    // Start `transfer` only when the outstanding bytes will have arrived within `lead_time`. An
    // earlier response would come as a burst, which congestion control does not restrain.
    const Duration lead_time = estimator_.round_trip_time() + kUpdateInterval;
    return static_cast<double>(load.outstanding_bytes) <=
           estimator_.bytes_per_second() * ToSeconds(lead_time);
  }
  const size_t min_count = IsDemand(transfer) ? kMinDemandTransfers : kMinSpeculativeTransfers;
  // Suspending a transfer would not free its buffer, so memory only keeps transfers from starting.
  const uint64_t free_bytes = window_count == 1 ? CountFreeResponseBytes() : UINT64_MAX;
  return load.transfer_count < window_count * min_count ||
         load.outstanding_bytes < window_count * std::min(estimator_.GetWindowBytes(), free_bytes);
}

void LinkScheduler::AddLoad(const LinkTransfer& transfer, MonotonicTime now) {
  const uint64_t remaining_bytes = transfer.expected_bytes_ - transfer.received_bytes_;
  const auto add_to = [&](Load& load) {
    ++load.transfer_count;
    load.outstanding_bytes += remaining_bytes + kRequestOverheadBytes;
  };
  is_link_used_ = true;
  add_to(size_classes_[transfer.is_large_].total_load);
  if (!IsDemand(transfer)) return;
  add_to(size_classes_[transfer.is_large_].demand_load);
  if (!transfer.was_promoted_in_flight_) demand_time_ = now;
}

// On a slow link, preempting speculation costs a reader `cost`: the bytes in flight, perhaps a
// retransmission timeout, and a new connection. So speculation stays blocked for 20 times `cost`
// after a preemption, unless the readers pause.
bool LinkScheduler::IsSpeculationBlocked(MonotonicTime now) const {
  if (!estimator_.IsSlow()) return false;
  const Duration cost = kMinIdleTime + 3 * estimator_.round_trip_time();
  return demand_time_ == now ||
         (now - preemption_time_ < 20 * cost && now - demand_time_ < 4 * cost);
}

// Divides the rate limit equally, whatever the priority, because a sender that has adapted to a low
// rate would keep it after a promotion.
void LinkScheduler::ControlCongestion(MonotonicTime now) {
  if (now - control_time_ < kUpdateInterval) return;
  control_time_ = now;
  const auto sharing_count =
      static_cast<double>(std::max<size_t>(size_classes_.back().total_load.transfer_count, 1));
  const double share = estimator_.GetRateLimit(now).value_or(0) / sharing_count;
  for (const LinkTransfer* transfer : active_transfers_) {
    HttpCall* call = transfer->GetLeadingCall();
    if (call == nullptr || !transfer->is_using_link_) continue;
    if (transfer->received_bytes_ > 0) period_.has_loss |= call->CheckPacketLoss();
    call->LimitReceiveRate(transfer->is_large_ ? share : 0);
  }
}

}  // namespace zenith
