// One download of an object from one sibling. Internal to MissCollapser.
#pragma once

#include "proxy/object_fetch.h"
#include "proxy/siblings/sibling_set.h"

namespace zenith {

// Fails within kSiblingStallTimeout of the sibling's last progress, and tells `siblings` why.
class SiblingFetch final : public ObjectFetch {
 public:
  SiblingFetch(std::shared_ptr<UpstreamLink> link, SiblingSet& siblings, MissRequest request,
               Callback callback);

  ~SiblingFetch() override;

  void Promote(FetchPriority priority, uint64_t flow_id) override;
  double GetRecentBytesPerSecond(Duration period, MonotonicTime now) const override;

 private:
  MonotonicTime GetEarliestStartTime() const override;
  void Start() override;
  void SetSuspended(bool is_suspended) override;
  void RecordResult(const StatusOr<HttpClientResponse>& result) override;
  void HandleProgressReport(const HttpHeaders& headers);

  SiblingSet& siblings_;
  uint64_t received_bytes_ = 0;
  uint64_t flow_id_;
  // Of the sibling's upstream, for a forwarded request.
  std::optional<uint64_t> reported_bytes_per_second_;
  MonotonicTime progress_time_;
  const std::shared_ptr<SiblingFetch*> report_target_ = std::make_shared<SiblingFetch*>(this);
};

}  // namespace zenith
