// The proxy's metrics. docs/sites.md explains them.
#pragma once

#include "base/metrics.h"

namespace zenith {

struct ProxyMetrics {
  static ProxyMetrics& Get() {
    static ProxyMetrics metrics;
    return metrics;
  }

  static Counter& GetRequestCounter(const char* result) {
    return GetCounter("zenith_proxy_object_requests_total", "Object requests by result.",
                      {{"result", result}});
  }

  Counter& hits = GetRequestCounter("hit");
  Counter& misses = GetRequestCounter("miss");
  Counter& spread_requests = GetRequestCounter("spread");
  Counter& errors = GetRequestCounter("error");
  Counter& refused_requests =
      GetCounter("zenith_proxy_refused_requests_total", "Requests for URLs that are not allowed.");
  Counter& upstream_fetches =
      GetCounter("zenith_proxy_upstream_fetches_total", "Object requests sent to upstreams.");
  Counter& upstream_bytes =
      GetCounter("zenith_proxy_upstream_bytes_total", "Object bytes received from upstreams.");
  Counter& part_fetches = GetCounter("zenith_proxy_part_fetches_total",
                                     "Fetches that delivered only ranges of a pack.");
  Counter& rejected_packs = GetCounter("zenith_proxy_rejected_packs_total",
                                       "Packs whose cached ranges a worker has found corrupt.");
  Counter& sibling_fetches =
      GetCounter("zenith_proxy_sibling_fetches_total", "Object requests sent to sibling proxies.");
  Counter& sibling_bytes =
      GetCounter("zenith_proxy_sibling_bytes_total", "Object bytes received from sibling proxies.");
  Counter& fetch_failures =
      GetCounter("zenith_proxy_fetch_failures_total", "Object and manifest fetches that failed.");
  Counter& verification_failures = GetCounter("zenith_proxy_verification_failures_total",
                                              "Fetched objects that did not match their hash.");
  Histogram& fetch_seconds =
      GetLatencyHistogram("zenith_proxy_fetch_seconds", "Duration of successful object fetches.");
  Counter& dropped_hints =
      GetCounter("zenith_proxy_dropped_hints_total", "Prefetch hints dropped at the queue limit.");
  Counter& peer_announcements = GetCounter("zenith_proxy_peer_announcements_total",
                                           "Announcements of workers with peer exchange.");
  Counter& peer_claims =
      GetCounter("zenith_proxy_peer_claims_total", "Requests of workers for grants of blocks.");
  Counter& denied_blocks = GetCounter("zenith_proxy_denied_blocks_total",
                                      "Claimed blocks that a worker was told to get from a peer.");
  Counter& peer_introductions = GetCounter("zenith_proxy_peer_introductions_total",
                                           "Addresses of peers that were sent to workers.");
  Gauge& pending_objects =
      GetGauge("zenith_proxy_pending_objects", "Objects that are queued or being fetched.");

  Gauge& cache_used_bytes = GetGauge("zenith_proxy_cache_used_bytes", "Size of the cache on disk.");
  Gauge& cache_capacity_bytes = GetGauge("zenith_proxy_cache_capacity_bytes",
                                         "The cache's quota, or less if the disk has less room.");
  Counter& cache_evicted_bytes =
      GetCounter("zenith_proxy_cache_evicted_bytes_total", "Bytes evicted from the cache.");
  Counter& cache_corrupt_entries = GetCounter("zenith_proxy_cache_damaged_entries_total",
                                              "Cached objects that failed verification.");
  Counter& cache_write_failures =
      GetCounter("zenith_proxy_cache_write_failures_total", "Objects that could not be cached.");
};

}  // namespace zenith
