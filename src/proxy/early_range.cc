#include "proxy/early_range.h"

#include "proxy/metrics.h"
#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;

bool ShouldFetchRangeEarly(const UpstreamLink& link, const MissRequest& pack_request,
                           uint64_t early_bytes) {
  return pack_request.priority == FetchPriority::kDemand &&
         pack_request.route.cache_bypass == CacheBypass::kNone &&
         pack_request.object.size >=
             std::max(kMinEarlyRangePackBytes, kPackBytesPerEarlyByte * early_bytes) &&
         link.accepts_ranges.value_or(false) &&
         link.scheduler.estimator().round_trip_time() >= kMinEarlyRangeRoundTrip;
}

std::unique_ptr<ObjectFetch> FetchRangeEarly(
    const std::shared_ptr<UpstreamLink>& link, UpstreamBalancer& balancer, MissRequest pack_request,
    ByteRange range, std::function<void(std::optional<std::string>)> callback) {
  pack_request.range = range;
  return std::make_unique<UpstreamFetch>(
      link, balancer, std::move(pack_request),
      [link, range, callback = std::move(callback)](const std::string& /*source_url*/,
                                                    StatusOr<HttpClientResponse> response) {
        if (response.ok() && response->status == 200) link->accepts_ranges = false;
        if (!response.ok() || response->status != 206 || response->body.size() != range.size) {
          return callback(std::nullopt);
        }
        ProxyMetrics::Get().upstream_bytes.Increment(static_cast<double>(range.size));
        ProxyMetrics::Get().early_ranges.Increment();
        callback(std::move(response->body));
      });
}

}  // namespace zenith
