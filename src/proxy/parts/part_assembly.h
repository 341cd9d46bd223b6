// Answers a waiter from the results of several fetches. Internal to PartFetcher.
#pragma once

#include "proxy/miss_collapser.h"

namespace zenith {

// Returns one waiter for each of `sources`, which together hold `part`. They answer `waiter` when
// all have succeeded, or one has failed. All must be called on one thread.
std::vector<MissWaiter> SplitWaiter(const ObjectPart& part, const std::vector<ObjectPart>& sources,
                                    MissWaiter waiter);

}  // namespace zenith
