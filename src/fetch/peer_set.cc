#include "fetch/peer_set.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"

namespace zenith {
namespace {

using fetch_tuning::kMaxPeers;
using fetch_tuning::kPeerExpiryTime;
using fetch_tuning::kPeerFailureLifetime;
using fetch_tuning::kPeerReplacementTime;

}  // namespace

void PeerSet::AddPeer(const std::string& address) {
  const MonotonicTime now = GetMonotonicTime();
  const std::optional<MonotonicTime> failure_time = failure_times_.Find(address);
  if ((failure_time && now - *failure_time < kPeerFailureLifetime) ||
      std::ranges::count(peers_, address, &Peer::address) > 0) {
    return;
  }
  if (peers_.size() == kMaxPeers) {
    const PeerPointer least_useful = std::ranges::min(peers_, {}, &Peer::use_time);
    if (now - least_useful->use_time < kPeerReplacementTime) return;
    RemovePeer(*least_useful);
  }
  peers_.push_back(std::make_shared<Peer>(Peer{.address = address, .use_time = now}));
  RefreshInventory(peers_.back());
  expiry_timer_.RunAfter(kPeerExpiryTime);
}

void PeerSet::RemovePeer(Peer& peer) {
  if (peer.refresh_call != nullptr) peer.refresh_call->Cancel();
  std::erase_if(peers_, [&](const PeerPointer& other) { return other.get() == &peer; });
  if (peers_.empty()) is_usable_ = false;
}

void PeerSet::RemoveUnusedPeers() {
  for (const PeerPointer& peer : std::vector(peers_)) {
    if (GetMonotonicTime() - peer->use_time >= kPeerExpiryTime) RemovePeer(*peer);
  }
  if (!peers_.empty()) expiry_timer_.RunAfter(kPeerReplacementTime);
}

void PeerSet::RecordFailure(Peer& peer, const Status& error) {
  static Counter& failures =
      GetCounter("zenith_peer_failures_total",
                 "Requests to other workers that failed or returned wrong bytes.");
  failures.Increment();
  LogDebug("peer {}: {}", peer.address, error);
  failure_times_.Insert(peer.address, GetMonotonicTime(), 1);
  RemovePeer(peer);
}

bool PeerSet::RecordResponse(Peer& peer, const StatusOr<HttpClientResponse>& response) {
  if (absl::IsCancelled(response.status())) return false;
  peer.is_responsive = response.ok() && response->status == 200;
  if (peer.is_responsive) {
    peer.is_downloading = response->headers.Contains(kDownloadingHeader);
  } else if (!response.ok()) {
    RecordFailure(peer, response.status());
  } else if (response->status == kUploadLimitStatus) {
    peer.Suspend();
  } else {
    RecordFailure(peer, UnavailableError("unexpected HTTP status {}", response->status));
  }
  return peer.is_responsive;
}

void PeerSet::RefreshInventories(bool is_urgent) {
  const MonotonicTime now = GetMonotonicTime();
  for (const PeerPointer& peer : peers_) {
    if (peer->refresh_call == nullptr && peer->IsRefreshDue(is_urgent, now)) RefreshInventory(peer);
  }
}

void PeerSet::RefreshInventory(const PeerPointer& peer) {
  static Counter& inventories =
      GetCounter("zenith_peer_inventories_total", "Inventories received from other workers.");
  const auto handle_response =
      [this, peer, start_time = GetMonotonicTime()](const StatusOr<HttpClientResponse>& response) {
        peer->refresh_call = nullptr;
        peer->refresh_time = GetMonotonicTime();
        if (!RecordResponse(*peer, response)) return;
        const StatusOr<InventoryUpdate> update = DecodeInventoryUpdate(response->body);
        if (!update.ok()) return RecordFailure(*peer, update.status());
        peer->load.RecordResponseTime(response->body.size(),
                                      peer->refresh_time - start_time - response->connect_time);
        peer->inventory_index = update->end_index;
        peer->inventory.AddEntries(update->entries);
        is_usable_ = !peers_.empty();
        inventories.Increment();
        on_update_();
      };
  peer->refresh_call = http_.Start({.url = fmt::format("http://{}{}?from={}", peer->address,
                                                       kInventoryUrlPath, peer->inventory_index),
                                    .max_response_bytes = kMaxInventoryBytes,
                                    .total_timeout = fetch_tuning::kProbeTimeout},
                                   handle_response);
}

}  // namespace zenith
