#pragma once

#include <string>

#include "http/cache_bypass.h"

namespace zenith {

// The source from which a proxy fetches an object.
struct FetchRoute {
  bool IsSibling() const { return !sibling_url.empty(); }
  bool IsLookup() const { return IsSibling() && !is_forwarded; }

  std::string upstream_url;  // Empty for a copy, which only the sibling is asked for.
  std::string sibling_url;   // If set, that proxy is asked instead of the upstream.
  CacheBypass cache_bypass = CacheBypass::kNone;
  // The sibling fetches a miss from the upstream. A lookup gets only what that sibling has cached.
  bool is_forwarded = false;
  // UpstreamBalancer may replace the upstream, unless a reader waits when the fetch starts.
  bool is_balanced = false;

  bool operator==(const FetchRoute&) const = default;
};

}  // namespace zenith
