// The object fetches of one Fetcher and the calls that wait for them. Internal to the fetch
// library.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fetch/fetcher.h"
#include "fetch/transfer.h"

namespace zenith {

// Calls for the same bytes share one transfer, and each has its own timeout. Except where noted,
// for use on the network thread only.
class PendingFetches {
 public:
  // `on_delivery` runs for each verified response. `http` is that of `context`.
  PendingFetches(TransferContext& context, std::shared_ptr<HttpClient> http,
                 std::function<void(const Hash&, const HttpClientResponse&)> on_delivery);

  // Empty `blocks` mean the whole object. Thread-safe.
  std::shared_ptr<FetchCall> StartCall(const ObjectRef& object, std::vector<BlockRange> blocks,
                                       FetchPolicy policy, Fetcher::BytesCallback callback);

  // Runs the remaining callbacks with kCancelled. Call after the HTTP client has stopped.
  void CancelAll();

 private:
  class Call;
  using CallPointer = std::shared_ptr<Call>;
  // The object, and the offset and size of the range; both are 0 for the whole object.
  using Key = std::tuple<ObjectRef, uint64_t, uint64_t>;

  struct Fetch {
    std::shared_ptr<Transfer> transfer;
    std::vector<CallPointer> calls;
  };

  void AddCall(const CallPointer& call);
  void PromoteFetch(const Call& call);
  // Ends the fetch too if no other call waits for it.
  void FailCall(const CallPointer& call, const Status& error);
  void FinishFetch(const Key& key, StatusOr<TransferResult> result);
  void CheckTimeouts();
  bool HasTimedOut(const Call& call, const Transfer& transfer, MonotonicTime now);

  TransferContext& context_;
  const std::shared_ptr<HttpClient> http_;
  const std::function<void(const Hash&, const HttpClientResponse&)> on_delivery_;
  LoopTimer timeout_timer_;
  absl::flat_hash_map<Key, Fetch> fetches_;
  // When a call has timed out, unless an object has arrived since. Calls that start soon after fail
  // sooner, because the kernel repeats a failed read and a program often tries further files.
  std::optional<MonotonicTime> outage_start_time_;
};

inline Status MakeFetcherStoppedError() { return CancelledError("the fetcher has stopped"); }

}  // namespace zenith
