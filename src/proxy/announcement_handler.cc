#include "proxy/announcement_handler.h"

#include "absl/strings/str_join.h"
#include "http/peer_protocol.h"
#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/upstream_error.h"

namespace zenith {

void AnnouncementHandler::HandleRequest(const std::string& upstream_url, const Hash& hash,
                                        const HttpRequest& request,
                                        const HttpResponder& responder) {
  if (const std::optional<HttpBody> object = cache_.Find(hash)) {
    return responder.Send(IntroducePeers({hash, object->size()}, request, true));
  }
  const auto held_request = std::make_shared<HttpRequest>(request);
  responder.CallAfter(kMaxPeerHoldTime, [held_request, responder] {
    responder.Send(MakeTextResponse(kStillWaitingStatus, "still fetching"));
  });
  // The timeout releases the request. Its worker then announces again, and is recorded only then.
  const auto answer = [this, hash, weak_request = std::weak_ptr(held_request),
                       responder](const StatusOr<MissResult>& result) {
    const std::shared_ptr<HttpRequest> request = weak_request.lock();
    if (!request) return;
    responder.Send(result.ok() ? IntroducePeers({hash, result->body.size()}, *request,
                                                result->upstream_url.empty())
                               : MakeUpstreamErrorResponse(result.status()));
  };
  // The fetch goes on for as long as the next announcement may take.
  const auto is_waiting = [deadline = GetMonotonicTime() + kMaxPeerHoldTime + 2 * kStallTime](
                              uint64_t) { return GetMonotonicTime() < deadline; };
  misses_.Fetch({.object = {hash, FetchWindow::kTypicalObjectBytes},
                 .route = {upstream_url},
                 .flow_id = GetWorkerFlowId(request)},
                {answer, is_waiting});
}

HttpResponse AnnouncementHandler::IntroducePeers(const ObjectRef& object,
                                                 const HttpRequest& request, bool is_hit) {
  const uint64_t port = request.headers.GetNumber(kPeerPortHeader).value_or(0);
  const std::optional<ByteRange> range =
      ParseRangeHeader(request.headers.Get("Range").value_or(""), object.size);
  if (port == 0 || port > UINT16_MAX || !range || range->size == 0) {
    return MakeTextResponse(400, "an announcement needs a port and a range inside the object");
  }
  ProxyMetrics::Get().peer_announcements.Increment();
  const HostPort address{request.client_address, static_cast<uint16_t>(port)};
  const PeerTracker::Introduction introduction =
      tracker_.Announce(object, *range, address.ToString(), GetMonotonicTime());
  HttpResponse response = MakeTextResponse(200, absl::StrJoin(introduction.peer_addresses, "\n"));
  response.headers.Add(kSequenceHeader, std::to_string(introduction.sequence_number));
  response.headers.Add(kCacheHeader, is_hit ? kCacheHit : kCacheMiss);
  return response;
}

}  // namespace zenith
