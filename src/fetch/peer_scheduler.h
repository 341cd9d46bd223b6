// Assigns fetches to peers and to the proxies. journal/peer-sets.md has the measurements.
#pragma once

#include <list>

#include "fetch/peer_set.h"
#include "fetch/peer_transfer.h"
#include "fetch/response_verifier.h"

namespace zenith {

// Carries out the decisions of PeerPolicy. A late request is hedged at another source. Speculative
// fetches queue behind a window per source, and are assigned only when they leave the queue.
//
// Runs on the thread of `http`, except where noted.
class PeerScheduler {
 public:
  PeerScheduler(std::shared_ptr<HttpClient> http, Fetcher& proxies);

  PeerSet& peer_set() { return peer_set_; }

  // As Fetcher::FetchBlocks. Without usable peers it only calls `proxies`. Thread-safe.
  std::shared_ptr<FetchCall> StartFetch(const ObjectRef& object, std::vector<BlockRange> blocks,
                                        FetchPolicy policy, Fetcher::BytesCallback callback);

  // Fails every fetch with kCancelled. Call it after `http` has stopped, from any thread.
  void CancelAll();

 private:
  struct Fetch;
  struct Request;
  using FetchPointer = std::shared_ptr<Fetch>;
  using RequestPointer = std::shared_ptr<Request>;

  void AssignFetches();
  void HedgeIfLate(const FetchPointer& fetch, MonotonicTime now);

  void RequestFromPeer(const FetchPointer& fetch, const PeerPointer& peer);
  void HandlePeerResponse(const FetchPointer& fetch, const RequestPointer& request,
                          StatusOr<HttpClientResponse> response);
  void AcceptPeerBlocks(const FetchPointer& fetch, const RequestPointer& request,
                        std::span<const BlockRange> blocks, StatusOr<HttpClientResponse> response);
  void RequestFromProxies(const FetchPointer& fetch);
  void HandleProxyResult(const FetchPointer& fetch, const RequestPointer& request,
                         const StatusOr<FetchedBytes>& result);
  void EndRequest(const FetchPointer& fetch, const RequestPointer& request);

  const std::shared_ptr<HttpClient> http_;
  Fetcher& proxies_;
  LoopTimer assignment_timer_{*http_, [this] { AssignFetches(); }};
  LoopTimer hedge_timer_{*http_, [this] { AssignFetches(); }};
  PeerSet peer_set_{*http_, [this] { assignment_timer_.RunAfter({}); }};
  std::atomic<size_t> fetch_count_ = 0;
  std::list<FetchPointer> fetches_;  // The oldest first.
  PeerPolicy policy_;
  MonotonicTime peer_delivery_time_;
  ResponseVerifier verifier_{*http_, 4};
};

}  // namespace zenith
