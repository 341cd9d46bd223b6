// Fetches the part of a pack that a reader waits for, beside the pack. Internal to MissCollapser.
#pragma once

#include "proxy/upstream_fetch.h"

namespace zenith {

// True if a range would arrive well before its pack, whose fetch is `pack_request`. `early_bytes`
// counts that range and the earlier ones of the pack, all of which cross the WAN twice.
bool ShouldFetchRangeEarly(const UpstreamLink& link, const MissRequest& pack_request,
                           uint64_t early_bytes);

// The pack's hash cannot verify a range. So the bytes go only to a worker, which verifies each
// block and asks again with "no-cache" if one is corrupt, and are never cached. `callback` gets
// std::nullopt after a failure, and may destroy the result.
std::unique_ptr<ObjectFetch> FetchRangeEarly(
    const std::shared_ptr<UpstreamLink>& link, UpstreamBalancer& balancer, MissRequest pack_request,
    ByteRange range, std::function<void(std::optional<std::string>)> callback);

}  // namespace zenith
