#pragma once

#include <future>

#include "fetch/fetcher.h"

namespace zenith {

// Calls Fetcher::FetchBlocks as demand, and waits for the result.
inline StatusOr<FetchedBytes> GetBlocks(Fetcher& fetcher, const ObjectRef& pack,
                                        std::vector<BlockRange> blocks) {
  const auto promise = std::make_shared<std::promise<StatusOr<FetchedBytes>>>();
  fetcher.FetchBlocks(pack, std::move(blocks), FetchPriority::kDemand,
                      [promise](const auto& result) { promise->set_value(result); });
  return promise->get_future().get();
}

}  // namespace zenith
