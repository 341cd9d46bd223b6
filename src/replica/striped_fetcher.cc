#include "replica/striped_fetcher.h"

#include <algorithm>

#include "replica/synchronizer.h"
#include "replica/tuning.h"

namespace zenith {

StatusOr<std::unique_ptr<StripedFetcher>> StripedFetcher::Create(
    const std::vector<std::string>& urls, int parallel_request_count) {
  std::unique_ptr<StripedFetcher> result(new StripedFetcher());
  for (const std::string& url : urls) {
    FetcherOptions options = MakeBulkFetcherOptions({url}, parallel_request_count);
    options.timeout = replica_tuning::kStripedFetchTimeout;
    ZENITH_ASSIGN_OR_RETURN(result->fetchers_.emplace_back(), Fetcher::Create(std::move(options)));
  }
  const MutexLock lock(result->mutex_);
  result->loads_.resize(urls.size());
  return result;
}

StatusOr<std::string> StripedFetcher::GetObject(const ObjectRef& object) {
  MutexLock lock(mutex_);
  const MonotonicTime now = GetMonotonicTime();
  const auto best = std::ranges::min_element(loads_, {}, [&](const Load& load) {
    return std::pair(load.retry_time > now, load.pending_bytes);
  });
  if (best == loads_.end() || best->retry_time > now)
    return UnavailableError("every source has failed");
  best->pending_bytes += object.size;
  Fetcher& fetcher = *fetchers_[best - loads_.begin()];
  lock.unlock();
  StatusOr<std::string> bytes = fetcher.GetObject(object);
  lock.lock();
  best->pending_bytes -= object.size;
  if (!bytes.ok()) best->retry_time = GetMonotonicTime() + replica_tuning::kStripedSourceRetryDelay;
  return bytes;
}

void StripedFetcher::Stop() {
  for (const std::unique_ptr<Fetcher>& fetcher : fetchers_) fetcher->Stop();
}

}  // namespace zenith
