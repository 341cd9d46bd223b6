// Performs the I/O that PeerScheduler asks for.
#pragma once

#include "fetch/loop_timer.h"
#include "fetch/peer_scheduler.h"
#include "fetch/peer_server.h"
#include "fetch/response_verifier.h"
#include "fetch/tracker_client.h"

namespace zenith {

// Every verified response is offered to peers at once, even if its fetch needs further blocks.
// Runs on the thread of `http`, except where noted.
class PeerClient final : private PeerNetwork {
 public:
  PeerClient(std::shared_ptr<HttpClient> http, Fetcher& proxies, PeerServer& server,
             std::string_view rack);

  // As Fetcher::FetchBlocks. Thread-safe.
  std::shared_ptr<FetchCall> StartFetch(const ObjectRef& object, std::vector<BlockRange> blocks,
                                        FetchPolicy policy, Fetcher::BytesCallback callback);

  // Thread-safe.
  bool AreProxiesSaturated() const { return GetMonotonicTime() < saturation_end_time_.load(); }

  // Fails every fetch with kCancelled. Call it after `http` has stopped, from any thread.
  void CancelAll();

 private:
  struct Fetch;
  using FetchPointer = std::shared_ptr<Fetch>;

  void RequestBlocks(const ScheduledFetchPointer& fetch,
                     const BlockRequestPointer& request) override;
  void WithdrawRequest(const ScheduledFetchPointer& fetch,
                       const BlockRequestPointer& request) override;
  void RequestInventory(const PeerPointer& peer, bool is_long_poll) override;
  void SendClaim(Claim claim) override;
  void FailFetch(const ScheduledFetchPointer& fetch) override;
  bool AreProxiesMissing(MonotonicTime now) const override;

  void Advance();
  void AddPeers(std::span<const Introduction> peers);
  // Returns true if the response has status 200.
  bool CheckResponse(const Peer& peer, const StatusOr<HttpClientResponse>& response);
  void RecordFailure(const Peer& peer, const Status& error);
  void HandlePeerResponse(const FetchPointer& fetch, const BlockRequestPointer& request,
                          StatusOr<HttpClientResponse> response);
  void HandleProxyResult(const FetchPointer& fetch, const BlockRequestPointer& request,
                         const StatusOr<FetchedBytes>& result);
  void RecordProxyDelivery(uint64_t size);
  // `bytes` is the verified concatenation of `blocks`.
  void EndRequest(const FetchPointer& fetch, const BlockRequestPointer& request,
                  std::span<const BlockRange> blocks, const SharedBytes& bytes);

  const std::shared_ptr<HttpClient> http_;
  Fetcher& proxies_;
  PeerServer& server_;
  TrackerClient trackers_;
  PeerScheduler scheduler_{this, std::random_device()()};
  LoopTimer event_timer_{*http_, [this] { Advance(); }};
  LoopTimer periodic_timer_{*http_, [this] { Advance(); }};
  MonotonicTime miss_time_;
  // Decaying sums of the proxies' responses: all, and those that have waited for the WAN.
  double proxy_bytes_ = 0;
  double missed_bytes_ = 0;
  std::atomic<MonotonicTime> saturation_end_time_;
  std::atomic<size_t> fetch_count_ = 0;
  ResponseVerifier verifier_{*http_, 4};
};

}  // namespace zenith
