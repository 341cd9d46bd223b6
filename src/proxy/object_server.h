// Answers a proxy's requests and hints for objects, from workers and from siblings.
#pragma once

#include "http/server.h"
#include "proxy/hot_object_detector.h"
#include "proxy/metrics.h"
#include "proxy/parts/part_fetcher.h"
#include "proxy/proxy.h"

namespace zenith {

// Thread-safe; no method blocks.
class ObjectServer {
 public:
  ObjectServer(const ProxyOptions& options, PartCache& cache, PartFetcher& fetcher,
               SharedObjectLog& shared_objects)
      : cache_(cache),
        fetcher_(fetcher),
        shared_objects_(shared_objects),
        has_siblings_(!options.siblings.empty()),
        hot_objects_(options.hot_bytes_per_second) {}

  void ServeObject(std::string upstream_url, const Hash& hash, const HttpRequest& request,
                   const HttpResponder& responder);
  // Answers a sibling's lookup, with status 404 unless the object or its part is cached.
  void ServeCachedObject(const Hash& hash, const HttpRequest& request,
                         const HttpResponder& responder);
  HttpResponse AcceptHints(const std::string& upstream_url, const HttpRequest& request);

 private:
  void ExtendForReleasedClient(const HttpRequest& request, MissRequest& miss);
  // `result` holds `part`.
  HttpResponse MakeResponse(const ObjectPart& part, const HttpHeaders& request_headers,
                            const MissResult& result);

  ProxyMetrics& metrics_ = ProxyMetrics::Get();
  PartCache& cache_;
  PartFetcher& fetcher_;
  SharedObjectLog& shared_objects_;
  const bool has_siblings_;
  HotObjectDetector hot_objects_;
  ThreadPool lookup_pool_{"proxy-lookup", 4, 1024};
};

}  // namespace zenith
