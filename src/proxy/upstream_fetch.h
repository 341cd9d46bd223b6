// One download of an object from one upstream or sibling. Internal to MissCollapser.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "fetch/link_scheduler.h"
#include "format/object_ref.h"
#include "http/cache_bypass.h"
#include "proxy/fetch_window.h"

namespace zenith {

// The source from which a request expects its object.
struct FetchRoute {
  std::string upstream_url;
  std::string sibling_url;  // If set, that proxy is asked first.
  CacheBypass cache_bypass = CacheBypass::kNone;

  bool operator==(const FetchRoute&) const = default;
};

// Each class has its own connections. A burst of catalogs would otherwise occupy those whose
// congestion windows fit a pack. The values are HttpClientRequest::connection_group.
enum class ObjectClass { kPack, kMetadata };

// The number of connections that the proxy keeps open to each distant upstream.
constexpr int GetWarmConnectionCount(ObjectClass object_class) {
  return object_class == ObjectClass::kPack ? 12 : 32;
}

// The path to one upstream or sibling. A failing source cannot use up another's window.
struct UpstreamLink {
  explicit UpstreamLink(HttpClient& client)
      : client(client),
        scheduler(client, FetchWindow::kInitialBytes, 2 * FetchWindow::kMaxFetches) {}

  HttpClient& client;
  LinkScheduler scheduler;
  std::array<FetchWindow, 2> windows{FetchWindow(GetWarmConnectionCount(ObjectClass::kPack)),
                                     FetchWindow(GetWarmConnectionCount(ObjectClass::kMetadata))};
};

// Destroying it cancels the request and frees its part of the window. For use on the HTTP client's
// thread only.
class UpstreamFetch final : public LinkTransfer {
 public:
  using Callback = std::function<void(StatusOr<HttpClientResponse>)>;

  // Queues the download. `object.size` is an estimate. `callback` runs later, and may destroy this.
  UpstreamFetch(std::shared_ptr<UpstreamLink> link, const ObjectRef& object, FetchRoute route,
                FetchPriority priority, uint64_t flow_id, Callback callback);
  ~UpstreamFetch() override;

  void Promote(FetchPriority priority, uint64_t flow_id);

  // Returns the link's throughput if this download, or the queue ahead of it, has advanced within
  // `period`. Otherwise returns 0.
  double GetRecentBytesPerSecond(Duration period, MonotonicTime now) const;

 private:
  MonotonicTime GetEarliestStartTime() const override;
  void Start() override;
  void SetSuspended(bool is_suspended) override;
  HttpCall* GetLeadingCall() const override { return call_.get(); }
  void HandleResult(StatusOr<HttpClientResponse> result);
  void ReleaseWindow();

  const std::shared_ptr<UpstreamLink> link_;
  const ObjectRef object_;
  const FetchRoute route_;
  const ObjectClass object_class_;
  FetchWindow& window_;
  const MonotonicTime creation_time_ = GetMonotonicTime();
  const std::shared_ptr<Callback> callback_;   // The request refers to it weakly.
  MonotonicTime queue_time_ = creation_time_;  // When it got its present priority.
  MonotonicTime start_time_;                   // Of the start or the last resumption.
  std::optional<FetchWindow::Fetch> reservation_;
  std::shared_ptr<HttpCall> call_;
  bool is_running_ = false;
  bool is_received_ = false;
};

}  // namespace zenith
