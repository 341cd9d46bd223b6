#include "proxy/testing/simulated_site.h"

#include "proxy/testing/simulated_worker.h"

namespace zenith::simulation {
namespace {

// A 1,500-byte segment carries 1,448 bytes of data and occupies 1,538 on an Ethernet link.
constexpr double kWireBitsPerByte = 8.0 * 1538 / 1448;
// The claims of a proxy's threads share one lock, which each holds for about this long.
constexpr Duration kTrackerTime = std::chrono::microseconds(20);
// A small message waits no longer than a link's queue is.
constexpr Duration kMaxQueueTime = std::chrono::milliseconds(20);
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
constexpr Duration kMaxHoldTime = std::chrono::seconds(3);
constexpr Duration kMaxStormTime = std::chrono::seconds(120);

}  // namespace

Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

MonotonicTime Link::Reserve(uint64_t size, MonotonicTime now) {
  return idle_time = std::max(idle_time, now) +
                     ToDuration(static_cast<double>(size) * kWireBitsPerByte / (mbit * 1e6));
}

SimulatedSite::SimulatedSite(const StormOptions& options)
    : options_(options),
      latency_(ToDuration(options.round_trip_ms / 2000)),
      uplinks_(options.worker_count / options.rack_size + 1,
               {options.worker_mbit * options.rack_size / options.rack_oversubscription}),
      downlinks_(uplinks_),
      is_block_needed_(CountPacks(options) * kBlocksPerPack),
      block_send_times_(is_block_needed_.size()),
      running_count_(options.worker_count) {
  for (int index = 0; index < options.proxy_count; ++index)
    proxies_.emplace_back(options_, random_());
  for (int index = 0; index < options.worker_count; ++index) {
    const double arrival_s = options.arrival_window_s * static_cast<double>(random_()) / UINT32_MAX;
    workers_.push_back(
        std::make_unique<SimulatedWorker>(*this, index, now_ + ToDuration(arrival_s), random_()));
  }
}

SimulatedSite::~SimulatedSite() = default;

StormResult SimulatedSite::Run() {
  const MonotonicTime end_time = now_ + ToDuration(options_.arrival_window_s) + kMaxStormTime;
  Schedule(now_ + ToDuration(options_.fault_time_s), [this] { ApplyFault(); });
  while (running_count_ > 0 && !events_.empty() && now_ < end_time) {
    now_ = events_.top().time;
    const std::function<void()> task = std::move(events_.top().task);
    events_.pop();
    task();
  }
  for (const auto& worker : workers_) {
    if (!worker->has_failed()) result_.start_times_s.push_back(worker->start_time_s());
  }
  std::ranges::sort(result_.start_times_s);
  return result_;
}

void SimulatedSite::ApplyFault() {
  const Fault fault = options_.fault;
  proxies_.front().has_failed = fault == Fault::kKillProxy || fault == Fault::kPauseProxy;
  if (fault != Fault::kKillWorkers && fault != Fault::kPauseWorkers) return;
  for (size_t index = 0; index < workers_.size(); index += 5) workers_[index]->Fail();
}

void SimulatedSite::Schedule(MonotonicTime time, std::function<void()> task) {
  events_.push({time, event_count_++, std::move(task)});
}

void SimulatedSite::SendToTracker(SimulatedProxy& proxy, std::function<void()> task) {
  proxy.tracker_idle_time = std::max(proxy.tracker_idle_time, now_ + latency_) + kTrackerTime;
  Schedule(proxy.tracker_idle_time, std::move(task));
}

void SimulatedSite::SendFromProxy(SimulatedProxy& proxy, uint64_t size,
                                  std::function<void()> task) {
  result_.message_bytes += static_cast<double>(size);
  const MonotonicTime time = std::min(proxy.link.Reserve(size, now_), now_ + kMaxQueueTime);
  Schedule(time + latency_ + DrawLossDelay(proxy), std::move(task));
}

Duration SimulatedSite::DrawLossDelay(const SimulatedProxy& proxy) {
  Duration delay{0};
  while (proxy.response_count > 1 &&
         static_cast<double>(random_()) < options_.proxy_loss_fraction * UINT32_MAX)
    delay = 2 * delay + kRetransmissionTimeout;
  return delay;
}

MonotonicTime SimulatedSite::SendBlocks(Link& source, int source_rack, SimulatedWorker& worker,
                                        uint64_t size) {
  MonotonicTime end_time =
      std::max(source.Reserve(size, now_), worker.downlink().Reserve(size, now_));
  (source_rack < 0 ? result_.proxy_bytes : result_.peer_bytes) += static_cast<double>(size);
  if (source_rack != worker.rack())
    end_time = std::max(end_time, downlinks_[worker.rack()].Reserve(size, now_));
  if (source_rack != worker.rack() && source_rack >= 0) {
    end_time = std::max(end_time, uplinks_[source_rack].Reserve(size, now_));
    result_.far_peer_bytes += static_cast<double>(size);
  }
  return end_time + latency_;
}

bool SimulatedSite::ShouldHoldRequest(ObjectKey pack, std::span<const BlockRange> blocks,
                                      Duration held_time) {
  const auto send_times =
      std::span(block_send_times_).subspan(GetBlockIndex(pack, blocks.front()), blocks.size());
  const auto is_recent = [&](MonotonicTime time) { return now_ - time < kMaxHoldTime; };
  if (held_time < kMaxHoldTime &&
      2 * std::ranges::count_if(send_times, is_recent) > std::ssize(blocks))
    return true;
  std::ranges::fill(send_times, now_);
  return false;
}

void SimulatedSite::RecordNeed(ObjectKey pack, std::span<const BlockRange> blocks) {
  for (const BlockRange& block : blocks) {
    result_.needed_bytes += kBlockBytes;
    if (!is_block_needed_[GetBlockIndex(pack, block)]) result_.distinct_bytes += kBlockBytes;
    is_block_needed_[GetBlockIndex(pack, block)] = true;
  }
}

void SimulatedSite::ChangeProxyRequestCount(int change) {
  proxy_request_count_ += change;
  result_.max_proxy_request_count =
      std::max<size_t>(result_.max_proxy_request_count, proxy_request_count_);
}

StormResult SimulateStorm(const StormOptions& options) { return SimulatedSite(options).Run(); }

}  // namespace zenith::simulation
