// Fetches the part of a pack that a reader waits for, beside the pack. Internal to MissCollapser.
#pragma once

#include "proxy/upstream_fetch.h"

namespace zenith {

// True if `range` would arrive well before its pack, whose fetch is `pack_request`.
bool ShouldFetchRangeEarly(const UpstreamLink& link, const MissRequest& pack_request,
                           ByteRange range);

// The pack's hash cannot verify a range. So the bytes go only to a worker, which verifies each
// block and asks again with "no-cache" if one is corrupt, and are never cached. `callback` gets
// std::nullopt after a failure, and may destroy the result.
std::unique_ptr<ObjectFetch> FetchRangeEarly(
    const std::shared_ptr<UpstreamLink>& link, UpstreamBalancer& balancer, MissRequest pack_request,
    ByteRange range, std::function<void(std::optional<std::string>)> callback);

}  // namespace zenith
