// One download of an object by a proxy, queued on its link. Internal to MissCollapser.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "fetch/link_scheduler.h"
#include "format/object_part.h"
#include "proxy/fetch_route.h"
#include "proxy/fetch_window.h"

namespace zenith {

struct MissRequest {
  ObjectPart part;  // A wrong size of its object only costs time.
  FetchRoute route;
  FetchPriority priority = FetchPriority::kDemand;
  uint64_t flow_id = 0;  // The flows of one priority take turns on the link.
  // False for a request that a sibling has forwarded, so that proxies never wait in a cycle.
  bool may_forward = true;
};

// Each class has its own connections. A burst of catalogs would otherwise occupy those whose
// congestion windows fit a pack. The values are HttpClientRequest::connection_group.
enum class ObjectClass { kPack, kMetadata };

inline constexpr uint64_t kMetadataPaddingBytes = 64 * kKiB;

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
  // As the first object response states it, until a request for a range gets the whole object.
  std::optional<bool> accepts_ranges;
  // Until then, the upstream is taken to ignore the query of MakePartUrlPath.
  MonotonicTime range_list_retry_time;
  uint64_t unstored_sibling_bytes = 0;  // Have arrived, and wait for verification or the disk.
  LinkScheduler scheduler;
  std::array<FetchWindow, 2> windows{FetchWindow(GetWarmConnectionCount(ObjectClass::kPack)),
                                     FetchWindow(GetWarmConnectionCount(ObjectClass::kMetadata))};
};

// Destroying it cancels the request. For use on the HTTP client's thread only.
class ObjectFetch : public LinkTransfer {
 public:
  // Runs after the constructor has returned, and may destroy the fetch.
  using Callback = std::function<void(const std::string& source_url, StatusOr<HttpClientResponse>)>;

  ~ObjectFetch() override;

  virtual void Promote(FetchPriority priority, uint64_t flow_id) = 0;
  // Returns the link's throughput if this download, or the queue ahead of it, has advanced within
  // `period`. Otherwise returns 0.
  virtual double GetRecentBytesPerSecond(Duration period, MonotonicTime now) const = 0;
  // Call now and then. May start the download again at another source.
  virtual void Rebalance() {}
  bool HasStarted() const { return call_ != nullptr; }
  // The sibling or the upstream. It may change when the download starts.
  const std::string& source_url() const { return source_url_; }

 protected:
  ObjectFetch(std::shared_ptr<UpstreamLink> link, MissRequest request, Callback callback)
      : link_(std::move(link)), request_(std::move(request)), callback_(std::move(callback)) {}

  // Start may run inside this call, so only the constructor of a final class may make it.
  void Enqueue();
  // Cancels an earlier request of this fetch.
  void SendRequest(HttpClientRequest request);
  // Cancels the request, and soon calls the callback with `error`.
  void Fail(const Status& error);
  virtual void RecordResult(const StatusOr<HttpClientResponse>& result) = 0;

  void SetSourceUrl(std::string url) { source_url_ = std::move(url); }
  ObjectClass GetObjectClass() const;
  HttpCall* GetLeadingCall() const override { return call_.get(); }
  UpstreamLink& link() const { return *link_; }
  const MissRequest& request() const { return request_; }
  bool is_finished() const { return callback_ == nullptr; }

 private:
  // Returns a callback that finishes this fetch, unless that is destroyed or this is called again.
  HttpClient::Callback MakeResultHandler();

  const std::shared_ptr<UpstreamLink> link_;
  const MissRequest request_;
  std::string source_url_ =
      request_.route.IsSibling() ? request_.route.sibling_url : request_.route.upstream_url;
  Callback callback_;
  std::shared_ptr<ObjectFetch*> result_target_;
  std::shared_ptr<HttpCall> call_;
};

}  // namespace zenith
