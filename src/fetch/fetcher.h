// Verified downloads from a set of replicas, through a set of proxies.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "fetch/fetch_call.h"
#include "fetch/fetcher_options.h"
#include "fetch/source_selector.h"
#include "format/object_ref.h"
#include "http/client.h"
#include "http/manifest_evidence.h"
#include "http/protocol.h"

namespace zenith {

// The position of a block in its pack, and the SHA-256 of those bytes.
struct BlockRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  Hash hash;
};

// Returns the range from the first of `blocks`, which must not be empty, to the last.
inline ByteRange GetCoveredRange(std::span<const BlockRange> blocks) {
  return {blocks.front().offset, blocks.back().offset + blocks.back().size - blocks.front().offset};
}

// Returns the hash and the size of each of `blocks`.
std::vector<ObjectRef> ListBlockReferences(std::span<const BlockRange> blocks);

// Verified bytes of an object: all of it, or a run of blocks that starts at `offset`.
struct FetchedBytes {
  SharedBytes bytes;
  uint64_t offset = 0;
  bool is_whole_object = true;
};

struct ManifestRequest {
  int replica = 0;  // An index of SourceSelector.
  std::optional<LongPoll> long_poll;
  bool bypass_cache = false;
  std::optional<Duration> timeout;  // Instead of FetcherOptions::timeout; excludes the long poll.
  std::optional<std::chrono::seconds> max_age;  // Of a copy in a cache that does not long-poll.
  bool allow_stale = false;                     // A cache may answer with an expired copy.
  // If the primary proxies fail, asks the backups even if `replica` is not the preferred one.
  bool allow_backup_proxies = false;
  // Uses any other route, also a backup proxy. Must leave one. kDirect counts as a proxy.
  std::vector<int> excluded_proxies;
};

// Not yet verified.
struct FetchedManifest {
  std::string text;
  Duration age{0};  // The time that it spent in HTTP caches.
  bool is_from_zenith_proxy = false;
  ManifestEvidence evidence;
  int proxy = kDirect;  // Through which it arrived.
};

struct FetchStatistics {
  uint64_t request_count = 0;  // HTTP requests for objects, repeated ones included.
  uint64_t fetched_bytes = 0;
  uint64_t failed_request_count = 0;
  uint64_t verification_failure_count = 0;
  uint64_t hedged_request_count = 0;
  uint64_t proxy_miss_count = 0;
  uint64_t hinted_bytes = 0;
};

// A fetch tries proxies and replicas in the order of SourceSelector, by the rules of
// docs/failures.md. It fails with kNotFound or kDataLoss when every source has twice denied or
// corrupted the object, and with another code when no source has made progress for its timeout.
// Concurrent fetches of the same bytes share one transfer, and no result is cached.
//
// Thread-safe. Every callback runs exactly once, normally on the network thread: it must not block,
// but may start further fetches. During and after Stop() it gets kCancelled, on the calling thread.
class Fetcher {
 public:
  using BytesCallback = std::function<void(const StatusOr<FetchedBytes>&)>;
  using ManifestCallback = std::function<void(StatusOr<FetchedManifest>)>;

  // Returns kInvalidArgument for a malformed URL or an empty list of replicas. Sends nothing.
  static StatusOr<std::unique_ptr<Fetcher>> Create(FetcherOptions options);

  // Calls Stop().
  virtual ~Fetcher() = default;

  virtual std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                                 BytesCallback callback) = 0;

  // Fetches `blocks`, which are adjacent in `pack` and in ascending order. Only a Zenith proxy is
  // asked for a range; from any other source the result is the whole pack, verified by its own
  // hash.
  virtual std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack,
                                                 std::vector<BlockRange> blocks, FetchPolicy policy,
                                                 BytesCallback callback) = 0;

  // Asks one replica, with failover among proxies but no retries. Successive calls take turns among
  // the healthy proxies. After verifying the result, call sources().ReportReplicaRevision.
  virtual void FetchManifest(const ManifestRequest& request, ManifestCallback callback) = 0;

  // Asks the Zenith proxies that own `objects` to pull them over the WAN, in order. Best effort;
  // does nothing for objects that another kind of source would serve.
  virtual void SendHints(std::span<const ObjectPart> objects, HintPriority priority) = 0;

  // Sends `request` on the best route; its `url` is a path below the repository's URL. A GET is
  // hedged at the other proxies. A failure counts against no source.
  virtual void SendRequest(HttpClientRequest request, HttpClient::Callback callback) = 0;

  // Runs `task` on the network thread after `delay`, unless Stop() comes first.
  virtual void Schedule(Duration delay, std::function<void()> task) = 0;

  // Cancels every fetch and waits for the callbacks. Idempotent. Not for use in a callback.
  virtual void Stop() = 0;

  virtual SourceSelector& sources() = 0;
  // When an object request last waited for the WAN: it missed in a Zenith proxy, or another source
  // was slow to answer. MonotonicTime() if none has.
  virtual MonotonicTime GetLastMissTime() const = 0;
  // True if this node's own link is so slow that a reader notices every block beside its own.
  virtual bool IsLinkSlow() const = 0;
  // True while a storm saturates the site's proxies. Requests that can wait should not be sent.
  virtual bool AreProxiesSaturated() const { return false; }
  virtual FetchStatistics GetStatistics() const = 0;

  // Blocking forms. Not for use in a callback.
  StatusOr<std::string> GetObject(const ObjectRef& object);
  StatusOr<FetchedManifest> GetManifest(const ManifestRequest& request);
};

}  // namespace zenith
