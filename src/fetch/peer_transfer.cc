#include "fetch/peer_transfer.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "http/peer_protocol.h"

namespace zenith {
namespace {

using std::chrono::ceil;
using std::chrono::milliseconds;

constexpr milliseconds kSilenceTimeout = kMaxPeerHoldTime + milliseconds(800);
// How long the proxy may wait for its upstream before the fallback, which can name another, is
// used.
constexpr milliseconds kMaxAnnounceTime{6'000};
constexpr uint64_t kMaxControlResponseBytes = 4 * kKiB;

struct PeerMetrics {
  static PeerMetrics& Get() {
    static PeerMetrics metrics;
    return metrics;
  }

  Counter& downloaded_bytes = GetCounter("zenith_peer_downloaded_bytes_total",
                                         "Verified bytes of blocks received from other workers.");
  Counter& failures = GetCounter("zenith_peer_failures_total",
                                 "Requests to other workers that failed or returned wrong bytes.");
};

}  // namespace

PeerTransfer::PeerTransfer(PeerContext context, const ObjectRef& object,
                           std::vector<BlockRange> blocks, FetchPolicy policy,
                           Fetcher::BytesCallback callback)
    : context_(context),
      object_(object),
      blocks_(std::move(blocks)),
      range_(GetCoveredRange(blocks_)),
      callback_(std::move(callback)),
      policy_(policy),
      missing_blocks_(blocks_) {}

void PeerTransfer::Start() {
  download_ = context_.server.BeginDownload(blocks_);
  const MonotonicTime now = GetMonotonicTime();
  std::optional<std::string> address = context_.affinity.FindPeer(object_.hash, now);
  if (!address || context_.health.IsAvoided(*address, now)) return StartAnnouncing();
  peer_addresses_.push_back(*std::move(address));
  SendPeerRequest(kSilenceTimeout);
}

void PeerTransfer::Promote(FetchPolicy policy) {
  const std::lock_guard lock(mutex_);
  policy_.Merge(policy);
  if (const auto call = fallback_call_.lock()) call->Promote(policy);
}

void PeerTransfer::Cancel() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  if (const auto call = fallback_call_.lock()) call->Cancel();
}

void PeerTransfer::StartAnnouncing() {
  is_announced_ = true;
  deadline_ = GetMonotonicTime() + kMaxAnnounceTime;
  Announce();
}

void PeerTransfer::Announce() {
  const SourceSelector& sources = context_.fallback.sources();
  const int proxy = sources.RankProxies(object_.hash).front();
  if (!sources.IsZenithProxy(proxy) || GetMonotonicTime() >= deadline_) return FetchRemainder();
  HttpClientRequest request{
      .method = "POST",
      .url = sources.replica_url(sources.RankReplicas().front()) + MakeObjectUrlPath(object_.hash),
      .proxy_url = sources.proxy_url(proxy),
      .range = range_,
      .max_response_bytes = kMaxControlResponseBytes,
      .total_timeout = kSilenceTimeout};
  request.headers.Add(kPeerPortHeader, std::to_string(context_.server.port()));
  context_.http.Start(std::move(request),
                      std::bind_front(&PeerTransfer::HandleAnnouncement, shared_from_this()));
}

void PeerTransfer::HandleAnnouncement(const StatusOr<HttpClientResponse>& response) {
  if (response.ok() && response->status == kStillWaitingStatus) {
    context_.fallback.RecordMiss();
    return Announce();
  }
  // Asking an overloaded proxy for the bytes instead would add to its load, and to that of its
  // peers.
  if (absl::IsDeadlineExceeded(response.status())) return Announce();
  if (!response.ok() || response->status != 200) return FetchRemainder();
  if (response->headers.Get(kCacheHeader) == kCacheMiss) context_.fallback.RecordMiss();
  sequence_number_ = response->headers.GetNumber(kSequenceHeader).value_or(0);
  context_.server.SetSequenceNumber(*download_, sequence_number_);
  for (const std::string_view line : SplitText(response->body, '\n')) {
    if (line.empty() || peer_addresses_.size() == kMaxPeersPerResponse) continue;
    if (const StatusOr<HostPort> address = ParseHostPort(line); address.ok()) {
      peer_addresses_.push_back(address->ToString());
    }
  }
  deadline_ = GetMonotonicTime() + remaining_peer_time_;
  RequestFromNextPeer();
}

void PeerTransfer::RequestFromNextPeer() {
  const MonotonicTime now = GetMonotonicTime();
  std::erase_if(peer_addresses_, [&](const std::string& address) {
    return context_.health.IsAvoided(address, now);
  });
  if (peer_addresses_.empty()) return FetchRemainder();
  if (deadline_ - now < kSilenceTimeout) {
    // These have kept it waiting, but perhaps honestly, so they do not pause the exchange.
    for (const std::string& address : peer_addresses_)
      context_.health.RecordFailure(address, false, now);
    return FetchRemainder();
  }
  SendPeerRequest(deadline_ - now);
}

void PeerTransfer::SendPeerRequest(Duration timeout) {
  const MonotonicTime now = GetMonotonicTime();
  std::vector<ObjectRef> blocks;
  for (const BlockRange& block : missing_blocks_) blocks.push_back({block.hash, block.size});
  HttpClientRequest request{
      .method = "POST",
      .url = fmt::format("http://{}{}", peer_addresses_.front(), kPeerBlocksUrlPath),
      .body = EncodePrefetchHints(blocks),
      .max_response_bytes = range_.size + kMaxControlResponseBytes,
      .stall_timeout = kSilenceTimeout,
      .total_timeout = ceil<milliseconds>(timeout)};
  request.headers.Add(kSequenceHeader, std::to_string(sequence_number_));
  context_.http.Start(std::move(request),
                      [self = shared_from_this(), now](StatusOr<HttpClientResponse> response) {
                        self->HandlePeerResponse(std::move(response), GetMonotonicTime() - now);
                      });
}

void PeerTransfer::HandlePeerResponse(StatusOr<HttpClientResponse> response, Duration elapsed) {
  if (absl::IsCancelled(response.status())) return Finish(response.status());
  const int http_status = response.ok() ? response->status : 0;
  // An honest peer holds a request for kMaxPeerHoldTime first.
  if (is_announced_ && http_status == kStillWaitingStatus && elapsed > kMaxPeerHoldTime / 2) {
    std::rotate(peer_addresses_.begin(), peer_addresses_.begin() + 1, peer_addresses_.end());
    return RequestFromNextPeer();
  }
  Status status = response.status();
  if (response.ok() && http_status != 503) status = AcceptBlocks(*std::move(response));
  if (!status.ok()) {
    LogDebug("peer {}: {}", peer_addresses_.front(), status);
    PeerMetrics::Get().failures.Increment();
  }
  const bool wasted_time = elapsed > kSilenceTimeout || absl::IsDeadlineExceeded(status);
  if (!status.ok() || wasted_time) {
    context_.health.RecordFailure(peer_addresses_.front(), wasted_time, GetMonotonicTime());
  } else if (missing_blocks_.empty()) {
    context_.health.RecordSuccess();
  }
  context_.affinity.RecordResponse(object_.hash, peer_addresses_.front(), missing_blocks_.empty(),
                                   elapsed, GetMonotonicTime());
  if (missing_blocks_.empty()) return FinishWithCollectedBytes();
  peer_addresses_.pop_front();
  if (is_announced_) return RequestFromNextPeer();
  remaining_peer_time_ -= elapsed;
  StartAnnouncing();
}

Status PeerTransfer::AcceptBlocks(HttpClientResponse response) {
  const std::string_view included = response.headers.Get(kIncludedBlocksHeader).value_or("");
  if (response.status != 200 || included.size() != missing_blocks_.size()) {
    return DataLossError("unexpected response with HTTP status {}", response.status);
  }
  std::vector<BlockRange> received_blocks;
  std::vector<BlockRange> missing_blocks;
  std::string_view rest = response.body;
  for (size_t index = 0; index < included.size(); ++index) {
    const BlockRange& block = missing_blocks_[index];
    (included[index] == '1' ? received_blocks : missing_blocks).push_back(block);
    if (included[index] != '1') continue;
    ZENITH_RETURN_IF_ERROR(VerifyObject({block.hash, block.size}, rest.substr(0, block.size)));
    rest.remove_prefix(block.size);
  }
  if (!rest.empty()) return DataLossError("{} bytes follow the last block", rest.size());
  PeerMetrics::Get().downloaded_bytes.Increment(static_cast<double>(response.body.size()));
  missing_blocks_ = std::move(missing_blocks);
  if (response.body.size() == range_.size) {
    bytes_ = std::move(response.body);
    return OkStatus();
  }
  size_t body_offset = 0;
  for (const BlockRange& block : received_blocks) {
    bytes_.resize(range_.size);
    response.body.copy(&bytes_[block.offset - range_.offset], block.size, body_offset);
    body_offset += block.size;
  }
  return OkStatus();
}

void PeerTransfer::FetchRemainder() {
  const auto handle_result = [this, self = shared_from_this()](StatusOr<FetchedBytes> result) {
    if (!result.ok() || result->is_whole_object || result->bytes->size() == range_.size) {
      return Finish(result);
    }
    bytes_.replace(result->offset - range_.offset, result->bytes->size(), *result->bytes);
    FinishWithCollectedBytes();
  };
  std::vector<BlockRange> blocks = blocks_;
  std::erase_if(blocks, [this](const BlockRange& block) {
    return block.offset < missing_blocks_.front().offset ||
           block.offset > missing_blocks_.back().offset;
  });
  std::unique_lock lock(mutex_);
  const FetchPolicy policy = policy_;
  lock.unlock();
  const std::shared_ptr<FetchCall> call =
      IsWholeObject() && blocks_.front().hash == object_.hash
          ? context_.fallback.FetchObject(object_, policy, handle_result)
          : context_.fallback.FetchBlocks(object_, std::move(blocks), policy, handle_result);
  lock.lock();
  fallback_call_ = call;
  if (policy_ != policy) call->Promote(policy_);
  if (is_cancelled_) call->Cancel();
}

void PeerTransfer::FinishWithCollectedBytes() {
  // Blocks that happen to span their pack have not been checked against the pack's hash.
  Finish(FetchedBytes{.bytes = std::make_shared<const std::string>(std::move(bytes_)),
                      .offset = range_.offset,
                      .is_whole_object = IsWholeObject() && blocks_.front().hash == object_.hash});
}

void PeerTransfer::Finish(const StatusOr<FetchedBytes>& result) {
  context_.server.FinishDownload(*download_, result);
  callback_(result);
}

}  // namespace zenith
