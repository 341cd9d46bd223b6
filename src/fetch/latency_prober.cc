#include "fetch/latency_prober.h"

#include <algorithm>

#include "format/manifest.h"
#include "http/protocol.h"

namespace zenith {
namespace {

constexpr std::chrono::minutes kProbeInterval{10};
constexpr std::chrono::seconds kRetryInterval{20};
constexpr std::chrono::seconds kMaxWaitTime{1};
constexpr int kSampleCount = 3;  // Some include the cache's handshake with the replica.

}  // namespace

void LatencyProber::RunAfterProbing(Route route, std::function<void()> task) {
  if (const MonotonicTime now = GetMonotonicTime(); now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    for (const int replica : selector_.ListReplicasInUse()) {
      SendProbe({route.proxy, replica}, kSampleCount, Duration::max());
    }
    http_.Schedule(kMaxWaitTime, [this] { RunWaitingTasks(0); });
  }
  if (has_result_) return task();
  waiting_tasks_.emplace_back(route.replica, std::move(task));
}

void LatencyProber::SendProbe(Route route, int remaining_count, Duration lowest_latency) {
  HttpClientRequest request = MakeRouteRequest(selector_, route, kManifestUrlPath);
  request.max_response_bytes = kMaxManifestBytes;
  request.total_timeout = fetch_tuning::kProbeTimeout;
  ApplyCacheBypass(CacheBypass::kUniqueUrl, request);
  request.headers.Set("Cache-Control", "no-cache, no-store");
  http_.Start(std::move(request), [=, this](const StatusOr<HttpClientResponse>& response) {
    if (!response.ok() || response->status != 200) {
      next_probe_time_ = std::min(next_probe_time_, GetMonotonicTime() + kRetryInterval);
      return;
    }
    const Duration latency = std::min<Duration>(lowest_latency, response->time_to_first_byte);
    selector_.ReportReplicaLatency(route.replica, latency);
    if (remaining_count > 1) SendProbe(route, remaining_count - 1, latency);
    RunWaitingTasks(route.replica);
  });
}

// A mount takes its first objects from the replica whose manifest it sees first.
void LatencyProber::RunWaitingTasks(int nearest_replica) {
  has_result_ = true;
  auto tasks = std::exchange(waiting_tasks_, {});
  std::stable_partition(tasks.begin(), tasks.end(),
                        [&](const auto& task) { return task.first == nearest_replica; });
  for (const auto& [replica, task] : tasks) task();
}

}  // namespace zenith
