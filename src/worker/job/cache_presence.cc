#include "worker/job/cache_presence.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/mutex.h"
#include "http/protocol.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

constexpr size_t kMaxItemsPerControlRequest = 28;  // See ControlMessage::data.
constexpr std::chrono::seconds kProxyTimeout{300};

}  // namespace

StatusOr<CachePresence> CachePresence::Create(Fetcher& fetcher, const CacheUsages& caches,
                                              std::string mount_point) {
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create());
  CachePresence presence(fetcher, std::move(http), std::move(mount_point));
  for (const auto& [index, usage] : caches) {
    const Status probe = presence.CountAbsentItems(index, {}, "count").status();
    if (index == kWorkerCache ? absl::IsFailedPrecondition(probe) : absl::IsNotFound(probe))
      continue;
    ZENITH_RETURN_IF_ERROR(AddContext(probe, usage.description));
    presence.caches_[index] = usage;
  }
  return presence;
}

StatusOr<uint64_t> CachePresence::CountAbsentItems(int cache_index, std::span<const Item> items,
                                                   const char* option) const {
  std::string hashes;
  if (cache_index == kWorkerCache) {
    for (const auto& [block, pack] : items) hashes += block.ToHex() + pack.ToHex();
    const nlohmann::json request = {
        {"command", "count_absent_blocks"}, {"hashes", hashes}, {option, true}};
    ZENITH_ASSIGN_OR_RETURN(const nlohmann::json reply, SendControlRequest(mount_point_, request));
    return reply.value("count", uint64_t{items.size()});
  }
  for (const auto& [object, pack] : items) hashes += object.AsBytes();
  ZENITH_ASSIGN_OR_RETURN(
      const std::string body,
      http_->FetchBody({.method = "POST",
                        .url = fmt::format("{}{}?{}=1", fetcher_.sources().proxy_url(cache_index),
                                           kAbsentObjectsUrlPath, option),
                        .body = hashes,
                        .max_response_bytes = kKiB,
                        .stall_timeout = kProxyTimeout}));
  return ParseUint64(body.substr(0, body.find('\n'))).value_or(items.size());
}

Status CachePresence::CheckTarget(const CacheWarmer& warmer, const WarmingTarget& target) const {
  ZENITH_RETURN_IF_ERROR(QueryTarget(warmer, target, "count"));
  for (const auto& [index, usage] : caches_) {
    if (const Status status = CountAbsentItems(index, {}, "sync").status(); !status.ok())
      return UnavailableError("{} cannot flush its cache: {}", usage.description, status);
  }
  return OkStatus();
}

Status CachePresence::QueryTarget(const CacheWarmer& warmer, const WarmingTarget& target,
                                  const char* option) const {
  if (caches_.empty()) return OkStatus();
  // Bounded by the capacities of the caches, since the target fits.
  Mutex mutex;
  std::map<int, absl::flat_hash_set<Item>> items_by_cache;
  const auto add_object = [&](const Hash& object) {
    const int proxy = fetcher_.sources().RankProxies(object).front();
    const MutexLock lock(mutex);
    items_by_cache[proxy].emplace(object, object);
  };
  for (const Hash& object : warmer.ListLoadedObjects()) add_object(object);
  const auto add_range = [&](const std::string& path, const Entry& file, uint64_t offset,
                             uint64_t size) {
    // CacheWarmer::WarmMount skips a file that the caller may not read.
    const bool is_read =
        CanCheck(kWorkerCache) &&
        (faccessat(AT_FDCWD, (mount_point_ + "/" + path).c_str(), R_OK, AT_EACCESS) == 0 ||
         (errno != EACCES && errno != EPERM));
    return VisitBlocks(warmer.reader(), file, offset, size, [&](const BlockRef& block) {
      add_object(block.pack.hash);
      const MutexLock lock(mutex);
      if (is_read) items_by_cache[kWorkerCache].emplace(block.hash, block.pack.hash);
      return OkStatus();
    });
  };
  ZENITH_RETURN_IF_ERROR(VisitTarget(fetcher_, warmer.reader(), target, add_range));

  Status result;
  for (const auto& [index, usage] : caches_) {
    const std::vector<Item> items(items_by_cache[index].begin(), items_by_cache[index].end());
    const size_t batch_size =
        index == kWorkerCache ? kMaxItemsPerControlRequest : kMaxPresenceQueryCount;
    uint64_t absent_count = 0;
    for (size_t offset = 0; offset < items.size(); offset += batch_size) {
      const StatusOr<uint64_t> count = CountAbsentItems(
          index, std::span(items).subspan(offset, std::min(batch_size, items.size() - offset)),
          option);
      if (!count.ok()) return UnavailableError("{}: {}", usage.description, count.status());
      absent_count += *count;
    }
    if (absent_count == 0) continue;
    result = AbortedError(
        "the cache disk of {}, which holds {}, lacks {} of the {} parts of the data: it has "
        "evicted "
        "them, or could not write them; see its log",
        usage.description, FormatByteSize(usage.capacity_bytes), absent_count, items.size());
  }
  return result;
}

}  // namespace zenith
