// One fetch of a run of blocks from peers.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "fetch/fetcher.h"
#include "fetch/peer_affinity.h"
#include "fetch/peer_health.h"
#include "fetch/peer_server.h"
#include "http/client.h"

namespace zenith {

struct PeerContext {
  Fetcher& fallback;
  HttpClient& http;
  PeerServer& server;
  PeerHealth& health;
  PeerAffinity& affinity;
};

// Asks the peer that PeerAffinity remembers, if any. While blocks are missing, it then announces
// the run to the proxy that owns its pack, asks the peers named in the answer one after another,
// and finally uses the fallback. Every block is verified, and peers cost it at most kMaxPeerTime.
// Keeps itself alive until its callback has run; its steps never overlap.
class PeerTransfer final : public FetchCall, public std::enable_shared_from_this<PeerTransfer> {
 public:
  static constexpr std::chrono::milliseconds kMaxPeerTime{5'000};

  PeerTransfer(PeerContext context, const ObjectRef& object, std::vector<BlockRange> blocks,
               FetchPolicy policy, Fetcher::BytesCallback callback);

  void Start();
  void Promote(FetchPolicy policy) override;
  // Takes effect at the fallback. Until then, other workers may be waiting for these blocks.
  void Cancel() override;

 private:
  void StartAnnouncing();
  void Announce();
  void HandleAnnouncement(const StatusOr<HttpClientResponse>& response);
  void RequestFromNextPeer();
  void SendPeerRequest(Duration timeout);
  void HandlePeerResponse(StatusOr<HttpClientResponse> response, Duration elapsed);
  Status AcceptBlocks(HttpClientResponse response);
  void FetchRemainder();
  void Finish(const StatusOr<FetchedBytes>& result);
  void FinishWithCollectedBytes();
  bool IsWholeObject() const { return range_.size == object_.size; }

  const PeerContext context_;
  const ObjectRef object_;
  const std::vector<BlockRange> blocks_;
  const ByteRange range_;
  const Fetcher::BytesCallback callback_;

  std::mutex mutex_;  // Guards the next three members.
  FetchPolicy policy_;
  bool is_cancelled_ = false;
  std::weak_ptr<FetchCall> fallback_call_;

  std::shared_ptr<PeerServer::Download> download_;
  MonotonicTime deadline_;                       // Of the announcement, and then of the peers.
  Duration remaining_peer_time_ = kMaxPeerTime;  // For the peers that the proxy names.
  bool is_announced_ = false;
  uint64_t sequence_number_ = 0;  // With 0, a peer waits for none of its downloads.
  std::deque<std::string> peer_addresses_;
  std::vector<BlockRange> missing_blocks_;
  std::string bytes_;  // Of `range_`, once any block has arrived.
};

}  // namespace zenith
