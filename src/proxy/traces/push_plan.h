// Which parts of a release a proxy pushes.
#pragma once

#include "absl/functional/function_ref.h"
#include "fetch/site_shard.h"
#include "format/trace.h"

namespace zenith {

// Both lists have the most urgent part first.
struct PushPlan {
  std::vector<ObjectPart> traced_parts;  // The catalogs, and the ranges that the traces read.
  std::vector<ObjectPart> guesses;       // Of what predicted traces lack.
  // The site lacks most of `traced_parts`. Traces predict a smaller update well enough.
  bool needs_guesses = false;
};

// Lists what `shard` owns of `bundle`. `estimate_fetch_bytes` returns how many bytes of a part
// would cross the WAN.
PushPlan MakePushPlan(const TraceBundle& bundle, const SiteShard& shard,
                      absl::FunctionRef<uint64_t(const ObjectPart&)> estimate_fetch_bytes);

}  // namespace zenith
