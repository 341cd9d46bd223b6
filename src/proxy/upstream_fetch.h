// One download of an object from one upstream. Internal to MissCollapser.
#pragma once

#include "proxy/object_fetch.h"
#include "proxy/upstream_balancer.h"

namespace zenith {

// Destroying it cancels the request and frees its part of the window. For use on the HTTP client's
// thread only.
class UpstreamFetch final : public ObjectFetch {
 public:
  UpstreamFetch(std::shared_ptr<UpstreamLink> link, UpstreamBalancer& balancer, MissRequest request,
                Callback callback);
  ~UpstreamFetch() override;

  void Promote(FetchPriority priority, uint64_t flow_id) override;
  double GetRecentBytesPerSecond(Duration period, MonotonicTime now) const override;
  void Rebalance() override;

 private:
  void SendRequestTo(UpstreamBalancer::Choice choice);
  MonotonicTime GetEarliestStartTime() const override;
  void Start() override;
  void SetSuspended(bool is_suspended) override;
  void RecordResult(const StatusOr<HttpClientResponse>& result) override;
  void RecordRangeSupport(const HttpClientResponse& response);
  void ReleaseWindow();

  UpstreamBalancer& balancer_;
  FetchWindow& window_;
  uint64_t outstanding_bytes_ = 0;  // As `balancer_` knows them.
  Duration extra_latency_{0};
  const MonotonicTime creation_time_ = GetMonotonicTime();
  MonotonicTime queue_time_ = creation_time_;  // When it got its present priority.
  MonotonicTime start_time_;                   // Of the start or the last resumption.
  std::optional<FetchWindow::Fetch> reservation_;
  bool is_running_ = false;
  bool was_rebalanced_ = false;
};

}  // namespace zenith
