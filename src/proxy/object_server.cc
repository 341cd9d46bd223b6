#include "proxy/object_server.h"

#include "http/protocol.h"
#include "proxy/upstream_error.h"

namespace zenith {
namespace {

constexpr uint64_t kMinSpreadBytes = 64 * kKiB;  // Less is not worth a second request.

MissRequest MakeMissRequest(std::string upstream_url, const Hash& hash,
                            const HttpRequest& request) {
  constexpr uint64_t kTypicalMetadataBytes = 32 * kKiB;
  const FetchHeader fetch = ParseFetchHeader(request.headers);
  MissRequest miss{.part = {{hash, fetch.object_bytes}},
                   .route = {std::move(upstream_url)},
                   .flow_id = GetWorkerFlowId(request),
                   .may_forward = !request.headers.Contains(kSiblingHeader)};
  // A worker promotes a request only after a progress report.
  if (fetch.is_speculative && fetch.needs_progress_reports) {
    miss.priority = request.headers.Contains(kBackgroundHeader) ? FetchPriority::kBackground
                                                                : FetchPriority::kSpeculative;
  }
  if (miss.part.object.size ==
      0) {  // Workers request ranges of packs, and all other objects whole.
    miss.part.object.size = request.headers.Contains("Range") ? FetchWindow::kTypicalObjectBytes
                                                              : kTypicalMetadataBytes;
  }
  if (request.headers.GetCacheDirective("no-cache")) {
    miss.route.cache_bypass =
        request.query.empty() ? CacheBypass::kRevalidate : CacheBypass::kUniqueUrl;
  }
  return miss;
}

// Returns the ranges with which `request` may be answered although they are not verified: those of
// a sibling, or of a worker without a cache in between. That verifies each block, and asks again
// with "no-cache" if one is corrupt. Returns none for any other request.
RangeList GetUnverifiedRanges(const HttpRequest& request) {
  if (request.headers.Contains(kSiblingHeader)) return ParseRangeQuery(request);
  const FetchHeader fetch = ParseFetchHeader(request.headers);
  if (fetch.pack_need == PackNeed::kWhole) return {};
  const std::optional<ByteRange> range =
      ParseRangeHeader(request.headers.Get("Range").value_or(""), fetch.object_bytes);
  return fetch.needs_progress_reports && range && range->size > 0 ? RangeList{*range} : RangeList();
}

HttpResponse MakeBodyResponse(const ObjectPart& part, const HttpHeaders& request_headers,
                              const HttpBody& body) {
  if (part.IsWhole()) return MakeObjectResponse(request_headers, body);
  if (request_headers.Contains(kSiblingHeader)) return MakePartResponse(request_headers, body);
  const ByteRange& range = part.ranges.front();
  HttpResponse response{206, {}, body};
  response.headers.Add("Content-Range", fmt::format("bytes {}-{}/{}", range.offset,
                                                    range.GetEndOffset() - 1, part.object.size));
  response.headers.Add("Cache-Control", "no-store");
  return response;
}

bool ReportProgress(const HttpResponder& responder, uint64_t bytes_per_second) {
  HttpHeaders headers;
  headers.Add(kUpstreamRateHeader, std::to_string(bytes_per_second));
  responder.SendInterim(std::move(headers));
  return !responder.IsDisconnected();
}

}  // namespace

void ObjectServer::ServeObject(std::string upstream_url, const Hash& hash,
                               const HttpRequest& request, const HttpResponder& responder) {
  MissRequest miss = MakeMissRequest(std::move(upstream_url), hash, request);
  ObjectPart& part = miss.part;
  shared_objects_.RecordUse(part.object, miss.flow_id);
  if (miss.route.cache_bypass == CacheBypass::kNone) {
    const ByteRange range =
        ParseRangeHeader(request.headers.Get("Range").value_or(""), kMaxObjectBytes)
            .value_or(ByteRange{0, kMaxObjectBytes});
    std::optional<HttpBody> body;
    if (miss.may_forward) body = cache_.FindObject(hash, range);
    if (!body) {
      part.ranges = GetUnverifiedRanges(request);
      ExtendForReleasedClient(request, miss);
      body = cache_.Find(part);
    }
    if (body) return responder.Send(MakeResponse(part, request.headers, {*body}));
  } else if (cache_.CountCachedRanges(hash) > 0) {
    // The ranges stay until the verified pack replaces them, since most of them are intact.
    metrics_.rejected_packs.Increment();
  }
  MissWaiter waiter;
  waiter.on_result = [this, part, headers = request.headers,
                      responder](const StatusOr<MissResult>& result) {
    if (result.ok()) return responder.Send(MakeResponse(part, headers, *result));
    metrics_.errors.Increment();
    responder.Send(MakeUpstreamErrorResponse(result.status()));
  };
  if (ParseFetchHeader(request.headers).needs_progress_reports) {
    waiter.report_progress = std::bind_front(&ReportProgress, responder);
  }
  // A sibling has already decided how much of the pack to fetch.
  if (part.IsWhole() || !miss.may_forward)
    return fetcher_.Fetch(std::move(miss), std::move(waiter));
  fetcher_.FetchWorkerRange(std::move(miss), std::move(waiter));
}

// `zenith prefetch` of 0.4.0 demands one block of each pack, and cannot be told from a mount, which
// must not wait for the rest of a pack whose range is cached.
void ObjectServer::ExtendForReleasedClient(const HttpRequest& request, MissRequest& miss) {
  const ObjectRef& pack = miss.part.object;
  if (miss.part.IsWhole() || !miss.may_forward || miss.priority != FetchPriority::kDemand ||
      ParseFetchHeader(request.headers).pack_need != PackNeed::kUnstated) {
    return;
  }
  if (!cache_.Contains(miss.part)) return miss.part.ranges.clear();
  fetcher_.Prefetch(miss.route.upstream_url, {{pack, {{0, pack.size}}}},
                    FetchPriority::kSpeculative);
}

void ObjectServer::ServeCachedObject(const Hash& hash, const HttpRequest& request,
                                     const HttpResponder& responder) {
  const ObjectPart part{{hash}, ParseRangeQuery(request)};
  const auto respond = [this, hash, responder,
                        is_whole = part.IsWhole()](const std::optional<HttpBody>& body) {
    if (!body) return responder.Send(MakeTextResponse(404, "the object is not cached"));
    HttpResponse response = is_whole ? MakeObjectResponse({}, *body) : MakePartResponse({}, *body);
    if (cache_.suspects().IsSuspect(hash)) response.headers.Add(kSuspectHeader, "1");
    responder.Send(std::move(response));
  };
  const std::optional<HttpBody> body = cache_.Find(part);
  if (body || !cache_.Contains(part)) return respond(body);
  // If the queue is full, the server answers with status 503.
  lookup_pool_.TrySubmit([this, part, respond] { respond(cache_.Load(part)); });
}

HttpResponse ObjectServer::AcceptHints(const std::string& upstream_url,
                                       const HttpRequest& request) {
  StatusOr<std::vector<ObjectPart>> hints = DecodePartHints(request.body);
  if (!hints.ok()) return MakeErrorResponse(hints.status());
  const uint64_t worker_id = GetWorkerFlowId(request);
  for (ObjectPart& hint : *hints) {
    hint.object.size = std::min(hint.object.size, kMaxObjectBytes);
    shared_objects_.RecordUse(hint.object, worker_id);
  }
  if (request.headers.Contains(kPromoteHeader)) {
    fetcher_.Promote(*std::move(hints), worker_id);
  } else {
    fetcher_.Prefetch(upstream_url, *std::move(hints),
                      request.headers.Contains(kBackgroundHeader) ? FetchPriority::kBackground
                                                                  : FetchPriority::kSpeculative);
  }
  return MakeTextResponse(202, "accepted");
}

HttpResponse ObjectServer::MakeResponse(const ObjectPart& part, const HttpHeaders& request_headers,
                                        const MissResult& result) {
  const Hash& hash = part.object.hash;
  HttpResponse response = MakeBodyResponse(part, request_headers, result.body);
  const uint64_t size = response.body.size();
  const bool is_hot = has_siblings_ && hot_objects_.RecordRequest(hash, size, GetMonotonicTime());
  if (is_hot && size >= kMinSpreadBytes && request_headers.Contains(kMaySpreadHeader)) {
    metrics_.spread_requests.Increment();
    return MakeTextResponse(kSpreadStatus, "the object is hot; ask any proxy of the site");
  }
  (result.has_crossed_wan ? metrics_.misses : metrics_.hits).Increment();
  response.headers.Add(kCacheHeader, result.has_crossed_wan ? kCacheMiss : kCacheHit);
  if (request_headers.Contains(kSiblingHeader) && cache_.suspects().IsSuspect(hash))
    response.headers.Add(kSuspectHeader, "1");
  if (is_hot) response.headers.Add(kHotHeader, "1");
  if (!result.upstream_url.empty()) response.headers.Add(kUpstreamHeader, result.upstream_url);
  return response;
}

}  // namespace zenith
