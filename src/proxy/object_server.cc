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
  MissRequest miss{.object = {hash, fetch.object_bytes},
                   .route = {std::move(upstream_url)},
                   .flow_id = GetWorkerFlowId(request),
                   .may_forward = !request.headers.Contains(kSiblingHeader)};
  // A worker promotes a request only after a progress report.
  if (fetch.is_speculative && fetch.needs_progress_reports) {
    miss.priority = request.headers.Contains(kBackgroundHeader) ? FetchPriority::kBackground
                                                                : FetchPriority::kSpeculative;
  }
  if (miss.object.size == 0) {  // Workers request ranges of packs, and all other objects whole.
    miss.object.size = request.headers.Contains("Range") ? FetchWindow::kTypicalObjectBytes
                                                         : kTypicalMetadataBytes;
  }
  if (request.headers.GetCacheDirective("no-cache")) {
    miss.route.cache_bypass =
        request.query.empty() ? CacheBypass::kRevalidate : CacheBypass::kUniqueUrl;
  }
  return miss;
}

// No cache may keep `body`, which is not verified.
HttpResponse MakeEarlyRangeResponse(const HttpHeaders& request_headers, const HttpBody& body) {
  const uint64_t pack_size = ParseFetchHeader(request_headers).object_bytes;
  const ByteRange range = *ParseRangeHeader(*request_headers.Get("Range"), pack_size);
  HttpResponse response{206, {}, body};
  response.headers.Add("Content-Range", fmt::format("bytes {}-{}/{}", range.offset,
                                                    range.offset + range.size - 1, pack_size));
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
  shared_objects_.RecordUse(miss.object, miss.flow_id);
  if (miss.route.cache_bypass == CacheBypass::kNone) {
    const ByteRange range =
        ParseRangeHeader(request.headers.Get("Range").value_or(""), kMaxObjectBytes)
            .value_or(ByteRange{0, kMaxObjectBytes});
    if (const std::optional<HttpBody> object = cache_.Find(hash, range)) {
      return responder.Send(MakeResponse(hash, request.headers, {*object}));
    }
  }
  MissWaiter waiter;
  waiter.on_result = [this, hash, headers = request.headers,
                      responder](const StatusOr<MissResult>& result) {
    if (result.ok()) return responder.Send(MakeResponse(hash, headers, *result));
    metrics_.errors.Increment();
    responder.Send(MakeUpstreamErrorResponse(result.status()));
  };
  if (const FetchHeader fetch = ParseFetchHeader(request.headers); fetch.needs_progress_reports) {
    waiter.report_progress = std::bind_front(&ReportProgress, responder);
    if (miss.priority == FetchPriority::kDemand && miss.route.cache_bypass == CacheBypass::kNone) {
      waiter.range =
          ParseRangeHeader(request.headers.Get("Range").value_or(""), fetch.object_bytes);
      if (waiter.range && waiter.range->size == 0) waiter.range.reset();
    }
  }
  misses_.Fetch(std::move(miss), std::move(waiter));
}

void ObjectServer::ServeCachedObject(const Hash& hash, const HttpResponder& responder) {
  const auto respond = [responder](const std::optional<HttpBody>& object) {
    responder.Send(object ? MakeObjectResponse({}, *object)
                          : MakeTextResponse(404, "the object is not cached"));
  };
  const std::optional<HttpBody> object = cache_.Find(hash);
  if (object || !cache_.Contains(hash)) return respond(object);
  // If the queue is full, the server answers with status 503.
  lookup_pool_.TrySubmit([this, hash, respond] { respond(cache_.Load(hash)); });
}

HttpResponse ObjectServer::AcceptHints(const std::string& upstream_url,
                                       const HttpRequest& request) {
  const StatusOr<std::vector<PrefetchHint>> hints = DecodePrefetchHints(request.body);
  if (!hints.ok()) return MakeErrorResponse(hints.status());
  const uint64_t worker_id = GetWorkerFlowId(request);
  for (const PrefetchHint& hint : *hints) shared_objects_.RecordUse(hint, worker_id);
  if (request.headers.Contains(kPromoteHeader)) {
    misses_.Prefetch(upstream_url, *hints, FetchPriority::kDemand, worker_id);
  } else {
    misses_.Prefetch(upstream_url, *hints,
                     request.headers.Contains(kBackgroundHeader) ? FetchPriority::kBackground
                                                                 : FetchPriority::kSpeculative);
  }
  return MakeTextResponse(202, "accepted");
}

HttpResponse ObjectServer::MakeResponse(const Hash& hash, const HttpHeaders& request_headers,
                                        const MissResult& result) {
  HttpResponse response = result.is_range ? MakeEarlyRangeResponse(request_headers, result.body)
                                          : MakeObjectResponse(request_headers, result.body);
  const uint64_t size = response.body.size();
  const bool is_hot = has_siblings_ && hot_objects_.RecordRequest(hash, size, GetMonotonicTime());
  if (is_hot && size >= kMinSpreadBytes && request_headers.Contains(kMaySpreadHeader)) {
    metrics_.spread_requests.Increment();
    return MakeTextResponse(kSpreadStatus, "the object is hot; ask any proxy of the site");
  }
  (result.has_crossed_wan ? metrics_.misses : metrics_.hits).Increment();
  response.headers.Add(kCacheHeader, result.has_crossed_wan ? kCacheMiss : kCacheHit);
  if (is_hot) response.headers.Add(kHotHeader, "1");
  if (!result.upstream_url.empty()) response.headers.Add(kUpstreamHeader, result.upstream_url);
  return response;
}

}  // namespace zenith
