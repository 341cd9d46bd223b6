// The transfers of one Fetcher and the calls that wait for them. Internal to the fetch library.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fetch/hint_sender.h"
#include "fetch/link_scheduler.h"
#include "fetch/proxy_monitor.h"

namespace zenith {

struct TransferResult {
  SharedBytes body;             // Verified, if the transfer is of an object.
  HttpClientResponse response;  // Without its body.
  Route route;
  std::optional<ByteRange> range;  // Unset if `body` is the whole object.
};

// Does the I/O that each transfer's RoutePolicy decides on. Calls for the same bytes of an object
// share one transfer. The public methods are thread-safe; the state belongs to the network thread.
class PendingFetches {
 public:
  using Callback = std::function<void(const StatusOr<TransferResult>&)>;
  using DeliveryObserver = std::function<void(const Hash&, const TransferResult&)>;

  // `on_delivery` runs once for each verified result. The references must outlive this object.
  PendingFetches(std::shared_ptr<HttpClient> http, const FetcherOptions& options,
                 SourceSelector& selector, FetchCounters& counters, HintSender& hint_sender,
                 DeliveryObserver on_delivery);

  // `callback` runs exactly once: on the network thread, or else with kCancelled.
  std::shared_ptr<FetchCall> StartCall(TransferRequest request, FetchPolicy policy,
                                       Callback callback);

  // Runs the remaining callbacks with kCancelled. Call after the HTTP client has stopped.
  void CancelAll();

  bool IsLinkSlow() const { return scheduler_.estimator().IsSlow(); }
  uint64_t worker_id() const { return context_.worker_id(); }

 private:
  struct Call;
  class Transfer;
  using CallPointer = std::shared_ptr<Call>;
  // The object, and the offset and size of the range, which are 0 for the whole object. A transfer
  // of another kind is not shared: its offset is a serial number.
  using Key = std::tuple<ObjectRef, uint64_t, uint64_t>;

  void AddCall(const CallPointer& call, TransferRequest request, FetchPriority priority);
  void CheckTransfers();
  LinkState GetLinkState() const;

  const std::shared_ptr<HttpClient> http_;
  HintSender& hint_sender_;
  const DeliveryObserver on_delivery_;
  RouteContext context_;
  LinkScheduler scheduler_;
  ResponseVerifier verifier_{*http_, 8};
  ProxyMonitor proxy_monitor_{*http_, context_, verifier_};
  LoopTimer check_timer_{*http_, [this] { CheckTransfers(); }};
  absl::flat_hash_map<Key, std::shared_ptr<Transfer>> transfers_;
  uint64_t serial_number_ = 0;
};

inline Status MakeFetcherStoppedError() { return CancelledError("the fetcher has stopped"); }

}  // namespace zenith
