#include "worker/job/cache_capacity.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/mutex.h"
#include "fetch/server_status.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kStatusTimeout{3};
constexpr std::chrono::seconds kCheckTimeout{30};
// A cache evicts up to a sixteenth of its capacity at once, and also holds the catalogs.
constexpr uint64_t kUsablePercent = 90;

CacheUsage ParseUsage(std::string description, const nlohmann::json& status,
                      const std::string& key_prefix) {
  const auto get_number = [&](const char* key) -> uint64_t {
    const auto found = status.find(key_prefix + key);
    return found != status.end() && found->is_number_unsigned() ? found->get<uint64_t>() : 0;
  };
  return {std::move(description),
          get_number("capacity_bytes"),
          get_number("used_bytes"),
          get_number("evicted_bytes"),
          get_number("failed_writes"),
          get_number("removed_bytes"),
          {get_number("requested_check"), get_number("completed_check")}};
}

// Each status request makes the cache check its files. Returns the usage after that check.
StatusOr<CacheUsage> FetchCheckedUsage(const std::function<StatusOr<CacheUsage>()>& fetch_usage) {
  StatusOr<CacheUsage> usage;
  uint64_t check_number = UINT64_MAX;
  const auto is_checked = [&] {
    usage = fetch_usage();
    if (!usage.ok()) return true;
    // The number decreases if the process restarts.
    check_number = std::min(check_number, usage->checks.requested_number);
    return usage->checks.completed_number >= check_number;
  };
  if (PollUntil(is_checked, kCheckTimeout)) return usage;
  return DeadlineExceededError("{} could not check its cache files in {} s; see its log",
                               usage->description, kCheckTimeout.count());
}

// Adds up what each cache would store. Its memory is bounded by their capacities. Thread-safe.
class SpaceCounter {
 public:
  SpaceCounter(const SourceSelector& sources, const CacheUsages& caches)
      : sources_(sources), caches_(caches) {}

  Status AddBlock(const BlockRef& block) {
    const int proxy = sources_.RankProxies(block.pack.hash).front();
    ZENITH_RETURN_IF_ERROR(AddEntry(proxy, block.pack));
    // A worker gets single blocks only from a Zenith proxy.
    return AddEntry(kWorkerCache, sources_.IsZenithProxy(proxy)
                                      ? ObjectRef{block.hash, block.stored_size}
                                      : block.pack);
  }

 private:
  Status AddEntry(int cache_index, const ObjectRef& entry) {
    const auto cache = caches_.find(cache_index);
    const MutexLock lock(mutex_);
    if (cache == caches_.end() || !entries_.emplace(cache_index, entry.hash.GetPrefix()).second) {
      return OkStatus();
    }
    const CacheUsage& usage = cache->second;
    required_bytes_[cache_index] += entry.size;
    if (required_bytes_[cache_index] <= usage.capacity_bytes / 100 * kUsablePercent)
      return OkStatus();
    return ResourceExhaustedError(
        "the data does not fit: it exceeds {}% of the cache of {}, which holds {}; prefetch less, "
        "or raise its --cache-size",
        kUsablePercent, usage.description, FormatByteSize(usage.capacity_bytes));
  }

  const SourceSelector& sources_;
  const CacheUsages& caches_;
  Mutex mutex_;
  absl::flat_hash_set<std::pair<int, uint64_t>> entries_ ABSL_GUARDED_BY(mutex_);
  std::map<int, uint64_t> required_bytes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

StatusOr<CacheUsages> FetchCacheUsages(const SourceSelector& sources,
                                       const std::string& mount_point) {
  CacheUsages caches;
  for (int proxy = 0; proxy < sources.proxy_count(); ++proxy) {
    if (!sources.IsZenithProxy(proxy) || !sources.IsProxyHealthy(proxy)) continue;
    const std::string& url = sources.proxy_url(proxy);
    const auto fetch_usage = [&]() -> StatusOr<CacheUsage> {
      ZENITH_ASSIGN_OR_RETURN(const auto statuses, FetchServerStatuses({url}, kStatusTimeout));
      if (!statuses.front().contains("cache_capacity_bytes"))
        return NotFoundError("proxy {} reports no cache", url);
      return ParseUsage("proxy " + url, statuses.front(), "cache_");
    };
    StatusOr<CacheUsage> usage = FetchCheckedUsage(fetch_usage);
    if (absl::IsNotFound(usage.status())) continue;
    ZENITH_ASSIGN_OR_RETURN(caches[proxy], std::move(usage));
  }
  if (!mount_point.empty()) {
    const auto fetch_usage = [&]() -> StatusOr<CacheUsage> {
      ZENITH_ASSIGN_OR_RETURN(nlohmann::json status, FetchMountStatus(mount_point));
      return ParseUsage("the mount " + Quote(mount_point), status["cache"], "");
    };
    ZENITH_ASSIGN_OR_RETURN(caches[kWorkerCache], FetchCheckedUsage(fetch_usage));
  }
  return caches;
}

Status CheckTargetFits(Fetcher& fetcher, const TreeReader& reader, const WarmingTarget& target,
                       const CacheUsages& caches) {
  if (caches.empty()) return OkStatus();
  SpaceCounter counter(fetcher.sources(), caches);
  const auto add_range = [&](const std::string&, const Entry& file, uint64_t offset,
                             uint64_t size) -> Status {
    return VisitBlocks(reader, file, offset, size,
                       std::bind_front(&SpaceCounter::AddBlock, &counter));
  };
  return VisitTarget(fetcher, reader, target, add_range);
}

Status CheckDataWasRetained(const CacheUsages& before, const CacheUsages& after,
                            absl::FunctionRef<bool(int)> is_presence_checked) {
  for (const auto& [index, usage] : after) {
    const auto found = before.find(index);
    if (found == before.end()) continue;
    const CacheUsage& initial = found->second;
    if (usage.failed_write_count > initial.failed_write_count) {
      return ResourceExhaustedError("{} could not write {} entries to its cache; see its log",
                                    usage.description,
                                    usage.failed_write_count - initial.failed_write_count);
    }
    if (usage.removed_bytes > initial.removed_bytes) {
      return ResourceExhaustedError("another process has removed cache files of {}; try again",
                                    usage.description);
    }
    // A cache evicts in the order of writing.
    if (!is_presence_checked(index) &&
        usage.evicted_bytes > initial.evicted_bytes + initial.used_bytes) {
      return ResourceExhaustedError(
          "the data does not fit: the cache of {}, which holds {}, has already evicted a part",
          usage.description, FormatByteSize(usage.capacity_bytes));
    }
  }
  return OkStatus();
}

}  // namespace zenith
